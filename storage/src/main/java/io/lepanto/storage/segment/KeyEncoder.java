package io.lepanto.storage.segment;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.encoding.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Produces and inspects the keys of {@link RowKeys} for one table, from column vectors. */
public final class KeyEncoder {
  private final List<Representation> representations;
  private final boolean isFixedWidth;
  private final int filterColumnCount;

  public KeyEncoder(TableSchema schema) {
    List<Integer> keyColumns = schema.keyColumns();
    representations = keyColumns.stream().map(schema.getRepresentations()::get).toList();
    isFixedWidth = representations.stream().allMatch(Representation.LONG::equals);
    filterColumnCount =
        schema.distributionColumns().stream()
            .mapToInt(columnIndex -> keyColumns.indexOf(columnIndex) + 1)
            .max()
            .orElse(keyColumns.size());
  }

  List<Representation> getRepresentations() {
    return representations;
  }

  /** Returns an empty batch of the key columns. */
  public RowBatch createKeyBatch() {
    return RowBatch.create(representations);
  }

  /** Appends the key of one row of {@code keyColumns} to {@code keys}. */
  public void appendKey(int slice, RowBatch keyColumns, int row, BytesVector keys) {
    int columnCount = keyColumns.getColumnCount();
    if (!isFixedWidth) {
      byte[] key = RowKeys.encodeKey(slice, getKeyValues(keyColumns, row)).getBytes();
      keys.appendBytes(key, 0, key.length);
      return;
    }
    int offset = keys.allocateValue(keys.extend(1), 1 + columnCount * Long.BYTES);
    byte[] data = keys.getData();
    data[offset] = (byte) slice;
    for (int column = 0; column < columnCount; column++) {
      long value = ((LongVector) keyColumns.getColumn(column)).getValues()[row];
      writeValue(data, offset, column, value);
    }
  }

  /** Replaces the content of {@code keys} with the keys of all rows of {@code keyColumns}. */
  public void encodeKeys(int slice, RowBatch keyColumns, BytesVector keys) {
    keys.clear();
    int rowCount = keyColumns.getRowCount();
    if (!isFixedWidth) {
      for (int row = 0; row < rowCount; row++) {
        appendKey(slice, keyColumns, row, keys);
      }
      return;
    }
    if (rowCount == 0) {
      return;
    }
    // All keys take one allocation, which is then divided and filled column by column.
    int width = 1 + keyColumns.getColumnCount() * Long.BYTES;
    keys.reset(rowCount);
    int offset = keys.allocateValue(0, Math.multiplyExact(rowCount, width));
    byte[] data = keys.getData();
    Arrays.fill(keys.getLengths(), 0, rowCount, width);
    int[] starts = keys.getStarts();
    for (int row = 0; row < rowCount; row++) {
      starts[row] = offset + row * width;
      data[starts[row]] = (byte) slice;
    }
    for (int column = 0; column < keyColumns.getColumnCount(); column++) {
      long[] values = ((LongVector) keyColumns.getColumn(column)).getValues();
      for (int row = 0; row < rowCount; row++) {
        writeValue(data, starts[row], column, values[row]);
      }
    }
  }

  private static void writeValue(byte[] data, int keyStart, int column, long value) {
    LittleEndian.setLong(
        data, keyStart + 1 + column * Long.BYTES, Long.reverseBytes(value ^ Long.MIN_VALUE));
  }

  public static List<Object> getKeyValues(RowBatch keyColumns, int row) {
    List<Object> values = new ArrayList<>(keyColumns.getColumnCount());
    for (int column = 0; column < keyColumns.getColumnCount(); column++) {
      values.add(requireNonNull(keyColumns.getColumn(column).getValue(row)));
    }
    return values;
  }

  /**
   * Returns the hash that key filters hold for {@code keys[index]}. It covers the shortest prefix
   * that includes the distribution key, so that filters also serve reads by key prefix.
   */
  long computeFilterHash(BytesVector keys, int index) {
    int start = keys.getStarts()[index];
    int length = measureFilterPrefix(keys.getData(), start, start + keys.getLengths()[index]);
    return Hashing.hashBytes(keys.getData(), start, length);
  }

  /** Returns the filter hash that all keys of {@code range} share, or null if they share none. */
  @Nullable Long findFilterHash(KeyRange range) {
    byte[] low = range.low().getBytes();
    int length = measureFilterPrefix(low, 0, low.length);
    if (length < 0) {
      return null;
    }
    ByteString limit = KeyRange.computeSuccessor(ByteString.copyOf(low, 0, length));
    return range.high().compareTo(limit) <= 0 ? Hashing.hashBytes(low, 0, length) : null;
  }

  /** Returns the length of the filtered prefix of {@code key[start, end)}, or -1 if it is cut. */
  private int measureFilterPrefix(byte[] key, int start, int end) {
    int position = start + 1;
    if (isFixedWidth) {
      position += filterColumnCount * Long.BYTES;
    } else {
      for (int column = 0; column < filterColumnCount; column++) {
        position = skipValue(representations.get(column), key, position, end);
      }
    }
    return position <= end ? position - start : -1;
  }

  /** Returns the position after the value at {@code start}, which exceeds {@code end} if cut. */
  private static int skipValue(Representation representation, byte[] key, int start, int end) {
    int position = start;
    if (representation == Representation.BYTES) {
      while (position + 1 < end && (key[position] != 0 || key[position + 1] != 1)) {
        position++;
      }
      return position + 2;
    }
    if (representation == Representation.LONG) {
      return start + Long.BYTES;
    }
    if (start >= end || key[start] == 1) {
      return start + 1;
    }
    int terminator = key[start] == 0 ? -1 : 0;
    position += 1 + Long.BYTES;
    while (position < end && key[position] != terminator) {
      position++;
    }
    return position + 1;
  }

  /** Compares {@code keys[index]} with {@code key} as unsigned bytes. */
  public static int compareKeys(BytesVector keys, int index, ByteString key) {
    int start = keys.getStarts()[index];
    int end = start + keys.getLengths()[index];
    return Arrays.compareUnsigned(keys.getData(), start, end, key.getBytes(), 0, key.getLength());
  }

  /** Compares two keys of one slice. The eight bytes after the slice mostly decide. */
  static int compareWithinSlice(BytesVector keys, int index, BytesVector others, int otherIndex) {
    int length = keys.getLengths()[index];
    int otherLength = others.getLengths()[otherIndex];
    if (Math.min(length, otherLength) > Long.BYTES) {
      long word = LittleEndian.getLong(keys.getData(), keys.getStarts()[index] + 1);
      long otherWord = LittleEndian.getLong(others.getData(), others.getStarts()[otherIndex] + 1);
      if (word != otherWord || Math.max(length, otherLength) == 1 + Long.BYTES) {
        return Long.compareUnsigned(Long.reverseBytes(word), Long.reverseBytes(otherWord));
      }
    }
    return keys.compareValues(index, others, otherIndex);
  }

  public static ByteString copyKey(BytesVector keys, int index) {
    return ByteString.copyOf(keys.getData(), keys.getStarts()[index], keys.getLengths()[index]);
  }

  /** Returns the first index in {@code [from, to)} that passes a monotonic test, or {@code to}. */
  public static int findFirst(int from, int to, IntPredicate test) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
