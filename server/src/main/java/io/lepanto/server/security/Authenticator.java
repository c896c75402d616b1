package io.lepanto.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import io.lepanto.catalog.CatalogCache;
import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.catalog.security.ScramVerifier;
import io.lepanto.catalog.security.SessionRole;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.Principal;
import io.lepanto.sql.security.RoleDescriptor;
import io.lepanto.transaction.protocol.Futures;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the verifier against which a login is checked. Thread-safe.
 *
 * <p>The built-in superuser needs no catalog, and any other role needs any one fragment. A name
 * that cannot log in gets a verifier that no password matches, with a salt that is equal on all
 * nodes, so a client cannot tell it from one that can.
 */
public final class Authenticator implements LoginService {
  /** {@code role} is null if no password matches {@code verifier}. */
  public record Account(ScramVerifier verifier, @Nullable SessionRole role) {}

  private final byte[] clusterSecret;
  private final CatalogCache catalogCache;
  private final Account administrator;

  public Authenticator(
      String administratorPassword, byte[] clusterSecret, CatalogCache catalogCache) {
    this.clusterSecret = clusterSecret;
    this.catalogCache = catalogCache;
    byte[] salt = deriveSalt(SessionRole.ADMINISTRATOR.name());
    administrator =
        new Account(
            ScramVerifier.deriveVerifier(
                administratorPassword, salt, ScramVerifier.DEFAULT_ITERATION_COUNT),
            SessionRole.ADMINISTRATOR);
  }

  /** The result reflects every change of the role that was acknowledged before this call. */
  public CompletableFuture<Account> findAccount(String userName) {
    return readPolicy(userName).thenApply(policy -> createAccount(userName, policy));
  }

  @Override
  public Optional<RoleDescriptor> verifyPassword(String userName, String password) {
    AccessPolicy policy = Futures.awaitResult(readPolicy(userName));
    Account account = createAccount(userName, policy);
    return account.verifier().matchesPassword(password) && account.role() != null
        ? Optional.ofNullable(policy.findRole(userName))
        : Optional.empty();
  }

  @Override
  public Optional<Principal> findPrincipal(RoleDescriptor loginRole) {
    if (loginRole.equals(RoleDescriptor.ADMINISTRATOR)) {
      return Optional.of(Principal.ADMINISTRATOR);
    }
    AccessPolicy policy =
        catalogCache.getCatalog().handle((_, _) -> catalogCache.getLastPolicy()).join();
    return Optional.ofNullable(policy.findRole(loginRole.id()))
        .filter(role -> role.canLogin() && Objects.equals(role.verifier(), loginRole.verifier()))
        .map(role -> policy.resolvePrincipal(role.id()));
  }

  /** Returns a policy in which the role {@code userName} is current. */
  private CompletableFuture<AccessPolicy> readPolicy(String userName) {
    if (userName.equals(RoleDescriptor.ADMINISTRATOR.name())) {
      return CompletableFuture.completedFuture(AccessPolicy.EMPTY);
    }
    return catalogCache
        .confirmEntry(RoleDescriptor.formatKey(userName))
        .thenApply(CatalogSnapshot::getPolicy);
  }

  private Account createAccount(String userName, AccessPolicy policy) {
    RoleDescriptor role = policy.findRole(userName);
    if (RoleDescriptor.ADMINISTRATOR.equals(role)) {
      return administrator;
    }
    if (role != null && role.canLogin() && role.verifier() != null) {
      return new Account(
          ScramVerifier.parseVerifier(role.verifier()), SessionRole.describeRole(role, policy));
    }
    byte[] zeroKey = new byte[administrator.verifier().storedKey().length];
    return new Account(
        new ScramVerifier(
            ScramVerifier.DEFAULT_ITERATION_COUNT, deriveSalt(userName), zeroKey, zeroKey),
        null);
  }

  private byte[] deriveSalt(String userName) {
    byte[] label = ("SCRAM salt of " + userName).getBytes(UTF_8);
    return Arrays.copyOf(
        ScramFunctions.hmac(ScramVerifier.MECHANISM, clusterSecret, label),
        ScramVerifier.SALT_BYTES);
  }
}
