package io.lepanto.operator.expression;

import io.lepanto.common.simd.Selections;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;

/**
 * One operation of a compiled expression. It has buffers, so it belongs to one thread.
 *
 * <p>Every method works on the rows {@code rows[0, count)} of the batch, which are ascending and
 * not empty. It computes nothing for other rows, so they cannot cause an error.
 */
abstract class Node {
  /**
   * Returns a read-only vector of {@code count} values, one for each of the rows in turn. It is
   * valid until the next call, and may be a vector of the batch.
   */
  abstract ColumnVector evaluate(Frame frame, int[] rows, int count);

  /**
   * Stores the rows for which this boolean is true in {@code output}, which may be {@code rows},
   * and returns their count.
   */
  int selectRows(Frame frame, int[] rows, int count, int[] output) {
    return selectRange((LongVector) evaluate(frame, rows, count), 1, 1, rows, output);
  }

  /**
   * Selects the rows whose value is not NULL and lies in {@code [low, high]}. A range whose {@code
   * low} is above its {@code high} wraps around, and so excludes the values between them.
   */
  static int selectRange(LongVector vector, long low, long high, int[] rows, int[] output) {
    return selectRange(vector, vector.getValues(), low, high, rows, output);
  }

  /** Like the other overload, with the longs of {@code vector} given as {@code values}. */
  static int selectRange(
      ColumnVector vector, long[] values, long low, long high, int[] rows, int[] output) {
    int count = vector.getSize();
    if (vector instanceof LongVector longs && longs.isConstant()) {
      int selectedCount = Long.compareUnsigned(values[0] - low, high - low) <= 0 ? count : 0;
      System.arraycopy(rows, 0, output, 0, selectedCount);
      return selectedCount;
    }
    return Selections.selectRange(values, vector.getNulls(), count, low, high, rows, output);
  }

  /** Sets the NULL flag of {@code result} wherever {@code source} has it. */
  static void addNulls(ColumnVector source, ColumnVector result) {
    if (source.mayHaveNulls()) {
      boolean[] sourceNulls = source.getNulls();
      boolean[] nulls = result.getWritableNulls();
      for (int index = 0; index < result.getSize(); index++) {
        nulls[index] |= sourceNulls[index];
      }
    }
  }
}
