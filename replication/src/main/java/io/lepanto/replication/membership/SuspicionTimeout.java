package io.lepanto.replication.membership;

import java.time.Duration;

/**
 * How late a heartbeat or a disk write may be before its node counts as failed. Ordinary delays
 * raise the timeout only as far as a failover still fits the latency budget. False alarms raise it
 * further, since a machine that stalls that long misses the budget with or without failovers. Both
 * effects decay.
 */
final class SuspicionTimeout {
  private static final double MAX_DELAY_FACTOR = 1.5;
  private static final double DELAY_MARGIN = 2;
  private static final double FALSE_ALARM_FACTOR = 1.5;
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long HALF_LIFE_NANOS = Duration.ofSeconds(15).toNanos();

  /** A longer interruption was a real failure, and says nothing about the machine's load. */
  private static final long MAX_STALL_NANOS = Duration.ofSeconds(1).toNanos();

  private final long minimumNanos;
  private double timeoutNanos;

  SuspicionTimeout(Duration minimum) {
    minimumNanos = minimum.toNanos();
    timeoutNanos = (double) minimumNanos;
  }

  long getNanos() {
    return (long) timeoutNanos;
  }

  /** Records the lateness of a heartbeat or a timer. */
  void recordDelay(long delayNanos) {
    if (delayNanos < MAX_STALL_NANOS) {
      double limitNanos = MAX_DELAY_FACTOR * (double) minimumNanos;
      timeoutNanos =
          Math.max(timeoutNanos, Math.min(limitNanos, DELAY_MARGIN * (double) delayNanos));
    }
  }

  /** Records that a node recovered by itself after being suspected for {@code durationNanos}. */
  void recordFalseAlarm(long durationNanos) {
    if (durationNanos < MAX_STALL_NANOS) {
      timeoutNanos = Math.min((double) MAX_TIMEOUT_NANOS, FALSE_ALARM_FACTOR * timeoutNanos);
    }
  }

  void decay(long elapsedNanos) {
    double factor = StrictMath.pow(0.5, (double) elapsedNanos / (double) HALF_LIFE_NANOS);
    timeoutNanos = Math.max((double) minimumNanos, factor * timeoutNanos);
  }
}
