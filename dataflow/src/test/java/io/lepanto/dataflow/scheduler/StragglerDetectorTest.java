package io.lepanto.dataflow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.io.Clock;
import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.dataflow.profile.NodeLoad;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StragglerDetectorTest {
  private static final int NODE_COUNT = 32;
  private static final int GATEWAY_ID = 0;

  private long nowNanos;
  private final StragglerDetector detector =
      new StragglerDetector(
          new Clock() {
            @Override
            public long getNanos() {
              return nowNanos;
            }

            @Override
            public long getEpochMicros() {
              return nowNanos / 1000;
            }
          },
          GATEWAY_ID,
          NODE_COUNT);

  @Test
  void dropsAVerySlowNodeAfterTwoQueriesAndTriesItAgainLater() {
    runQuery(50, Map.of(7, 10.0));
    assertThat(assignSlices().countSlicesByNode()[7]).isBetween(5, 7);
    runQuery(50, Map.of(7, 10.0));
    assertThat(assignSlices().nodeIds()).hasSize(NODE_COUNT - 1).doesNotContain(7);

    nowNanos += Duration.ofMinutes(2).toNanos();
    assertThat(assignSlices().nodeIds()).doesNotContain(7);

    nowNanos += Duration.ofMinutes(40).toNanos();
    assertThat(detector.getSliceCosts()).isEmpty();
  }

  @Test
  void settlesOnAShareInProportionToTheSpeedAndKeepsIt() {
    for (int query = 0; query < 5; query++) {
      runQuery(1000, Map.of(7, 2.0));
    }
    int[] sliceOwners = assignSlices().sliceOwners();
    assertThat(assignSlices().countSlicesByNode()[7]).isBetween(8, 10);

    runQuery(1000, Map.of(7, 2.1, 9, 1.4));
    assertThat(assignSlices().sliceOwners()).isEqualTo(sliceOwners);

    runQuery(1000, Map.of());
    runQuery(1000, Map.of());
    assertThat(detector.getSliceCosts()).isEmpty();
  }

  @Test
  void relievesOnlyTheSlowestNodeInThirtyTwo() {
    runQuery(1000, Map.of(3, 2.2, 7, 3.0, 11, 2.4));

    assertThat(detector.getSliceCosts()).containsOnlyKeys(7);
  }

  @Test
  void excludesEveryNodeThatDelayedAQueryBesidesTheSlowestOne() {
    runQuery(1000, Map.of(7, 10.0));
    runQuery(1000, Map.of(7, 10.0));
    detector.excludeNode(3);
    detector.excludeNode(20);
    assertThat(assignSlices().nodeIds()).hasSize(NODE_COUNT - 3).doesNotContain(3, 7, 20);

    nowNanos += Duration.ofMinutes(3).toNanos();
    assertThat(detector.getSliceCosts()).containsOnlyKeys(7);
  }

  @Test
  void doesNotDoubleTheLoadOfANodeBetweenTwoSlowOnes() {
    detector.excludeNode(7);
    detector.excludeNode(9);

    int[] sliceCounts = assignSlices().countSlicesByNode();
    assertThat(sliceCounts[7]).isLessThanOrEqualTo(8);
    assertThat(sliceCounts[8]).isLessThanOrEqualTo(26);
    assertThat(sliceCounts[9]).isBetween(1, 8);
  }

  @Test
  void relievesNoNodeIfManyOthersAreNearlyAsSlow() {
    runQuery(1000, Map.of(1, 3.0, 5, 3.0, 9, 3.0, 13, 4.0, 17, 3.0, 21, 3.0, 25, 3.0, 29, 3.0));

    assertThat(detector.getSliceCosts()).isEmpty();
  }

  @Test
  void ignoresAPauseInAShortQuery() {
    runQuery(2, Map.of(7, 100.0));
    runQuery(30, Map.of(7, 2.5));

    assertThat(detector.getSliceCosts()).isEmpty();
  }

  @Test
  void leavesASlowGatewayOneSlice() {
    runQuery(1000, Map.of(GATEWAY_ID, 16.0));
    runQuery(1000, Map.of(GATEWAY_ID, 16.0));

    assertThat(assignSlices().countSlicesByNode()[GATEWAY_ID]).isEqualTo(1);
  }

  /** Records a query in which a fragment takes a typical node {@code typicalMillis}. */
  private void runQuery(long typicalMillis, Map<Integer, Double> slowdowns) {
    WorkAssignment assignment = assignSlices();
    int[] sliceCounts = assignment.countSlicesByNode();
    double sliceNanos = (double) Duration.ofMillis(typicalMillis).toNanos() / 16;
    detector.recordQuery(
        assignment,
        assignment.nodeIds().stream()
            .map(
                nodeId -> {
                  double nanos =
                      sliceNanos * sliceCounts[nodeId] * slowdowns.getOrDefault(nodeId, 1.0);
                  return new NodeLoad(nodeId, 1, 0, 0, 0, 0, 0, 0, (long) nanos, new long[0]);
                })
            .toList());
  }

  private WorkAssignment assignSlices() {
    return WorkAssignment.assignSlices(
        GATEWAY_ID,
        IntStream.range(0, NODE_COUNT).mapToObj(id -> List.of(id, (id + 1) % NODE_COUNT)).toList(),
        detector.getSliceCosts());
  }
}
