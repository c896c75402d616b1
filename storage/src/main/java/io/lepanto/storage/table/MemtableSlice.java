package io.lepanto.storage.table;

import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.TableSchema.ColumnSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.segment.ZoneMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row versions of one slice of a {@link Memtable}, by column and in order of arrival.
 *
 * <p>One thread writes while others read without locks. The writer fills a row before it publishes
 * the row count, and replaces full arrays with larger copies. Only deletion timestamps and bounds
 * change afterwards, and a reader that depends on such a change is created after it.
 */
final class MemtableSlice {

  private static final int INITIAL_CAPACITY = 4;
  private static final int OBJECT_OVERHEAD_BYTES = 48;
  private static final int DECIMAL_BYTES = 112;

  private final List<ColumnSchema> columns;

  private final KeyIndex index = new KeyIndex();

  private final long[] minimums;
  private final long[] maximums;
  private final int[] nullCounts;
  private long maximumTimestamp = Long.MIN_VALUE;
  private volatile Storage storage;
  private volatile int rowCount;
  private volatile int deletedCount;

  /**
   * For each column, {@code longs} and {@code nulls} are used if it is LONG, else {@code objects}.
   */
  private record Storage(
      long[][] longs,
      boolean[][] nulls,
      @Nullable Object[][] objects,
      long[] commitTimestamps,
      long[] deleteTimestamps,
      int[] previousVersions) {}

  MemtableSlice(TableSchema schema) {
    columns = schema.columns();
    int count = columns.size();
    minimums = new long[count];
    maximums = new long[count];
    nullCounts = new int[count];
    Arrays.fill(minimums, Long.MAX_VALUE);
    Arrays.fill(maximums, Long.MIN_VALUE);
    storage =
        new Storage(
            new long[count][0],
            new boolean[count][0],
            new Object[count][0],
            new long[0],
            new long[0],
            new int[0]);
  }

  /** Adds the newest version of {@code key}, and returns the heap bytes that it takes. */
  long appendRow(ByteString key, List<@Nullable Object> values, long timestamp) {
    int row = rowCount;
    if (row == storage.commitTimestamps().length) {
      storage = copyStorage(Math.max(INITIAL_CAPACITY, row + row / 2));
    }
    Storage arrays = storage;
    long addedBytes = 2L * OBJECT_OVERHEAD_BYTES + key.getLength();
    for (int column = 0; column < columns.size(); column++) {
      Object value =
          column < values.size() ? values.get(column) : columns.get(column).missingValue();
      addedBytes += Long.BYTES + Integer.BYTES;
      if (value == null) {
        nullCounts[column]++;
        if (isLong(column)) {
          arrays.nulls()[column][row] = true;
        }
      } else if (value instanceof Long number) {
        arrays.longs()[column][row] = number;
        minimums[column] = Math.min(minimums[column], number);
        maximums[column] = Math.max(maximums[column], number);
      } else {
        arrays.objects()[column][row] = value;
        addedBytes +=
            value instanceof ByteString string
                ? OBJECT_OVERHEAD_BYTES + string.getLength()
                : DECIMAL_BYTES;
      }
    }
    arrays.commitTimestamps()[row] = timestamp;
    arrays.deleteTimestamps()[row] = GroupDeletes.NEVER;

    maximumTimestamp = Math.max(maximumTimestamp, timestamp);
    index.putRow(key, row, arrays.previousVersions());
    rowCount = row + 1;
    return addedBytes;
  }

  /** Deletes the newest version of {@code key}; returns false if it has no version here. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  boolean deleteRow(ByteString key, long timestamp) {
    int row = index.findRow(key);
    if (row != KeyIndex.NO_ROW && getDeleteTimestamp(row) == GroupDeletes.NEVER) {
      storage.deleteTimestamps()[row] = timestamp;
      deletedCount++;
    }
    return row != KeyIndex.NO_ROW;
  }

  KeyIndex getIndex() {
    return index;
  }

  int getPreviousVersion(int row) {
    return storage.previousVersions()[row];
  }

  /** Returns {@code newestRow} or the newest earlier version that is not after the timestamp. */
  int findVersionAt(int newestRow, long timestamp) {
    int row = newestRow;
    while (row != KeyIndex.NO_ROW && storage.commitTimestamps()[row] > timestamp) {
      row = getPreviousVersion(row);
    }
    return row;
  }

  int getRowCount() {
    return rowCount;
  }

  int getDeletedCount() {
    return deletedCount;
  }

  long getMaximumTimestamp() {
    return maximumTimestamp;
  }

  long getDeleteTimestamp(int row) {
    return storage.deleteTimestamps()[row];
  }

  GroupDeletes collectDeletes() {
    if (deletedCount == 0) {
      return GroupDeletes.NONE;
    }
    int[] rows = new int[rowCount];
    long[] timestamps = Arrays.copyOf(storage.deleteTimestamps(), rows.length);
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      if (timestamps[row] != GroupDeletes.NEVER) {
        rows[count] = row;
        timestamps[count++] = timestamps[row];
      }
    }
    return GroupDeletes.copyOf(rows, timestamps, count);
  }

  ZoneMap getZoneMap(int column) {
    long minimum = minimums[column];
    long maximum = maximums[column];
    return minimum <= maximum
        ? new ZoneMap(minimum, maximum, nullCounts[column], true)
        : new ZoneMap(null, null, nullCounts[column], !isLong(column));
  }

  void readTimestamps(RowSelection rows, LongVector output) {
    copyLongs(storage.commitTimestamps(), rows, output);
  }

  void readColumn(int column, RowSelection rows, ColumnVector output) {
    Storage arrays = storage;
    if (output instanceof LongVector longs) {
      copyLongs(arrays.longs()[column], rows, longs);
      if (nullCounts[column] > 0) {
        boolean[] nulls = output.getWritableNulls();
        for (int position = 0; position < rows.getCount(); position++) {
          nulls[position] = arrays.nulls()[column][rows.getRow(position)];
        }
      }
    } else {
      output.reset(rows.getCount());
      for (int position = 0; position < rows.getCount(); position++) {
        output.setValue(position, arrays.objects()[column][rows.getRow(position)]);
      }
    }
  }

  /** Returns one scalar without copying its bytes. */
  @Nullable Object getValue(int column, int row) {
    Storage arrays = storage;
    if (!isLong(column)) {
      return arrays.objects()[column][row];
    }
    return arrays.nulls()[column][row] ? null : arrays.longs()[column][row];
  }

  private static void copyLongs(long[] source, RowSelection rows, LongVector output) {
    output.reset(rows.getCount());
    long[] values = output.getValues();
    int[] indexes = rows.getIndexes();
    if (indexes == null) {
      System.arraycopy(source, rows.getRow(0), values, 0, rows.getCount());
    } else {
      for (int position = 0; position < rows.getCount(); position++) {
        values[position] = source[indexes[position]];
      }
    }
  }

  private boolean isLong(int column) {
    return columns.get(column).representation() == Representation.LONG;
  }

  private Storage copyStorage(int capacity) {
    Storage old = storage;
    long[][] longs = old.longs().clone();
    boolean[][] nulls = old.nulls().clone();
    @Nullable Object[][] objects = old.objects().clone();
    for (int column = 0; column < columns.size(); column++) {
      if (isLong(column)) {
        longs[column] = Arrays.copyOf(longs[column], capacity);
        nulls[column] = Arrays.copyOf(nulls[column], capacity);
      } else {
        objects[column] = Arrays.copyOf(objects[column], capacity);
      }
    }
    return new Storage(
        longs,
        nulls,
        objects,
        Arrays.copyOf(old.commitTimestamps(), capacity),
        Arrays.copyOf(old.deleteTimestamps(), capacity),
        Arrays.copyOf(old.previousVersions(), capacity));
  }
}
