package io.lepanto.catalog.security;

import io.lepanto.sql.security.RoleDescriptor;

/**
 * The role that a session logged in as. Its privileges are looked up by id for each statement.
 *
 * @param wasSuperuser the attribute at login, which only the setting {@code is_superuser} reports
 */
public record SessionRole(long id, String name, boolean wasSuperuser) {
  public static final SessionRole ADMINISTRATOR = describeRole(RoleDescriptor.ADMINISTRATOR);

  public static SessionRole describeRole(RoleDescriptor role) {
    return new SessionRole(role.id(), role.name(), role.isSuperuser());
  }

  /** Returns whether it is the built-in superuser, whose privileges need no catalog. */
  public boolean isAdministrator() {
    return id == ADMINISTRATOR.id;
  }
}
