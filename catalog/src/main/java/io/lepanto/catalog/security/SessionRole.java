package io.lepanto.catalog.security;

import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.RoleDescriptor;
import io.lepanto.sql.security.RoleSettings;

/**
 * The role that a session logged in as, or has assumed by SET ROLE. Its privileges are looked up by
 * id for each statement.
 *
 * @param wasSuperuser the attribute at login, which exempts it from limits but grants nothing. It
 *     is false for an assumed role.
 * @param settings as of the login
 */
public record SessionRole(long id, String name, boolean wasSuperuser, RoleSettings settings) {
  public static final SessionRole ADMINISTRATOR =
      describeRole(RoleDescriptor.ADMINISTRATOR, AccessPolicy.EMPTY);

  public static SessionRole describeRole(RoleDescriptor role, AccessPolicy policy) {
    return new SessionRole(
        role.id(), role.name(), role.isSuperuser(), policy.getRoleSettings(role));
  }

  /** Returns whether it is a login of the built-in superuser, whose privileges need no catalog. */
  public boolean isAdministrator() {
    return id == ADMINISTRATOR.id && wasSuperuser;
  }
}
