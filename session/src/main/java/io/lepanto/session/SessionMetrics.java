package io.lepanto.session;

import io.lepanto.catalog.monitor.LatencyHistogram;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counts what the sessions of a node have done. Thread-safe. */
public final class SessionMetrics {
  /** What is counted. */
  public enum Event {
    SESSIONS_OPENED("Authenticated connections"),
    KEYED_STATEMENTS("Statements that ran as procedures on known keys"),
    DATAFLOW_STATEMENTS("Statements that ran as a parallel dataflow"),
    PLANS_COMPILED("Statements analyzed and optimized because no cached plan was current"),
    TRANSACTION_RETRIES("Transactions that a session repeated after a serialization failure"),
    OVERLOAD_REFUSALS("Transactions refused because the node's event loop was overloaded"),
    ERRORS("Errors sent to clients");

    private final String description;

    Event(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }

  private final AtomicLongArray counts = new AtomicLongArray(Event.values().length);

  private final LatencyHistogram commitLatencies = new LatencyHistogram();

  /**
   * Returns the times of the transactions that wrote and committed. The event loop records them.
   */
  public LatencyHistogram getCommitLatencies() {
    return commitLatencies;
  }

  public long getCount(Event event) {
    return counts.get(event.ordinal());
  }

  void countEvent(Event event) {
    counts.incrementAndGet(event.ordinal());
  }
}
