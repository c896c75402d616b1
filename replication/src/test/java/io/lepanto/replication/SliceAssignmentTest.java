package io.lepanto.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.table.Partitioning;
import io.lepanto.replication.SliceAssignment.Share;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceAssignmentTest {
  @Test
  void readsOnlyPrimariesOfHealthyCluster() {
    assertThat(assignSlices(8, Set.of())).hasSize(8).allMatch(s -> s.nodeId() == s.fragmentId());
  }

  @ParameterizedTest
  @CsvSource({"3, 24", "4, 22", "8, 19", "32, 17", "1000, 17"})
  void spreadsSlicesOfDeadNodeOverSurvivors(int nodeCount, int expectedMaximum) {
    assertThat(Arrays.stream(computeLoads(nodeCount, Set.of(1))).max()).hasValue(expectedMaximum);
  }

  @Test
  void balancesEachRunOfLiveNodes() {
    assertThat(computeLoads(8, Set.of(0, 2))).startsWith(0, 32, 0).contains(19, 20).hasSize(8);
  }

  /** Also checks that each slice is read exactly once. */
  private static int[] computeLoads(int nodeCount, Set<Integer> deadNodeIds) {
    int[] loads = new int[nodeCount];
    int[] masks = new int[nodeCount];
    for (Share share : assignSlices(nodeCount, deadNodeIds)) {
      assertThat(masks[share.fragmentId()] & share.sliceMask()).isZero();
      masks[share.fragmentId()] |= share.sliceMask();
      loads[share.nodeId()] += Integer.bitCount(share.sliceMask());
    }
    assertThat(masks).containsOnly(Partitioning.ALL_SLICES);
    return loads;
  }

  private static List<Share> assignSlices(int nodeCount, Set<Integer> deadNodeIds) {
    return SliceAssignment.assignSlices(
        IntStream.range(0, nodeCount).boxed().toList(),
        fragmentId ->
            Stream.of(fragmentId, (fragmentId + 1) % nodeCount)
                .filter(nodeId -> !deadNodeIds.contains(nodeId))
                .toList());
  }
}
