package io.lepanto.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
