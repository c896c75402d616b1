package io.lepanto.common.vector;

import io.lepanto.common.type.Representation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some rows and columns of a batch, as a batch whose columns are gathered when first read. Views of
 * views compose, so a value is copied or decoded only if its row reaches an operator that reads it.
 * An instance belongs to one thread.
 */
public final class RowView implements ColumnLoader {
  private final int[] sourceColumns;
  private final RowBatch ownedVectors;
  private final RowBatch result;
  private RowBatch source;
  private int @Nullable [] rows;
  private int[] composedRows = new int[0];

  /** Creates a view of the columns at {@code sourceColumns} of batches with the given layout. */
  public RowView(List<Representation> sourceRepresentations, int[] sourceColumns) {
    this.sourceColumns = sourceColumns;
    List<Representation> representations = new ArrayList<>(sourceColumns.length);
    for (int column : sourceColumns) {
      representations.add(sourceRepresentations.get(column));
    }
    ownedVectors = RowBatch.create(representations);
    result = new RowBatch(new ColumnVector[sourceColumns.length], 0);
    source = ownedVectors;
  }

  /** Creates a view of all columns. */
  public RowView(List<Representation> representations) {
    this(representations, IntStream.range(0, representations.size()).toArray());
  }

  /**
   * Returns a batch that is valid until the next call, or until {@code batch} or {@code
   * selectedRows} changes.
   *
   * @param selectedRows null takes every row of {@code batch} without a copy
   */
  public RowBatch selectRows(RowBatch batch, int @Nullable [] selectedRows, int count) {
    source = batch;
    rows = selectedRows;
    result.deferColumns(this, count);
    return result;
  }

  @Override
  public ColumnVector loadColumn(int columnIndex) {
    if (rows == null) {
      return source.getColumn(sourceColumns[columnIndex]);
    }
    ColumnVector vector = ownedVectors.getColumn(columnIndex);
    source.gatherColumn(sourceColumns[columnIndex], rows, result.getRowCount(), vector);
    return vector;
  }

  @Override
  public boolean tryGatherColumn(int columnIndex, int[] indexes, int count, ColumnVector target) {
    int[] viewRows = rows;
    if (viewRows != null) {
      if (count >= result.getRowCount()) {
        return false;
      }
      if (composedRows.length < count) {
        composedRows = new int[Math.max(count, 2 * composedRows.length)];
      }
      for (int index = 0; index < count; index++) {
        composedRows[index] = viewRows[indexes[index]];
      }
    }
    source.gatherColumn(
        sourceColumns[columnIndex], viewRows == null ? indexes : composedRows, count, target);
    return true;
  }
}
