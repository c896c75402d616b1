package io.lepanto.sql.catalog;

/**
 * The names of temporary relations. Such a name begins with the schema of its session and a period,
 * as in {@code pg_temp_0_16400.t}, so it is unique in the cluster like that of any other relation.
 */
public final class TemporaryNames {
  /** The alias of the session's own temporary schema. */
  public static final String SCHEMA_ALIAS = "pg_temp";

  /** No permanent relation has a name that begins with this. */
  public static final String PREFIX = SCHEMA_ALIAS + "_";

  /** The qualifier of a session that has no temporary schema. */
  public static final String NO_QUALIFIER = PREFIX + ".";

  private TemporaryNames() {}

  public static boolean isTemporary(String relationName) {
    return relationName.startsWith(PREFIX) && relationName.indexOf('.') > 0;
  }

  /** Returns the name as its CREATE statement gave it. */
  public static String removeSchema(String relationName) {
    return relationName.substring(getQualifier(relationName).length());
  }

  /** Returns the schema and the period of a temporary name, and otherwise an empty string. */
  public static String getQualifier(String relationName) {
    return isTemporary(relationName)
        ? relationName.substring(0, relationName.indexOf('.') + 1)
        : "";
  }

  public static String getSchema(String relationName) {
    return isTemporary(relationName) ? SCHEMA_ALIAS : Catalog.USER_SCHEMA;
  }
}
