package io.lepanto.storage.wal;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;

/**
 * Identifies a log entry. One primary writes each epoch, so two logs that share a position are
 * equal up to it. Positions are ordered by epoch and then by index.
 */
public record LogPosition(long epoch, long index) implements Comparable<LogPosition> {
  /** The position before the first entry. */
  public static final LogPosition ORIGIN = new LogPosition(0, 0);

  /** An upper bound that is not known, and so follows every position. */
  public static final LogPosition UNKNOWN = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

  public static LogPosition readFrom(BinaryReader reader) {
    return new LogPosition(reader.readLong(), reader.readLong());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(epoch);
    writer.writeLong(index);
  }

  @Override
  public int compareTo(LogPosition other) {
    return epoch != other.epoch
        ? Long.compare(epoch, other.epoch)
        : Long.compare(index, other.index);
  }

  public boolean isBefore(LogPosition other) {
    return compareTo(other) < 0;
  }

  public LogPosition max(LogPosition other) {
    return isBefore(other) ? other : this;
  }

  @Override
  public String toString() {
    return equals(UNKNOWN) ? "unknown" : epoch + ":" + index;
  }
}
