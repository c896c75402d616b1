package io.lepanto.common.io;

import java.time.Duration;

/**
 * Judges, tick by tick, whether other work makes a node's commits late. Their mean time must exceed
 * two limits: twice the recent minimum plus 5 ms, and twice their usual time without other work.
 * The second keeps a slow machine from throttling queries for delays that they do not cause. See
 * journal/admission-control.md. Not thread-safe.
 */
final class CommitTimes {
  private static final long TARGET_DELAY_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MINIMUM_WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  /** The weight of a tick in the usual time, which so covers a few seconds. */
  private static final double USUAL_TIME_WEIGHT = 0.005;

  /** A tick counts for at most this many minimums, so that an overload never becomes usual. */
  private static final double MAX_USUAL_TIME_FACTOR = 8;

  private static final long NO_COMMIT = Long.MAX_VALUE;

  private long totalNanos;
  private int commitCount;
  private long minNanos = NO_COMMIT;
  private long previousMinNanos = NO_COMMIT;
  private long windowStartNanos;
  private double usualNanos;

  CommitTimes(long startNanos) {
    windowStartNanos = startNanos;
  }

  void recordCommit(long elapsedNanos) {
    totalNanos += elapsedNanos;
    commitCount++;
    minNanos = Math.min(minNanos, elapsedNanos);
  }

  /** Returns the number of commits in this tick. */
  int getCommitCount() {
    return commitCount;
  }

  boolean hasRecentCommits() {
    return Math.min(minNanos, previousMinNanos) != NO_COMMIT;
  }

  /**
   * Returns whether this tick's commits were late, and starts the next tick.
   *
   * @param hadOtherWork whether any throttled work has run lately
   */
  boolean finishTick(long nowNanos, boolean hadOtherWork) {
    boolean wereLate = false;
    if (commitCount > 0) {
      double meanNanos = (double) totalNanos / commitCount;
      double recentMinNanos = (double) Math.min(minNanos, previousMinNanos);
      // The jitter of an unloaded disk or link is of the order of its minimum.
      wereLate = meanNanos > Math.max(2 * recentMinNanos + TARGET_DELAY_NANOS, 2 * usualNanos);
      if (!hadOtherWork) {
        double sampleNanos = Math.min(meanNanos, MAX_USUAL_TIME_FACTOR * recentMinNanos);
        usualNanos += USUAL_TIME_WEIGHT * (sampleNanos - usualNanos);
      }
    }
    totalNanos = 0;
    commitCount = 0;
    if (nowNanos - windowStartNanos >= MINIMUM_WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      previousMinNanos = minNanos;
      minNanos = NO_COMMIT;
    }
    return wereLate;
  }
}
