package io.lepanto.session;

import io.lepanto.catalog.monitor.SessionStatus;
import io.lepanto.common.io.Clock;
import io.lepanto.session.setting.Setting;

/**
 * What a session is doing, for {@code pg_stat_activity}, and how long its commits take. The event
 * loop writes it. Other threads read it without synchronization, and may see a slightly old state.
 */
final class SessionActivity {
  private final Clock clock;
  private final SessionMetrics metrics;
  private final long startMicros;
  private boolean isActive;
  private boolean isInTransaction;
  private long transactionStartNanos;
  private long activationNanos;
  private long stateChangeNanos;
  private String statementText = "";

  SessionActivity(Clock clock, SessionMetrics metrics) {
    this.clock = clock;
    this.metrics = metrics;
    startMicros = clock.getEpochMicros();
    activationNanos = clock.getNanos();
    stateChangeNanos = activationNanos;
  }

  /** Notes that the session serves a request. The first after a Sync starts an exchange. */
  void markActive() {
    if (!isActive) {
      isActive = true;
      activationNanos = clock.getNanos();
      stateChangeNanos = activationNanos;
      transactionStartNanos = isInTransaction ? transactionStartNanos : activationNanos;
    }
  }

  void markIdle(boolean keepsTransaction) {
    isActive = false;
    isInTransaction = keepsTransaction;
    stateChangeNanos = clock.getNanos();
  }

  void setStatement(ParsedStatement statement) {
    statementText = statement.getText();
  }

  /** Counts a transaction that wrote, with the time since the current exchange began. */
  void recordCommit() {
    metrics.getCommitLatencies().recordDuration(clock.getNanos() - activationNanos);
  }

  SessionStatus describeSession(
      int processId, String clientAddress, SessionTransaction transaction) {
    String state =
        isActive
            ? "active"
            : switch (transaction.getState()) {
              case IMPLICIT -> "idle";
              case EXPLICIT -> "idle in transaction";
              case FAILED -> "idle in transaction (aborted)";
            };
    return new SessionStatus(
        processId,
        transaction.getSettings().getValue(Setting.SESSION_AUTHORIZATION),
        transaction.getSettings().getValue(Setting.APPLICATION_NAME),
        clientAddress,
        state,
        startMicros,
        isActive || isInTransaction ? convertToMicros(transactionStartNanos) : 0,
        convertToMicros(activationNanos),
        convertToMicros(stateChangeNanos),
        SessionStatus.abbreviateQuery(statementText));
  }

  private long convertToMicros(long nanos) {
    return clock.getEpochMicros() - (clock.getNanos() - nanos) / 1000;
  }
}
