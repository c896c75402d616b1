package io.lepanto.common.vector;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows in columnar form: zero or more vectors of equal size.
 *
 * <p>The producer of a batch owns and reuses it. A consumer must not modify it, and must copy
 * whatever it keeps after returning.
 *
 * <p>A producer may defer the columns. Such a batch belongs to one thread, and a consumer that
 * gathers a few of its rows spares the producer the work for the others.
 */
public final class RowBatch {
  /** The row count that producers aim for, so that a few columns fit the L2 cache. */
  public static final int TARGET_ROW_COUNT = 4096;

  /** An element is null while its column is deferred. */
  private final @Nullable ColumnVector[] columns;

  private int rowCount;
  private @Nullable ColumnLoader loader;

  /** Wraps {@code columns} without copying the array or the vectors. */
  public RowBatch(@Nullable ColumnVector[] columns, int rowCount) {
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
    ColumnVector column = columns[columnIndex];
    return column != null ? column : loadColumn(columnIndex);
  }

  /** Replaces the content with {@code newRowCount} rows, whose columns are loaded on demand. */
  public void deferColumns(ColumnLoader newLoader, int newRowCount) {
    Arrays.fill(columns, null);
    loader = newLoader;
    rowCount = newRowCount;
  }

  /** Gathers rows of a column into {@code target}, and loads no others if that is cheaper. */
  public void gatherColumn(int columnIndex, int[] indexes, int count, ColumnVector target) {
    if (columns[columnIndex] != null
        || !requireNonNull(loader).tryGatherColumn(columnIndex, indexes, count, target)) {
      target.gather(getColumn(columnIndex), indexes, count);
    }
  }

  private ColumnVector loadColumn(int columnIndex) {
    ColumnVector column = requireNonNull(loader).loadColumn(columnIndex);
    columns[columnIndex] = column;
    return column;
  }

  public void setColumn(int columnIndex, ColumnVector column) {
    columns[columnIndex] = column;
  }

  public List<Representation> getRepresentations() {
    return IntStream.range(0, columns.length)
        .mapToObj(index -> getColumn(index).getRepresentation())
        .toList();
  }

  /** Returns a batch that shares the vectors at {@code columnIndexes}. */
  public RowBatch selectColumns(int[] columnIndexes) {
    ColumnVector[] selected = new ColumnVector[columnIndexes.length];
    for (int index = 0; index < selected.length; index++) {
      selected[index] = getColumn(columnIndexes[index]);
    }
    return new RowBatch(selected, rowCount);
  }

  /** Returns the scalars of one row. */
  public List<@Nullable Object> getRow(int rowIndex) {
    List<@Nullable Object> values = new ArrayList<>(columns.length);
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      values.add(getColumn(columnIndex).getValue(rowIndex));
    }
    return values;
  }

  public void clear() {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      getColumn(columnIndex).clear();
    }
    rowCount = 0;
  }

  /** Appends one row of scalars. */
  public void appendValues(List<? extends @Nullable Object> values) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      getColumn(columnIndex).appendValue(values.get(columnIndex));
    }
    rowCount++;
  }

  /** Appends copies of the rows {@code source[start, start + count)}. */
  public void appendRange(RowBatch source, int start, int count) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      getColumn(columnIndex).appendRange(source.getColumn(columnIndex), start, count);
    }
    rowCount += count;
  }

  /** Appends copies of the rows of {@code source} at {@code indexes[start, start + count)}. */
  public void appendSelected(RowBatch source, int[] indexes, int start, int count) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      getColumn(columnIndex).appendSelected(source.getColumn(columnIndex), indexes, start, count);
    }
    rowCount += count;
  }

  /** Applies {@link ColumnVector#gather} to every column. */
  public void gather(RowBatch source, int[] indexes, int count) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      source.gatherColumn(columnIndex, indexes, count, getColumn(columnIndex));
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
    int absorbedCount = 0;
    if (keyColumns.length > 0
        && getColumn(keyColumns[0]) instanceof LongVector longs
        && !longs.mayHaveNulls()) {
      longs.computeHashes(hashes);
      absorbedCount = 1;
    } else {
      Arrays.fill(hashes, 0, rowCount, Hashing.SEED);
    }
    for (int index = absorbedCount; index < keyColumns.length; index++) {
      getColumn(keyColumns[index]).absorbInto(hashes);
    }
  }

  /** See {@link ColumnVector#getRetainedBytes}. */
  public long getRetainedBytes() {
    long totalBytes = 0;
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      totalBytes += getColumn(columnIndex).getRetainedBytes();
    }
    return totalBytes;
  }

  /** See {@link ColumnVector#getSizeInBytes}. */
  public long getSizeInBytes() {
    long totalBytes = 0;
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      totalBytes += getColumn(columnIndex).getSizeInBytes();
    }
    return totalBytes;
  }

  /** Writes the rows, but not their representations. */
  public void write(BinaryWriter writer) {
    write(writer, null);
  }

  /** Writes the rows for a reader in this process, which will have the same {@code localPool}. */
  public void write(BinaryWriter writer, @Nullable StringPool localPool) {
    writer.writeVarInt(rowCount);
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      getColumn(columnIndex).write(writer, localPool);
    }
  }

  /** Replaces the rows with the output of {@link #write}. It may share the reader's buffer. */
  public void read(BinaryReader reader) {
    read(reader, null);
  }

  /** Reads what was written with {@code localPool}. */
  public void read(BinaryReader reader, @Nullable StringPool localPool) {
    rowCount = reader.readVarInt();
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      getColumn(columnIndex).read(reader, rowCount, localPool);
    }
  }
}
