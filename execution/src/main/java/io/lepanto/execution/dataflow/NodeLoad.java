package io.lepanto.execution.dataflow;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What one node has done for a query so far.
 *
 * @param progress the share of the plan's operators that have produced all their rows, from 0 to 1
 * @param exchangedBytes what it has sent to other nodes in completed exchanges
 * @param peakMemoryBytes the most that the query's operators have reserved
 * @param receivedRowCount the rows that it has taken from exchanges, its own included
 * @param busyNanos see {@link BusyTimer}
 */
public record NodeLoad(
    int nodeId,
    double progress,
    long scannedRowCount,
    long readBytes,
    long exchangedBytes,
    long spilledBytes,
    long peakMemoryBytes,
    long receivedRowCount,
    long busyNanos) {

  /** Returns the median {@code value} of {@code loads}, which must not be empty. */
  static double computeMedian(List<NodeLoad> loads, ToDoubleFunction<NodeLoad> value) {
    return loads.stream().mapToDouble(value).sorted().toArray()[loads.size() / 2];
  }
}
