package io.lepanto.dataflow.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.table.Partitioning;
import io.lepanto.dataflow.distribution.SliceSet;
import io.lepanto.dataflow.distribution.WorkAssignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the queues of a ring of nodes in simulated time. */
class SliceQueueTest {
  private static final int NODE_COUNT = 32;
  private static final long SLICE_NANOS = 4 * SliceQueue.ROUND_NANOS;

  private record RoundEnd(long nanos, int nodeId) {}

  private final List<Integer> startedSliceIds = new ArrayList<>();
  private int stolenCount;

  @Test
  void movesNoSliceBetweenEquallyFastNodes() {
    assertThat(simulateStage(Map.of(), 1)).isEqualTo(1);
    assertThat(stolenCount).isZero();
  }

  /** The slow node and its neighbour alone would need 1.5 times the usual time. */
  @Test
  void spreadsTheSlicesOfASlowNodeAlongTheRing() {
    assertThat(simulateStage(Map.of(5, 3), 1)).isLessThanOrEqualTo(1.35);
  }

  @Test
  void leavesAVerySlowNodeOnlyItsFirstSlice() {
    assertThat(simulateStage(Map.of(5, 20), 1)).isLessThan(1.6);
  }

  @Test
  void stealsLessFromABackupCopyThatIsSlowToRead() {
    assertThat(simulateStage(Map.of(5, 2), 6)).isLessThan(2);
  }

  /** Returns the time of a stage, relative to that on nodes without a {@code slowdowns} entry. */
  private double simulateStage(Map<Integer, Integer> slowdowns, int backupSlowdown) {
    WorkAssignment assignment =
        WorkAssignment.assignSlices(
            0, IntStream.range(0, NODE_COUNT).mapToObj(nodeId -> List.of(nodeId)).toList());
    List<SliceQueue> queues = new ArrayList<>();
    Queue<RoundEnd> events =
        new PriorityQueue<>(
            Comparator.comparingLong(RoundEnd::nanos).thenComparingInt(RoundEnd::nodeId));
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      queues.add(new SliceQueue(assignment.getSlices(nodeId), 0));
      events.add(new RoundEnd(0, nodeId));
    }
    long nowNanos = 0;
    while (!events.isEmpty()) {
      nowNanos = events.element().nanos();
      int nodeId = events.remove().nodeId();
      int victimId = Math.floorMod(nodeId - 1, NODE_COUNT);
      SliceQueue queue = queues.get(nodeId);
      SliceSet round = queue.startRound(true, nowNanos);
      if (nowNanos > 0) {
        List<Integer> grantedIds =
            queues
                .get(victimId)
                .grantSlices(queue.createRequest(0, 0, victimId, nowNanos), nowNanos)
                .sliceIds();
        queue.addStolenSlices(grantedIds);
        stolenCount += grantedIds.size();
        round = round == null ? queue.startRound(true, nowNanos) : round;
      }
      if (round != null) {
        startedSliceIds.addAll(round.sliceIds());
        long sliceNanos =
            SLICE_NANOS
                * slowdowns.getOrDefault(nodeId, 1)
                * (round.computeMasks().containsKey(nodeId) ? 1 : backupSlowdown);
        events.add(new RoundEnd(nowNanos + round.sliceIds().size() * sliceNanos, nodeId));
      }
    }
    assertThat(startedSliceIds)
        .doesNotHaveDuplicates()
        .hasSize(NODE_COUNT * Partitioning.SLICE_COUNT);
    return (double) nowNanos / Partitioning.SLICE_COUNT / (double) SLICE_NANOS;
  }
}
