package io.lepanto.operator.expression;

import io.lepanto.common.simd.Selections;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;

/** IS NULL or IS NOT NULL. A filter reads the NULL flags directly. */
final class NullTestNode extends Node {
  private final Node operand;

  /** The result for a value that is not NULL: 0 or 1. */
  private final int nonNullResult;

  private final LongVector result;

  NullTestNode(Node operand, boolean isNegated, BufferAllocator buffers) {
    this.operand = operand;
    result = buffers.allocateLongVector();
    nonNullResult = isNegated ? 1 : 0;
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    boolean[] nulls = operand.evaluate(frame, rows, count).getNulls();
    result.reset(count);
    long[] output = result.getValues();
    for (int index = 0; index < count; index++) {
      output[index] = (nulls[index] ? 1 : 0) ^ nonNullResult;
    }
    return result;
  }

  @Override
  int selectRows(Frame frame, int[] rows, int count, int[] output) {
    ColumnVector values = operand.evaluate(frame, rows, count);
    if (!values.mayHaveNulls()) {
      System.arraycopy(rows, 0, output, 0, count * nonNullResult);
      return count * nonNullResult;
    }
    return Selections.selectFlags(values.getNulls(), count, nonNullResult == 0, rows, output);
  }
}
