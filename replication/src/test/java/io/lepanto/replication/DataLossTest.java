package io.lepanto.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.simulation.SimulatedDisk;
import io.lepanto.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fragment that may have lost a commit is refused, with the reason, until an operator acts. */
class DataLossTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  @ParameterizedTest
  @EnumSource(LogDamage.class)
  void refusesFragmentThatLostItsLastCommitOnBothDisks(LogDamage damage) {
    SimulatedCluster cluster = createKilledCluster(5);
    long lastValue = cluster.getHistory(0).getAcknowledgedValues().getLast();
    damage.damageRecord(cluster.getNode(0).getDisk(), 0, lastValue);
    cluster.getNode(1).getDisk().erase();
    for (int restart = 0; restart < 2; restart++) {
      cluster.getNode(0).losePower();
      cluster.startStoppedNodes();
      assertThat(findServingFragments(cluster)).containsExactly(1, 2, 3, 4);
      assertThat(cluster.getService(3).getPlacementMap().getPlacement().createUnavailableError(0))
          .hasMessageContainingAll("may be missing", "node 1 has an empty log");
    }

    int earlierCount = cluster.getHistory(0).getAcknowledgedCount() - 1;
    cluster.acceptLoss(0, damage.keepsEarlierRecords() ? earlierCount : 0);
    if (damage == LogDamage.DELETED_REPLICA || damage == LogDamage.EMPTY_DISK) {
      assertThat(findServingFragments(cluster)).containsExactly(1, 2, 3, 4);
    } else {
      cluster.waitUntilRecovered();
      assertThat(cluster.getHistory(0).getAcknowledgedValues()).doesNotContain(lastValue);
      assertThat(cluster.getRefusalReason(0)).isEmpty();
    }
  }

  @Test
  void refusesOldDiskThatLacksCommitKnownToDamagedOne() {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    SimulatedDisk.Image oldImage = cluster.getNode(1).getDisk().createImage();
    cluster.getSimulation().runFor(Duration.ofMillis(100));
    killNodes(cluster);
    cluster.getNode(1).getDisk().restoreImage(oldImage);
    SimulatedDisk disk = cluster.getNode(0).getDisk();
    disk.listFiles().stream()
        .filter(path -> path.startsWith("fragment-0/") && path.endsWith(".log"))
        .forEach(disk::deletePath);
    cluster.startStoppedNodes();

    assertThat(findServingFragments(cluster)).containsExactly(1, 2, 3, 4);
  }

  @Test
  void formsNoFragmentFromEmptyDirectoriesOfOldCluster() {
    SimulatedCluster cluster = createKilledCluster(7);
    List<SimulatedNode> group = cluster.getSimulation().getNodes().subList(0, 5);
    List<SimulatedDisk.Image> images = group.stream().map(n -> n.getDisk().createImage()).toList();
    for (SimulatedNode node : group) {
      node.getDisk().erase();
      cluster.startNode(node.getNodeId());
    }
    assertThat(findServingFragments(cluster)).isEmpty();
    assertThat(cluster.getRefusalReason(0)).contains("waits for all of its nodes");
    cluster.startStoppedNodes();
    assertThat(findServingFragments(cluster)).containsExactly(4, 5, 6);
    assertThat(cluster.getRefusalReason(0)).contains("the cluster is not new");

    for (SimulatedNode node : group) {
      node.kill();
      node.getDisk().restoreImage(images.get(node.getNodeId()));
    }
    cluster.recordDiskFault();
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  @Test
  void keepsEveryCommitWhenOperatorAcceptsLossOfAllRegisterFiles() {
    SimulatedCluster cluster = createKilledCluster(3);
    List<Long> expectedValues = cluster.getHistory(0).getAcknowledgedValues();
    cluster.getSimulation().getNodes().forEach(node -> node.getDisk().deletePath("acceptors"));
    cluster.startStoppedNodes();
    assertThat(findServingFragments(cluster)).isEmpty();

    for (int fragmentId = 0; fragmentId < 3; fragmentId++) {
      cluster.acceptLoss(fragmentId, cluster.getHistory(fragmentId).getAcknowledgedCount());
    }
    cluster.waitUntilRecovered();
    assertThat(cluster.getHistory(0).getAcknowledgedValues()).containsSequence(expectedValues);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesWithoutAbsentNodeOnlyIfOperatorAcceptsLoss(boolean isOtherDiskOld) {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    SimulatedDisk.Image oldImage = cluster.getNode(0).getDisk().createImage();
    cluster.getSimulation().runFor(SECOND);
    killNodes(cluster);
    long lastValue = cluster.getHistory(0).getAcknowledgedValues().getLast();
    if (isOtherDiskOld) {
      cluster.getNode(0).getDisk().restoreImage(oldImage);
    }
    List.of(0, 2, 3, 4).forEach(cluster::startNode);
    assertThat(findServingFragments(cluster)).containsExactly(2, 3, 4);
    assertThat(cluster.getRefusalReason(0)).contains("node 1 must be started");

    cluster.acceptLoss(0, isOtherDiskOld ? 0 : cluster.getHistory(0).getAcknowledgedCount());
    cluster.acceptLoss(1, cluster.getHistory(1).getAcknowledgedCount());
    assertThat(findServingFragments(cluster)).hasSize(5);
    assertThat(cluster.getHistory(0).getAcknowledgedValues().contains(lastValue))
        .isNotEqualTo(isOtherDiskOld);
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  @Test
  void needsEmptySubstituteForAbsentNodeOfThree() {
    SimulatedCluster cluster = createKilledCluster(3);
    List.of(0, 1).forEach(cluster::startNode);
    assertThat(findServingFragments(cluster)).isEmpty();
    assertThat(cluster.getRefusalReason(0)).contains("needs 3 of nodes [0, 1, 2]");

    cluster.getNode(2).getDisk().erase();
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  private static SimulatedCluster createKilledCluster(int nodeCount) {
    SimulatedCluster cluster = new SimulatedCluster(1, nodeCount);
    cluster.getSimulation().runFor(SECOND);
    killNodes(cluster);
    return cluster;
  }

  private static void killNodes(SimulatedCluster cluster) {
    cluster.getSimulation().getNodes().forEach(SimulatedNode::kill);
    cluster.recordDiskFault();
  }

  private static List<Integer> findServingFragments(SimulatedCluster cluster) {
    cluster.getSimulation().runFor(Duration.ofSeconds(4));
    return cluster.findServingFragments(SECOND);
  }
}
