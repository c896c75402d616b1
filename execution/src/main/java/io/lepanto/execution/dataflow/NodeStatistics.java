package io.lepanto.execution.dataflow;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;

/** What one plan node did in one task. Thread-safe. */
final class NodeStatistics {
  /** The quantities that are counted, with their names in EXPLAIN ANALYZE. */
  enum Counter {
    OUTPUT_ROWS("rows"),
    SCANNED_ROWS("rows scanned"),
    READ_BYTES("bytes read"),
    RUNTIME_FILTERED_ROWS("rows removed by runtime filters"),
    EXCHANGED_BYTES("bytes exchanged");

    private final String label;

    Counter(String label) {
      this.label = label;
    }

    String getLabel() {
      return label;
    }
  }

  /**
   * The final values.
   *
   * @param counts indexed by the ordinal of {@link Counter}
   * @param decisions the run-time choices, which are the same in every task
   */
  record Summary(long[] counts, List<String> decisions) {}

  private final AtomicLongArray counts = new AtomicLongArray(Counter.values().length);
  private final List<String> decisions = new CopyOnWriteArrayList<>();

  void addCount(Counter counter, long increment) {
    counts.addAndGet(counter.ordinal(), increment);
  }

  void addDecision(String decision) {
    decisions.add(decision);
  }

  Summary summarize() {
    long[] values = new long[counts.length()];
    for (int index = 0; index < values.length; index++) {
      values[index] = counts.get(index);
    }
    return new Summary(values, List.copyOf(decisions));
  }
}
