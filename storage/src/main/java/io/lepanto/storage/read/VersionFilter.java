package io.lepanto.storage.read;

/**
 * The row versions that a scan yields.
 *
 * @param changesAfter {@link #SNAPSHOT} for the versions that are visible at {@code timestamp};
 *     otherwise those inserted or deleted after this and at or before {@code timestamp}
 */
record VersionFilter(long timestamp, long changesAfter) {
  static final long SNAPSHOT = Long.MIN_VALUE;

  boolean isSnapshot() {
    return changesAfter == SNAPSHOT;
  }

  /** {@code isDeleted} tells whether it was deleted in {@code (changesAfter, timestamp]}. */
  boolean acceptsVersion(long commitTimestamp, boolean isDeleted) {
    boolean isInserted = changesAfter < commitTimestamp && commitTimestamp <= timestamp;
    return isSnapshot() ? isInserted && !isDeleted : isInserted || isDeleted;
  }
}
