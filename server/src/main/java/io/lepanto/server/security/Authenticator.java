package io.lepanto.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import io.lepanto.execution.security.ScramVerifier;
import io.lepanto.sql.security.Principal;
import io.lepanto.transaction.protocol.Futures;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the verifier against which a login is checked. Thread-safe.
 *
 * <p>An unknown user gets a verifier that no password matches, with a salt that is equal on all
 * nodes, so a client cannot tell it from a known user.
 */
public final class Authenticator {
  private final byte[] clusterSecret;
  private final ScramVerifier administratorVerifier;

  public Authenticator(String administratorPassword, byte[] clusterSecret) {
    this.clusterSecret = clusterSecret;
    administratorVerifier =
        ScramVerifier.deriveVerifier(
            administratorPassword,
            deriveSalt(Principal.ADMINISTRATOR.name()),
            ScramVerifier.DEFAULT_ITERATION_COUNT);
  }

  public CompletableFuture<ScramVerifier> findVerifier(String userName) {
    return CompletableFuture.completedFuture(
        userName.equals(Principal.ADMINISTRATOR.name())
            ? administratorVerifier
            : createUnmatchableVerifier(userName));
  }

  /** Returns the user if it may log in with {@code password}. Blocks. */
  public Optional<Principal> verifyPassword(String userName, String password) {
    return Futures.awaitResult(findVerifier(userName)).matchesPassword(password)
        ? Optional.of(Principal.ADMINISTRATOR)
        : Optional.empty();
  }

  private ScramVerifier createUnmatchableVerifier(String userName) {
    byte[] zeroKey = new byte[administratorVerifier.storedKey().length];
    return new ScramVerifier(
        ScramVerifier.DEFAULT_ITERATION_COUNT, deriveSalt(userName), zeroKey, zeroKey);
  }

  private byte[] deriveSalt(String userName) {
    byte[] label = ("SCRAM salt of " + userName).getBytes(UTF_8);
    return Arrays.copyOf(
        ScramFunctions.hmac(ScramVerifier.MECHANISM, clusterSecret, label),
        ScramVerifier.SALT_BYTES);
  }
}
