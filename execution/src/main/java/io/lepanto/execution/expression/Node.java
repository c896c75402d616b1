package io.lepanto.execution.expression;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;

/**
 * One operation of a compiled expression. It owns its buffers, so it belongs to one thread.
 *
 * <p>Every method works on the rows {@code rows[0, count)} of the batch, which are ascending and
 * not empty. It computes nothing for other rows, so they cannot cause an error.
 */
abstract class Node {
  /** The rows at the start of a batch that decide which loop tests a range. */
  private static final int SAMPLE_ROW_COUNT = 128;

  /** Up to this many matches in the sample, a branch for each row is predicted well. */
  private static final int MAX_SPARSE_MATCH_COUNT = 2;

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
    // One signed comparison of biased values tests both bounds.
    long bias = Long.MIN_VALUE - low;
    long limit = high + bias;
    int count = vector.getSize();
    int outputCount = 0;
    if (vector.mayHaveNulls()) {
      boolean[] nulls = vector.getNulls();
      for (int index = 0; index < count; index++) {
        output[outputCount] = rows[index];
        outputCount += isAtMost(values[index] + bias, limit) & (nulls[index] ? 0 : 1);
      }
      return outputCount;
    }
    int sampleCount = Math.min(count, SAMPLE_ROW_COUNT);
    int sampleMatchCount = 0;
    for (int index = 0; index < sampleCount; index++) {
      sampleMatchCount += isAtMost(values[index] + bias, limit);
    }
    if (sampleMatchCount == sampleCount && areAllAtMost(values, count, bias, limit)) {
      System.arraycopy(rows, 0, output, 0, count);
      return count;
    } else if (sampleMatchCount <= MAX_SPARSE_MATCH_COUNT) {
      for (int index = 0; index < count; index++) {
        if (values[index] + bias <= limit) {
          output[outputCount++] = rows[index];
        }
      }
    } else {
      for (int index = 0; index < count; index++) {
        output[outputCount] = rows[index];
        outputCount += isAtMost(values[index] + bias, limit);
      }
    }
    return outputCount;
  }

  /** Unlike a selection, this vectorizes. Sorted data makes it true for most batches or none. */
  private static boolean areAllAtMost(long[] values, int count, long bias, long limit) {
    long combinedSigns = 0;
    for (int index = 0; index < count; index++) {
      combinedSigns |= computeExcessSign(values[index] + bias, limit);
    }
    return combinedSigns >= 0;
  }

  /** Returns a value that is negative exactly if {@code left > right}. */
  private static long computeExcessSign(long left, long right) {
    long difference = right - left;
    return difference ^ ((right ^ left) & (difference ^ right));
  }

  /** Returns 1 if {@code left <= right} and otherwise 0, by arithmetic that cannot be a branch. */
  static int isAtMost(long left, long right) {
    return (int) (~computeExcessSign(left, right) >>> 63);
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

  /** Copies each {@code source[i]} to {@code result[positions[i]]}. */
  static void scatter(ColumnVector source, int[] positions, ColumnVector result) {
    if (source instanceof LongVector longs && !source.mayHaveNulls() && !result.mayHaveNulls()) {
      long[] values = longs.getValues();
      long[] resultValues = ((LongVector) result).getValues();
      for (int index = 0; index < source.getSize(); index++) {
        resultValues[positions[index]] = values[index];
      }
    } else {
      for (int index = 0; index < source.getSize(); index++) {
        result.copyValue(positions[index], source, index);
      }
    }
  }
}
