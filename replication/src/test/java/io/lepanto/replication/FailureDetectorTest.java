package io.lepanto.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.simulation.SimulatedNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One case for each rule that moves a threshold. All durations are simulated. */
class FailureDetectorTest {
  private static final int NODE_COUNT = 12;
  private static final int DISTANT_NODE_ID = 8;

  private final SimulatedCluster cluster = new SimulatedCluster(1, NODE_COUNT);

  @Test
  void keepsRolesAfterRepeatedStallsOfObserver() {
    stallAllNodes(3, 150);

    assertThat(causesFailover(250)).isFalse();
  }

  @Test
  void keepsFailoverWithinLatencyBudgetAfterShortStalls() {
    stallAllNodes(6, 90);

    assertThat(causesFailover(90)).isFalse();
    assertThat(causesFailover(140)).isTrue();
  }

  @Test
  void ignoresTwoStallsOfObserver() {
    stallAllNodes(2, 600);

    assertThat(causesFailover(250)).isTrue();
  }

  @Test
  void replacesOnePeerThatKeepsStalling() {
    for (int stallIndex = 0; stallIndex < 4; stallIndex++) {
      assertThat(causesFailover(200)).as("stallIndex=%d", stallIndex).isTrue();
      cluster.waitUntilRecovered();
      runFor(1_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"4, true", "6, false"})
  void raisesTimeoutOnlyIfMostNearbyNodesStall(int slowNodeCount, boolean expectsFailover) {
    for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
      stallNodes(200, IntStream.range(0, slowNodeCount).toArray());
      runFor(300);
    }
    runFor(3_000);
    assertThat(causesFailover(250)).isEqualTo(expectsFailover);
  }

  @Test
  void failsOverBetweenNeighboursThatStallInTurn() {
    for (int stallIndex = 0; stallIndex < 8; stallIndex++) {
      cluster.takeLongestOutage();
      stallNodes(300, 1 + stallIndex % 2);
      runFor(1_500);
      assertThat(cluster.takeLongestOutage())
          .as("stallIndex=%d", stallIndex)
          .isLessThan(Duration.ofMillis(130));
    }
  }

  @Test
  void choosesTemporaryBackupThatDoesNotStall() {
    for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
      stallNodes(200, 4);
      runFor(300);
    }
    cluster.getNode(2).pause();
    runFor(200);
    assertThat(getPlacement().fragments().get(1).backupNodeId()).isEqualTo(5);
  }

  @Test
  void takesCommitMessagesForSignsOfLife() {
    runFor(5_000);
    PlacementMap observer = cluster.getService(2).getPlacementMap();
    for (int sampleIndex = 0; sampleIndex < 100; sampleIndex++) {
      runFor(10);
      assertThat(observer.isSilent(1, Duration.ofMillis(40))).isFalse();
    }
    cluster.getNode(1).pause();
    runFor(50);
    assertThat(observer.isSilent(1, Duration.ofMillis(40))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 60, false", "5, 60, false", "0, 73, true", "5, 73, true"})
  void suspectsBusyNodeAfter70Milliseconds(
      int phaseMillis, int stallMillis, boolean expectsFailover) {
    for (long value = 0; value < 500 + phaseMillis; value++) {
      byte[] entry = ByteBuffer.allocate(Long.BYTES).putLong(value).array();
      cluster
          .getEnvironment(1)
          .eventLoop()
          .execute(() -> cluster.getCopy(1, 1).getLog().appendEntry(entry));
      runFor(1);
    }
    assertThat(causesFailover(stallMillis)).isEqualTo(expectsFailover);
  }

  @ParameterizedTest
  @CsvSource({"17, 10, true", "12, 10, false", "60, 60, false", "4, 1, false"})
  void reportsOnlyLoadFarAboveNearbyNodes(int ownPercent, int otherPercent, boolean expectsReport) {
    boolean hasReported = false;
    for (int stepIndex = 0; stepIndex < 100; stepIndex++) {
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        cluster
            .getNode(nodeId)
            .addCpuTime(Duration.ofMillis(nodeId == 1 ? ownPercent : otherPercent));
      }
      runFor(100);
      hasReported |= cluster.getService(1).getPlacementMap().isSlowerThanPeers();
    }
    assertThat(hasReported).isEqualTo(expectsReport);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "12, false"})
  void reportsStallsOnlyIfNearbyNodesHaveFewer(int slowNodeCount, boolean expectsReport) {
    stallNodes(200, IntStream.range(0, slowNodeCount).toArray());
    runFor(4_000);
    assertThat(cluster.getService(1).getPlacementMap().isSlowerThanPeers())
        .isEqualTo(expectsReport);
  }

  @Test
  void keepsRolesAfterAllEventLoopsRepeatedlyGotNoCpuTime() {
    for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
      cluster.getSimulation().getNodes().forEach(SimulatedNode::suspendEventLoop);
      runFor(200);
      cluster.getSimulation().getNodes().forEach(SimulatedNode::resume);
      runFor(300);
    }
    assertThat(causesFailover(250)).isFalse();
  }

  @Test
  void failsOverAtOnceWhileEventLoopGetsNoCpuTime() {
    cluster.getNode(1).suspendEventLoop();
    runFor(120);
    assertThat(getPlacement().getPrimaryNodeId(1)).isEqualTo(2);
  }

  @Test
  void lowersRaisedTimeoutOverTime() {
    stallAllNodes(3, 150);
    runFor(45_000);

    assertThat(causesFailover(250)).isTrue();
  }

  @Test
  void defersFailoverDuringLongTransactions() {
    cluster.getCopy(1, 1).requestLongTimeout();
    runFor(100);

    assertThat(causesFailover(650)).isFalse();
    assertThat(causesFailover(900)).isTrue();
  }

  @Test
  void keepsRolesWhileEventLoopIsBrieflyBehind() {
    cluster.getNode(1).blockEventLoop();
    runFor(400);
    assertThat(getPlacement().getPrimaryNodeId(1)).isEqualTo(1);

    runFor(400);
    assertThat(getPlacement().getPrimaryNodeId(1)).isEqualTo(2);
  }

  @Test
  void delaysReturnOfNodeThatIsSuspectedAgain() {
    stallNodes(400, 1);
    runFor(1_000);
    assertThat(getPlacement().getPrimaryNodeId(1)).isEqualTo(1);

    stallNodes(400, 1);
    runFor(1_000);
    assertThat(getPlacement().getPrimaryNodeId(1)).isEqualTo(2);
    cluster.waitUntilRecovered();
  }

  @Test
  void refusesNothingDuringStallOfOneNodeAtRaisedTimeout() {
    stallAllNodes(3, 600);
    List<Placement> placements = recordPlacements();

    assertThat(causesFailover(900)).isFalse();
    assertThat(placements)
        .isNotEmpty()
        .allMatch(placement -> placement.isNodeLive(1))
        .flatMap(Placement::fragments)
        .allMatch(FragmentPlacement::canHavePrimary);
  }

  @Test
  void keepsStalledPairLiveForQueriesAndEndsRefusalAtOnce() {
    stallAllNodes(3, 150);
    List<Placement> placements = recordPlacements();

    stallNodes(900, 1, 2);
    assertThat(getPlacement().getReaderNodeIds(1)).isEmpty();
    runFor(20);

    assertThat(getPlacement().getReaderNodeIds(1)).containsExactly(1, 2);
    assertThat(placements).allMatch(placement -> placement.isReader(1) && placement.isReader(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60, 100})
  void refusesSilentPairWithinOneSecondWhileOtherNodesKeepStalling(int stallMillis) {
    int[] otherNodeIds = IntStream.range(0, NODE_COUNT).filter(id -> id != 1 && id != 2).toArray();
    runFor(3_000);
    for (int millis = 0; millis < 2_000; millis += stallMillis + 10) {
      stallNodes(stallMillis, IntStream.range(0, NODE_COUNT).toArray());
      runFor(10);
    }
    List<Placement> placements = recordPlacements();
    cluster.getNode(1).pause();
    cluster.getNode(2).pause();
    for (int count = 1_000 / (stallMillis + 10); count > 0; count--) {
      stallNodes(stallMillis, otherNodeIds);
      runFor(10);
    }
    for (int nodeId : otherNodeIds) {
      assertThat(cluster.getService(nodeId).getPlacementMap().getPlacement().getReaderNodeIds(1))
          .as("nodeId=%d", nodeId)
          .isEmpty();
      assertThat(placements).allMatch(placement -> placement.isNodeResponsive(nodeId));
    }
  }

  private boolean causesFailover(int stallMillis) {
    long previousEpoch = getPlacement().fragments().get(1).epoch();
    stallNodes(stallMillis, 1);
    runFor(100);
    return getPlacement().fragments().get(1).epoch() > previousEpoch;
  }

  private void stallAllNodes(int stallCount, int stallMillis) {
    for (int stallIndex = 0; stallIndex < stallCount; stallIndex++) {
      stallNodes(stallMillis, IntStream.range(0, NODE_COUNT).toArray());
      runFor(300);
    }
  }

  private void stallNodes(int stallMillis, int... nodeIds) {
    IntStream.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).pause());
    runFor(stallMillis);
    IntStream.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).resume());
  }

  /** Returns a list that receives every later placement of every node. */
  private List<Placement> recordPlacements() {
    List<Placement> placements = new ArrayList<>();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      cluster.getService(nodeId).getPlacementMap().addListener(placements::add);
    }
    return placements;
  }

  private Placement getPlacement() {
    return cluster.getService(DISTANT_NODE_ID).getPlacementMap().getPlacement();
  }

  private void runFor(int millis) {
    cluster.getSimulation().runFor(Duration.ofMillis(millis));
  }
}
