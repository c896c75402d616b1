package io.lepanto.dataflow.compression;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.simd.Packing;
import io.lepanto.common.simd.Selections;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;
import java.util.EnumMap;
import java.util.Map;

/**
 * Encodes a batch as a page: plain, or with its integers compressed. One instance serves one
 * thread. See journal/exchange-cost.md.
 *
 * <pre>
 * page     = 00 batch | 01 rowCount:varint firstColumn:varint column*
 * column   = integers | batch           starting at firstColumn and wrapping around
 * integers = hasNulls:u8 nullBits? values?     only those that are not NULL
 * </pre>
 */
public final class PageCodec {
  /** With fewer rows, the headers and padding outweigh the gain. */
  private static final int MIN_COMPRESSED_ROW_COUNT = 64;

  /** Sorting saves about a byte of each row, which does not pay for copying a wider one. */
  private static final int MAX_SORTED_ROW_BYTES = 64;

  /** Sorting by a narrower key would save too few bits. */
  private static final int MIN_SORTED_KEY_WIDTH = 6;

  private static final int NO_COLUMN = -1;

  private final BinaryWriter writer = new BinaryWriter();
  private final IntegerCompressor integers = new IntegerCompressor();
  private final Map<Representation, ColumnVector> sortedColumns =
      new EnumMap<>(Representation.class);
  private int[] order = new int[0];
  private long[] scratch = new long[0];

  public byte[] encodePlain(RowBatch rows) {
    writer.truncate(0);
    writer.writeBoolean(false);
    rows.write(writer);
    return writer.toByteArray();
  }

  /**
   * Encodes {@code rows} in as few bytes as it can.
   *
   * @param keyColumns rows that differ in these may change their order
   */
  public byte[] encodeCompressed(RowBatch rows, int[] keyColumns) {
    int rowCount = rows.getRowCount();
    if (rowCount < MIN_COMPRESSED_ROW_COUNT) {
      return encodePlain(rows);
    }
    int sortColumn = chooseSortColumn(rows, keyColumns);
    writer.truncate(0);
    writer.writeBoolean(true);
    writer.writeVarInt(rowCount);
    writer.writeVarInt(Math.max(0, sortColumn));
    if (sortColumn == NO_COLUMN) {
      for (int index = 0; index < rows.getColumnCount(); index++) {
        writeColumn(rows.getColumn(index));
      }
    } else {
      writeSorted(rows, sortColumn);
    }
    return writer.toByteArray();
  }

  /** Replaces the rows of {@code target}, which may then share {@code page}. */
  public void decodePage(byte[] page, RowBatch target) {
    BinaryReader reader = new BinaryReader(page);
    if (!reader.readBoolean()) {
      target.read(reader);
      return;
    }
    int rowCount = reader.readVarInt();
    int firstColumn = reader.readVarInt();
    for (int offset = 0; offset < target.getColumnCount(); offset++) {
      readColumn(
          reader, target.getColumn((firstColumn + offset) % target.getColumnCount()), rowCount);
    }
    target.setRowCount(rowCount);
  }

  /** Returns the integer key column without NULLs that has the widest range. */
  private static int chooseSortColumn(RowBatch rows, int[] keyColumns) {
    int rowCount = rows.getRowCount();
    if (rows.getSizeInBytes() > (long) MAX_SORTED_ROW_BYTES * rowCount) {
      return NO_COLUMN;
    }
    int bestColumn = NO_COLUMN;
    int bestWidth = MIN_SORTED_KEY_WIDTH - 1;
    for (int index : keyColumns) {
      if (rows.getColumn(index) instanceof LongVector key && !key.mayHaveNulls()) {
        long[] values = key.getValues();
        int width =
            IntegerCompressor.getWidth(
                ArrayKernels.findMaximum(values, rowCount)
                    - ArrayKernels.findMinimum(values, rowCount));
        if (width > bestWidth) {
          bestColumn = index;
          bestWidth = width;
        }
      }
    }
    return bestColumn;
  }

  private void writeSorted(RowBatch rows, int sortColumn) {
    int rowCount = rows.getRowCount();
    order = Batches.ensureLength(order, rowCount + Selections.SLACK_COUNT);
    loadIntegers((LongVector) rows.getColumn(sortColumn));
    integers.sortValues(order, scratch);
    integers.writeValues(writer);
    for (int offset = 1; offset < rows.getColumnCount(); offset++) {
      ColumnVector column = rows.getColumn((sortColumn + offset) % rows.getColumnCount());
      ColumnVector sorted =
          sortedColumns.computeIfAbsent(column.getRepresentation(), ColumnVector::create);
      sorted.gather(column, order, rowCount);
      writeColumn(sorted);
    }
  }

  private void writeColumn(ColumnVector column) {
    if (!(column instanceof LongVector longs)) {
      new RowBatch(new ColumnVector[] {column}, column.getSize()).write(writer);
    } else if (loadIntegers(longs)) {
      integers.writeValues(writer);
    }
  }

  /** Writes the NULL flags, loads the other values, and returns whether there are any. */
  private boolean loadIntegers(LongVector column) {
    int rowCount = column.getSize();
    int valueCount = rowCount;
    scratch = Batches.ensureLength(scratch, rowCount);
    writer.writeBoolean(column.mayHaveNulls());
    if (column.mayHaveNulls()) {
      int offset = writer.reserveBytes(Math.ceilDiv(rowCount, Byte.SIZE));
      Packing.packFlags(column.getNulls(), rowCount, writer.getBuffer(), offset);
      valueCount = removeNulls(column.getValues(), column.getNulls(), rowCount, scratch);
    } else {
      System.arraycopy(column.getValues(), 0, scratch, 0, rowCount);
    }
    if (valueCount > 0) {
      integers.loadValues(scratch, valueCount);
    }
    return valueCount > 0;
  }

  private void readColumn(BinaryReader reader, ColumnVector column, int rowCount) {
    if (!(column instanceof LongVector longs)) {
      new RowBatch(new ColumnVector[] {column}, 0).read(reader);
      return;
    }
    longs.reset(rowCount);
    if (!reader.readBoolean()) {
      integers.readValues(reader, longs.getValues(), rowCount);
      return;
    }
    boolean[] nulls = longs.getWritableNulls();
    int offset = reader.skipBytes(Math.ceilDiv(rowCount, Byte.SIZE));
    Packing.unpackFlags(reader.getBuffer(), offset, rowCount, nulls, 0);
    int valueCount = countValues(nulls, rowCount);
    if (valueCount > 0) {
      integers.readValues(reader, longs.getValues(), valueCount);
      spreadValues(longs.getValues(), valueCount, nulls, rowCount);
    }
  }

  private static int removeNulls(long[] source, boolean[] nulls, int rowCount, long[] target) {
    int valueCount = 0;
    for (int row = 0; row < rowCount; row++) {
      target[valueCount] = source[row];
      valueCount += nulls[row] ? 0 : 1;
    }
    return valueCount;
  }

  private static int countValues(boolean[] nulls, int rowCount) {
    int valueCount = 0;
    for (int row = 0; row < rowCount; row++) {
      valueCount += nulls[row] ? 0 : 1;
    }
    return valueCount;
  }

  /** Moves the first {@code valueCount} values to the rows that are not NULL. */
  private static void spreadValues(long[] values, int valueCount, boolean[] nulls, int rowCount) {
    for (int row = rowCount - 1, index = valueCount - 1; index >= 0; row--) {
      values[row] = values[index];
      index -= nulls[row] ? 0 : 1;
    }
  }
}
