package io.lepanto.dataflow.distribution;

import static io.lepanto.common.table.Partitioning.ALL_SLICES;
import static io.lepanto.common.table.Partitioning.SLICE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkAssignmentTest {
  @Test
  void leavesEverySliceOnItsPrimaryWhileAllNodesLive() {
    WorkAssignment assignment = WorkAssignment.assignSlices(0, listReaders(8, Set.of()));
    for (int nodeId = 0; nodeId < 8; nodeId++) {
      assertThat(assignment.getFragmentIds(nodeId)).containsExactly(nodeId);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 8, 32, 256})
  void keepsTheBusiestSurvivorWithinTenPercentOfTheMean(int nodeCount) {
    List<List<Integer>> readers = listReaders(nodeCount, Set.of(1));
    WorkAssignment assignment = WorkAssignment.assignSlices(0, readers);
    IntSummaryStatistics loads =
        assignment.nodeIds().stream()
            .mapToInt(nodeId -> countSlices(assignment, nodeId))
            .summaryStatistics();
    assertThat(loads.getSum()).isEqualTo((long) nodeCount * SLICE_COUNT);
    assertThat((double) loads.getMax()).isLessThan(1.1 * loads.getAverage());
    for (int fragmentId = 0; fragmentId < nodeCount; fragmentId++) {
      int coveredSlices = 0;
      for (int nodeId : readers.get(fragmentId)) {
        coveredSlices ^= assignment.getSliceMask(fragmentId, nodeId);
      }
      assertThat(coveredSlices).isEqualTo(ALL_SLICES);
    }
  }

  @Test
  void marksOnlyTheSharedFragmentOfTwoAdjacentFailuresUnavailable() {
    WorkAssignment assignment = WorkAssignment.assignSlices(0, listReaders(8, Set.of(3, 4)));
    assertThat(assignment.unavailableFragmentIds()).containsExactly(3);
    assertThat(assignment.nodeIds()).containsExactly(0, 1, 2, 5, 6, 7);
    assertThat(assignment.getSliceMask(3, 0)).isZero();
  }

  @Test
  void givesOnlySlowNodesFewerPartitions() {
    WorkAssignment assignment = WorkAssignment.assignSlices(0, listReaders(5, Set.of()));

    int[] owners = PartitionBalancer.assignPartitions(assignment, Map.of(0, 40, 1, 10, 2, 40));

    assertThat(
            IntStream.range(0, 5)
                .mapToLong(nodeId -> IntStream.of(owners).filter(owner -> owner == nodeId).count()))
        .containsExactly(19L, 4L, 19L, 19L, 19L);
    assertThat(PartitionBalancer.assignPartitions(assignment, Map.of(0, 40, 1, 32, 2, 90)))
        .isEqualTo(assignment.sliceOwners());
  }

  private static int countSlices(WorkAssignment assignment, int nodeId) {
    return assignment.getFragmentIds(nodeId).stream()
        .mapToInt(fragmentId -> Integer.bitCount(assignment.getSliceMask(fragmentId, nodeId)))
        .sum();
  }

  private static List<List<Integer>> listReaders(int nodeCount, Set<Integer> deadNodeIds) {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            fragmentId ->
                Stream.of(fragmentId, (fragmentId + 1) % nodeCount)
                    .filter(nodeId -> !deadNodeIds.contains(nodeId))
                    .toList())
        .toList();
  }
}
