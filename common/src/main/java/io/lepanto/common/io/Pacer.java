package io.lepanto.common.io;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes the virtual threads of one long computation obey the {@link AdmissionController} and share
 * their carriers, which the JDK does not preempt. Thread-safe.
 */
public final class Pacer {
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(1).toNanos();

  private final Clock clock;
  private final AdmissionController admission;
  private volatile long lastYieldNanos;

  public Pacer(Clock clock, AdmissionController admission) {
    this.clock = clock;
    this.admission = admission;
    lastYieldNanos = clock.getNanos();
  }

  /**
   * Called before a bulk load parses {@code byteCount} bytes. It blocks for the {@link LoadRate}.
   */
  public void pauseForLoad(long byteCount) {
    long pauseNanos = admission.getLoadRate().reserveBytes(byteCount);
    if (pauseNanos > 0) {
      LockSupport.parkNanos(pauseNanos);
    }
  }

  /** Called between batches, at least about once a millisecond. It may block for a few. */
  @SuppressWarnings("ThreadPriorityCheck") // Yielding is the only way to share a carrier.
  public void pauseIfDue() {
    long pauseNanos = admission.getPauseNanos();
    if (pauseNanos > 0) {
      LockSupport.parkNanos(pauseNanos);
    }
    long nowNanos = clock.getNanos();
    if (nowNanos - lastYieldNanos > TIME_SLICE_NANOS && Thread.currentThread().isVirtual()) {
      lastYieldNanos = nowNanos;
      // Carriers come and go, and the JDK has no hook at their start.
      ThreadPriority.BACKGROUND.applyToCurrentThread();
      Thread.yield();
    }
  }
}
