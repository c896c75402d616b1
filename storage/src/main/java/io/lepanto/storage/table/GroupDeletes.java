package io.lepanto.storage.table;

import java.util.Arrays;

/**
 * The deleted rows of one row group. Immutable.
 *
 * @param rows ascending row indexes
 * @param timestamps the commit timestamp of each deletion, or one that all of them share
 */
public record GroupDeletes(int[] rows, long[] timestamps) {
  /** The deletion timestamp of a row that is not deleted; it is above every read timestamp. */
  public static final long NEVER = Long.MAX_VALUE;

  public static final GroupDeletes NONE = new GroupDeletes(new int[0], new long[0]);

  private static final int MIN_BULK_ROW_COUNT = 32;

  /** Copies the first {@code count} entries of the arrays. */
  public static GroupDeletes copyOf(int[] rows, long[] timestamps, int count) {
    boolean isUniform =
        Arrays.stream(timestamps, 0, count).allMatch(value -> value == timestamps[0]);
    return count == 0
        ? NONE
        : new GroupDeletes(
            Arrays.copyOf(rows, count), Arrays.copyOf(timestamps, isUniform ? 1 : count));
  }

  public long getTimestamp(int index) {
    return timestamps[timestamps.length == 1 ? 0 : index];
  }

  /** Returns when {@code row} was deleted, or {@link #NEVER}. */
  public long findTimestamp(int row) {
    int index = Arrays.binarySearch(rows, row);
    return index < 0 ? NEVER : getTimestamp(index);
  }

  /**
   * Stores {@link #findTimestamp} of {@code count} rows from {@code firstRow} in {@code output}.
   */
  public void expandTimestamps(int firstRow, int count, long[] output) {
    Arrays.fill(output, 0, count, NEVER);
    int index = Arrays.binarySearch(rows, firstRow);
    for (index = index < 0 ? ~index : index;
        index < rows.length && rows[index] < firstRow + count;
        index++) {
      output[rows[index] - firstRow] = getTimestamp(index);
    }
  }

  /** Returns the number of deletions after {@code from} and at or before {@code to}. */
  public int countBetween(long from, long to) {
    int count = 0;
    for (long timestamp : timestamps) {
      count += timestamp > from && timestamp <= to ? 1 : 0;
    }
    return timestamps.length == 1 ? count * rows.length : count;
  }

  /**
   * Returns the number of deletions at or before {@code timestamp} that belong to a series of at
   * least 32 by one transaction.
   */
  public int countBulkDeletions(long timestamp) {
    int count = 0;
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

  /** Returns the union. A row that both delete keeps the earlier timestamp. */
  public GroupDeletes merge(GroupDeletes other) {
    if (rows.length == 0 || other.rows.length == 0) {
      return rows.length == 0 ? other : this;
    }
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
}
