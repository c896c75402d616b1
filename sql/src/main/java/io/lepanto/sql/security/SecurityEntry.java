package io.lepanto.sql.security;

import org.jspecify.annotations.Nullable;

/** A row of the catalog that belongs to the {@link AccessPolicy}. */
public sealed interface SecurityEntry
    permits RoleDescriptor, AccessList, RoleSettings, RelationComments {
  /** No relation's name can begin with it. */
  String KEY_PREFIX = "\0";

  String getKey();

  /** Returns an id that is new at every change. */
  long version();

  /** The old and new content of one row. Null means that the row is absent. */
  record Change(String key, @Nullable SecurityEntry before, @Nullable SecurityEntry after) {}
}
