package io.lepanto.transaction.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.replication.ReplicationOptions;
import io.lepanto.simulation.SimulatedNetwork;
import io.lepanto.simulation.SimulatedNode;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.replica.Ledger.Operation;
import io.lepanto.transaction.replica.Ledger.Row;
import io.lepanto.transaction.replica.Ledger.RowId;
import io.lepanto.transaction.replica.TransactionCluster.BulkWrite;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A simulated cluster of six nodes by default, with the steps that scripted tests are made of. */
final class ScenarioCluster {
  private final TransactionCluster cluster;

  ScenarioCluster(long seed) {
    this(seed, 6);
  }

  ScenarioCluster(long seed, int nodeCount) {
    cluster = new TransactionCluster(seed, nodeCount, ReplicationOptions.DEFAULTS.scrubInterval());
  }

  static ProcedureCall createAppend(RowId id, int writer) {
    return Ledger.createCall(id.fragmentId(), List.of(new Operation.Append(id, writer, 0)));
  }

  static ProcedureCall createRead(RowId id) {
    return Ledger.createCall(id.fragmentId(), List.of(new Operation.ReadRow(id)));
  }

  TransactionManager getGateway(int nodeId) {
    return cluster.getGateway(nodeId);
  }

  SimulatedNode getNode(int nodeId) {
    return cluster.getSimulation().getNode(nodeId);
  }

  SimulatedNetwork getNetwork() {
    return cluster.getSimulation().getNetwork();
  }

  /** Begins a transaction that is younger than all earlier ones. */
  Transaction beginTransaction(int nodeId) {
    runFor(Duration.ofMillis(1));
    return getGateway(nodeId).beginTransaction();
  }

  CompletableFuture<List<ProcedureResult>> startCommit(int nodeId, ProcedureCall... calls) {
    runFor(Duration.ofMillis(1));
    return cluster.commitWithRetries(getGateway(nodeId), List.of(calls));
  }

  void startNode(int nodeId) {
    cluster.startNode(nodeId);
  }

  /** Returns the primary of a fragment, as node 5 knows it. */
  int getPrimaryNodeId(int fragmentId) {
    return cluster.getProcess(5).getPlacement().getPrimaryNodeId(fragmentId);
  }

  int countParticipants(int fragmentId) {
    ReplicaHost host = cluster.getProcess(getPrimaryNodeId(fragmentId)).getHost();
    return Objects.requireNonNull(host.findPrimary(fragmentId))
        .participants()
        .getParticipants()
        .size();
  }

  void restartNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      cluster.startNode(nodeId);
    }
    cluster.waitUntilRecovered();
  }

  /** Stalls all nodes together until their suspicion timeouts are at the maximum. */
  void raiseSuspicionTimeouts() {
    for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
      cluster.getSimulation().getNodes().forEach(SimulatedNode::pause);
      runFor(Duration.ofMillis(600));
      cluster.getSimulation().getNodes().forEach(SimulatedNode::resume);
      runFor(Duration.ofMillis(300));
    }
  }

  /** A node reads its wall clock only at its start, so this is how its timestamps get skewed. */
  void restartWithClockJump(int nodeId, Duration offset) {
    getNode(nodeId).kill();
    getNode(nodeId).jumpClock(offset);
    restartNodes(nodeId);
    while (getPrimaryNodeId(nodeId) != nodeId) {
      runFor(Duration.ofMillis(100));
    }
  }

  void runFor(Duration duration) {
    cluster.getSimulation().runFor(duration);
  }

  void runLater(Duration delay, Runnable task) {
    cluster.getSimulation().schedule(delay, task);
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    return cluster.awaitResult(future);
  }

  /** Returns the result of a future that must complete within {@code limit} of simulated time. */
  <T> T awaitWithin(Duration limit, CompletableFuture<T> future) {
    return cluster.getSimulation().runUntilComplete(future, limit);
  }

  /** Returns the error of a future that must fail with {@code sqlStateCode}. */
  DatabaseException awaitError(String sqlStateCode, CompletableFuture<?> future) {
    Optional<Throwable> failure =
        awaitResult(future.handle((_, thrown) -> Optional.ofNullable(thrown)));
    assertThat(failure).as("error %s", sqlStateCode).isPresent();
    DatabaseException error = DatabaseException.fromThrowable(failure.orElseThrow());
    assertThat(error.getSqlState().getCode()).as(error.getMessage()).isEqualTo(sqlStateCode);
    return error;
  }

  List<Integer> readWriters(int nodeId, RowId id) {
    return getWriters(awaitResult(getGateway(nodeId).readLatest(createRead(id))));
  }

  List<Integer> readSnapshotWriters(Transaction transaction, RowId id) {
    return getWriters(awaitResult(transaction.readSnapshot(List.of(createRead(id)))).getFirst());
  }

  void executeCall(Transaction transaction, ProcedureCall call) {
    assertThat(awaitResult(transaction.execute(List.of(call))).getFirst().isFailed()).isFalse();
  }

  /** Scans one generation of a fragment on {@code nodeId}, and records the scan. */
  CompletableFuture<List<Row>> scanGeneration(Transaction transaction, RowId id, int nodeId) {
    TransactionHandle handle = awaitResult(transaction.getHandle());
    transaction.recordScan(
        Ledger.TABLE_ID, Ledger.createConstraint(id.generation()), List.of(id.fragmentId()));
    return cluster.scanRows(
        nodeId, handle, id.fragmentId(), Ledger.createConstraint(id.generation()));
  }

  /** Inserts a row as a staged segment, and returns the key if it is a duplicate. */
  Optional<List<Object>> stageInsert(Transaction transaction, RowId id, int writer) {
    TransactionHandle handle = awaitResult(transaction.enlistFragments(List.of(id.fragmentId())));
    return awaitResult(startInsert(handle, id, writer));
  }

  CompletableFuture<Optional<List<Object>>> startInsert(
      TransactionHandle handle, RowId id, int writer) {
    Row row = Row.createMissing(id).appendWriter(writer, 0);
    return cluster.writeRows(handle, new BulkWrite(id.fragmentId(), List.of(), List.of(row), true));
  }

  static List<Integer> getWriters(ProcedureResult result) {
    return Ledger.decodeRows(result).getFirst().writers();
  }
}
