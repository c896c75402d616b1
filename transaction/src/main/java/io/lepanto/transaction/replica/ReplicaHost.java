package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.TableSchema;
import io.lepanto.replication.ReplicatedLog;
import io.lepanto.replication.StateMachine;
import io.lepanto.rpc.RequestType;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.TableStatistics;
import io.lepanto.storage.engine.StorageEngine;
import io.lepanto.transaction.BulkWriter;
import io.lepanto.transaction.FragmentAccess;
import io.lepanto.transaction.ProcedureHandler;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.protocol.DecisionProtocol;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Acknowledgement;
import io.lepanto.transaction.protocol.Messages.FragmentRequest;
import io.lepanto.transaction.protocol.NodeContext;
import io.lepanto.transaction.protocol.TransactionErrors;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicas on one node, and the dispatch of requests to them. */
public final class ReplicaHost implements StateMachine.Factory, FragmentAccess {
  private static final Acknowledgement ACKNOWLEDGEMENT = new Acknowledgement();

  private final NodeContext node;
  private final StorageEngine storage;
  private final List<TableSchema> bootstrapTables;
  private final ProcedureHandler handler;
  private final SnapshotPins pins;
  private final Map<Integer, FragmentReplica> replicas = new TreeMap<>();

  public ReplicaHost(
      NodeContext node,
      StorageEngine storage,
      List<TableSchema> bootstrapTables,
      ProcedureHandler handler) {
    this.node = node;
    this.storage = storage;
    this.bootstrapTables = List.copyOf(bootstrapTables);
    this.handler = handler;
    pins = new SnapshotPins(node.scheduler());
  }

  /** Starts to answer requests. */
  public void start() {
    DeletionHint.registerHandler(node, replicas::get);
    SpaceGuard.registerHandler(
        node,
        () ->
            replicas.values().stream()
                .mapToLong(replica -> replica.getStore().getMetrics().unflushedBytes())
                .sum());
    registerHandler(Messages.EXECUTE, PrimaryServices::executeRequest);
    registerHandler(Messages.READ, PrimaryServices::executeRead);
    registerHandler(Messages.CONFIRM_LOCKS, PrimaryServices::confirmLocks);
    registerHandler(
        Messages.UNDO_WRITES, (primary, undo) -> primary.participants().undoWrites(undo));
    registerHandler(
        Messages.RELEASE_LOCKS,
        (primary, release) -> primary.participants().releaseStatementLocks(release));
    registerHandler(Messages.CHECK_SCANS, (primary, check) -> primary.reads().checkScans(check));
    registerHandler(
        Messages.RESOLVE,
        (primary, resolve) -> primary.commits().resolveCommit(resolve.commitId()));
    registerHandler(DecisionProtocol.VOTE, (primary, vote) -> primary.register().castVote(vote));
    registerHandler(
        DecisionProtocol.RECOVER_DECISION,
        (primary, recover) -> primary.register().recoverDecision(recover));
    registerHandler(
        DecisionProtocol.FIND_PREPARED, (primary, find) -> primary.register().findPrepared(find));
    registerHandler(
        Messages.COMMIT_PREPARED,
        (primary, commit) ->
            primary
                .commits()
                .receiveDecision(commit.transactionId(), commit.commitTimestamp())
                .thenApply(_ -> ACKNOWLEDGEMENT));
    registerHandler(
        Messages.ABORT,
        (primary, abort) -> {
          primary.commits().handleAbort(abort.transactionId());
          return CompletableFuture.completedFuture(ACKNOWLEDGEMENT);
        });
    registerHandler(
        Messages.GET_TIMESTAMP, (primary, get) -> primary.barriers().reportTimestamp(get));
    registerHandler(
        Messages.CLOSE_TIMESTAMP, (primary, close) -> primary.barriers().closeTimestamp(close));
    registerHandler(
        Messages.BARRIER, (primary, barrier) -> primary.barriers().establishBarrier(barrier));
    registerHandler(
        Messages.PUSH,
        (primary, push) -> primary.barriers().pushDecision(push.transactionId(), push.timestamp()));
    node.pins().registerHandler(pin -> pins.renewPin(pin.timestamp()));
  }

  @Override
  public StateMachine openStateMachine(ReplicatedLog log, String directory) {
    FragmentStore store = storage.openStore(directory, log::reportDamage);
    return new FragmentReplica(this, node, log, store);
  }

  @Override
  public void verifyCheckpoint(String directory) {
    storage.verifyStore(directory);
  }

  @Override
  public ReadView openReadView(TransactionHandle handle, int fragmentId) {
    return awaitView(() -> openView(handle, fragmentId).thenApply(Optional::of)).orElseThrow();
  }

  @Override
  public BulkWriter openWriter(TransactionHandle handle, int fragmentId, long tableId) {
    return Futures.awaitResult(
        node.scheduler()
            .callOnLoop(
                () -> {
                  BulkWriteService service = getBulkWriteService(fragmentId);
                  return service
                      .openTable(handle, tableId)
                      .thenApply(
                          schema ->
                              new StatementWriter(
                                  node.scheduler(),
                                  service,
                                  handle,
                                  schema,
                                  storage.getStagedSegmentBytes()));
                }));
  }

  @Override
  public @Nullable TableStatistics computeLocalStatistics(long tableId) {
    return readLatestView(tableId, view -> view.computeStatistics(tableId));
  }

  @Override
  public @Nullable Long estimateLocalRowCount(long tableId) {
    return readLatestView(tableId, view -> view.estimateRowCount(tableId));
  }

  private <T> @Nullable T readLatestView(long tableId, Function<ReadView, T> reader) {
    Optional<ReadView> latest =
        awaitView(() -> CompletableFuture.completedFuture(openLatestView(tableId)));
    try (ReadView view = latest.orElse(null)) {
      return view == null ? null : reader.apply(view);
    }
  }

  public ReplicaInspector createInspector() {
    return new ReplicaInspector(node.scheduler(), replicas);
  }

  CompletableFuture<ReadView> openView(TransactionHandle handle, int fragmentId) {
    FragmentReplica replica = replicas.get(fragmentId);
    return replica == null
        ? CompletableFuture.failedFuture(createNoCopyError(fragmentId))
        : replica.openView(handle);
  }

  BulkWriteService getBulkWriteService(int fragmentId) {
    PrimaryServices primary = findPrimary(fragmentId);
    if (primary == null) {
      throw TransactionErrors.createFailover(fragmentId);
    }
    return primary.bulkWrites();
  }

  DatabaseException createNoCopyError(int fragmentId) {
    return new DatabaseException(
        SqlState.CANNOT_CONNECT_NOW,
        "node %d has no copy of fragment %d".formatted(node.getNodeId(), fragmentId));
  }

  List<TableSchema> getBootstrapTables() {
    return bootstrapTables;
  }

  ProcedureHandler getHandler() {
    return handler;
  }

  SnapshotPins getPins() {
    return pins;
  }

  void addReplica(int fragmentId, FragmentReplica replica) {
    replicas.put(fragmentId, replica);
  }

  void removeReplica(int fragmentId, FragmentReplica replica) {
    replicas.remove(fragmentId, replica);
  }

  private Optional<ReadView> openLatestView(long tableId) {
    return replicas.values().stream()
        .map(FragmentReplica::getStore)
        .filter(store -> store.findSchema(tableId, null) != null)
        .findFirst()
        .map(store -> store.createView(FragmentStore.LATEST, null));
  }

  private Optional<ReadView> awaitView(Supplier<CompletableFuture<Optional<ReadView>>> opener) {
    CompletableFuture<Optional<ReadView>> opened = node.scheduler().callOnLoop(opener);
    try {
      return Futures.awaitResult(opened);
    } catch (DatabaseException error) {
      // After an interrupt, the view may still be opened.
      opened.thenAccept(view -> view.ifPresent(ReadView::close));
      throw error;
    }
  }

  @Nullable PrimaryServices findPrimary(int fragmentId) {
    FragmentReplica replica = replicas.get(fragmentId);
    return replica == null ? null : replica.findPrimary();
  }

  private <Q extends FragmentRequest, R> void registerHandler(
      RequestType<Q, R> type, BiFunction<PrimaryServices, Q, CompletableFuture<R>> primaryHandler) {
    node.rpc()
        .registerRequestHandler(
            type,
            (_, request) -> {
              FragmentReplica replica = replicas.get(request.fragmentId());
              return replica == null || replica.findPrimary() != null
                  ? serveRequest(replica, request, primaryHandler)
                  : replica
                      .awaitTakeover()
                      .thenCompose(_ -> serveRequest(replica, request, primaryHandler));
            });
  }

  private <Q extends FragmentRequest, R> CompletableFuture<R> serveRequest(
      @Nullable FragmentReplica replica,
      Q request,
      BiFunction<PrimaryServices, Q, CompletableFuture<R>> primaryHandler) {
    PrimaryServices primary = replica == null ? null : replica.findPrimary();
    return primary == null
        ? CompletableFuture.failedFuture(
            TransactionErrors.createNotPrimary(request.fragmentId(), node.getNodeId()))
        : Futures.startOperation(() -> primaryHandler.apply(primary, request));
  }
}
