package io.lepanto.catalog;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureContext;
import io.lepanto.transaction.TransactionManager;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Exclusive locks that exclude across nodes, and that neither a conflict nor a failover takes away.
 * Confined to the event loop. See journal/stock-tools.md.
 *
 * <p>A lock is a row in one fragment with the token of its last claim. It is held for as long as
 * the node that the token names has the token in memory. A token is never used again, so once that
 * node has denied having it, a compare-and-set of the row takes the lock over safely.
 */
public final class AdvisoryLocks {
  /** One attempt to acquire a lock. The upper 16 bits of {@code token} are the id of its node. */
  public record Claim(String key, long token) {}

  /** The answer of the node that made a claim. */
  public record ClaimState(boolean isLive) {}

  private static final RequestType<Claim, ClaimState> CHECK_CLAIM =
      new RequestType<>("catalog.checkClaim", Claim.class, ClaimState.class, TrafficClass.COMMIT);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(10);
  private static final int RANDOM_BITS = 48;
  private static final long NO_TOKEN = -1;

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final TransactionManager transactions;
  private final Set<Claim> liveClaims = new HashSet<>();

  public AdvisoryLocks(NodeEnvironment environment, Rpc rpc, TransactionManager transactions) {
    this.environment = environment;
    this.rpc = rpc;
    this.transactions = transactions;
    rpc.registerRequestHandler(
        CHECK_CLAIM,
        (_, claim) ->
            CompletableFuture.completedFuture(new ClaimState(liveClaims.contains(claim))));
  }

  /** Runs at a fragment, and returns the token that the row had. */
  static long runSwap(ProcedureContext context, CatalogRequest.SwapLockToken swap) {
    long tableId = CatalogTable.SCHEMA.tableId();
    ByteString name = CatalogTable.encodeUnlistedName("lock " + swap.key());
    ByteString key = RowKeys.encodeKey(CatalogTable.SCHEMA, List.of(name));
    List<@Nullable Object> row = context.getRow(tableId, key, LockMode.EXCLUSIVE);
    long token =
        row == null ? NO_TOKEN : (Long) requireNonNull(row.get(CatalogTable.VERSION_COLUMN));
    List<@Nullable Object> newRow = List.of(name, swap.newToken(), ByteString.EMPTY);
    if (token == swap.expectedToken() && swap.newToken() == NO_TOKEN) {
      context.deleteRow(tableId, key);
    } else if (token == swap.expectedToken() && !context.insertRow(tableId, key, newRow)) {
      context.updateRow(tableId, key, newRow);
    }
    return token;
  }

  /**
   * Returns a claim that holds the lock, or nothing if another does. Fails with 57P03 if the lock's
   * fragment or the node of its last claim is unavailable.
   */
  public CompletableFuture<Optional<Claim>> tryAcquire(String key) {
    return replaceToken(key, NO_TOKEN);
  }

  /** Takes effect at once. Removing the row only spares the next claim a question to this node. */
  public void releaseClaim(Claim claim) {
    liveClaims.remove(claim);
    swapToken(claim.key(), claim.token(), NO_TOKEN);
  }

  private CompletableFuture<Optional<Claim>> replaceToken(String key, long expectedToken) {
    Claim claim =
        new Claim(
            key,
            ((long) environment.nodeId() << RANDOM_BITS)
                | environment.random().nextLong(1L << RANDOM_BITS));
    liveClaims.add(claim);
    return swapToken(key, expectedToken, claim.token())
        .handle(
            (token, failure) -> {
              if (failure != null) {
                releaseClaim(claim);
                return retryOrFail(key, DatabaseException.fromThrowable(failure));
              } else if (token == expectedToken) {
                return CompletableFuture.completedFuture(Optional.of(claim));
              }
              liveClaims.remove(claim);
              return token == NO_TOKEN ? tryAcquire(key) : replaceIfReleased(new Claim(key, token));
            })
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Optional<Claim>> replaceIfReleased(Claim other) {
    int nodeId = (int) (other.token() >>> RANDOM_BITS);
    return rpc.sendRequest(nodeId, CHECK_CLAIM, other, CHECK_TIMEOUT)
        .exceptionallyCompose(
            _ ->
                createRefusal(
                    other.key(),
                    "a session on node %d may hold it, and that node does not answer"
                        .formatted(nodeId)))
        .thenCompose(
            state ->
                state.isLive()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : replaceToken(other.key(), other.token()));
  }

  private CompletableFuture<Optional<Claim>> retryOrFail(String key, DatabaseException error) {
    return error.getSqlState() == SqlState.SERIALIZATION_FAILURE
        ? tryAcquire(key)
        : createRefusal(key, error.getReport().message());
  }

  private static <T> CompletableFuture<T> createRefusal(String key, String reason) {
    return CompletableFuture.failedFuture(
        new DatabaseException(
            SqlState.CANNOT_CONNECT_NOW,
            "advisory lock %s is unavailable: %s".formatted(key, reason)));
  }

  private CompletableFuture<Long> swapToken(String key, long expectedToken, long newToken) {
    int fragmentId =
        Partitioning.getFragment(
            Hashing.absorbValue(Hashing.SEED, ByteString.encodeUtf8(key)), environment.nodeCount());
    byte[] request =
        CatalogProcedures.encodeRequest(
            new CatalogRequest.SwapLockToken(key, expectedToken, newToken));
    return transactions
        .executeAndCommit(List.of(new ProcedureCall(fragmentId, request)))
        .thenApply(
            results ->
                requireNonNull(
                    RecordCodec.of(CatalogRequest.Version.class)
                        .decode(results.getFirst().response())
                        .value()));
  }
}
