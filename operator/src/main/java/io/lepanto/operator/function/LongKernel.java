package io.lepanto.operator.function;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/**
 * A kernel from one or two arrays of longs to another. Each implementation has its own loop, which
 * the JIT compiler can vectorize because it contains no virtual call.
 */
@FunctionalInterface
interface LongKernel extends Kernel {
  /** Computes {@code result[0, count)}. With one argument, {@code right} is {@code left}. */
  void computeValues(long[] left, long[] right, long[] result, int count);

  @Override
  default void apply(ColumnVector[] arguments, ColumnVector result, StatementContext context) {
    computeValues(
        ((LongVector) arguments[0]).getValues(),
        ((LongVector) arguments[arguments.length - 1]).getValues(),
        ((LongVector) result).getValues(),
        result.getSize());
  }

  /** Returns a kernel that makes one call for each row. */
  static LongKernel createBinary(LongBinaryOperator operator) {
    return (left, right, result, count) -> {
      for (int index = 0; index < count; index++) {
        result[index] = operator.applyAsLong(left[index], right[index]);
      }
    };
  }

  /** Returns a kernel that makes one call for each row. */
  static LongKernel createUnary(LongUnaryOperator operator) {
    return (values, _, result, count) -> {
      for (int index = 0; index < count; index++) {
        result[index] = operator.applyAsLong(values[index]);
      }
    };
  }
}
