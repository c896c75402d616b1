package io.lepanto.dataflow.scheduler;

import static io.lepanto.common.table.Partitioning.SLICE_COUNT;

import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.dataflow.profile.NodeLoad;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Finds, in successive progress reports of one running query, the nodes for which the others wait
 * so long that running the query again without them should be faster. A rerun takes about the busy
 * time of the {@linkplain NodeLoad#computeReference reference} node. See journal/stragglers.md.
 */
final class LagDetector {
  /** Shares of the time between two reports, for the reference node and for a lagging one. */
  private static final double MAX_WAITING_BUSY_SHARE = 0.35;

  private static final double MIN_LAGGING_BUSY_SHARE = 0.6;

  /** A lag counts once it exceeds this multiple of the reference busy time, and the minimum. */
  private static final double LAG_FACTOR = 1.5;

  private static final Duration MIN_LAG = Duration.ofSeconds(1);

  /** A node that has received this multiple of its share, and these rows more, has a hot key. */
  private static final double SKEW_FACTOR = 1.5;

  private static final long MIN_SKEWED_ROW_COUNT = 100_000;

  private final int gatewayNodeId;
  private final int[] sliceCounts;
  private final Map<Integer, Long> previousBusyNanos = new HashMap<>();
  private long previousNanos;

  /** Creates the detector of an attempt that started at {@code startNanos}. */
  LagDetector(WorkAssignment assignment, long startNanos) {
    gatewayNodeId = assignment.gatewayNodeId();
    sliceCounts = assignment.countSlicesByNode();
    previousNanos = startNanos;
  }

  /** Returns the lagging nodes according to the {@code report} that was asked for at a time. */
  List<Integer> findLaggingNodes(List<NodeLoad> report, long requestNanos) {
    List<NodeLoad> loads = report.stream().filter(load -> sliceCounts[load.nodeId()] > 0).toList();
    double intervalNanos = (double) (requestNanos - previousNanos);
    ToDoubleFunction<NodeLoad> busyShare =
        load ->
            (double) (load.busyNanos() - previousBusyNanos.getOrDefault(load.nodeId(), 0L))
                / intervalNanos;
    List<Integer> laggingIds = List.of();
    if (loads.size() >= StragglerDetector.MIN_NODE_COUNT
        && NodeLoad.computeReference(loads, busyShare) <= MAX_WAITING_BUSY_SHARE) {
      Baseline baseline =
          new Baseline(
              NodeLoad.computeReference(loads, load -> (double) load.busyNanos()),
              NodeLoad.computeMedian(loads, load -> divideBySlices(load.scannedRowCount(), load)),
              NodeLoad.computeMedian(loads, load -> divideBySlices(load.receivedRowCount(), load)));
      laggingIds =
          loads.stream()
              .filter(load -> busyShare.applyAsDouble(load) >= MIN_LAGGING_BUSY_SHARE)
              .filter(load -> isLagging(load, baseline))
              .map(NodeLoad::nodeId)
              .toList();
    }
    loads.forEach(load -> previousBusyNanos.put(load.nodeId(), load.busyNanos()));
    previousNanos = requestNanos;
    return laggingIds;
  }

  private record Baseline(double busyNanos, double scannedPerSlice, double receivedPerSlice) {}

  private boolean isLagging(NodeLoad load, Baseline baseline) {
    int sliceCount = sliceCounts[load.nodeId()];
    if ((double) load.receivedRowCount()
        > SKEW_FACTOR * baseline.receivedPerSlice() * sliceCount + MIN_SKEWED_ROW_COUNT) {
      return false;
    }
    double busyNanos = (double) load.busyNanos();
    double scannedShare =
        ((double) load.scannedRowCount() + 1) / (baseline.scannedPerSlice() * sliceCount + 1);
    // The time that its scans still need. One that has not started may have no rows at all.
    double lagNanos = load.scannedRowCount() == 0 ? 0 : busyNanos / scannedShare - busyNanos;
    // Otherwise, the time already lost. The gateway has work of its own, which cannot move.
    if (load.nodeId() != gatewayNodeId) {
      double workShare = Math.max(1, scannedShare) * Math.max(1, (double) sliceCount / SLICE_COUNT);
      lagNanos = Math.max(lagNanos, busyNanos / workShare - baseline.busyNanos());
    }
    return scannedShare <= SKEW_FACTOR
        && lagNanos > Math.max((double) MIN_LAG.toNanos(), LAG_FACTOR * baseline.busyNanos());
  }

  private double divideBySlices(long count, NodeLoad load) {
    return (double) count / sliceCounts[load.nodeId()];
  }
}
