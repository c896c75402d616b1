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

  boolean acceptsVersion(long commitTimestamp, long deleteTimestamp) {
    return isSnapshot()
        ? commitTimestamp <= timestamp && timestamp < deleteTimestamp
        : isChange(commitTimestamp) || isChange(deleteTimestamp);
  }

  private boolean isChange(long changeTimestamp) {
    return changesAfter < changeTimestamp && changeTimestamp <= timestamp;
  }
}
