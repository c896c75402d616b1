package io.lepanto.transaction.replica;

import static io.lepanto.transaction.replica.ScenarioCluster.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.replica.Ledger.RowId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 writes to every fragment, and node 7 is its relay for fragments 7 to 12. */
class RequestRelayTest {
  private static final int NODE_COUNT = 36;
  private static final int RELAY_NODE_ID = 7;
  private static final RowId RELAYED_ROW = new RowId(11, 0, 0);

  private final ScenarioCluster cluster = new ScenarioCluster(1, NODE_COUNT);
  private final ProcedureCall[] calls =
      IntStream.range(0, NODE_COUNT)
          .mapToObj(fragmentId -> createAppend(new RowId(fragmentId, 0, 0), 1))
          .toArray(ProcedureCall[]::new);

  @Test
  void commitsOnceWhenARelayLosesPowerAfterForwarding() {
    cluster.getNetwork().blockLink(RELAY_NODE_ID, 0);
    cluster.runLater(Duration.ofMillis(10), cluster.getNode(RELAY_NODE_ID)::losePower);

    cluster.awaitWithin(Duration.ofMillis(180), cluster.startCommit(0, calls));

    assertThat(cluster.readWriters(5, RELAYED_ROW)).containsExactly(1);
  }

  @Test
  void refusesTheRequestsThatAPausedRelayForwardsAfterTheAbort() {
    cluster.getNode(RELAY_NODE_ID).pause();
    cluster.awaitError("40001", cluster.getGateway(0).executeAndCommit(List.of(calls)));
    cluster.runFor(Duration.ofMillis(20));

    cluster.getNode(RELAY_NODE_ID).resume();
    cluster.runFor(Duration.ofMillis(15));

    assertThat(cluster.countParticipants(RELAYED_ROW.fragmentId())).isZero();
  }

  @Test
  void commitsSeparateTransactionsThroughRelays() {
    cluster.getNetwork().blockConnection(0, RELAYED_ROW.fragmentId(), TrafficClass.COMMIT);

    cluster.awaitWithin(
        Duration.ofMillis(20), cluster.getGateway(0).commitSeparately(List.of(calls)));

    assertThat(cluster.readWriters(5, RELAYED_ROW)).containsExactly(1);
  }

  @Test
  void choosesAnotherRelayWhenTheFirstCannotReachAFragment() {
    cluster
        .getNetwork()
        .blockConnection(RELAY_NODE_ID, RELAYED_ROW.fragmentId(), TrafficClass.COMMIT);

    cluster.awaitResult(cluster.startCommit(0, calls));

    assertThat(cluster.readWriters(5, RELAYED_ROW)).containsExactly(1);
  }
}
