package io.lepanto.replication;

import io.lepanto.common.io.Clock;
import java.time.Duration;

/** Tells from periodic samples whether a counter has stopped short of its target. */
final class StallTimer {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private final Clock clock;
  private long lastValue;
  private long lastProgressNanos;

  StallTimer(Clock clock) {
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
    return clock.getNanos() - lastProgressNanos >= TIMEOUT_NANOS;
  }
}
