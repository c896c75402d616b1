package io.lepanto.dataflow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.dataflow.distribution.WorkAssignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadedNodesTest {
  private static final int NODE_COUNT = 16;
  private static final int GATEWAY_ID = 0;
  private static final double USUAL_SHARE = 0.6;

  private final double[] shares =
      DoubleStream.generate(() -> USUAL_SHARE).limit(NODE_COUNT).toArray();
  private final List<List<Integer>> readers =
      new ArrayList<>(
          IntStream.range(0, NODE_COUNT)
              .mapToObj(nodeId -> List.of(nodeId, (nodeId + 1) % NODE_COUNT))
              .toList());
  private long nanos;
  private final OverloadedNodes nodes =
      new OverloadedNodes(
          () -> nanos, GATEWAY_ID, nodeId -> CompletableFuture.completedFuture(shares[nodeId]));

  @Test
  void excludesAtMostOneNodeInEightAndNeverTheGateway() {
    reportShares(Map.of(GATEWAY_ID, 0.05, 4, 0.1, 8, 0.25, 12, 0.2));

    assertThat(listExcludedNodes()).containsExactly(4, 12);
  }

  @Test
  void excludesOnlyTheSlowerOfTwoNearbyNodes() {
    reportShares(Map.of(15, 0.1, 2, 0.2));

    assertThat(listExcludedNodes()).containsExactly(15);
  }

  @Test
  void keepsANodeWhoseFragmentHasNoFasterReader() {
    readers.set(9, List.of(9));
    reportShares(Map.of(4, 0.1, 5, 0.11, 9, 0.05));

    assertThat(listExcludedNodes()).isEmpty();
  }

  @Test
  void readmitsANodeOnceItReportsAClearRecovery() {
    reportShares(Map.of(4, 0.1));
    assertThat(listExcludedNodes()).containsExactly(4);

    refreshShare(4, 0.4);
    assertThat(listExcludedNodes()).containsExactly(4);

    refreshShare(4, 0.5);
    assertThat(listExcludedNodes()).isEmpty();
  }

  @Test
  void ignoresExpiredReports() {
    reportShares(Map.of(4, 0.1));
    nanos += OverloadedNodes.REPORT_LIFETIME.toNanos() + 1;

    assertThat(listExcludedNodes()).isEmpty();
  }

  private void reportShares(Map<Integer, Double> lowShares) {
    lowShares.forEach((nodeId, share) -> shares[nodeId] = share);
    IntStream.range(0, NODE_COUNT).forEach(nodeId -> nodes.recordShare(nodeId, shares[nodeId]));
  }

  private void refreshShare(int nodeId, double share) {
    shares[nodeId] = share;
    nanos += OverloadedNodes.REFRESH_INTERVAL.toNanos();
    nodes.removeFromReaders(readers);
  }

  private List<Integer> listExcludedNodes() {
    WorkAssignment assignment =
        WorkAssignment.assignSlices(GATEWAY_ID, nodes.removeFromReaders(readers));
    assertThat(assignment.unavailableFragmentIds()).isEmpty();
    return IntStream.range(0, NODE_COUNT)
        .filter(nodeId -> !assignment.nodeIds().contains(nodeId))
        .boxed()
        .toList();
  }
}
