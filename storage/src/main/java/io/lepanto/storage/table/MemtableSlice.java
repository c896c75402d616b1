package io.lepanto.storage.table;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.TableSchema.ColumnSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.segment.ValueReference;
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

  /** The timestamps, version link and index entry of a row, with the arrays' spare capacity. */
  private static final int ROW_OVERHEAD_BYTES = 56;

  private static final int COLUMN_BYTES = 12;

  /** Set in the range of a byte string that is an encoded {@link ValueReference}. */
  private static final long REFERENCE_FLAG = Long.MIN_VALUE;

  private final List<ColumnSchema> columns;

  private final KeyIndex index = new KeyIndex();

  private final long[] minimums;
  private final long[] maximums;
  private final int[] nullCounts;
  private final boolean[] hasReferences;
  private final ByteArena strings = new ByteArena();
  private final BinaryWriter referenceWriter = new BinaryWriter(0);

  /** The heap bytes of the row that is being added. */
  private long addedBytes;

  private long maximumTimestamp = Long.MIN_VALUE;
  private volatile Storage storage;
  private volatile int rowCount;
  private volatile int deletedCount;

  /**
   * For each column, {@code longs} holds a LONG or the range of a short byte string in the arena.
   * Only decimals and wide values are {@code objects}, so that a row adds no work to a young
   * collection.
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
    hasReferences = new boolean[count];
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

  /** Starts a row. The caller then sets every column once, and calls {@link #finishRow}. */
  void beginRow() {
    int row = rowCount;
    if (row == storage.commitTimestamps().length) {
      storage = copyStorage(Math.max(INITIAL_CAPACITY, row + row / 2));
    }
    addedBytes = ROW_OVERHEAD_BYTES + (long) COLUMN_BYTES * columns.size();
  }

  void setValue(int column, @Nullable Object value) {
    switch (value) {
      case null -> {
        nullCounts[column]++;
        storage.nulls()[column][rowCount] = true;
      }
      case Long number -> setLong(column, number);
      case ByteString string when string.getLength() <= ValueReference.MAX_INLINE_BYTES ->
          setBytes(column, string.getBytes(), 0, string.getLength());
      default -> {
        storage.objects()[column][rowCount] = value;
        addedBytes +=
            value instanceof ByteString string
                ? OBJECT_OVERHEAD_BYTES + string.getLength()
                : DECIMAL_BYTES;
      }
    }
  }

  void setLong(int column, long value) {
    storage.longs()[column][rowCount] = value;
    minimums[column] = Math.min(minimums[column], value);
    maximums[column] = Math.max(maximums[column], value);
  }

  /** Sets a column to a copy of {@code source[offset, offset + length)}. */
  void setBytes(int column, byte[] source, int offset, int length) {
    if (length > ValueReference.MAX_INLINE_BYTES) {
      setValue(column, ByteString.copyOf(source, offset, length));
    } else {
      storage.longs()[column][rowCount] = strings.appendBytes(source, offset, length);
      addedBytes += length + length / 4;
    }
  }

  void setReference(int column, ValueReference reference) {
    referenceWriter.clear();
    reference.write(referenceWriter);
    setBytes(column, referenceWriter.getBuffer(), 0, referenceWriter.getSize());
    storage.longs()[column][rowCount] |= REFERENCE_FLAG;
    hasReferences[column] = true;
  }

  /** Publishes the row as the newest version of {@code key}, and returns its heap bytes. */
  long finishRow(ByteString key, long timestamp) {
    int row = rowCount;
    Storage arrays = storage;
    arrays.commitTimestamps()[row] = timestamp;
    arrays.deleteTimestamps()[row] = GroupDeletes.NEVER;
    maximumTimestamp = Math.max(maximumTimestamp, timestamp);
    index.putRow(key, row, arrays.previousVersions());
    rowCount = row + 1;
    return addedBytes + key.getLength();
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

  boolean hasReferences(int column) {
    return hasReferences[column];
  }

  /** Returns whether a value of a column of byte strings is a reference. */
  boolean isReference(int column, int row) {
    return (storage.longs()[column][row] & REFERENCE_FLAG) != 0;
  }

  /** Reads rows of a column. A value that is in the log yields its encoded reference. */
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
        int row = rows.getRow(position);
        Object object = arrays.objects()[column][row];
        if (object != null || arrays.nulls()[column][row]) {
          output.setValue(position, object);
        } else {
          long range = arrays.longs()[column][row] & ~REFERENCE_FLAG;
          ((BytesVector) output)
              .setBytes(
                  position,
                  strings.getBytes(),
                  ByteArena.getOffset(range),
                  ByteArena.getLength(range));
        }
      }
    }
  }

  /** Returns one scalar, or the {@link ValueReference} of a value that is in the log. */
  @Nullable Object getValue(int column, int row) {
    Storage arrays = storage;
    if (arrays.nulls()[column][row]) {
      return null;
    }
    long word = arrays.longs()[column][row];
    if (isLong(column)) {
      return word;
    }
    Object object = arrays.objects()[column][row];
    if (object != null) {
      return object;
    }
    ByteString string = strings.copyRange(word & ~REFERENCE_FLAG);
    return (word & REFERENCE_FLAG) == 0
        ? string
        : ValueReference.read(new BinaryReader(string.getBytes()));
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
      longs[column] = Arrays.copyOf(longs[column], capacity);
      nulls[column] = Arrays.copyOf(nulls[column], capacity);
      if (!isLong(column)) {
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
