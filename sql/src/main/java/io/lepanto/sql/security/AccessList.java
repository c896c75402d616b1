package io.lepanto.sql.security;

import java.util.List;

/**
 * The owner of a table, a view or the schema, and the privileges that others have on it.
 *
 * @param relationName the relation, or {@link #SCHEMA}
 */
public record AccessList(String relationName, long version, long ownerId, List<Grant> grants)
    implements SecurityEntry {
  public static final String SCHEMA = "";

  /** One privilege of one role, on the column at {@code columnIndex} or on {@link #ALL_COLUMNS}. */
  public record Grant(long granteeId, Privilege privilege, int columnIndex) {
    public static final int ALL_COLUMNS = -1;
  }

  public static String formatKey(String relationName) {
    return KEY_PREFIX + "privileges on " + relationName;
  }

  @Override
  public String getKey() {
    return formatKey(relationName);
  }
}
