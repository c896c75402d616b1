package io.lepanto.server.security;

import io.lepanto.sql.security.Principal;
import io.lepanto.sql.security.RoleDescriptor;
import java.util.Optional;

/** Checks the logins of the console. Methods block. */
public interface LoginService {
  /** Returns the role, as it is now, if it may log in with {@code password}. */
  Optional<RoleDescriptor> verifyPassword(String userName, String password);

  /**
   * Returns the rights of a role that {@link #verifyPassword} returned, by the last catalog that
   * was available, unless it can no longer log in with that password.
   */
  Optional<Principal> findPrincipal(RoleDescriptor loginRole);
}
