package io.lepanto.server.security;

import io.lepanto.sql.security.Principal;
import java.util.Optional;

/** Checks the logins of the console. Methods block. */
public interface LoginService {
  /** Returns the user if it may log in with {@code password}. */
  Optional<Principal> verifyPassword(String userName, String password);

  /** Returns whether a role may still see the console, by the last catalog that was available. */
  boolean canMonitor(long roleId);
}
