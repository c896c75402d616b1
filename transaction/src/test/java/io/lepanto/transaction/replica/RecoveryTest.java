package io.lepanto.transaction.replica;

import static io.lepanto.transaction.replica.ScenarioCluster.createAppend;
import static io.lepanto.transaction.replica.ScenarioCluster.createRead;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.simulation.SimulatedNetwork;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.replica.Ledger.Operation;
import io.lepanto.transaction.replica.Ledger.RowId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted failures of gateways and primaries. All durations are simulated. */
class RecoveryTest {
  private static final RowId PREPARED = new RowId(0, 0, 0);
  private static final RowId NEIGHBOR = new RowId(0, 0, 1);
  private static final RowId DECIDING = new RowId(3, 0, 0);
  private static final Duration PURCHASE_LIMIT = Duration.ofMillis(200);

  private ScenarioCluster cluster = new ScenarioCluster(1);

  @Test
  void replacesOnlyALostParticipantThatHeldNoEarlierStatement() {
    Transaction first = cluster.beginTransaction(0);
    Transaction second = cluster.beginTransaction(0);
    cluster.awaitResult(first.enlistFragments(List.of(2, 4)));
    cluster.stageInsert(second, new RowId(2, 0, 1), 2);
    cluster.awaitResult(second.enlistFragments(List.of(4)));
    cluster.getNode(2).kill();

    assertThat(cluster.awaitResult(first.replaceLostParticipants(List.of(2, 4))))
        .containsExactly(2);
    assertThat(cluster.awaitResult(second.replaceLostParticipants(List.of(2, 4)))).isEmpty();

    cluster.awaitResult(first.commit());
    cluster.awaitError("40001", second.commit());
  }

  @Test
  void commitsExactlyOnceWithinLimitWheneverPrimaryFails() {
    for (int delayMicros = 0; delayMicros < 3_000; delayMicros += 150) {
      for (int victimNodeId : List.of(0, 3)) {
        cluster = new ScenarioCluster(delayMicros);
        cluster.runFor(Duration.ofSeconds(2));
        CompletableFuture<?> commit =
            cluster.startCommit(2, createAppend(PREPARED, 1), createAppend(DECIDING, 1));
        cluster.runFor(Duration.ofNanos(delayMicros * 1_000L));
        cluster.getNode(victimNodeId).losePower();

        cluster.awaitWithin(PURCHASE_LIMIT, commit);
        assertThat(cluster.readWriters(2, PREPARED)).containsExactly(1);
        assertThat(cluster.readWriters(2, DECIDING)).containsExactly(1);
      }
    }
  }

  @Test
  void waiterAbortsPreparedTransactionOfSilentGateway() {
    startUndecidedTransaction();
    cluster.getNode(2).pause();

    cluster.awaitWithin(PURCHASE_LIMIT, cluster.startCommit(1, createAppend(PREPARED, 3)));
    assertThat(cluster.readWriters(1, PREPARED)).containsExactly(3);
  }

  @Test
  void newPrimaryDoesNotWaitAgainForGatewayThatFailedWithTheOldOne() {
    cluster.executeCall(cluster.beginTransaction(5), createAppend(DECIDING, 1));
    cluster.startCommit(0, createAppend(PREPARED, 2), createAppend(DECIDING, 2));
    cluster.runFor(Duration.ofMillis(50));
    cluster.getNode(0).pause();

    cluster.awaitWithin(Duration.ofMillis(130), cluster.startCommit(2, createAppend(PREPARED, 3)));
    assertThat(cluster.readWriters(2, PREPARED)).containsExactly(3);
  }

  @Test
  void preparedLocksSurviveFailover() {
    Transaction holder = startUndecidedTransaction();
    cluster.getNode(0).kill();
    CompletableFuture<?> later = cluster.startCommit(1, createAppend(PREPARED, 3));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(later).isNotDone();

    cluster.awaitResult(holder.commit());
    cluster.awaitResult(later);
    assertThat(cluster.readWriters(1, PREPARED)).containsExactly(2, 3);
  }

  @Test
  void inDoubtWriteBlocksOnlyItsOwnRows() {
    startUndecidedTransaction();
    cluster.getNode(3).kill();
    cluster.getNode(4).kill();
    cluster.getNode(2).kill();
    cluster.runFor(Duration.ofMillis(500));

    assertThat(cluster.awaitError("57P03", cluster.startCommit(1, createAppend(PREPARED, 3))))
        .hasMessageContaining("fragment 3 is unavailable: node 3 is down, node 4 is down");
    cluster.awaitWithin(PURCHASE_LIMIT, cluster.startCommit(1, createAppend(NEIGHBOR, 4)));
    assertThat(cluster.readSnapshotWriters(cluster.beginTransaction(1), NEIGHBOR))
        .containsExactly(4);
    cluster.awaitError(
        "57P03", cluster.beginTransaction(1).readSnapshot(List.of(createRead(PREPARED))));
    cluster.awaitError("57P03", cluster.scanGeneration(cluster.beginTransaction(1), PREPARED, 1));

    cluster.restartNodes(2, 3, 4);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.readWriters(1, PREPARED)).isEmpty();
  }

  @Test
  void inDoubtWriteBlocksOnlyScansAndLoadsThatMatchIt() {
    startUndecidedTransaction();
    List.of(2, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).kill());
    cluster.runFor(Duration.ofMillis(500));

    RowId laterRowId = new RowId(0, 1, 0);
    Transaction load = cluster.beginTransaction(1);
    assertThat(cluster.stageInsert(load, laterRowId, 3)).isEmpty();
    cluster.awaitResult(load.commit());
    assertThat(
            cluster.awaitResult(cluster.scanGeneration(cluster.beginTransaction(1), laterRowId, 1)))
        .flatMap(Ledger.Row::writers)
        .containsExactly(3);
    assertThatThrownBy(() -> cluster.stageInsert(cluster.beginTransaction(1), PREPARED, 4))
        .hasMessageContaining("the requested rows await its decision");
  }

  @Test
  void inDoubtDeleteAndUpdateBlockOnlyScansThatMatchTheirRows() {
    RowId laterRowId = new RowId(0, 1, 0);
    RowId updatedRowId = new RowId(0, 2, 0);
    for (RowId id : List.of(PREPARED, laterRowId, updatedRowId)) {
      cluster.awaitResult(cluster.startCommit(1, createAppend(id, 1)));
    }
    cluster.executeCall(cluster.beginTransaction(5), createAppend(DECIDING, 1));
    List<Operation> writes =
        List.of(
            new Operation.ReadRow(PREPARED),
            new Operation.DeleteRow(PREPARED),
            new Operation.Append(updatedRowId, 2, 0));
    cluster.startCommit(2, Ledger.createCall(0, writes), createAppend(DECIDING, 2));
    cluster.runFor(Duration.ofMillis(50));
    List.of(2, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).kill());
    cluster.runFor(Duration.ofMillis(500));

    assertThat(
            cluster.awaitResult(cluster.scanGeneration(cluster.beginTransaction(1), laterRowId, 1)))
        .flatMap(Ledger.Row::writers)
        .containsExactly(1);
    for (RowId id : List.of(PREPARED, updatedRowId)) {
      cluster.awaitError("57P03", cluster.scanGeneration(cluster.beginTransaction(1), id, 1));
    }
  }

  @Test
  void seesAcknowledgedWideCommitWhoseDeciderFailsBeforeDelivery() {
    cluster.getNetwork().blockLink(3, 0);
    cluster.awaitResult(
        cluster.startCommit(2, createWideAppend(PREPARED), createAppend(DECIDING, 1)));
    cluster.getNode(3).kill();
    cluster.getNode(4).kill();

    assertThat(cluster.readSnapshotWriters(cluster.beginTransaction(2), PREPARED))
        .containsExactly(1);
    cluster.getNetwork().healPartitions();
    cluster.restartNodes(3, 4);
    assertThat(cluster.readWriters(1, DECIDING)).containsExactly(1);
  }

  @Test
  void proposalWithoutQuorumIsInDoubtAndLaterOnesAreRefused() {
    cluster = new ScenarioCluster(1, 12);
    // Fragments 1 and 5 are the other acceptors of fragment 3.
    List<Integer> pausedNodeIds = List.of(1, 2, 5, 6);
    pausedNodeIds.forEach(nodeId -> cluster.getNode(nodeId).pause());
    RowId inDoubtRowId = new RowId(9, 0, 0);
    RowId refusedRowId = new RowId(9, 1, 0);

    cluster.awaitError(
        "40003", cluster.startCommit(9, createWideAppend(inDoubtRowId), createAppend(DECIDING, 1)));
    cluster.awaitError("57P03", cluster.getGateway(9).readLatest(createRead(DECIDING)));
    cluster.runFor(Duration.ofMillis(500));
    cluster.awaitError(
        "57P03",
        cluster.startCommit(
            9, createWideAppend(refusedRowId), createAppend(new RowId(3, 1, 0), 1)));
    assertThat(cluster.readWriters(9, refusedRowId)).isEmpty();

    pausedNodeIds.forEach(nodeId -> cluster.getNode(nodeId).resume());
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.readWriters(9, inDoubtRowId)).containsExactly(1);
    assertThat(cluster.readWriters(9, DECIDING)).containsExactly(1);
  }

  @Test
  void readOfAppliedRowsPassesOverAnInDoubtWrite() {
    startUndecidedTransaction();
    cluster.getNode(3).kill();
    cluster.getNode(4).kill();
    cluster.getNode(2).kill();
    cluster.runFor(Duration.ofMillis(500));

    TransactionManager gateway = cluster.getGateway(1);
    cluster.awaitError("57P03", gateway.readLatest(createRead(PREPARED)));
    assertThat(
            ScenarioCluster.getWriters(
                cluster.awaitResult(gateway.readApplied(createRead(PREPARED)))))
        .isEmpty();
  }

  @Test
  void refusesOnlySharedFragmentOfAdjacentFailures() {
    cluster.getNode(3).kill();
    cluster.getNode(4).kill();
    cluster.runFor(Duration.ofMillis(500));

    CompletableFuture<?> refused = cluster.startCommit(1, createAppend(DECIDING, 1));
    cluster.runFor(Duration.ofMillis(10));
    assertThat(refused).isDone();
    cluster.awaitError("57P03", refused);
    cluster.awaitError(
        "57P03", cluster.beginTransaction(1).readSnapshot(List.of(createRead(DECIDING))));
    for (int fragmentId : List.of(0, 1, 2, 4, 5)) {
      cluster.awaitResult(cluster.startCommit(1, createAppend(new RowId(fragmentId, 0, 0), 2)));
    }
  }

  @Test
  void gatewayThatOftenStallsStillRefusesSilentFragmentWithinASecond() {
    cluster = new ScenarioCluster(1, 8);
    for (int count = 0; count < 3; count++) {
      cluster.getNode(0).pause();
      cluster.runFor(Duration.ofMillis(140));
      cluster.getNode(0).resume();
      cluster.runFor(Duration.ofMillis(260));
    }
    cluster.getNode(3).pause();
    cluster.getNode(4).pause();
    cluster.runFor(Duration.ofSeconds(1));

    cluster.awaitError("57P03", cluster.startCommit(0, createAppend(DECIDING, 1)));
  }

  @ParameterizedTest(name = "isPaused={0}")
  @ValueSource(booleans = {true, false})
  void refusesSilentFragmentWithinASecondAtMaximumTimeout(boolean isPaused) {
    cluster = new ScenarioCluster(1, 12);
    cluster.raiseSuspicionTimeouts();
    for (int nodeId : List.of(3, 4)) {
      if (isPaused) {
        cluster.getNode(nodeId).pause();
      } else {
        cluster.getNetwork().isolateNode(nodeId);
      }
    }
    // A neighbour, a nearby node and a distant one.
    List<Integer> gatewayIds = List.of(2, 7, 9);
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (int gatewayId : gatewayIds) {
      requests.add(cluster.getGateway(gatewayId).readLatest(createRead(DECIDING)));
      requests.add(cluster.beginTransaction(gatewayId).readSnapshot(List.of(createRead(DECIDING))));
    }
    cluster.runFor(Duration.ofMillis(900));
    gatewayIds.forEach(id -> requests.add(cluster.startCommit(id, createAppend(DECIDING, 1))));
    cluster.runFor(Duration.ofMillis(10));

    assertThat(requests).allMatch(CompletableFuture::isDone);
    for (CompletableFuture<?> request : requests) {
      assertThat(cluster.awaitError("57P03", request))
          .hasMessage("fragment 3 is unavailable: node 3 is down, node 4 is down");
    }
  }

  @Test
  void seesAcknowledgedWriteWhateverTheClocksSay() {
    cluster.getNode(3).jumpClock(Duration.ofDays(1));
    cluster.getNode(1).jumpClock(Duration.ofDays(-1));
    cluster.awaitResult(cluster.startCommit(3, createAppend(DECIDING, 1)));

    Transaction query = cluster.beginTransaction(1);
    assertThat(cluster.readSnapshotWriters(query, DECIDING)).containsExactly(1);
    assertThat(cluster.readSnapshotWriters(query, PREPARED)).isEmpty();
    cluster.getNode(0).kill();
    cluster.awaitResult(cluster.startCommit(5, createAppend(PREPARED, 2)));
    assertThat(cluster.readSnapshotWriters(query, PREPARED)).isEmpty();
  }

  @Test
  void deposedPrimaryDoesNotMakeSnapshotStale() {
    cluster.getNetwork().isolateNode(0);
    cluster.awaitResult(cluster.startCommit(2, createAppend(PREPARED, 1)));

    Transaction query = cluster.beginTransaction(0);
    CompletableFuture<?> snapshot = query.getSnapshot();
    cluster.runFor(Duration.ofMillis(1));
    cluster.getNetwork().healPartitions();
    cluster.awaitResult(snapshot);
    assertThat(cluster.readSnapshotWriters(query, PREPARED)).containsExactly(1);
  }

  /** The decider forgets a commit that the new primary has applied, and reports it as aborted. */
  @Test
  void deposedPrimaryDoesNotHideACommitThatItsDeciderHasForgotten() {
    SimulatedNetwork network = cluster.getNetwork();
    network.blockLink(3, 0);
    cluster.awaitResult(
        cluster.startCommit(2, createAppend(PREPARED, 1), createAppend(DECIDING, 1)));
    network.resetConnection(3, 0, TrafficClass.COMMIT);
    network.healPartitions();
    Transaction reader = cluster.beginTransaction(0);
    assertThat(cluster.readSnapshotWriters(reader, DECIDING)).containsExactly(1);
    assertThat(cluster.readSnapshotWriters(reader, NEIGHBOR)).isEmpty();

    cluster.getNode(0).pause();
    network.isolateNode(0);
    cluster.runFor(Duration.ofMillis(200));
    for (int writer = 2; writer < 5; writer++) {
      cluster.awaitResult(cluster.startCommit(2, createAppend(DECIDING, writer)));
    }
    network.resetConnection(3, 0, TrafficClass.COMMIT);
    network.resetConnection(3, 0, TrafficClass.CONTROL);
    network.healPartitions();
    for (int nodeId : List.of(1, 2, 4, 5)) {
      network.blockLink(nodeId, 0);
    }
    cluster.getNode(0).resume();
    CompletableFuture<List<ProcedureResult>> read = reader.execute(List.of(createRead(PREPARED)));
    cluster.runFor(Duration.ofMillis(500));
    network.healPartitions();

    // Any error is correct. A result must agree with the snapshot's row of the other fragment.
    CompletableFuture<List<Integer>> writers =
        read.thenApply(results -> ScenarioCluster.getWriters(results.getFirst()));
    assertThat(cluster.awaitResult(writers.exceptionally(_ -> List.of(1)))).containsExactly(1);
  }

  @Test
  void exportedSnapshotOutlivesItsGatewayAndThenExpires() {
    cluster.awaitResult(cluster.startCommit(1, createAppend(PREPARED, 1)));
    String identifier = cluster.awaitResult(cluster.beginTransaction(4).exportSnapshot());
    cluster.awaitResult(cluster.startCommit(1, createAppend(PREPARED, 2)));
    cluster.getNode(4).kill();
    cluster.runFor(Duration.ofSeconds(25));

    Transaction resumed = cluster.beginTransaction(2);
    cluster.awaitResult(resumed.importSnapshot(identifier));
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(cluster.readSnapshotWriters(resumed, PREPARED)).containsExactly(1);

    resumed.rollback();
    cluster.runFor(Duration.ofSeconds(40));
    Transaction late = cluster.beginTransaction(2);
    cluster.awaitResult(late.importSnapshot(identifier));
    cluster.awaitError("72000", late.readSnapshot(List.of(createRead(PREPARED))));
  }

  @Test
  void refusesMalformedSnapshotIdentifier() {
    for (String identifier : List.of("", "-", "00000003-0000001B-1", "0A-00000000", "xyz")) {
      cluster.awaitError("22023", cluster.beginTransaction(1).importSnapshot(identifier));
    }
  }

  @Test
  void refusesSnapshotFromTheFuture() {
    ScenarioCluster other = new ScenarioCluster(2);
    other.restartWithClockJump(0, Duration.ofDays(1));
    other.awaitResult(other.startCommit(0, createAppend(PREPARED, 1)));
    String identifier = other.awaitResult(other.beginTransaction(0).exportSnapshot());

    cluster.awaitError("22023", cluster.beginTransaction(1).importSnapshot(identifier));
  }

  /** Appends writer 1 under a range lock. */
  private static ProcedureCall createWideAppend(RowId id) {
    return Ledger.createCall(
        id.fragmentId(),
        List.of(new Operation.ReadGeneration(id.generation()), new Operation.Append(id, 1, 0)));
  }

  /** Leaves writer 2, of gateway 2, prepared and waiting at its decider for the result's lock. */
  private Transaction startUndecidedTransaction() {
    Transaction holder = cluster.beginTransaction(5);
    cluster.executeCall(holder, createAppend(DECIDING, 1));
    cluster.startCommit(2, createAppend(PREPARED, 2), createAppend(DECIDING, 2));
    cluster.runFor(Duration.ofMillis(50));
    return holder;
  }
}
