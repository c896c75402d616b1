package io.lepanto.operator.hash;

import io.lepanto.common.simd.Selections;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.common.vector.StringPool;
import io.lepanto.operator.Batches;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Checks whole batches of keys that a hash has paired up. It is fast when they are equal, as keys
 * with equal 64-bit hashes almost always are. NULL equals NULL. An instance belongs to one thread.
 */
public final class KeyVerifier {
  private final RowBatch leftKeys;
  private final RowBatch rightKeys;
  private long[] differences = new long[0];
  private int[] selection = new int[0];

  public KeyVerifier(List<Representation> keyRepresentations) {
    leftKeys = RowBatch.create(keyRepresentations);
    rightKeys = RowBatch.create(keyRepresentations);
  }

  /**
   * Returns whether {@code left[leftRows[i]]} equals {@code right[rightRows[i]]} for every i below
   * {@code count}. The {@code leftRows} ascend, and are not read if {@code count} is all rows.
   */
  public boolean areAllEqual(
      RowBatch left, int[] leftRows, RowBatch right, int[] rightRows, int count) {
    for (int column = 0; column < leftKeys.getColumnCount() && count > 0; column++) {
      ColumnVector leftValues = left.getColumn(column);
      if (count < left.getRowCount()) {
        leftKeys.getColumn(column).gather(leftValues, leftRows, count);
        leftValues = leftKeys.getColumn(column);
      }
      ColumnVector rightValues = rightKeys.getColumn(column);
      rightValues.gather(right.getColumn(column), rightRows, count);
      if (!Arrays.equals(leftValues.getNulls(), 0, count, rightValues.getNulls(), 0, count)
          || !areValuesEqual(leftValues, rightValues, count)) {
        return false;
      }
    }
    return true;
  }

  private boolean areValuesEqual(ColumnVector left, ColumnVector right, int count) {
    return switch (left) {
      case LongVector longs ->
          areLongsEqual(longs.getValues(), ((LongVector) right).getValues(), left);
      case DecimalVector decimals
          when right instanceof DecimalVector other && decimals.hasScaleOf(other) ->
          areLongsEqual(decimals.getUnscaledValues(), other.getUnscaledValues(), left);
      case BytesVector strings -> areStringsEqual(strings, (BytesVector) right, count);
      case DecimalVector _ ->
          IntStream.range(0, count).allMatch(row -> left.isNotDistinct(row, right, row));
    };
  }

  private boolean areLongsEqual(long[] left, long[] right, ColumnVector vector) {
    int count = vector.getSize();
    if (!vector.mayHaveNulls()) {
      return Arrays.equals(left, 0, count, right, 0, count);
    }
    differences = Batches.ensureLength(differences, count);
    selection = Batches.ensureLength(selection, count);
    long[] bits = differences;
    for (int row = 0; row < count; row++) {
      bits[row] = left[row] ^ right[row];
    }
    return Selections.selectRange(bits, vector.getNulls(), count, 1, -1, selection, selection) == 0;
  }

  private static boolean areStringsEqual(BytesVector left, BytesVector right, int count) {
    StringPool pool = left.getPool();
    if (pool != null
        && pool.equals(right.getPool())
        && Arrays.equals(left.getStarts(), 0, count, right.getStarts(), 0, count)) {
      return true;
    }
    for (int row = 0; row < count; row++) {
      if (!left.isNull(row) && !left.areValuesEqual(row, right, row)) {
        return false;
      }
    }
    return true;
  }
}
