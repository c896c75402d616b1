package io.lepanto.execution.operator.hash;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import java.util.List;

/** Compares keys, which are batches of key columns. NULL equals NULL. */
public final class Keys {
  private Keys() {}

  /** Returns whether a key of these columns is its own word in a {@link WordIndex}. */
  public static boolean isSingleLong(List<Representation> representations) {
    return representations.equals(List.of(Representation.LONG));
  }

  public static boolean areEqual(RowBatch left, int leftRow, RowBatch right, int rightRow) {
    for (int column = 0; column < left.getColumnCount(); column++) {
      if (!left.getColumn(column).isNotDistinct(leftRow, right.getColumn(column), rightRow)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether {@code left[leftRows[i]]} equals {@code right[rightRows[i]]} for every i below
   * {@code count}. It is fast when they do, as keys with equal 64-bit hashes almost always do.
   */
  public static boolean areAllEqual(
      RowBatch left, int[] leftRows, RowBatch right, int[] rightRows, int count) {
    for (int column = 0; column < left.getColumnCount(); column++) {
      ColumnVector other = right.getColumn(column);
      boolean isEqual =
          switch (left.getColumn(column)) {
            case LongVector longs ->
                areLongsEqual(longs, leftRows, (LongVector) other, rightRows, count);
            case BytesVector strings when !strings.mayHaveNulls() && !other.mayHaveNulls() ->
                areStringsEqual(strings, leftRows, (BytesVector) other, rightRows, count);
            case ColumnVector values -> areValuesEqual(values, leftRows, other, rightRows, count);
          };
      if (!isEqual) {
        return false;
      }
    }
    return true;
  }

  private static boolean areLongsEqual(
      LongVector left, int[] leftRows, LongVector right, int[] rightRows, int count) {
    long[] leftValues = left.getValues();
    long[] rightValues = right.getValues();
    long difference = 0;
    if (left.mayHaveNulls() || right.mayHaveNulls()) {
      boolean[] leftNulls = left.getNulls();
      boolean[] rightNulls = right.getNulls();
      for (int index = 0; index < count; index++) {
        int leftRow = leftRows[index];
        int rightRow = rightRows[index];
        int leftNull = leftNulls[leftRow] ? 1 : 0;
        int rightNull = rightNulls[rightRow] ? 1 : 0;
        difference |= (leftValues[leftRow] ^ rightValues[rightRow]) & (leftNull - 1L);
        difference |= leftNull ^ rightNull;
      }
    } else {
      for (int index = 0; index < count; index++) {
        difference |= leftValues[leftRows[index]] ^ rightValues[rightRows[index]];
      }
    }
    return difference == 0;
  }

  private static boolean areStringsEqual(
      BytesVector left, int[] leftRows, BytesVector right, int[] rightRows, int count) {
    for (int index = 0; index < count; index++) {
      if (!left.areValuesEqual(leftRows[index], right, rightRows[index])) {
        return false;
      }
    }
    return true;
  }

  private static boolean areValuesEqual(
      ColumnVector left, int[] leftRows, ColumnVector right, int[] rightRows, int count) {
    for (int index = 0; index < count; index++) {
      if (!left.isNotDistinct(leftRows[index], right, rightRows[index])) {
        return false;
      }
    }
    return true;
  }
}
