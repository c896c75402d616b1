package io.lepanto.workload;

import io.lepanto.workload.sql.Answer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the reporting process observed. Times are microseconds since the Unix epoch.
 *
 * @param fullRateMicros when all terminals had reached the full rate
 * @param answers the report's answers in order, after the sealed totals
 * @param resumeCount how often the report moved to another node
 * @param repeatSeconds the time of each further run of the report
 */
public record NightRecord(
    long fullRateMicros,
    long closeMicros,
    long sealedMicros,
    long settledMicros,
    long reportedMicros,
    Map<String, Double> querySeconds,
    Map<String, Answer> answers,
    int resumeCount,
    List<Double> repeatSeconds,
    @Nullable Rejoin rejoin,
    @Nullable BulkLoad bulkLoad) {
  /** The return of the node that a fault hit, from its restart until the cluster is in sync. */
  public record Rejoin(String fault, long startMicros, long endMicros) {}

  /**
   * A load after the report. Purchases are measured until {@code endMicros}, through compaction.
   */
  public record BulkLoad(long ticketCount, long startMicros, long loadedMicros, long endMicros) {}

  NightRecord withLaterSteps(@Nullable Rejoin newRejoin, @Nullable BulkLoad newBulkLoad) {
    return new NightRecord(
        fullRateMicros,
        closeMicros,
        sealedMicros,
        settledMicros,
        reportedMicros,
        querySeconds,
        answers,
        resumeCount,
        repeatSeconds,
        newRejoin,
        newBulkLoad);
  }
}
