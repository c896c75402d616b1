package io.lepanto.common.io;

import java.time.Duration;

/**
 * A byte rate that follows feedback, for a device whose capacity is unknown. It starts unlimited. A
 * cut applies to the rate that was really used, and the limit lapses once it is far above that.
 * Thread-safe.
 */
final class AdaptiveRate {
  static final double MIN_BYTES_PER_SECOND = 20e6;

  private static final double MAX_IDLE_BYTES_PER_SECOND = 1e6;
  private static final double LAPSE_BYTES_PER_SECOND = 4e9;
  private static final double AVERAGING_NANOS = (double) Duration.ofMillis(100).toNanos();
  private static final long BURST_NANOS = Duration.ofMillis(4).toNanos();

  private final Clock clock;
  private double bytesPerSecond = Double.POSITIVE_INFINITY;
  private long paidAtNanos;
  private long scaledAtNanos;

  /** Exponentially decaying sums of the bytes of the last {@link #AVERAGING_NANOS}. */
  private double recentOrdinaryBytes;

  private double recentUrgentBytes;

  AdaptiveRate(Clock clock) {
    this.clock = clock;
    scaledAtNanos = clock.getNanos();
    paidAtNanos = scaledAtNanos - BURST_NANOS;
  }

  /** Returns the nanoseconds to wait before using {@code byteCount} bytes; 0 if they are urgent. */
  synchronized long reserveBytes(long byteCount, boolean isUrgent) {
    if (isUrgent) {
      recentUrgentBytes += (double) byteCount;
      return 0;
    }
    recentOrdinaryBytes += (double) byteCount;
    long nowNanos = clock.getNanos();
    long costNanos = (long) ((double) byteCount * 1e9 / bytesPerSecond);
    paidAtNanos = Math.max(paidAtNanos, nowNanos - BURST_NANOS) + costNanos;
    return Math.max(0, paidAtNanos - nowNanos);
  }

  /**
   * Multiplies the limit by {@code factor}. The floor includes twice the urgent rate, since what
   * the log takes in must also be flushed and compacted.
   */
  synchronized void scaleLimit(double factor) {
    long nowNanos = clock.getNanos();
    double decay = Math.exp((double) (scaledAtNanos - nowNanos) / AVERAGING_NANOS);
    scaledAtNanos = nowNanos;
    recentOrdinaryBytes *= decay;
    recentUrgentBytes *= decay;
    double usedRate = convertToRate(recentOrdinaryBytes);
    double floor = MIN_BYTES_PER_SECOND + 2 * convertToRate(recentUrgentBytes);
    if (factor >= 1) {
      double raised = bytesPerSecond * factor;
      bytesPerSecond = raised > LAPSE_BYTES_PER_SECOND ? Double.POSITIVE_INFINITY : raised;
    } else if (usedRate > floor) {
      // A device that carries less than the floor did not cause the delay.
      bytesPerSecond = Math.max(floor, Math.min(bytesPerSecond, usedRate) * factor);
    }
  }

  /** Returns whether there has lately been enough ordinary traffic to delay urgent bytes. */
  synchronized boolean isInUse() {
    return convertToRate(recentOrdinaryBytes) > MAX_IDLE_BYTES_PER_SECOND;
  }

  private static double convertToRate(double recentBytes) {
    return recentBytes * 1e9 / AVERAGING_NANOS;
  }
}
