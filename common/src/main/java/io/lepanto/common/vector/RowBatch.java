package io.lepanto.common.vector;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows in columnar form: zero or more vectors of equal size.
 *
 * <p>The producer of a batch owns and reuses it. A consumer must not modify it, and must copy
 * whatever it keeps after returning.
 */
public final class RowBatch {
  /** The row count that producers aim for, so that a few columns fit the L2 cache. */
  public static final int TARGET_ROW_COUNT = 4096;

  private final ColumnVector[] columns;
  private int rowCount;

  /** Wraps {@code columns} without copying the array or the vectors. */
  public RowBatch(ColumnVector[] columns, int rowCount) {
    this.columns = columns;
    this.rowCount = rowCount;
  }

  /** Returns a batch without rows that owns its vectors. */
  public static RowBatch create(List<Representation> representations) {
    ColumnVector[] columns = new ColumnVector[representations.size()];
    Arrays.setAll(columns, index -> ColumnVector.create(representations.get(index)));
    return new RowBatch(columns, 0);
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Declares the size of vectors that the caller has filled or replaced. */
  public void setRowCount(int rowCount) {
    this.rowCount = rowCount;
  }

  public int getColumnCount() {
    return columns.length;
  }

  public ColumnVector getColumn(int columnIndex) {
    return columns[columnIndex];
  }

  public void setColumn(int columnIndex, ColumnVector column) {
    columns[columnIndex] = column;
  }

  public List<Representation> getRepresentations() {
    return Arrays.stream(columns).map(ColumnVector::getRepresentation).toList();
  }

  /** Returns a batch that shares the vectors at {@code columnIndexes}. */
  public RowBatch selectColumns(int[] columnIndexes) {
    ColumnVector[] selected = new ColumnVector[columnIndexes.length];
    Arrays.setAll(selected, index -> columns[columnIndexes[index]]);
    return new RowBatch(selected, rowCount);
  }

  /** Returns the scalars of one row. */
  public List<@Nullable Object> getRow(int rowIndex) {
    List<@Nullable Object> values = new ArrayList<>(columns.length);
    for (ColumnVector column : columns) {
      values.add(column.getValue(rowIndex));
    }
    return values;
  }

  public void clear() {
    for (ColumnVector column : columns) {
      column.clear();
    }
    rowCount = 0;
  }

  /** Appends one row of scalars. */
  public void appendValues(List<? extends @Nullable Object> values) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex].appendValue(values.get(columnIndex));
    }
    rowCount++;
  }

  /** Appends copies of the rows {@code source[start, start + count)}. */
  public void appendRange(RowBatch source, int start, int count) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex].appendRange(source.columns[columnIndex], start, count);
    }
    rowCount += count;
  }

  /** Appends copies of the rows of {@code source} at {@code indexes[start, start + count)}. */
  public void appendSelected(RowBatch source, int[] indexes, int start, int count) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex].appendSelected(source.columns[columnIndex], indexes, start, count);
    }
    rowCount += count;
  }

  /** Applies {@link ColumnVector#gather} to every column. */
  public void gather(RowBatch source, int[] indexes, int count) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex].gather(source.columns[columnIndex], indexes, count);
    }
    rowCount = count;
  }

  /** Returns a copy that shares nothing with this batch. */
  public RowBatch copy() {
    RowBatch copy = create(getRepresentations());
    copy.appendRange(this, 0, rowCount);
    return copy;
  }

  /** Stores the hash of each row's {@code keyColumns} in {@code hashes[0, rowCount)}. */
  public void computeHashes(int[] keyColumns, long[] hashes) {
    Arrays.fill(hashes, 0, rowCount, Hashing.SEED);
    for (int keyColumn : keyColumns) {
      columns[keyColumn].absorbInto(hashes);
    }
  }

  /** See {@link ColumnVector#getRetainedBytes}. */
  public long getRetainedBytes() {
    long totalBytes = 0;
    for (ColumnVector column : columns) {
      totalBytes += column.getRetainedBytes();
    }
    return totalBytes;
  }

  /** See {@link ColumnVector#getSizeInBytes}. */
  public long getSizeInBytes() {
    long totalBytes = 0;
    for (ColumnVector column : columns) {
      totalBytes += column.getSizeInBytes();
    }
    return totalBytes;
  }

  /** Writes the rows, but not their representations. */
  public void write(BinaryWriter writer) {
    writer.writeVarInt(rowCount);
    for (ColumnVector column : columns) {
      column.write(writer);
    }
  }

  /** Replaces the rows with the output of {@link #write}. It may share the reader's buffer. */
  public void read(BinaryReader reader) {
    rowCount = reader.readVarInt();
    for (ColumnVector column : columns) {
      column.read(reader, rowCount);
    }
  }
}
