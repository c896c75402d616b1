package io.lepanto.sql.ast;

import org.jspecify.annotations.Nullable;

/** The name of a table, view or common table expression, with its schema if one was written. */
public record RelationName(@Nullable String schema, String name, int position) {
  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
