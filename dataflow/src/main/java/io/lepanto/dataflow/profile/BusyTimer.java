package io.lepanto.dataflow.profile;

import io.lepanto.common.io.Clock;

/**
 * Measures the elapsed time during which at least one driver of a task has work. That includes the
 * time for which admission control or other threads keep it from the processor. Thread-safe.
 */
final class BusyTimer {
  private final Clock clock;
  private int busyDriverCount;
  private long startNanos;
  private long totalNanos;

  BusyTimer(Clock clock) {
    this.clock = clock;
  }

  synchronized void startWork() {
    if (busyDriverCount++ == 0) {
      startNanos = clock.getNanos();
    }
  }

  synchronized void stopWork() {
    if (--busyDriverCount == 0) {
      totalNanos += clock.getNanos() - startNanos;
    }
  }

  synchronized long getTotalNanos() {
    return totalNanos + (busyDriverCount == 0 ? 0 : clock.getNanos() - startNanos);
  }
}
