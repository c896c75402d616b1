package io.lepanto.dataflow.profile;

import io.lepanto.operator.memory.SpillSpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one plan node did in one task. Thread-safe. */
public final class NodeStatistics {
  /** The quantities that are counted, with their names in EXPLAIN ANALYZE. */
  public enum Counter {
    OUTPUT_ROWS("rows"),
    BUSY_NANOS("time"),
    SCANNED_ROWS("rows scanned"),
    READ_BYTES("bytes read"),
    STOLEN_SLICES("slices stolen"),
    RUNTIME_FILTERED_ROWS("rows removed by runtime filters"),
    EXCHANGED_ROWS("rows exchanged"),
    EXCHANGED_BYTES("bytes exchanged"),
    RECEIVED_ROWS("rows received"),
    SEND_BUFFER_BYTES("peak send buffer bytes"),
    RECEIVE_BUFFER_BYTES("peak receive buffer bytes"),
    SPILLED_BYTES("bytes spilled"),
    /** Counted for the root only, and over all connections of each machine. */
    RETRANSMITS("TCP segments retransmitted");

    private final String label;

    Counter(String label) {
      this.label = label;
    }

    String getLabel() {
      return label;
    }
  }

  /**
   * The values of one task, or of several together.
   *
   * @param sums indexed by the ordinal of {@link Counter}
   * @param maxima the values of the busiest task, indexed alike
   * @param removedRowCounts by the description of the filter that removed them
   * @param decisions the run-time choices, which are the same in every task that has made them
   */
  public record Summary(
      long[] sums, long[] maxima, Map<String, Long> removedRowCounts, List<String> decisions) {
    Summary combineWith(Summary other) {
      long[] combinedSums = new long[sums.length];
      long[] combinedMaxima = new long[sums.length];
      Arrays.setAll(combinedSums, index -> sums[index] + other.sums[index]);
      Arrays.setAll(combinedMaxima, index -> Math.max(maxima[index], other.maxima[index]));
      Map<String, Long> combinedCounts = new LinkedHashMap<>(removedRowCounts);
      other.removedRowCounts.forEach(
          (filter, count) -> combinedCounts.merge(filter, count, Long::sum));
      return new Summary(
          combinedSums,
          combinedMaxima,
          combinedCounts,
          decisions.size() >= other.decisions.size() ? decisions : other.decisions);
    }

    long getSum(Counter counter) {
      return sums[counter.ordinal()];
    }

    long getMaximum(Counter counter) {
      return maxima[counter.ordinal()];
    }
  }

  static final long NOT_PLANNED = -1;

  /** An operator that runs many times, as in a recursive query, keeps only its first decisions. */
  private static final int MAX_DECISION_COUNT = 16;

  private static final int COUNTER_COUNT = Counter.values().length;

  private final AtomicLongArray counts = new AtomicLongArray(COUNTER_COUNT);
  private final Map<String, Long> removedRowCounts = new LinkedHashMap<>();
  private final List<String> decisions = new ArrayList<>();
  private @Nullable SpillSpace spillSpace;
  private volatile boolean isComplete;
  private volatile long plannedRowCount = NOT_PLANNED;
  private final AtomicLong finishedRowCount = new AtomicLong();

  public void addCount(Counter counter, long increment) {
    counts.addAndGet(counter.ordinal(), increment);
  }

  /** Raises a counter that holds a peak. */
  void recordPeak(Counter counter, long value) {
    counts.accumulateAndGet(counter.ordinal(), value, Math::max);
  }

  /** Counts rows that the filter with this {@code description} removed. */
  public synchronized void addRemovedRows(String description, long rowCount) {
    removedRowCounts.merge(description, rowCount, Long::sum);
  }

  public synchronized void addDecision(String decision) {
    if (decisions.size() < MAX_DECISION_COUNT) {
      decisions.add(decision);
    }
  }

  /** Returns this operator's temporary files, which {@code factory} creates on first use. */
  public synchronized SpillSpace getSpillSpace(Supplier<SpillSpace> factory) {
    if (spillSpace == null) {
      spillSpace = factory.get();
    }
    return spillSpace;
  }

  /** Returns the rows of a scan's morsels, or {@link #NOT_PLANNED}. */
  long getPlannedRowCount() {
    return plannedRowCount;
  }

  public void setPlannedRowCount(long rowCount) {
    plannedRowCount = rowCount;
  }

  /** Returns how many of the planned rows a scan has read or skipped. */
  long getFinishedRowCount() {
    return isComplete ? plannedRowCount : Math.min(plannedRowCount, finishedRowCount.get());
  }

  public void addFinishedRows(long rowCount) {
    finishedRowCount.addAndGet(rowCount);
  }

  public void markComplete() {
    isComplete = true;
  }

  public synchronized Summary summarize() {
    long[] values = new long[COUNTER_COUNT];
    Arrays.setAll(values, counts::get);
    values[Counter.SPILLED_BYTES.ordinal()] = spillSpace == null ? 0 : spillSpace.getSpilledBytes();
    return new Summary(
        values, values, new LinkedHashMap<>(removedRowCounts), List.copyOf(decisions));
  }
}
