package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.replication.Placement;
import io.lepanto.replication.ReplicaStatus;
import io.lepanto.replication.ReplicationOptions;
import io.lepanto.replication.ReplicationService;
import io.lepanto.rpc.NetworkRpc;
import io.lepanto.rpc.RelayGroups;
import io.lepanto.rpc.Rpc;
import io.lepanto.simulation.FaultInjector;
import io.lepanto.simulation.SimulatedNode;
import io.lepanto.simulation.Simulation;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.ScanCursor;
import io.lepanto.storage.StagedChunk;
import io.lepanto.storage.StorageConfiguration;
import io.lepanto.storage.engine.StorageEngine;
import io.lepanto.storage.segment.StagedSegmentBuilder;
import io.lepanto.transaction.Cancellation;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureHandler;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.ReadTarget;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.TransactionService;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.Scheduler;
import io.lepanto.transaction.protocol.TransactionErrors;
import io.lepanto.transaction.replica.Ledger.Row;
import io.lepanto.transaction.replica.Ledger.RowId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The production transaction, replication and storage code on simulated nodes. Sizes are tiny, so
 * that checkpoints, cache misses and rebuilds happen within seconds.
 */
public final class TransactionCluster implements FaultInjector.Cluster {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /**
   * Repairs damaged files within a run. With the default interval, they stay until they are read.
   */
  static final Duration SHORT_SCRUB_INTERVAL = Duration.ofSeconds(3);

  /** Lowered, so that a small cluster relays its rounds of requests. */
  static final ScopedValue<Integer> MAX_DIRECT_COUNT = ScopedValue.newInstance();

  private static final Duration REMOTE_CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final StorageConfiguration STORAGE =
      new StorageConfiguration(16_384, 16_384, 32_768, 2);
  private static final ReplicationOptions REPLICATION =
      new ReplicationOptions(
          ReplicationOptions.DEFAULTS.suspicionTimeout(),
          Duration.ofMillis(300),
          Duration.ofSeconds(2),
          8_192,
          8_192,
          16_384,
          1_000_000,
          ReplicationOptions.DEFAULTS.scrubInterval());

  /** The services of a node since its last start. */
  public record Process(
      NodeEnvironment environment,
      Rpc rpc,
      ReplicationService replication,
      TransactionService service) {
    ReplicaHost getHost() {
      return (ReplicaHost) service.getFragmentAccess();
    }

    Placement getPlacement() {
      return replication.getPlacementMap().getPlacement();
    }
  }

  /** A dataflow statement's writes to one fragment, as staged segments or under key locks. */
  record BulkWrite(int fragmentId, List<RowId> deletes, List<Row> inserts, boolean isStaged) {}

  private final int maxDirectCount = MAX_DIRECT_COUNT.orElse(RelayGroups.MAX_DIRECT_COUNT);
  private final ReplicationOptions options;
  private final TableSchema bootstrapTable;
  private final Supplier<ProcedureHandler> handlerFactory;
  private final Simulation simulation;
  private final Map<Integer, Process> processes = new TreeMap<>();
  private Consumer<Process> startListener = _ -> {};
  private boolean hasDiskFault;

  TransactionCluster(long seed, int nodeCount, Duration scrubInterval) {
    this(seed, nodeCount, scrubInterval, Ledger.SCHEMA, () -> Ledger::runProcedure);
  }

  /** Every fragment starts with {@code bootstrapTable}, and every process with a new handler. */
  public TransactionCluster(
      long seed,
      int nodeCount,
      Duration scrubInterval,
      TableSchema bootstrapTable,
      Supplier<ProcedureHandler> handlerFactory) {
    this.bootstrapTable = bootstrapTable;
    this.handlerFactory = handlerFactory;
    options = REPLICATION.withTimers(REPLICATION.suspicionTimeout(), scrubInterval);
    simulation = new Simulation(seed, nodeCount);
    IntStream.range(0, nodeCount).forEach(this::startNode);
    waitUntilRecovered();
  }

  public Simulation getSimulation() {
    return simulation;
  }

  int getNodeCount() {
    return simulation.getNodes().size();
  }

  public Process getProcess(int nodeId) {
    return Objects.requireNonNull(processes.get(nodeId));
  }

  TransactionManager getGateway(int nodeId) {
    return getProcess(nodeId).service().getTransactionManager();
  }

  /**
   * Repeats {@code calls} after a serialization failure, as a session does, until 5 s have passed.
   */
  CompletableFuture<List<ProcedureResult>> commitWithRetries(
      TransactionManager gateway, List<ProcedureCall> calls) {
    long deadlineNanos = simulation.getNanos() + Duration.ofSeconds(5).toNanos();
    long priority = gateway.generatePriority();
    return retryUntil(
        deadlineNanos, () -> gateway.executeAndCommit(calls, priority, new Cancellation()));
  }

  private <T> CompletableFuture<T> retryUntil(
      long deadlineNanos, Supplier<CompletableFuture<T>> attempt) {
    return attempt
        .get()
        .exceptionallyCompose(
            failure ->
                DatabaseException.fromThrowable(failure).getSqlState()
                            == SqlState.SERIALIZATION_FAILURE
                        && simulation.getNanos() < deadlineNanos
                    ? retryUntil(deadlineNanos, attempt)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Passes every current and future process to {@code listener}. */
  public void setStartListener(Consumer<Process> listener) {
    startListener = listener;
    processes.values().forEach(listener);
  }

  @Override
  public void recordDiskFault() {
    hasDiskFault = true;
  }

  public boolean hasDiskFault() {
    return hasDiskFault;
  }

  @Override
  public void startNode(int nodeId) {
    if (!simulation.getNode(nodeId).isRunning()) {
      simulation.getNode(nodeId).start(this::runProcess);
    }
  }

  /** Waits until both home copies of every fragment are in sync, and have stayed so briefly. */
  @Override
  public void waitUntilRecovered() {
    long deadlineNanos = simulation.getNanos() + TIMEOUT.toNanos();
    for (int stableCount = 0; stableCount < 3; stableCount = isInSync() ? stableCount + 1 : 0) {
      if (simulation.getNanos() > deadlineNanos) {
        Invariant.LIVENESS.check(false, "out of sync: %s", describeUnsyncedNodes());
      }
      simulation.runFor(Duration.ofMillis(50));
    }
  }

  public <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.runUntilComplete(future, TIMEOUT);
  }

  /** Returns the rows that satisfy {@code constraint} in the copy on {@code nodeId}. */
  CompletableFuture<List<Row>> scanRows(
      int nodeId, TransactionHandle handle, int fragmentId, ScanConstraint constraint) {
    return callOnNode(
        nodeId,
        process ->
            process
                .getHost()
                .openView(
                    handle.withReadTargets(List.of(ReadTarget.createForTable(Ledger.TABLE_ID))),
                    fragmentId)
                .thenCompose(
                    view ->
                        new Scheduler(process.environment())
                            .callInBackground(() -> readRows(view, constraint))));
  }

  /** Does what a {@link StatementWriter} does, without blocking; yields a duplicate key. */
  CompletableFuture<Optional<List<Object>>> writeRows(TransactionHandle handle, BulkWrite write) {
    return callOnNode(
        Objects.requireNonNull(handle.participantNodeIds().get(write.fragmentId())),
        process -> {
          BulkWriteService service = process.getHost().getBulkWriteService(write.fragmentId());
          return service
              .openTable(handle, Ledger.TABLE_ID)
              .thenCompose(_ -> finishStatement(service, handle, write));
        });
  }

  private static CompletableFuture<Optional<List<Object>>> finishStatement(
      BulkWriteService service, TransactionHandle handle, BulkWrite write) {
    if (!write.isStaged()) {
      return service.writeRows(
          handle,
          Ledger.SCHEMA,
          write.deletes().stream().map(RowId::getKeyValues).toList(),
          write.inserts().stream().map(Row::encodeValues).toList());
    }
    RowBatch keys = RowBatch.create(List.of(Representation.LONG, Representation.LONG));
    write.deletes().forEach(id -> keys.appendValues(id.getKeyValues()));
    RowBatch rows = RowBatch.create(Ledger.SCHEMA.getRepresentations());
    write.inserts().forEach(row -> rows.appendValues(row.encodeValues()));
    int[] indexes = IntStream.range(0, keys.getRowCount() + rows.getRowCount()).toArray();
    StagedSegmentBuilder builder = new StagedSegmentBuilder(Ledger.SCHEMA);
    builder.addDeletes(keys, indexes, 0, keys.getRowCount());
    builder.addInserts(rows, indexes, 0, rows.getRowCount());
    List<CompletableFuture<Long>> stagedIds =
        builder.buildSegments().stream()
            .map(segment -> service.stageSegment(handle, StagedChunk.splitSegment(segment)))
            .toList();
    return Futures.collectAll(stagedIds)
        .thenCompose(ids -> service.writeSegments(handle, Ledger.TABLE_ID, ids));
  }

  /** Stands for the dataflow's own messages. The result completes outside every node. */
  private <T> CompletableFuture<T> callOnNode(
      int nodeId, Function<Process, CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Consumer<DatabaseException> fail =
        error -> result.completeExceptionally(TransactionErrors.translateRefusal(error));
    Process process = getProcess(nodeId);
    Scheduler scheduler = new Scheduler(process.environment());
    scheduler.execute(
        () ->
            scheduler.addCallbacks(
                Futures.startOperation(() -> operation.apply(process)),
                value -> simulation.schedule(Duration.ZERO, () -> result.complete(value)),
                error -> simulation.schedule(Duration.ZERO, () -> fail.accept(error))));
    simulation.schedule(
        REMOTE_CALL_TIMEOUT,
        () -> fail.accept(new DatabaseException(SqlState.CANNOT_CONNECT_NOW, "nodeId=" + nodeId)));
    return result;
  }

  private static List<Row> readRows(ReadView view, ScanConstraint constraint) {
    try (view) {
      List<Row> rows = new ArrayList<>();
      RowBatch batch = RowBatch.create(Ledger.SCHEMA.getRepresentations());
      ScanCursor cursor = view.createCursor();
      for (Morsel morsel : view.planScan(Ledger.TABLE_ID, Partitioning.ALL_SLICES, constraint)) {
        cursor.openMorsel(morsel);
        for (int rowCount = cursor.nextBatch(); rowCount > 0; rowCount = cursor.nextBatch()) {
          for (int columnIndex = 0; columnIndex < batch.getColumnCount(); columnIndex++) {
            cursor.readColumn(columnIndex, batch.getColumn(columnIndex));
          }
          batch.setRowCount(rowCount);
          IntStream.range(0, rowCount)
              .mapToObj(batch::getRow)
              .filter(values -> constraint.allowsRow(values::get))
              .forEach(values -> rows.add(Row.decodeValues(values)));
        }
      }
      return rows;
    }
  }

  private List<String> describeUnsyncedNodes() {
    List<String> descriptions = new ArrayList<>();
    processes.forEach(
        (nodeId, process) ->
            descriptions.add(
                "%nnodeId=%d, isRunning=%b, replicas=%s"
                    .formatted(
                        nodeId,
                        simulation.getNode(nodeId).isRunning(),
                        process.replication().getReplicaStatuses().stream()
                            .filter(status -> !status.isInSync())
                            .toList())));
    return descriptions;
  }

  private boolean isInSync() {
    return simulation.getNodes().stream().allMatch(SimulatedNode::isRunning)
        && processes.values().stream()
            .map(Process::replication)
            .allMatch(
                service ->
                    service.isReady()
                        && service.getReplicaStatuses().stream().allMatch(ReplicaStatus::isInSync));
  }

  private void runProcess(NodeEnvironment environment) {
    NetworkRpc rpc = new NetworkRpc(environment);
    StorageEngine storage = new StorageEngine(environment, STORAGE);
    TransactionService service =
        new TransactionService(
            environment,
            rpc,
            storage,
            List.of(bootstrapTable),
            handlerFactory.get(),
            maxDirectCount);
    ReplicationService replication =
        new ReplicationService(environment, rpc, options, service.getStateMachineFactory());
    service.start(replication.getPlacementMap());
    rpc.start();
    replication.start();
    Process process = new Process(environment, rpc, replication, service);
    processes.put(environment.nodeId(), process);
    startListener.accept(process);
  }
}
