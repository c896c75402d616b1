package io.lepanto.transaction.replica;

import static io.lepanto.transaction.replica.ScenarioCluster.createAppend;
import static io.lepanto.transaction.replica.ScenarioCluster.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.transaction.replica.Ledger.RowId;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A prepared participant's commit record waits for another record. All durations are simulated. */
class DeferredCommitTest {
  private static final Duration LESS_THAN_DEFERRAL = Duration.ofMillis(15);
  private static final RowId PREPARED_ROW_ID = new RowId(0, 0, 0);

  private final ScenarioCluster cluster = new ScenarioCluster(1);

  @BeforeEach
  void commitOnTwoFragments() {
    cluster.awaitResult(
        cluster.startCommit(
            5, createAppend(PREPARED_ROW_ID, 1), createAppend(new RowId(3, 0, 0), 1)));
    cluster.runFor(Duration.ofMillis(10));
    assertThat(cluster.countParticipants(0)).isOne();
  }

  @Test
  void logsCommitAfterTimeout() {
    cluster.runFor(Duration.ofMillis(30));

    assertThat(cluster.countParticipants(0)).isZero();
  }

  @Test
  void logsCommitWithNextRecord() {
    cluster.awaitWithin(
        LESS_THAN_DEFERRAL, cluster.startCommit(5, createAppend(new RowId(0, 0, 1), 2)));

    assertThat(cluster.countParticipants(0)).isZero();
  }

  @Test
  void logsCommitAtOnceForWriterOfItsRow() {
    cluster.awaitWithin(
        LESS_THAN_DEFERRAL, cluster.startCommit(5, createAppend(PREPARED_ROW_ID, 2)));

    assertThat(cluster.readWriters(5, PREPARED_ROW_ID)).containsExactly(1, 2);
  }

  @Test
  void logsCommitAtOnceForReaderOfItsRow() {
    var read = cluster.getGateway(5).readLatest(createRead(PREPARED_ROW_ID));

    assertThat(ScenarioCluster.getWriters(cluster.awaitWithin(LESS_THAN_DEFERRAL, read)))
        .containsExactly(1);
  }

  @Test
  void keepsCommitAfterPowerLossOfParticipant() {
    cluster.getNode(0).losePower();

    assertThat(cluster.readWriters(5, PREPARED_ROW_ID)).containsExactly(1);
  }
}
