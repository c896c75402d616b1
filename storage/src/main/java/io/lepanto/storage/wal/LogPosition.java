package io.lepanto.storage.wal;

/**
 * Identifies a log entry. One primary writes each epoch, so two logs that share a position are
 * equal up to it. Positions are ordered by epoch and then by index.
 */
public record LogPosition(long epoch, long index) implements Comparable<LogPosition> {
  /** The position before the first entry. */
  public static final LogPosition ORIGIN = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return epoch != other.epoch
        ? Long.compare(epoch, other.epoch)
        : Long.compare(index, other.index);
  }

  public boolean isBefore(LogPosition other) {
    return compareTo(other) < 0;
  }
}
