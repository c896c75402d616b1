package io.lepanto.replication;

import io.lepanto.common.io.Clock;
import java.time.Duration;

/** Tells from periodic samples whether a counter has stopped short of its target. */
final class StallTimer {
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(3);

  private final Clock clock;
  private final long timeoutNanos;
  private long lastValue;
  private long lastProgressNanos;

  /** A stall that {@code suspicionTimeout} tolerates in a whole node is tolerated here too. */
  StallTimer(Clock clock, Duration suspicionTimeout) {
    timeoutNanos = Math.max(MIN_TIMEOUT.toNanos(), suspicionTimeout.toNanos());
    this.clock = clock;
    lastProgressNanos = clock.getNanos();
  }

  void recordSample(long value, long target) {
    if (value != lastValue || value >= target) {
      lastValue = value;
      lastProgressNanos = clock.getNanos();
    }
  }

  boolean isStalled() {
    return clock.getNanos() - lastProgressNanos >= timeoutNanos;
  }
}
