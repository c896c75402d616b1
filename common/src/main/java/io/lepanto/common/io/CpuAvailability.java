package io.lepanto.common.io;

/**
 * The CPU time that long work has lately received, as a share of the time in which it was runnable.
 * Transactions, the compiler, other processes and the host take the rest. Thread-safe.
 */
final class CpuAvailability {
  /** Samples lose weight with this time constant. */
  private static final double DECAY_NANOS = 2e9;

  /** With less weighted runnable time, the share is unknown. */
  private static final double MIN_RUNNABLE_NANOS = 20e6;

  private double cpuNanos;
  private double runnableNanos;
  private long lastUpdateNanos;

  CpuAvailability(long nowNanos) {
    lastUpdateNanos = nowNanos;
  }

  /** Records that a carrier had work from {@code startNanos} to {@code endNanos}. */
  synchronized void addSample(long startNanos, long endNanos, long usedCpuNanos) {
    decaySamples(endNanos);
    cpuNanos += (double) usedCpuNanos;
    runnableNanos += (double) (endNanos - startNanos);
  }

  /** Returns a share of up to 1, or 0 if it is unknown. */
  synchronized double getShare(long nowNanos) {
    decaySamples(nowNanos);
    return runnableNanos < MIN_RUNNABLE_NANOS ? 0 : Math.min(1, cpuNanos / runnableNanos);
  }

  private void decaySamples(long nowNanos) {
    if (nowNanos - lastUpdateNanos > 0) {
      double weight = Math.exp((double) (lastUpdateNanos - nowNanos) / DECAY_NANOS);
      cpuNanos *= weight;
      runnableNanos *= weight;
      lastUpdateNanos = nowNanos;
    }
  }
}
