package io.lepanto.sql.catalog;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The relations that one statement can see. All tables and views are in {@link #USER_SCHEMA}. */
public interface Catalog {
  String USER_SCHEMA = "public";
  String SYSTEM_SCHEMA = "pg_catalog";

  /** Returns the relation, or null if {@code schema} does not exist or has none of this name. */
  @Nullable Relation findRelation(String schema, String name);

  /** Returns all tables and views. Only DDL calls this, to find dependent views and used names. */
  Collection<Relation> listUserRelations();

  /**
   * Returns what the names of the session's {@linkplain TemporaryNames temporary relations} begin
   * with.
   */
  default String getTemporaryQualifier() {
    return TemporaryNames.NO_QUALIFIER;
  }

  /** Returns whether the session's search path contains {@link #USER_SCHEMA}. */
  default boolean searchesUserSchema() {
    return true;
  }
}
