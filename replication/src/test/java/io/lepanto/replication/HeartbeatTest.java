package io.lepanto.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.io.AdmissionController;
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

    assertNodeIsDown(0, 1);
  }

  @Test
  void detectsTwoSilentNodesWithLongTransactionsWithinOneSecond() {
    cluster.getCopy(0, 0).requestLongTimeout();
    cluster.getCopy(1, 1).requestLongTimeout();
    runFor(4_000);

    cluster.getNode(0).pause();
    cluster.getNode(1).pause();
    runFor(1_000);

    assertNodeIsDown(0, 2);
    assertNodeIsDown(1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void detectsSilentNeighbourOfDeadNodeWithinOneSecond(int silentNodeId) {
    cluster.getNode(1 - silentNodeId).kill();
    runFor(6_000);

    cluster.getNode(silentNodeId).pause();
    runFor(1_000);

    assertNodeIsDown(silentNodeId, 2);
  }

  @Test
  void throttlesQueriesOfQuietNodeWithin100MillisecondsOfLateCommits() {
    runFor(5_000);
    AdmissionController admission = cluster.getEnvironment(1).admission();
    admission.recordCommit(Duration.ofMillis(1).toNanos());

    for (int commitIndex = 0; commitIndex < 10; commitIndex++) {
      admission.recordCommit(Duration.ofMillis(100).toNanos());
      runFor(10);
    }

    assertThat(admission.getCpuShare()).isLessThan(0.2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void pausesQueriesBeforeNewConfigurationIsChosen(int nodeId) {
    runFor(5_000);
    AdmissionController admission = cluster.getEnvironment(nodeId).admission();
    admission.recordCommit(Duration.ofMillis(1).toNanos());
    cluster.getNode(1).pause();

    cluster
        .getSimulation()
        .runUntil(
            () -> admission.getPauseNanos() > Duration.ofMillis(100).toNanos(),
            Duration.ofMillis(120));

    Placement placement = cluster.getService(2).getPlacementMap().getPlacement();
    assertThat(placement.getPrimaryNodeId(1)).isEqualTo(1);
    assertThat(
            cluster
                .getService(0)
                .getPlacementMap()
                .getPlacement()
                .fragments()
                .getFirst()
                .backupNodeId())
        .isEqualTo(1);
  }

  private void assertNodeIsDown(int downNodeId, int firstObserverId) {
    for (int nodeId = firstObserverId; nodeId < NODE_COUNT; nodeId++) {
      assertThat(cluster.getService(nodeId).getPlacementMap().getPlacement().isNodeLive(downNodeId))
          .as("nodeId=%d", nodeId)
          .isFalse();
    }
  }

  private void runFor(int millis) {
    cluster.getSimulation().runFor(Duration.ofMillis(millis));
  }
}
