package io.lepanto.catalog.monitor;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;

/**
 * A statement that is running as a dataflow.
 *
 * @param processId identifies its session, and with that its gateway
 * @param tasks one for each node that takes part and has answered, by ascending node id
 */
public record QueryStatus(
    int processId,
    String userName,
    String query,
    long elapsedMillis,
    String plan,
    List<TaskStatus> tasks) {
  /** What one node has done for the query so far. {@code progress} is from 0 to 1. */
  public record TaskStatus(
      int nodeId,
      double progress,
      long scannedRowCount,
      long exchangedBytes,
      long spilledBytes,
      long peakMemoryBytes) {}

  /** Returns the progress of the slowest node, for which the result waits. */
  public double getProgress() {
    return tasks.stream().mapToDouble(TaskStatus::progress).min().orElse(0);
  }

  public LongSummaryStatistics summarizeTasks(ToLongFunction<TaskStatus> measure) {
    return tasks.stream().mapToLong(measure).summaryStatistics();
  }

  /** Returns the largest value divided by the mean, which is 1 if the values are equal. */
  public static double computeSkew(LongSummaryStatistics values) {
    return values.getSum() == 0 ? 1 : (double) values.getMax() / values.getAverage();
  }
}
