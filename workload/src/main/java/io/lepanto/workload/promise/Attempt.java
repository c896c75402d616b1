package io.lepanto.workload.promise;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/**
 * What a client knows about one transaction that it sent. Times are microseconds since the epoch,
 * on one monotonic clock that all clients share.
 *
 * @param kind names the transaction's shape, for statistics
 * @param nodeIndex the gateway; the first one if the terminal client retried
 * @param sqlState the error's SQLSTATE, or empty
 * @param message the error's message, or empty
 */
record Attempt(
    String kind,
    int nodeIndex,
    long startMicros,
    long endMicros,
    Status status,
    String sqlState,
    String message) {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("HH:mm:ss.SSSSSS", Locale.ROOT).withZone(ZoneId.systemDefault());

  /** What the answer promises about the transaction's effects. */
  enum Status {
    COMMITTED,
    NOT_APPLIED,
    UNKNOWN
  }

  static String formatTime(long epochMicros) {
    return TIME_FORMAT.format(Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS));
  }

  boolean isCommitted() {
    return status == Status.COMMITTED;
  }

  /** Whether this attempt was acknowledged before {@code other} was sent. */
  boolean isCommittedBefore(Attempt other) {
    return isCommitted() && endMicros < other.startMicros;
  }

  /** Whether this attempt may have taken effect before {@code other} was answered. */
  boolean mayPrecede(Attempt other) {
    return status != Status.NOT_APPLIED && startMicros <= other.endMicros;
  }

  Duration getLatency() {
    return Duration.of(endMicros - startMicros, ChronoUnit.MICROS);
  }

  @Override
  public String toString() {
    return "%s..%s node=%d %s %s %s %s"
        .formatted(
            formatTime(startMicros),
            formatTime(endMicros),
            nodeIndex,
            kind,
            status,
            sqlState,
            message.replace('\n', ' '))
        .strip();
  }
}
