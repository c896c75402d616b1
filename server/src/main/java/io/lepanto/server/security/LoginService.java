package io.lepanto.server.security;

import io.lepanto.sql.security.RoleDescriptor;
import java.util.Optional;

/** Checks the logins of the console. Methods block. */
public interface LoginService {
  /** Returns the role, as it is now, if it may log in with {@code password}. */
  Optional<RoleDescriptor> verifyPassword(String userName, String password);

  /**
   * Returns whether a role that {@link #verifyPassword} returned still has that password and may
   * see the console, by the last catalog that was available.
   */
  boolean canMonitor(RoleDescriptor loginRole);
}
