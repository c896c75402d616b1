package io.lepanto.common.io;

import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Keeps a share of a virtual machine's time idle. A host may charge its own disk and network work
 * for the machine to the machine's CPU quota. A full core is then stopped for tens of milliseconds
 * in every period of the quota, which no priority inside the machine can prevent. Leaving that time
 * idle in short pauses lets commits use it.
 *
 * <p>The reserve grows by the time that the host steals, and decays slowly. A machine from which
 * nothing is stolen has none. Thread-safe. See journal/admission-control.md.
 */
final class IdleReserve {
  static final double MAX_SHARE = 0.2;

  /** Less is the host's ordinary scheduling, which idle time would not prevent. */
  private static final double MIN_STOLEN_SHARE = 0.05;

  private static final double DECAY_PER_WINDOW = 0.001;
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(3).toNanos();

  /** Linux counts idle time in steps of this length. */
  private static final long STEP_NANOS = Duration.ofMillis(10).toNanos();

  private final Supplier<CpuTimes> timesReader;
  private final ReentrantLock sampleLock = new ReentrantLock();
  private volatile long nextSampleNanos;
  private volatile long pauseEndNanos;

  private CpuTimes sample = CpuTimes.UNKNOWN;
  private long sampleNanos;
  private long windowNanos;
  private long windowStolenNanos;
  private double share;
  private long missingIdleNanos;

  IdleReserve(Supplier<CpuTimes> timesReader, long nowNanos) {
    this.timesReader = timesReader;
    nextSampleNanos = nowNanos;
    pauseEndNanos = nowNanos;
    sampleNanos = nowNanos - 2 * WINDOW_NANOS;
  }

  /** Returns how long throttled work must pause. It runs for a sample interval after each pause. */
  long getPauseNanos(long nowNanos) {
    if (nowNanos - nextSampleNanos >= 0 && sampleLock.tryLock()) {
      try {
        takeSample(nowNanos);
      } finally {
        sampleLock.unlock();
      }
    }
    return Math.max(0, pauseEndNanos - nowNanos);
  }

  private void takeSample(long nowNanos) {
    CpuTimes previous = sample;
    long elapsedNanos = nowNanos - sampleNanos;
    sample = timesReader.get();
    sampleNanos = nowNanos;
    // After a longer interval, throttled work has not been running.
    if (elapsedNanos <= WINDOW_NANOS) {
      adjustShare(elapsedNanos, sample.stolenNanos() - previous.stolenNanos());
    }
    long idleNanos = sample.idleNanos() - previous.idleNanos();
    missingIdleNanos =
        share == 0
            ? 0
            : Math.clamp(
                missingIdleNanos + (long) (share * (double) elapsedNanos) - idleNanos,
                -STEP_NANOS,
                STEP_NANOS);
    pauseEndNanos = nowNanos + (missingIdleNanos > 0 ? STEP_NANOS : 0);
    nextSampleNanos = pauseEndNanos + (share == 0 ? WINDOW_NANOS / 4 : SAMPLE_INTERVAL_NANOS);
  }

  private void adjustShare(long elapsedNanos, long stolenNanos) {
    windowNanos += elapsedNanos;
    windowStolenNanos += stolenNanos;
    if (windowNanos >= WINDOW_NANOS) {
      double stolenShare = (double) windowStolenNanos / (double) windowNanos;
      share =
          Math.clamp(
              share + (stolenShare >= MIN_STOLEN_SHARE ? stolenShare : -DECAY_PER_WINDOW),
              0,
              MAX_SHARE);
      windowNanos = 0;
      windowStolenNanos = 0;
    }
  }
}
