package io.lepanto.common.io;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * The recent share of the machine that long work could have used: its own CPU time and the idle
 * time, less the stolen time and the {@link IdleReserve}. It needs no running query. One thread
 * takes the samples. See journal/stragglers.md.
 */
final class SpareCpu {
  static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private static final int SMOOTHING_SAMPLE_COUNT = 5;
  private static final double MIN_SHARE = 0.02;

  private final Supplier<CpuTimes> timesReader;
  private final int processorCount;
  private final LongAdder longWorkNanos = new LongAdder();
  private CpuTimes sample = CpuTimes.UNKNOWN;
  private long sampleNanos;
  private volatile double share = 1;

  SpareCpu(Supplier<CpuTimes> timesReader, int processorCount, long nowNanos) {
    this.timesReader = timesReader;
    this.processorCount = processorCount;
    sampleNanos = nowNanos;
  }

  void addLongWork(long cpuNanos) {
    longWorkNanos.add(cpuNanos);
  }

  /** Returns a positive share of up to 1, which is 1 if the machine's times are unknown. */
  double getShare(double reservedShare) {
    return Math.max(MIN_SHARE, share - reservedShare);
  }

  void takeSampleIfDue(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    CpuTimes previous = sample;
    sample = timesReader.get();
    sampleNanos = nowNanos;
    long spareNanos =
        longWorkNanos.sumThenReset() / processorCount
            + (sample.idleNanos() - previous.idleNanos())
            - (sample.stolenNanos() - previous.stolenNanos());
    if (!previous.equals(CpuTimes.UNKNOWN)) {
      double oldShare = share;
      share =
          oldShare
              + (Math.clamp((double) spareNanos / (double) elapsedNanos, MIN_SHARE, 1) - oldShare)
                  / SMOOTHING_SAMPLE_COUNT;
    }
  }
}
