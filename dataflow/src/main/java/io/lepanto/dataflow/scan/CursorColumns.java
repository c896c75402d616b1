package io.lepanto.dataflow.scan;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnLoader;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.ScanCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Presents each batch of a {@link ScanCursor} as rows whose columns are decoded on demand. */
final class CursorColumns implements ColumnLoader {
  /** Decoding a number by itself costs about this many times as much as in a whole page. */
  private static final int RANDOM_ACCESS_COST = 10;

  private final ScanCursor cursor;
  private final RowBatch wholeColumns;
  private final RowBatch batch;

  CursorColumns(ScanCursor cursor, List<Representation> representations) {
    this.cursor = cursor;
    wholeColumns = RowBatch.create(representations);
    batch = new RowBatch(new ColumnVector[representations.size()], 0);
  }

  /** Advances the cursor, and returns all columns of the table, or null at the morsel's end. */
  @Nullable RowBatch nextBatch() {
    int rowCount = cursor.nextBatch();
    batch.deferColumns(this, rowCount);
    return rowCount > 0 ? batch : null;
  }

  @Override
  public ColumnVector loadColumn(int columnIndex) {
    ColumnVector vector = wholeColumns.getColumn(columnIndex);
    cursor.readColumn(columnIndex, vector);
    return vector;
  }

  @Override
  public boolean tryGatherColumn(int columnIndex, int[] indexes, int count, ColumnVector target) {
    // A byte string may be a wide value, which is read from the disk only if it is selected.
    boolean isSelective =
        target instanceof BytesVector || count * RANDOM_ACCESS_COST < batch.getRowCount();
    if (!isSelective || !isAscending(indexes, count)) {
      return false;
    }
    cursor.readSelected(columnIndex, indexes, count, target);
    return true;
  }

  private static boolean isAscending(int[] indexes, int count) {
    for (int index = 1; index < count; index++) {
      if (indexes[index] <= indexes[index - 1]) {
        return false;
      }
    }
    return true;
  }
}
