package io.lepanto.common.io;

import java.time.Duration;

/**
 * The bytes a second that all bulk loads of a node may parse. A load also occupies the event loop,
 * the log and the disk, and a backlog of commits takes far longer to drain than to form. So beside
 * short transactions it starts slowly and speeds up gently. Without them there is no limit.
 * Thread-safe. See journal/bulk-load.md.
 */
final class LoadRate {
  static final double MIN_BYTES_PER_SECOND = 10e6;
  private static final double DECREASE_FACTOR = 0.8;
  private static final double INCREASE_FACTOR = 1.02;
  private static final double IDLE_FACTOR = 0.99;
  private static final long BURST_NANOS = Duration.ofMillis(4).toNanos();

  /** Commits count for about 100 ticks, which is a second. */
  private static final double COMMIT_DECAY_FACTOR = 0.99;

  /** Fewer commits may be those of the loads themselves. */
  private static final double MIN_RECENT_COMMIT_COUNT = 20;

  private final Clock clock;
  private double bytesPerSecond = MIN_BYTES_PER_SECOND;
  private double recentCommitCount;
  private long paidAtNanos;

  LoadRate(Clock clock) {
    this.clock = clock;
    paidAtNanos = clock.getNanos() - BURST_NANOS;
  }

  /** Returns the nanoseconds to wait before parsing {@code byteCount} bytes. */
  synchronized long reserveBytes(long byteCount) {
    if (recentCommitCount < MIN_RECENT_COMMIT_COUNT) {
      return 0;
    }
    long nowNanos = clock.getNanos();
    long costNanos = (long) ((double) byteCount * 1e9 / bytesPerSecond);
    paidAtNanos = Math.max(paidAtNanos, nowNanos - BURST_NANOS) + costNanos;
    return Math.max(0, paidAtNanos - nowNanos);
  }

  /** Reacts to one tick. The limit grows only while a load is waiting for it. */
  synchronized void adjustLimit(int commitCount, boolean areCommitsLate) {
    recentCommitCount = recentCommitCount * COMMIT_DECAY_FACTOR + commitCount;
    boolean isLimiting = paidAtNanos - clock.getNanos() > 0;
    double factor = areCommitsLate ? DECREASE_FACTOR : isLimiting ? INCREASE_FACTOR : IDLE_FACTOR;
    bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond * factor);
  }
}
