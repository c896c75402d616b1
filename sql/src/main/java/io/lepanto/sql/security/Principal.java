package io.lepanto.sql.security;

import java.util.Set;

/**
 * A role with everything that it inherits, as of one state of the catalog.
 *
 * @param roleNames the role itself, and each role of which it is a direct or indirect member
 */
public record Principal(String name, boolean isSuperuser, Set<String> roleNames) {
  /** The built-in superuser, whose password is in each node's {@code password_file}. */
  public static final Principal ADMINISTRATOR = new Principal("lepanto", true, Set.of("lepanto"));

  /** Returns whether it may see the console and the statements of all sessions. */
  public boolean canMonitor() {
    return hasRole("pg_monitor");
  }

  public boolean canSeeQueriesOf(String roleName) {
    return canMonitor() || hasRole(roleName);
  }

  public boolean canCancelQueriesOf(String roleName) {
    return hasRole(roleName);
  }

  /** Returns whether it has the privileges of {@code roleName}. */
  public boolean hasRole(String roleName) {
    return isSuperuser || roleNames.contains(roleName);
  }
}
