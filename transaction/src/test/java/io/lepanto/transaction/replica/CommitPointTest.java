package io.lepanto.transaction.replica;

import static io.lepanto.transaction.replica.ScenarioCluster.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.replica.Ledger.RowId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of two unrelated commits in a snapshot, when the first has the faster clock. */
class CommitPointTest {
  private static final RowId EARLIER = new RowId(3, 0, 0);
  private static final RowId LATER = new RowId(0, 0, 0);
  private static final Duration CLOCK_OFFSET = Duration.ofMinutes(1);

  private final ScenarioCluster cluster = new ScenarioCluster(1);

  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void excludesCommitsThatBeginAfterSnapshot(boolean restarts) {
    jumpClock(restarts);
    Transaction query = cluster.beginTransaction(5);
    cluster.awaitResult(query.getSnapshot());

    commitInSequence();
    assertThat(cluster.readSnapshotWriters(query, EARLIER)).isEmpty();
    assertThat(cluster.readSnapshotWriters(query, LATER)).isEmpty();
  }

  @Test
  void excludesLaterCommitsAfterBothCopiesRestart() {
    jumpClock(true);
    Transaction query = cluster.beginTransaction(5);
    cluster.awaitResult(query.getSnapshot());
    cluster.getNode(0).losePower();
    cluster.getNode(1).losePower();
    cluster.restartNodes(0, 1);

    commitInSequence();
    assertThat(cluster.readSnapshotWriters(query, LATER)).isEmpty();
  }

  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void ordersCommitsThatRunWhileSnapshotIsTaken(boolean restarts) {
    jumpClock(restarts);
    cluster.getNetwork().blockConnection(5, 0, TrafficClass.COMMIT);
    Transaction query = cluster.beginTransaction(5);
    CompletableFuture<?> snapshot = query.getSnapshot();
    cluster.runFor(Duration.ofMillis(10));

    commitInSequence();
    assertThat(snapshot).isNotDone();
    cluster.getNetwork().healPartitions();
    assertThat(cluster.readSnapshotWriters(query, LATER)).containsExactly(3);
    assertThat(cluster.readSnapshotWriters(query, EARLIER)).containsExactly(2);
  }

  private void jumpClock(boolean restarts) {
    if (restarts) {
      cluster.restartWithClockJump(3, CLOCK_OFFSET);
    } else {
      cluster.getNode(3).jumpClock(CLOCK_OFFSET);
    }
    cluster.awaitResult(cluster.startCommit(3, createAppend(new RowId(3, 1, 0), 1)));
  }

  private void commitInSequence() {
    Duration limit = Duration.ofMillis(20);
    cluster.awaitWithin(limit, cluster.startCommit(3, createAppend(EARLIER, 2)));
    cluster.awaitWithin(limit, cluster.startCommit(0, createAppend(LATER, 3)));
  }
}
