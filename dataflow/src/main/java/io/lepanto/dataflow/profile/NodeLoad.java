package io.lepanto.dataflow.profile;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What one node has done for a query so far.
 *
 * @param progress the share of its rows that it has scanned, from 0 to 1
 * @param exchangedBytes what it has sent to other nodes in completed exchanges
 * @param peakMemoryBytes the most that the query's operators have reserved
 * @param receivedRowCount the rows that it has taken from exchanges, its own included
 * @param busyNanos see {@link BusyTimer}
 * @param activityNanos the time of all its threads, by the ordinal of {@code Activity}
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
    long busyNanos,
    long[] activityNanos) {

  private static final int REFERENCE_RANK = 8;

  /**
   * Returns the {@code value} against which a node counts as slow: the eighth highest of {@code
   * loads}, or their median if that is higher. Among hundreds of nodes, some always take several
   * times as long as the median, and a query without them would wait for the next ones.
   */
  public static double computeReference(List<NodeLoad> loads, ToDoubleFunction<NodeLoad> value) {
    return loads.stream()
        .mapToDouble(value)
        .sorted()
        .toArray()[Math.max(loads.size() / 2, loads.size() - REFERENCE_RANK)];
  }

  /** Returns the median {@code value} of {@code loads}, which must not be empty. */
  public static double computeMedian(List<NodeLoad> loads, ToDoubleFunction<NodeLoad> value) {
    return loads.stream().mapToDouble(value).sorted().toArray()[loads.size() / 2];
  }
}
