package io.lepanto.execution.dataflow;

import io.lepanto.common.io.Clock;
import io.lepanto.common.io.EventLoop;
import io.lepanto.common.type.Hashing;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Keeps short transactions ahead of queries. While queries run, it measures how late the event loop
 * is, and sets the share of time in which drivers may run: multiplicative decrease while the loop
 * is busy and late, and additive increase otherwise. An idle loop leaves queries the whole machine,
 * and a floor lets them finish under any load.
 */
final class AdmissionController {
  static final double MIN_SHARE = 0.15;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(4);

  /** A lower target only lengthened queries; see journal/overload.md. */
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A loop that used less CPU time than this in a sample has no transactions to protect. */
  private static final long MIN_BUSY_NANOS = SAMPLE_INTERVAL.toNanos() / 8;

  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final double DECREASE_FACTOR = 0.75;
  private static final double INCREASE_STEP = 0.05;

  private final Clock clock;
  private final EventLoop eventLoop;
  private final BooleanSupplier hasQueries;
  private volatile double share = 1;

  /** Confined to the event loop. */
  private boolean isSampling;

  AdmissionController(Clock clock, EventLoop eventLoop, BooleanSupplier hasQueries) {
    this.clock = clock;
    this.eventLoop = eventLoop;
    this.hasQueries = hasQueries;
  }

  /** Samples the event loop until no query is left. */
  void startSampling() {
    eventLoop.execute(
        () -> {
          if (!isSampling) {
            scheduleSample();
          }
        });
  }

  /**
   * Returns how long a driver must pause before its next batch. Each driver has its own phase in
   * the period, so that the drivers take turns instead of running in bursts.
   */
  long getPauseNanos(long driverId) {
    long phaseNanos =
        Math.floorMod(clock.getNanos() + Hashing.absorbWord(Hashing.SEED, driverId), PERIOD_NANOS);
    return (double) phaseNanos < share * (double) PERIOD_NANOS ? 0 : PERIOD_NANOS - phaseNanos;
  }

  /** Adjusts the share, given how late a timer ran and the CPU time of the loop meanwhile. */
  void recordSample(long delayNanos, long busyNanos) {
    double adjusted =
        delayNanos > TARGET_DELAY_NANOS && busyNanos > MIN_BUSY_NANOS
            ? share * DECREASE_FACTOR
            : share + INCREASE_STEP;
    share = Math.clamp(adjusted, MIN_SHARE, 1);
  }

  private void scheduleSample() {
    isSampling = hasQueries.getAsBoolean();
    if (isSampling) {
      long dueNanos = clock.getNanos() + SAMPLE_INTERVAL.toNanos();
      long cpuNanos = THREADS.getCurrentThreadCpuTime();
      eventLoop.schedule(
          SAMPLE_INTERVAL,
          () -> {
            recordSample(clock.getNanos() - dueNanos, THREADS.getCurrentThreadCpuTime() - cpuNanos);
            scheduleSample();
          });
    }
  }
}
