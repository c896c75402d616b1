package io.lepanto.transaction.replica;

import static io.lepanto.transaction.replica.ScenarioCluster.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.simulation.SimulatedNode;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.replica.Ledger.RowId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a change of fragment 0's primary does to open transactions. All times are simulated. */
class OpenTransactionTrackerTest {
  private static final int NODE_COUNT = 6;
  private static final RowId ROW = new RowId(0, 0, 0);
  private static final RowId OTHER_ROW = new RowId(0, 1, 0);

  private final ScenarioCluster cluster = new ScenarioCluster(1, NODE_COUNT);

  @Test
  void failBackWaitsForOpenTransaction() {
    failOver();
    Transaction load = cluster.beginTransaction(3);
    cluster.stageInsert(load, ROW, 1);
    cluster.restartNodes(0);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getPrimaryNodeId(0)).isEqualTo(1);

    cluster.awaitResult(load.commit());
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.getPrimaryNodeId(0)).isZero();
    assertThat(cluster.readWriters(3, ROW)).containsExactly(1);
  }

  @Test
  void failBackDrainsOverlappingTransactions() {
    failOver();
    cluster.startNode(0);
    Queue<CompletableFuture<?>> commits = new ArrayDeque<>();
    for (int generation = 0; generation < 400; generation++) {
      Transaction transaction = cluster.beginTransaction(3);
      CompletableFuture<Boolean> thinkTime = new CompletableFuture<>();
      transaction
          .execute(List.of(createAppend(new RowId(0, generation, 0), 1)))
          .whenComplete(
              (_, _) -> cluster.runLater(Duration.ofMillis(25), () -> thinkTime.complete(true)));
      commits.add(thinkTime.thenCompose(_ -> transaction.commit()));
      cluster.runFor(Duration.ofMillis(5));
    }

    assertThat(cluster.getPrimaryNodeId(0)).isZero();
    commits.forEach(cluster::awaitResult);
  }

  @Test
  void loadSurvivesStallOfItsPrimary() {
    cluster.runFor(Duration.ofSeconds(3));
    Transaction load = cluster.beginTransaction(3);
    cluster.stageInsert(load, ROW, 1);
    cluster.runFor(Duration.ofMillis(200));
    cluster.getNode(0).pause();
    cluster.runFor(Duration.ofMillis(700));
    cluster.getNode(0).resume();

    cluster.awaitResult(load.commit());
    assertThat(cluster.readWriters(3, ROW)).containsExactly(1);
  }

  @Test
  void openTransactionDoesNotDelayFailoverForKeyedCommits() {
    cluster.stageInsert(cluster.beginTransaction(3), ROW, 1);
    cluster.awaitResult(cluster.startCommit(3, createAppend(OTHER_ROW, 2)));
    cluster.runFor(Duration.ofMillis(200));
    cluster.getNode(0).pause();

    cluster.awaitWithin(Duration.ofMillis(120), cluster.startCommit(3, createAppend(OTHER_ROW, 3)));
  }

  @Test
  void retryOfLongTransactionSurvivesStallDespiteKeyedCommits() {
    Transaction firstAttempt = cluster.beginTransaction(3);
    cluster.runFor(Duration.ofSeconds(2));
    firstAttempt.rollback();
    Transaction retry = cluster.getGateway(3).beginRetry(firstAttempt);
    cluster.stageInsert(retry, ROW, 1);
    cluster.awaitResult(cluster.startCommit(3, createAppend(OTHER_ROW, 2)));
    cluster.runFor(Duration.ofMillis(200));
    cluster.getNode(0).pause();
    cluster.runFor(Duration.ofMillis(500));
    cluster.getNode(0).resume();

    cluster.awaitResult(retry.commit());
    assertThat(cluster.readWriters(3, ROW)).containsExactly(1);
  }

  @Test
  void idleClusterThatOftenStallsKeepsItsRolesThroughALongerStall() {
    stallAllNodesRepeatedly();
    cluster.getNode(0).pause();
    cluster.runFor(Duration.ofMillis(600));
    assertThat(cluster.getPrimaryNodeId(0)).isZero();

    cluster.runFor(Duration.ofMillis(300));
    assertThat(cluster.getPrimaryNodeId(0)).isEqualTo(1);
  }

  @Test
  void idleBackupDoesNotDelayFailoverOfAFragmentWithKeyedCommits() {
    cluster.awaitResult(cluster.startCommit(3, createAppend(ROW, 1)));
    stallAllNodesRepeatedly();
    cluster.getNode(1).pause();

    cluster.awaitWithin(Duration.ofMillis(450), cluster.startCommit(3, createAppend(ROW, 2)));
  }

  /** Raises the suspicion timeout to between 120 and 240 ms. */
  private void stallAllNodesRepeatedly() {
    List<SimulatedNode> nodes = IntStream.range(0, NODE_COUNT).mapToObj(cluster::getNode).toList();
    for (int count = 0; count < 3; count++) {
      nodes.forEach(SimulatedNode::pause);
      cluster.runFor(Duration.ofMillis(70));
      nodes.forEach(SimulatedNode::resume);
      cluster.runFor(Duration.ofMillis(200));
    }
  }

  @Test
  void failoverDuringLargeWriteIsAConflict() {
    Transaction load = cluster.beginTransaction(3);
    TransactionHandle handle = cluster.awaitResult(load.enlistFragments(List.of(0)));
    cluster.getNode(0).stallDisk(Duration.ofSeconds(4));

    assertThat(cluster.awaitError("40001", cluster.startInsert(handle, ROW, 1)))
        .hasMessageContaining("failover");
  }

  private void failOver() {
    cluster.getNode(0).kill();
    cluster.runFor(Duration.ofMillis(200));
  }
}
