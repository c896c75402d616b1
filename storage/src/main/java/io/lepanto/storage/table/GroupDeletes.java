package io.lepanto.storage.table;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.storage.segment.KeyEncoder;
import io.lepanto.storage.segment.RowGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The deleted rows of one row group, with their commit timestamps. Immutable. The rows of a
 * transaction that deleted many form a bitmap, and the others one sorted list. No row occurs twice.
 */
public final class GroupDeletes {
  /** The deletion timestamp of a row that is not deleted; it is above every read timestamp. */
  public static final long NEVER = Long.MAX_VALUE;

  public static final GroupDeletes NONE = new GroupDeletes(new int[0], new long[0], List.of());

  private static final int MIN_BULK_ROW_COUNT = 32;
  private static final int BITS_PER_LISTED_ROW = Integer.SIZE + Long.SIZE;

  private final int[] rows;

  /** The timestamp of each of {@link #rows}, or one that all of them share. */
  private final long[] timestamps;

  private final List<DeleteBitmap> bitmaps;

  private GroupDeletes(int[] rows, long[] timestamps, List<DeleteBitmap> bitmaps) {
    this.rows = rows;
    this.timestamps = timestamps;
    this.bitmaps = bitmaps;
  }

  /**
   * Copies the first {@code count} of the ascending {@code rows} and their timestamps, as a list.
   */
  static GroupDeletes copyOf(int[] rows, long[] timestamps, int count) {
    return count == 0
        ? NONE
        : new GroupDeletes(
            Arrays.copyOf(rows, count),
            Arrays.copyOf(timestamps, isUniform(timestamps, count) ? 1 : count),
            List.of());
  }

  /** Like {@link #copyOf}, but uses bitmaps where they are smaller. It overwrites the arrays. */
  static GroupDeletes compress(int[] rows, long[] timestamps, int count) {
    long[] sorted = Arrays.copyOf(timestamps, count);
    Arrays.sort(sorted);
    int minBitmapCount =
        Math.max(MIN_BULK_ROW_COUNT, count == 0 ? 0 : rows[count - 1] / BITS_PER_LISTED_ROW);
    List<DeleteBitmap> bitmaps = new ArrayList<>();
    int listedCount = count;
    for (int start = 0, end; start < count; start = end) {
      long timestamp = sorted[start];
      end = KeyEncoder.findFirst(start, count, index -> sorted[index] > timestamp);
      if (end - start >= minBitmapCount) {
        bitmaps.add(extractBitmap(rows, timestamps, listedCount, timestamp));
        listedCount -= end - start;
      }
    }
    return copyOf(rows, timestamps, listedCount).withBitmaps(bitmaps);
  }

  /** Reads what {@link #write} wrote. Version 4 of the format has no bitmaps. */
  static GroupDeletes read(BinaryReader reader, boolean hasBitmaps) {
    int[] rows = Arrays.stream(readGaps(reader)).mapToInt(Math::toIntExact).toArray();
    GroupDeletes listed = new GroupDeletes(rows, readGaps(reader), List.of());
    if (hasBitmaps) {
      return listed.withBitmaps(
          Stream.generate(() -> DeleteBitmap.read(reader)).limit(reader.readVarInt()).toList());
    }
    return compress(
        rows,
        IntStream.range(0, rows.length).mapToLong(listed::getTimestamp).toArray(),
        rows.length);
  }

  void write(BinaryWriter writer) {
    writeGaps(writer, Arrays.stream(rows).asLongStream().toArray());
    writeGaps(writer, timestamps);
    writer.writeVarInt(bitmaps.size());
    bitmaps.forEach(bitmap -> bitmap.write(writer));
  }

  public boolean isEmpty() {
    return rows.length == 0 && bitmaps.isEmpty();
  }

  /** Returns when {@code row} was deleted, or {@link #NEVER}. */
  public long findTimestamp(int row) {
    for (int index = 0; index < bitmaps.size(); index++) {
      if (bitmaps.get(index).rows().get(row)) {
        return bitmaps.get(index).timestamp();
      }
    }
    int index = Arrays.binarySearch(rows, row);
    return index < 0 ? NEVER : getTimestamp(index);
  }

  /** Returns a new set of the rows deleted after {@code from} and at or before {@code to}. */
  public BitSet collectBetween(long from, long to) {
    BitSet deleted = new BitSet();
    for (DeleteBitmap bitmap : bitmaps) {
      if (bitmap.timestamp() > from && bitmap.timestamp() <= to) {
        deleted.or(bitmap.rows());
      }
    }
    for (int index = rows.length - 1; index >= 0; index--) {
      if (getTimestamp(index) > from && getTimestamp(index) <= to) {
        deleted.set(rows[index]);
      }
    }
    return deleted;
  }

  /** Returns the number of deletions after {@code from} and at or before {@code to}. */
  public int countBetween(long from, long to) {
    int count = 0;
    for (long timestamp : timestamps) {
      count += timestamp > from && timestamp <= to ? 1 : 0;
    }
    return (timestamps.length == 1 ? count * rows.length : count) + countBitmapRows(from, to);
  }

  /**
   * Returns the number of deletions at or before {@code timestamp} that belong to a series of at
   * least 32 by one transaction.
   */
  public int countBulkDeletions(long timestamp) {
    int count = countBitmapRows(Long.MIN_VALUE, timestamp);
    for (int start = 0, end; start < rows.length; start = end) {
      end = timestamps.length == 1 ? rows.length : start + 1;
      while (end < rows.length && timestamps[end] == timestamps[start]) {
        end++;
      }
      count +=
          end - start >= MIN_BULK_ROW_COUNT && timestamps[start] <= timestamp ? end - start : 0;
    }
    return count;
  }

  /** Returns the approximate heap bytes. */
  long getRetainedBytes() {
    long byteCount = (long) Integer.BYTES * rows.length + (long) Long.BYTES * timestamps.length;
    for (DeleteBitmap bitmap : bitmaps) {
      byteCount += bitmap.count() == RowGroup.MAX_ROW_COUNT ? 0 : bitmap.rows().size() / Byte.SIZE;
    }
    return byteCount;
  }

  /** Returns the same rows, all deleted at {@code timestamp}. The result shares their memory. */
  GroupDeletes withTimestamp(long timestamp) {
    return new GroupDeletes(
        rows,
        rows.length == 0 ? timestamps : new long[] {timestamp},
        bitmaps.stream()
            .map(bitmap -> new DeleteBitmap(bitmap.rows(), bitmap.count(), timestamp))
            .toList());
  }

  /** Returns the union. A row that both delete keeps the earlier timestamp. */
  GroupDeletes merge(GroupDeletes other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    } else if (hasBitmapRowOf(other) || other.hasBitmapRowOf(this)) {
      return mergeRowByRow(other);
    }
    Map<Long, DeleteBitmap> merged = new TreeMap<>();
    Stream.concat(bitmaps.stream(), other.bitmaps.stream())
        .forEach(bitmap -> merged.merge(bitmap.timestamp(), bitmap, DeleteBitmap::addRows));
    return mergeLists(other).withBitmaps(merged.values());
  }

  private boolean hasBitmapRowOf(GroupDeletes other) {
    return !bitmaps.isEmpty()
        && bitmaps.stream()
            .map(DeleteBitmap::rows)
            .anyMatch(other.collectBetween(Long.MIN_VALUE, NEVER)::intersects);
  }

  private GroupDeletes mergeRowByRow(GroupDeletes other) {
    BitSet union = collectBetween(Long.MIN_VALUE, NEVER);
    union.or(other.collectBetween(Long.MIN_VALUE, NEVER));
    long[] earliest =
        union.stream()
            .mapToLong(row -> Math.min(findTimestamp(row), other.findTimestamp(row)))
            .toArray();
    return compress(union.stream().toArray(), earliest, earliest.length);
  }

  private GroupDeletes mergeLists(GroupDeletes other) {
    int[] mergedRows = new int[rows.length + other.rows.length];
    long[] mergedTimestamps = new long[mergedRows.length];
    int left = 0;
    int right = 0;
    int count = 0;
    while (left < rows.length || right < other.rows.length) {
      int leftRow = left < rows.length ? rows[left] : Integer.MAX_VALUE;
      int rightRow = right < other.rows.length ? other.rows[right] : Integer.MAX_VALUE;
      mergedRows[count] = Math.min(leftRow, rightRow);
      mergedTimestamps[count++] =
          Math.min(
              leftRow <= rightRow ? getTimestamp(left++) : NEVER,
              rightRow <= leftRow ? other.getTimestamp(right++) : NEVER);
    }
    return copyOf(mergedRows, mergedTimestamps, count);
  }

  private GroupDeletes withBitmaps(Collection<DeleteBitmap> newBitmaps) {
    return rows.length == 0 && newBitmaps.isEmpty()
        ? NONE
        : new GroupDeletes(rows, timestamps, List.copyOf(newBitmaps));
  }

  private long getTimestamp(int index) {
    return timestamps[timestamps.length == 1 ? 0 : index];
  }

  private int countBitmapRows(long from, long to) {
    int count = 0;
    for (DeleteBitmap bitmap : bitmaps) {
      count += bitmap.timestamp() > from && bitmap.timestamp() <= to ? bitmap.count() : 0;
    }
    return count;
  }

  private static boolean isUniform(long[] timestamps, int count) {
    return Arrays.equals(timestamps, 0, count - 1, timestamps, 1, count);
  }

  /** Removes the entries with {@code timestamp} from the first {@code count}, and returns them. */
  private static DeleteBitmap extractBitmap(
      int[] rows, long[] timestamps, int count, long timestamp) {
    long[] words = new long[rows[count - 1] / Long.SIZE + 1];
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      if (timestamps[index] == timestamp) {
        words[rows[index] / Long.SIZE] |= 1L << rows[index];
      } else {
        rows[keptCount] = rows[index];
        timestamps[keptCount++] = timestamps[index];
      }
    }
    return DeleteBitmap.create(BitSet.valueOf(words), timestamp);
  }

  private static void writeGaps(BinaryWriter writer, long[] values) {
    writer.writeVarInt(values.length);
    for (int index = 0; index < values.length; index++) {
      writer.writeVarLong(values[index] - (index == 0 ? 0 : values[index - 1]));
    }
  }

  private static long[] readGaps(BinaryReader reader) {
    long[] values = new long[reader.readVarInt()];
    for (int index = 0; index < values.length; index++) {
      values[index] = reader.readVarLong() + (index == 0 ? 0 : values[index - 1]);
    }
    return values;
  }
}
