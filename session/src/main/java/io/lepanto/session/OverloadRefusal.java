package io.lepanto.session;

import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.error.SqlState;
import java.util.Map;

/** The error with which an overloaded node refuses a transaction. Thread-safe. */
public final class OverloadRefusal {
  private final ErrorReport report;
  private final SessionMetrics metrics;

  public OverloadRefusal(int nodeId, SessionMetrics metrics) {
    this.metrics = metrics;
    // Clients recognize the routine, and back off instead of reconnecting.
    report =
        new ErrorReport(
            SqlState.CANNOT_CONNECT_NOW,
            "node %d is overloaded, and the transaction was not applied".formatted(nodeId),
            Map.of(
                ErrorField.HINT, "Retry after a delay.", ErrorField.ROUTINE, "RefuseNodeOverload"));
  }

  /** Counts one refusal, and returns its error. */
  public ErrorReport recordRefusal() {
    metrics.countEvent(SessionMetrics.Event.OVERLOAD_REFUSALS);
    return report;
  }
}
