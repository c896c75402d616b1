package io.lepanto.operator.sort;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import java.util.List;

/** Compares rows of batches by an ordering. Stateless. */
public final class RowComparator {
  private final SortColumn[] ordering;

  public RowComparator(List<SortColumn> ordering) {
    this.ordering = ordering.toArray(SortColumn[]::new);
  }

  /**
   * Returns a negative value, zero or a positive value as the left row is before, tied or after.
   */
  public int compareRows(RowBatch left, int leftRow, RowBatch right, int rightRow) {
    for (SortColumn key : ordering) {
      int order =
          compareValues(
              key,
              left.getColumn(key.columnIndex()),
              leftRow,
              right.getColumn(key.columnIndex()),
              rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** Compares two values in the direction and NULL order of {@code key}. */
  public static int compareValues(
      SortColumn key, ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
    boolean isLeftNull = left.isNull(leftRow);
    boolean isRightNull = right.isNull(rightRow);
    if (isLeftNull || isRightNull) {
      int order = Boolean.compare(isLeftNull, isRightNull);
      return key.nullsFirst() ? -order : order;
    }
    int order = left.compareValues(leftRow, right, rightRow);
    return key.isDescending() ? -order : order;
  }
}
