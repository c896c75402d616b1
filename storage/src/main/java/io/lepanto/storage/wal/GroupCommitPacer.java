package io.lepanto.storage.wal;

/**
 * Spaces the groups of a busy log. A group costs two syncs, two messages and four thread wake-ups,
 * which is several times the work of one small commit. So while entries arrive concurrently, a
 * group starts no sooner than about a millisecond after the previous one. Entries that arrive one
 * at a time, and large groups, are never delayed. See journal/commit-path.md.
 */
final class GroupCommitPacer {
  private static final double BASE_INTERVAL_NANOS = 1e6;
  private static final double MAX_INTERVAL_NANOS = 2e6;

  /** The mean group size at which the interval reaches its maximum. */
  private static final double SATURATED_ENTRY_COUNT = 12;

  private static final double SMOOTHING_FACTOR = 1.0 / 8;
  private static final int LARGE_GROUP_BYTES = 256 << 10;

  private double meanEntryCount = 1;
  private long nextStartNanos;

  GroupCommitPacer(long nowNanos) {
    nextStartNanos = nowNanos;
  }

  /** Returns how long the next group should wait, or a value of at most 0. */
  long computeDelayNanos(long nowNanos) {
    return nextStartNanos - nowNanos;
  }

  void recordGroup(long startNanos, int entryCount, int byteCount) {
    meanEntryCount += SMOOTHING_FACTOR * (entryCount - meanEntryCount);
    double concurrency = meanEntryCount - 1;
    double intervalNanos =
        Math.min(
            BASE_INTERVAL_NANOS * concurrency,
            BASE_INTERVAL_NANOS
                + (MAX_INTERVAL_NANOS - BASE_INTERVAL_NANOS)
                    * Math.min(1, concurrency / SATURATED_ENTRY_COUNT));
    nextStartNanos = startNanos + (byteCount >= LARGE_GROUP_BYTES ? 0 : (long) intervalNanos);
  }
}
