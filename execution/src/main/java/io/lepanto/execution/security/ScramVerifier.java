package io.lepanto.execution.security;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.security.MessageDigest;

/** What a server stores in place of a password, for SCRAM-SHA-256 (RFC 5802). */
public record ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
  public static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  public static final int DEFAULT_ITERATION_COUNT = 4096;
  public static final int SALT_BYTES = 16;

  /** Takes about a millisecond, so it must not run on the event loop. */
  public static ScramVerifier deriveVerifier(String password, byte[] salt, int iterationCount) {
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            MECHANISM,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            iterationCount);
    return new ScramVerifier(
        iterationCount,
        salt,
        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword)),
        ScramFunctions.serverKey(MECHANISM, saltedPassword));
  }

  public boolean matchesPassword(String password) {
    return !password.isEmpty()
        && MessageDigest.isEqual(
            storedKey, deriveVerifier(password, salt, iterationCount).storedKey);
  }

  @Override
  public String toString() {
    return "ScramVerifier[hidden]";
  }
}
