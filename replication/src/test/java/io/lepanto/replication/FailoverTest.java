package io.lepanto.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.simulation.SimulatedDisk;
import io.lepanto.simulation.SimulatedNode;
import io.lepanto.simulation.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which fragments serve, and how soon, after specific failures. All times are simulated. */
class FailoverTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Duration OUTAGE_LIMIT = Duration.ofMillis(150);

  enum Failure {
    KILL(SimulatedNode::kill),
    POWER_LOSS(SimulatedNode::losePower),
    PAUSE(SimulatedNode::pause),
    STALLED_DISK(node -> node.stallDisk(Duration.ofSeconds(5)));

    private final Consumer<SimulatedNode> action;

    Failure(Consumer<SimulatedNode> action) {
      this.action = action;
    }
  }

  @ParameterizedTest
  @EnumSource(Failure.class)
  void failsOverAndBackWithinLatencyBudget(Failure failure) {
    for (int nodeCount : new int[] {3, 4, 8}) {
      SimulatedCluster cluster = new SimulatedCluster(1, nodeCount);
      cluster.takeLongestOutage();
      failure.action.accept(cluster.getNode(1));
      cluster.getSimulation().runFor(Duration.ofSeconds(5));
      assertThat(cluster.takeLongestOutage()).isLessThan(OUTAGE_LIMIT);
      cluster.getNode(1).resume();
      cluster.startStoppedNodes();
      cluster.waitUntilRecovered();
      assertThat(cluster.takeLongestOutage()).isLessThan(OUTAGE_LIMIT.dividedBy(2));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 8})
  void refusesOnlySharedFragmentOfTwoAdjacentNodes(int nodeCount) {
    SimulatedCluster cluster = new SimulatedCluster(1, nodeCount);
    cluster.getNode(2).losePower();
    cluster.getNode(3).losePower();
    cluster.getSimulation().runFor(SECOND);
    Placement placement = cluster.getService(0).getPlacementMap().getPlacement();
    assertThat(placement.getReaderNodeIds(2)).isEmpty();
    assertThat(placement.createUnavailableError(2))
        .hasMessage("fragment 2 is unavailable: node 2 is down, node 3 is down")
        .returns(SqlState.CANNOT_CONNECT_NOW, error -> error.getSqlState());
    assertThat(cluster.findServingFragments(SECOND)).hasSize(nodeCount - 1).doesNotContain(2);
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  @Test
  void refusesWritesWhileOneOfTwoNodesIsDown() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2);
    cluster.getNode(1).kill();
    cluster.getSimulation().runFor(Duration.ofMillis(10));
    assertThat(cluster.findServingFragments(SECOND)).isEmpty();
    cluster.getNode(1).getDisk().erase();
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  @Test
  void recoversFromOldHomeCopyAndTemporaryLogAfterDiskLoss() {
    SimulatedCluster cluster = new SimulatedCluster(1, 6);
    cluster.getNode(1).kill();
    assertThat(cluster.findServingFragments(SECOND)).hasSize(6);
    cluster.getNode(2).losePower();
    cluster.getNode(2).getDisk().erase();
    cluster.recordDiskFault();
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  @Test
  void survivesSecondFailureOnceTemporaryBackupHasHistory() {
    SimulatedCluster cluster = new SimulatedCluster(1, 6);
    cluster.getNode(1).kill();
    cluster.getSimulation().runFor(Duration.ofSeconds(4));
    cluster.getNode(2).kill();
    cluster.getSimulation().runFor(OUTAGE_LIMIT);
    assertThat(cluster.findServingFragments(SECOND)).hasSize(6);
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  @Test
  void keepsOldStateWhenOnlyCurrentCopyIsDamaged() {
    SimulatedCluster cluster = new SimulatedCluster(1, 6);
    cluster.getSimulation().runFor(SECOND);
    cluster.getNode(1).kill();
    cluster.getNode(2).getDisk().corruptFile("fragment-1/state-0/values-0");
    cluster.recordDiskFault();
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void recoversWhenDamageLeavesBackupOnlyEntriesThatPrimaryNeverSynced(int fileIndex) {
    SimulatedCluster cluster = new SimulatedCluster(1, 2);
    cluster.getNode(0).stallDisk(Duration.ofSeconds(3));
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    cluster.getSimulation().getNodes().forEach(SimulatedNode::losePower);
    SimulatedDisk disk = cluster.getNode(1).getDisk();
    disk.corruptFile(
        disk.listFiles().stream()
            .filter(path -> path.startsWith("fragment-0/log/"))
            .toList()
            .get(fileIndex));
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  @Test
  void resumesRebuildAfterRestart() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    cluster.getSimulation().runFor(Duration.ofSeconds(20));
    cluster.getNode(1).kill();
    cluster.getNode(1).getDisk().erase();
    cluster.recordDiskFault();
    Supplier<ReplicaStatus> status = () -> cluster.getService(1).getReplicaStatuses().getFirst();
    cluster.startStoppedNodes();
    cluster
        .getSimulation()
        .runUntil(
            () -> status.get().copiedBytes() > status.get().totalBytes() / 2,
            SimulatedCluster.RECOVERY_TIMEOUT);
    assertThat(status.get().role()).isEqualTo(ReplicaStatus.Role.REBUILDING);
    long copiedBytes = status.get().copiedBytes();
    cluster.getNode(1).kill();
    cluster.startStoppedNodes();
    cluster
        .getSimulation()
        .runUntil(() -> status.get().totalBytes() > 0, SimulatedCluster.RECOVERY_TIMEOUT);
    assertThat(status.get().copiedBytes()).isGreaterThanOrEqualTo(copiedBytes);
    cluster.waitUntilRecovered();
  }

  @Test
  void refusesFragmentWhoseTwoDisksAreLost() {
    SimulatedCluster cluster = new SimulatedCluster(1, 6);
    for (int nodeId = 2; nodeId <= 3; nodeId++) {
      cluster.getNode(nodeId).losePower();
      cluster.getNode(nodeId).getDisk().erase();
    }
    cluster.recordDiskFault();
    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    assertThat(cluster.findServingFragments(SECOND)).containsExactly(0, 1, 3, 4, 5);
  }

  @Test
  void restartsAfterPowerLossWithoutOneNode() {
    SimulatedCluster cluster = new SimulatedCluster(1, 6);
    cluster.getSimulation().getNodes().forEach(SimulatedNode::losePower);
    for (int nodeId = 1; nodeId < 6; nodeId++) {
      cluster.startNode(nodeId);
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    // A restarted copy cannot know that its disk is current, so it waits for the other one.
    assertThat(cluster.findServingFragments(SECOND)).containsExactly(1, 2, 3, 4);
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  @Test
  void stopsFailingOverWhenNodeStallsRepeatedly() {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    for (int stall = 0; stall < 60; stall++) {
      cluster.getNode(1).pause();
      cluster.getSimulation().runFor(Duration.ofMillis(180));
      cluster.getNode(1).resume();
      cluster.getSimulation().runFor(Duration.ofMillis(820));
    }
    Placement placement = cluster.getService(0).getPlacementMap().getPlacement();
    // Each failover and return of fragment 1 takes three epochs.
    assertThat(placement.fragments().get(1).epoch()).isLessThan(3 * 15);
  }

  @ParameterizedTest
  @CsvSource({"400, 1", "800, 2"})
  void failsOverOnlyWhenEventLoopIsFarBehind(long delayMillis, int expectedPrimaryNodeId) {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    cluster.getNode(1).blockEventLoop();
    cluster.getSimulation().runFor(Duration.ofMillis(delayMillis));
    assertThat(cluster.getService(0).getPlacementMap().getPlacement().getPrimaryNodeId(1))
        .isEqualTo(expectedPrimaryNodeId);
  }

  @Test
  void stopsUsingCopyThatCannotApplyEntries() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    cluster.getCopy(1, 0).setApplyBlocked(true);
    cluster.getCopy(1, 1).setApplyBlocked(true);
    cluster.getSimulation().runFor(Duration.ofSeconds(4));
    assertThat(cluster.findServingFragments(SECOND)).hasSize(3);
    Placement placement = cluster.getService(0).getPlacementMap().getPlacement();
    assertThat(placement.getReaderNodeIds(0)).containsExactly(0);
    assertThat(placement.getReaderNodeIds(1)).containsExactly(2);
    cluster.getCopy(1, 0).setApplyBlocked(false);
    cluster.getCopy(1, 1).setApplyBlocked(false);
    cluster.waitUntilRecovered();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsRolesWhenAllDisksStallTogether(int seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 5);
    for (SimulatedNode node : cluster.getSimulation().getNodes()) {
      node.stallDisk(Duration.ofMillis(100 + 15L * node.getNodeId()));
    }
    cluster.getSimulation().runFor(SECOND);
    assertThat(cluster.getService(0).getPlacementMap().getPlacement().fragments())
        .allMatch(fragment -> fragment.epoch() == 1);
  }

  @Test
  void tellsDistantNodesOfPausedNodeWithinOneSecond() {
    SimulatedCluster cluster = new SimulatedCluster(1, 48);
    cluster.getNode(24).pause();
    cluster.getSimulation().runFor(Duration.ofMillis(600));
    Placement placement = cluster.getService(0).getPlacementMap().getPlacement();
    assertThat(placement.isNodeLive(24)).isFalse();
    assertThat(placement.getReaderNodeIds(24)).containsExactly(25);
    assertThat(placement.getReaderNodeIds(23)).containsExactly(23);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void showsNoReaderWhenRegisterHasNoMajority(int nodeCount) {
    SimulatedCluster cluster = new SimulatedCluster(1, nodeCount);
    cluster.getNode(1).pause();
    cluster.getNode(2).pause();
    cluster.getSimulation().runFor(Duration.ofMillis(600));

    assertThat(cluster.getService(0).getPlacementMap().getPlacement().getReaderNodeIds(0))
        .isEmpty();
  }

  @Test
  void showsNoReaderWhileRestartedCopyWaitsForTheOther() {
    SimulatedCluster cluster = new SimulatedCluster(1, 6);
    cluster.getNode(2).losePower();
    cluster.getNode(3).losePower();
    cluster.startNode(2);
    cluster.getSimulation().runFor(SECOND);

    Placement placement = cluster.getService(0).getPlacementMap().getPlacement();
    assertThat(placement.isNodeLive(2)).isTrue();
    assertThat(placement.getReaderNodeIds(2)).isEmpty();
  }

  @Test
  void failsOverWithinLatencyBudgetAfterOtherNodesWerePaused() {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    for (int round = 0; round < 10; round++) {
      cluster.getNode(round % 5).pause();
      cluster.getSimulation().runFor(Duration.ofMillis(500));
      cluster.getNode(round % 5).resume();
      cluster.waitUntilRecovered();
      assertThat(cluster.takeLongestOutage()).as("round %d", round).isLessThan(OUTAGE_LIMIT);
    }
  }

  @Test
  void keepsRolesWhenAllNodesAreShortOfCpu() {
    SimulatedCluster cluster = new SimulatedCluster(1, 8);
    Simulation simulation = cluster.getSimulation();
    simulation.getNodes().forEach(node -> starveNode(simulation, node));
    simulation.runFor(Duration.ofSeconds(15));
    Placement settled = cluster.getService(0).getPlacementMap().getPlacement();

    simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getService(0).getPlacementMap().getPlacement()).isEqualTo(settled);
  }

  @Test
  void handsOverRolesBeforeStopping() {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    cluster.takeLongestOutage();
    cluster
        .getSimulation()
        .runUntilComplete(cluster.getService(1).handOverReplicas(Duration.ofMinutes(1)), SECOND);
    cluster.getNode(1).losePower();
    cluster.getSimulation().runFor(SECOND);

    assertThat(cluster.takeLongestOutage())
        .isLessThan(ReplicationOptions.DEFAULTS.suspicionTimeout());
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  @Test
  void movesNoRoleWhenAllNodesStop() {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    CompletableFuture<?>[] handOvers = new CompletableFuture<?>[5];
    Arrays.setAll(
        handOvers, nodeId -> cluster.getService(nodeId).handOverReplicas(Duration.ofMinutes(1)));
    cluster.getSimulation().runUntilComplete(CompletableFuture.allOf(handOvers), SECOND);
    cluster.getSimulation().runFor(SECOND);

    assertThat(cluster.getService(0).getPlacementMap().getPlacement().fragments())
        .allMatch(fragment -> fragment.epoch() == 1);
  }

  @Test
  void stepsDownWithinOneSecondOnMinoritySideOfPartition() {
    SimulatedCluster cluster = new SimulatedCluster(1, 6);
    for (int left = 0; left < 3; left++) {
      for (int right = 3; right < 6; right++) {
        cluster.getSimulation().getNetwork().blockLink(left, right);
        cluster.getSimulation().getNetwork().blockLink(right, left);
      }
    }
    cluster.getSimulation().runFor(Duration.ofMillis(600));

    assertThat(cluster.getCopy(5, 5).getLog().isPrimary()).isFalse();
    assertThat(cluster.findServingFragments(SECOND)).hasSize(6);
  }

  @Test
  void regainsDistantNodeSoonAfterConnectionReset() {
    SimulatedCluster cluster = new SimulatedCluster(1, 48);
    for (int reset = 0; reset < 5; reset++) {
      cluster.getSimulation().getNetwork().resetConnection(24, 0, TrafficClass.CONTROL);
      cluster.getSimulation().runFor(Duration.ofMillis(50));
      assertThat(cluster.getService(0).getPlacementMap().getPlacement().isNodeLive(24)).isTrue();
    }
  }

  @Test
  void failsOverWhileDiskIsFull() {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    cluster.getNode(1).getDisk().setCapacityBytes(0);
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
    assertThat(cluster.getService(0).getPlacementMap().getPlacement().isReader(1)).isFalse();
    assertThat(cluster.findServingFragments(SECOND)).hasSize(5);

    cluster.getNode(1).getDisk().setCapacityBytes(Long.MAX_VALUE);
    cluster.waitUntilRecovered();
  }

  /** Lets the node run for moments, between stalls of up to 300 ms. */
  private static void starveNode(Simulation simulation, SimulatedNode node) {
    node.pause();
    simulation.schedule(
        Duration.ofMillis(simulation.getRandom().nextInt(300)),
        () -> {
          node.resume();
          simulation.schedule(
              Duration.ofMillis(simulation.getRandom().nextInt(200)),
              () -> starveNode(simulation, node));
        });
  }
}
