package io.lepanto.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sparse heartbeats of a quiet cluster neither cause a failover nor delay one. */
class HeartbeatTest {
  private static final int NODE_COUNT = 16;

  private final SimulatedCluster cluster = new SimulatedCluster(1, NODE_COUNT);
  private final SimulatedNetwork network = cluster.getSimulation().getNetwork();

  @Test
  void keepsRolesWhileCommitConnectionsOfPartnersAreBlocked() {
    runFor(5_000);
    List<Placement> placements = new ArrayList<>();
    cluster.getService(0).getPlacementMap().addListener(placements::add);

    network.blockConnection(1, 2, TrafficClass.COMMIT);
    network.blockConnection(2, 1, TrafficClass.COMMIT);
    runFor(900);
    network.healPartitions();
    runFor(1_000);

    assertThat(placements).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 14, 21, 28})
  void failsOverWithinLatencyBudget(int phaseMillis) {
    runFor(5_000 + phaseMillis);
    cluster.takeLongestOutage();

    cluster.getNode(1).pause();
    runFor(1_000);

    assertThat(cluster.takeLongestOutage()).isLessThan(Duration.ofMillis(120));
  }

  @Test
  void choosesNoSilentNodeAsTemporaryBackup() {
    runFor(5_000);
    cluster.getNode(4).pause();
    runFor(300);
    cluster.takeLongestOutage();

    // Node 4 is the first choice for fragment 1, and has never been a partner of node 1.
    cluster.getNode(2).pause();
    runFor(1_000);

    assertThat(cluster.takeLongestOutage()).isLessThan(Duration.ofMillis(120));
  }

  @Test
  void tellsEveryNodeOfSilentNodeWithin600Milliseconds() {
    runFor(5_000);

    cluster.getNode(0).pause();
    runFor(600);

    for (int nodeId = 1; nodeId < NODE_COUNT; nodeId++) {
      assertThat(cluster.getService(nodeId).getPlacementMap().getPlacement().isNodeLive(0))
          .as("nodeId=%d", nodeId)
          .isFalse();
    }
  }

  private void runFor(int millis) {
    cluster.getSimulation().runFor(Duration.ofMillis(millis));
  }
}
