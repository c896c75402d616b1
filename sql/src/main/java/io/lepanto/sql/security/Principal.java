package io.lepanto.sql.security;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.Map;

/**
 * A role with everything that it inherits, as of one {@link AccessPolicy}.
 *
 * @param rolesById the role itself, and each role of which it is a direct or indirect member
 */
public record Principal(
    long id, String name, boolean isSuperuser, Map<Long, RoleDescriptor> rolesById) {
  public static final Principal ADMINISTRATOR =
      AccessPolicy.EMPTY.resolvePrincipal(RoleDescriptor.ADMINISTRATOR.id());

  /** Returns whether it may see the console and the statements of all sessions. */
  public boolean canMonitor() {
    return hasRole(RoleDescriptor.MONITOR.id());
  }

  public boolean canSeeQueriesOf(String roleName) {
    return canMonitor()
        || rolesById.values().stream().anyMatch(role -> role.name().equals(roleName));
  }

  /** Members do not inherit SUPERUSER, so only a superuser may signal a superuser's session. */
  public boolean canCancelQueriesOf(String roleName) {
    return isSuperuser
        || rolesById.values().stream()
            .anyMatch(role -> role.name().equals(roleName) && !role.isSuperuser());
  }

  /** Returns whether it has the privileges of a role. */
  public boolean hasRole(long roleId) {
    return isSuperuser || roleId == RoleDescriptor.PUBLIC_ID || rolesById.containsKey(roleId);
  }

  /** Fails with 42501 unless it is a superuser. {@code action} completes "must be superuser to". */
  public void checkSuperuser(String action) {
    if (!isSuperuser) {
      throw new DatabaseException(
          SqlState.INSUFFICIENT_PRIVILEGE, "must be superuser to " + action);
    }
  }
}
