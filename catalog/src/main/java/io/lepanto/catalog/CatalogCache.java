package io.lepanto.catalog;

import io.lepanto.catalog.CatalogRequest.Row;
import io.lepanto.catalog.CatalogRequest.Rows;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.SecurityEntry;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.protocol.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's copy of the catalog. Thread-safe.
 *
 * <p>The gateway of a DDL transaction invalidates every reachable node's cache before it
 * acknowledges the commit. That only makes stale plans rare. Correctness rests on the {@link
 * RelationVersion} checks, and on {@link #refreshCatalog} wherever a statement has no such check.
 */
public final class CatalogCache {
  /** The request and the response of an invalidation. */
  public record Invalidation() {}

  private static final RequestType<Invalidation, Invalidation> INVALIDATE =
      new RequestType<>(
          "catalog.invalidate", Invalidation.class, Invalidation.class, TrafficClass.COMMIT);

  /** The time that a node's sessions may still need to plan and repeat their transactions. */
  record RecoveryTime(long nanos) {}

  private static final RequestType<Invalidation, RecoveryTime> GET_RECOVERY_TIME =
      new RequestType<>(
          "catalog.recovery", Invalidation.class, RecoveryTime.class, TrafficClass.COMMIT);

  private static final Duration RECOVERY_PERIOD = Duration.ofMillis(250);
  private static final Duration INVALIDATION_TIMEOUT = Duration.ofSeconds(1);

  /** Bounds the time for which one call occupies the event loop of the fragment that it reads. */
  private static final int PAGE_ROW_COUNT = 128;

  private static final int MAX_PAGED_PASS_COUNT = 4;

  /**
   * A read of the catalog that began after the invalidation {@code generation}.
   *
   * @param current fails while any DDL transaction is in doubt
   * @param catalog the same, or else the catalog without that transaction
   */
  private record Load(
      long generation,
      CompletableFuture<CatalogSnapshot> current,
      CompletableFuture<CatalogSnapshot> catalog) {}

  /** {@link TransactionManager#readAcknowledged} or {@link TransactionManager#readApplied}. */
  private interface Reader extends Function<ProcedureCall, CompletableFuture<ProcedureResult>> {}

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final TransactionManager transactions;
  private final CopySelector copies;
  private final AtomicLong generation = new AtomicLong();

  // Each is one recovery period after the last such event.
  private volatile long invalidationDeadlineNanos;
  private volatile long stalePlanDeadlineNanos;

  private volatile @Nullable Load lastLoad;
  private volatile List<Row> lastRows = List.of();
  private volatile CatalogSnapshot lastCatalog = CatalogSnapshot.EMPTY;

  public CatalogCache(
      NodeEnvironment environment, Rpc rpc, TransactionManager transactions, CopySelector copies) {
    this.copies = copies;
    this.environment = environment;
    this.rpc = rpc;
    this.transactions = transactions;
    invalidationDeadlineNanos = environment.clock().getNanos();
    stalePlanDeadlineNanos = invalidationDeadlineNanos;
    rpc.registerRequestHandler(
        GET_RECOVERY_TIME,
        (_, _) ->
            CompletableFuture.completedFuture(
                new RecoveryTime(stalePlanDeadlineNanos - environment.clock().getNanos())));
    rpc.registerRequestHandler(
        INVALIDATE,
        (_, request) -> {
          invalidationDeadlineNanos = environment.clock().getNanos() + RECOVERY_PERIOD.toNanos();
          invalidateCatalog();
          return CompletableFuture.completedFuture(request);
        });
  }

  /**
   * Returns the cached catalog, loading it first if it was invalidated. DDL that is in doubt is
   * left out, so that it blocks only its own relations, through their version checks. The future is
   * shared, must not be cancelled, and completes on the event loop.
   */
  public CompletableFuture<CatalogSnapshot> getCatalog() {
    Load load = lastLoad;
    return (load != null && isUsable(load) ? load : startLoad()).catalog();
  }

  /** Returns a catalog that includes every DDL transaction acknowledged before this call. */
  public CompletableFuture<CatalogSnapshot> refreshCatalog() {
    invalidateCatalog();
    return startLoad().current();
  }

  /**
   * Returns a catalog in which the {@link SecurityEntry} with {@code key} is current. Unless it has
   * changed, that costs one point read.
   */
  public CompletableFuture<CatalogSnapshot> confirmEntry(String key) {
    return sendRequest(transactions::readAcknowledged, new CatalogRequest.ReadVersion(key))
        .thenApply(RecordCodec.of(CatalogRequest.Version.class)::decode)
        .thenCompose(
            version ->
                getCatalog()
                    .thenCompose(
                        catalog -> {
                          SecurityEntry entry = catalog.getPolicy().findEntry(key);
                          return Objects.equals(
                                  version.value(), entry == null ? null : entry.version())
                              ? CompletableFuture.completedFuture(catalog)
                              : refreshCatalog();
                        }));
  }

  /** Returns the cached catalog, or null while it is being loaded. */
  public @Nullable CatalogSnapshot findCatalog() {
    CompletableFuture<CatalogSnapshot> catalog = getCatalog();
    return catalog.state() == Future.State.SUCCESS ? catalog.resultNow() : null;
  }

  /** Returns the policy of the catalog that was read last, without waiting for a newer one. */
  public AccessPolicy getLastPolicy() {
    return lastCatalog.getPolicy();
  }

  public void invalidateCatalog() {
    generation.incrementAndGet();
  }

  /** Invalidates the cache, because a plan has failed its version check. */
  public void reportStalePlan() {
    stalePlanDeadlineNanos = environment.clock().getNanos() + RECOVERY_PERIOD.toNanos();
    invalidateCatalog();
  }

  /**
   * Blocks while transactions that the last DDL has made stale may still be repeating, so that the
   * statements of a migration do not add up in the latency of one purchase.
   */
  public void awaitRecovery() {
    if (environment.clock().getNanos() - invalidationDeadlineNanos >= 0) {
      return;
    }
    List<CompletableFuture<Long>> delays = new ArrayList<>();
    for (int nodeId = 0; nodeId < environment.nodeCount(); nodeId++) {
      delays.add(
          rpc.sendRequest(nodeId, GET_RECOVERY_TIME, new Invalidation(), RECOVERY_PERIOD)
              .handle((time, failure) -> failure == null ? time.nanos() : 0));
    }
    long delayNanos = Collections.max(Futures.awaitResult(Futures.collectAll(delays)));
    Futures.awaitResult(
        new CompletableFuture<>().completeOnTimeout(true, delayNanos, TimeUnit.NANOSECONDS));
  }

  /** Invalidates all nodes' caches. The future never fails; unreachable nodes are skipped. */
  public CompletableFuture<Void> invalidateCluster() {
    invalidateCatalog();
    return CompletableFuture.allOf(
            IntStream.range(0, environment.nodeCount())
                .mapToObj(
                    nodeId ->
                        rpc.sendRequest(
                            nodeId, INVALIDATE, new Invalidation(), INVALIDATION_TIMEOUT))
                .toArray(CompletableFuture[]::new))
        .exceptionally(_ -> null);
  }

  /** Returns the catalog at the snapshot of {@code transaction}, whatever has changed since. */
  public CompletableFuture<CatalogSnapshot> readSnapshotCatalog(Transaction transaction) {
    byte[] request = CatalogProcedures.encodeRequest(CatalogRequest.ReadRows.ALL);
    return transaction
        .readSnapshot(List.of(new ProcedureCall(copies.selectFragment(), request)))
        .thenApply(results -> decodeCatalog(decodeRows(results.getFirst().response())));
  }

  private boolean isUsable(Load load) {
    return load.generation() == generation.get() && !load.catalog().isCompletedExceptionally();
  }

  private synchronized Load startLoad() {
    Load load = lastLoad;
    if (load == null || !isUsable(load)) {
      long currentGeneration = generation.get();
      CompletableFuture<CatalogSnapshot> current = readCatalog(transactions::readAcknowledged);
      load =
          new Load(currentGeneration, current, current.exceptionallyCompose(this::readIfRefused));
      lastLoad = load;
    }
    return load;
  }

  private CompletableFuture<CatalogSnapshot> readIfRefused(Throwable failure) {
    return DatabaseException.fromThrowable(failure).getSqlState() == SqlState.CANNOT_CONNECT_NOW
        ? readCatalog(transactions::readApplied)
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<CatalogSnapshot> readCatalog(Reader reader) {
    return readRows(reader, 1).thenApply(rows -> lastCatalog = decodeCatalog(rows));
  }

  private CompletableFuture<byte[]> sendRequest(Reader reader, CatalogRequest request) {
    byte[] bytes = CatalogProcedures.encodeRequest(request);
    return copies
        .readAnyFragment(fragmentId -> reader.apply(new ProcedureCall(fragmentId, bytes)))
        .thenApply(ProcedureResult::response);
  }

  /**
   * Reads the catalog in pages. Several pages are one state only if they equal an earlier read,
   * since versions are never reused. If DDL keeps preventing that, one call reads everything.
   */
  private CompletableFuture<List<Row>> readRows(Reader reader, int passNumber) {
    int pageRowCount = passNumber > MAX_PAGED_PASS_COUNT ? Integer.MAX_VALUE : PAGE_ROW_COUNT;
    List<Row> earlierRows = lastRows;
    return readPages(reader, new ArrayList<>(), pageRowCount)
        .thenCompose(
            rows -> {
              lastRows = rows;
              return rows.size() < pageRowCount || rows.equals(earlierRows)
                  ? CompletableFuture.completedFuture(rows)
                  : readRows(reader, passNumber + 1);
            });
  }

  /** Appends to {@code rows} all that follow them. */
  private CompletableFuture<List<Row>> readPages(Reader reader, List<Row> rows, int pageRowCount) {
    String lastName = rows.isEmpty() ? "" : rows.getLast().name();
    return sendRequest(reader, new CatalogRequest.ReadRows(lastName, pageRowCount))
        .thenCompose(
            response -> {
              List<Row> page = decodeRows(response);
              rows.addAll(page);
              return page.size() < pageRowCount
                  ? CompletableFuture.completedFuture(rows)
                  : readPages(reader, rows, pageRowCount);
            });
  }

  private static List<Row> decodeRows(byte[] response) {
    return RecordCodec.of(Rows.class).decode(response).rows();
  }

  private CatalogSnapshot decodeCatalog(List<Row> rows) {
    Map<String, Relation> relations = new LinkedHashMap<>();
    Map<String, SecurityEntry> entries = new HashMap<>();
    for (Row row : rows) {
      if (row.name().startsWith(SecurityEntry.KEY_PREFIX)) {
        entries.put(row.name(), RelationCodec.decodeEntry(row.definition()));
        continue;
      }
      Relation unchanged = lastCatalog.findVersion(row.name(), row.version());
      relations.put(
          row.name(),
          unchanged == null ? RelationCodec.decodeRelation(row.definition()) : unchanged);
    }
    return new CatalogSnapshot(relations, new AccessPolicy(entries));
  }
}
