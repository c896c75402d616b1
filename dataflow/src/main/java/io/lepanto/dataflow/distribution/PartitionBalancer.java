package io.lepanto.dataflow.distribution;

import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntToDoubleFunction;

/** Moves hash partitions from slow nodes to the others. See journal/stragglers.md. */
final class PartitionBalancer {
  /** A node is slow below this multiple of the median speed. */
  private static final double SLOW_SPEED_RATIO = 0.75;

  /** No node counts as faster than this multiple of the median, which bounds its memory. */
  private static final double MAX_SPEED_RATIO = 1.25;

  private PartitionBalancer() {}

  /**
   * Returns the node of each partition. A slow node keeps a share in proportion to its speed.
   *
   * @param speedsByNode positive, in any unit, and not empty. An absent node has the median speed.
   */
  static int[] assignPartitions(WorkAssignment assignment, Map<Integer, Integer> speedsByNode) {
    int median = speedsByNode.values().stream().sorted().toList().get(speedsByNode.size() / 2);
    IntToDoubleFunction ratios =
        nodeId ->
            Math.min(MAX_SPEED_RATIO, (double) speedsByNode.getOrDefault(nodeId, median) / median);
    int[] owners = assignment.sliceOwners().clone();
    int[] counts = new int[assignment.getFragmentCount()];
    for (int nodeId : owners) {
      counts[nodeId]++;
    }
    int[] excessCounts = new int[counts.length];
    Queue<Integer> receiverIds =
        new PriorityQueue<>(
            Comparator.<Integer>comparingDouble(
                    nodeId -> (counts[nodeId] + 1) / ratios.applyAsDouble(nodeId))
                .thenComparingInt(nodeId -> nodeId));
    for (int nodeId : assignment.nodeIds()) {
      double ratio = ratios.applyAsDouble(nodeId);
      if (ratio < SLOW_SPEED_RATIO) {
        excessCounts[nodeId] = (int) (counts[nodeId] * (1 - ratio));
      } else {
        receiverIds.add(nodeId);
      }
    }
    for (int partition = 0; partition < owners.length; partition++) {
      if (excessCounts[owners[partition]]-- > 0) {
        owners[partition] = receiverIds.remove();
        counts[owners[partition]]++;
        receiverIds.add(owners[partition]);
      }
    }
    return owners;
  }
}
