package io.lepanto.keyed;

import io.lepanto.common.io.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether a statement that reads all fragments runs as procedures. They cost far less than
 * a dataflow, but lock or validate whole ranges instead of predicates, and their transaction cannot
 * be backdated. So they serve only the frequent statements. Confined to the event loop.
 */
final class TableScanAdmission {
  static final int MIN_RUN_COUNT = 8;
  private static final long MAX_GAP_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int RUN_COUNT_AFTER_DECLINE = -256;
  private static final int MAX_SHAPE_COUNT = 4096;

  /** Runs of one shape, without a longer gap than {@link #MAX_GAP_NANOS}. */
  private record Series(int runCount, long lastNanos) {}

  private final Map<Integer, Series> seriesByShapeHash = new HashMap<>();
  private final Clock clock;

  TableScanAdmission(Clock clock) {
    this.clock = clock;
  }

  /**
   * Counts a run, and returns how many earlier ones it lacks to be admitted. {@code mayWrite} says
   * whether its transaction may write later.
   */
  int countMissingRuns(Invocation invocation, boolean mayWrite) {
    StatementSummary summary = invocation.statement().getSummary();
    if (!summary.extent().readsAllFragments()
        || invocation.scanPolicy() == TableScanPolicy.AGGRESSIVE
        || (summary.extent() == AccessPath.Extent.TOP_ROWS && summary.isReadOnly() && !mayWrite)) {
      return 0;
    }
    Series series = seriesByShapeHash.get(summary.shapeHash());
    int runCount =
        series == null || clock.getNanos() - series.lastNanos > MAX_GAP_NANOS ? 0 : series.runCount;
    setRunCount(summary, Math.min(runCount + 1, MIN_RUN_COUNT));
    return MIN_RUN_COUNT - runCount;
  }

  /** Records that an admitted statement met too many rows. */
  void recordDecline(Invocation invocation) {
    StatementSummary summary = invocation.statement().getSummary();
    if (summary.extent().readsAllFragments()) {
      setRunCount(summary, RUN_COUNT_AFTER_DECLINE);
    }
  }

  private void setRunCount(StatementSummary summary, int runCount) {
    if (seriesByShapeHash.size() >= MAX_SHAPE_COUNT) {
      seriesByShapeHash.clear();
    }
    seriesByShapeHash.put(summary.shapeHash(), new Series(runCount, clock.getNanos()));
  }
}
