package io.lepanto.catalog.system;

import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.RoleDescriptor;
import org.jspecify.annotations.Nullable;

/** What the system tables and the catalog functions of one statement share. Thread-safe. */
final class DatabaseState {
  static final String DATABASE_NAME = "lepanto";
  static final long DATABASE_OID = 1;
  static final long OWNER_OID = RoleDescriptor.ADMINISTRATOR.id();

  private final SystemContext context;
  private @Nullable CatalogObjects objects;

  DatabaseState(SystemContext context) {
    this.context = context;
  }

  SystemContext context() {
    return context;
  }

  AccessPolicy getPolicy() {
    return context.getCatalog().getPolicy();
  }

  synchronized CatalogObjects getObjects() {
    if (objects == null) {
      objects = new CatalogObjects(context.getCatalog());
    }
    return objects;
  }
}
