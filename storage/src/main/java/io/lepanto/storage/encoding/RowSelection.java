package io.lepanto.storage.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable choice of rows within a row group: a range or a list. To decode a {@link ColumnBlock},
 * a range must start at a page boundary and a list must ascend.
 */
public final class RowSelection {
  private int @Nullable [] indexes;
  private int start;
  private int count;

  public void selectRange(int firstRow, int rowCount) {
    indexes = null;
    start = firstRow;
    count = rowCount;
  }

  /** Selects {@code rows[0, rowCount)} without copying them. */
  public void selectRows(int[] rows, int rowCount) {
    indexes = rows;
    count = rowCount;
  }

  public int getCount() {
    return count;
  }

  /** Returns the list of rows, or null for a range. */
  public int @Nullable [] getIndexes() {
    return indexes;
  }

  public int getRow(int index) {
    return indexes == null ? start + index : indexes[index];
  }

  /** Stores {@link #getRow} of each of {@code selection[0, selectedCount)} in {@code rows}. */
  public void getRows(int[] selection, int selectedCount, int[] rows) {
    int[] list = indexes;
    if (list == null) {
      for (int index = 0, firstRow = start; index < selectedCount; index++) {
        rows[index] = firstRow + selection[index];
      }
    } else {
      for (int index = 0; index < selectedCount; index++) {
        rows[index] = list[selection[index]];
      }
    }
  }

  /** Returns the first index from {@code fromIndex} whose row is at least {@code row}. */
  int findFirstAtOrAfter(int row, int fromIndex) {
    if (indexes == null) {
      return Math.min(count, row - start);
    }
    int index = Arrays.binarySearch(indexes, fromIndex, count, row);
    return index < 0 ? ~index : index;
  }
}
