package io.lepanto.common.io;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * A token bucket for bytes that never blocks: a reservation returns how long its caller must wait.
 * Urgent reservations wait only for each other, and delay all later ordinary ones. Ordinary ones
 * also obey a second rate, which the {@link AdmissionController} sets. Thread-safe.
 */
public final class RateLimiter {
  /** The rate that disables a limiter. */
  public static final long UNLIMITED = 0;

  /** The idle time that can be saved up for a burst. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Pausing a shorter message saves no CPU time, and other nodes wait for it. */
  static final int MIN_PAUSED_BYTES = 8_000;

  private final Clock clock;
  private final LongAdder reservedBytes = new LongAdder();
  private final LongAdder delayNanos = new LongAdder();
  private final long bytesPerSecond;
  private final AdaptiveRate ordinaryRate;
  private volatile LongSupplier ordinaryPause = () -> 0;

  /** The time at which all reserved bytes will have been paid for. */
  private long totalPaidAtNanos;

  private long urgentPaidAtNanos;

  public RateLimiter(Clock clock, long bytesPerSecond) {
    this.clock = clock;
    this.bytesPerSecond = validateRate(bytesPerSecond);
    ordinaryRate = new AdaptiveRate(clock);
    totalPaidAtNanos = clock.getNanos() - BURST_NANOS;
    urgentPaidAtNanos = totalPaidAtNanos;
  }

  /** Reserves {@code byteCount} bytes and returns the nanoseconds to wait before using them. */
  public long reserveBytes(long byteCount, boolean isUrgent) {
    long waitNanos =
        Math.max(takeTokens(byteCount, isUrgent), ordinaryRate.reserveBytes(byteCount, isUrgent));
    if (!isUrgent && byteCount >= MIN_PAUSED_BYTES) {
      waitNanos = Math.max(waitNanos, ordinaryPause.getAsLong());
    }
    reservedBytes.add(byteCount);
    delayNanos.add(waitNanos);
    return waitNanos;
  }

  public long getReservedBytes() {
    return reservedBytes.sum();
  }

  /** Returns the sum of all results of {@link #reserveBytes}. */
  public long getDelayNanos() {
    return delayNanos.sum();
  }

  boolean isUnlimited() {
    return bytesPerSecond == UNLIMITED;
  }

  boolean hasOrdinaryTraffic() {
    return ordinaryRate.isInUse();
  }

  /** Makes large, ordinary reservations wait for at least the nanoseconds of {@code pause}. */
  void setOrdinaryPause(LongSupplier pause) {
    ordinaryPause = pause;
  }

  void scaleOrdinaryRate(double factor) {
    ordinaryRate.scaleLimit(factor);
  }

  private long takeTokens(long byteCount, boolean isUrgent) {
    if (bytesPerSecond == UNLIMITED) {
      return 0;
    }
    long costNanos = (long) (byteCount * 1e9 / (double) bytesPerSecond);
    long now = clock.getNanos();
    synchronized (this) {
      totalPaidAtNanos = Math.max(totalPaidAtNanos, now - BURST_NANOS) + costNanos;
      if (!isUrgent) {
        return Math.max(0, totalPaidAtNanos - now);
      }
      urgentPaidAtNanos = Math.max(urgentPaidAtNanos, now - BURST_NANOS) + costNanos;
      return Math.max(0, urgentPaidAtNanos - now);
    }
  }

  private static long validateRate(long bytesPerSecond) {
    if (bytesPerSecond < 0) {
      throw new IllegalArgumentException("negative rate: bytesPerSecond=" + bytesPerSecond);
    }
    return bytesPerSecond;
  }
}
