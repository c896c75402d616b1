package io.lepanto.catalog.security;

import io.lepanto.sql.ast.AccessStatement;
import io.lepanto.sql.security.Principal;

/**
 * Ranks changes of access in lock conflicts. They abort whatever holds their catalog rows, so no
 * role can keep a privilege or a password by holding a transaction open, even one that has itself
 * changed access.
 */
public final class AccessPrecedence {
  private static final int OWN_PASSWORD = 1;
  private static final int OWNER = 2;
  private static final int SUPERUSER = 3;
  private static final int ADMINISTRATOR = 4;

  private AccessPrecedence() {}

  /** Returns the level of a {@code statement} that {@code principal} is permitted to run. */
  public static int getLevel(AccessStatement statement, Principal principal) {
    if (principal.isSuperuser()) {
      return principal.id() == Principal.ADMINISTRATOR.id() ? ADMINISTRATOR : SUPERUSER;
    }
    return statement instanceof AccessStatement.AlterRole ? OWN_PASSWORD : OWNER;
  }
}
