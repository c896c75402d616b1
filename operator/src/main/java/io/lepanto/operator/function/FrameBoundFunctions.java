package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.Interval;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The arithmetic from which the analyzer builds the bounds of RANGE frames. */
final class FrameBoundFunctions {
  private FrameBoundFunctions() {}

  static void define(Definitions functions) {
    functions.defineNullable("lepanto_frame_offset(any) any", FrameBoundFunctions::checkOffset);
    functions.defineKernel(
        "lepanto_add_or_null(int8, int8) int8",
        (arguments, result, _) -> addOrNull(arguments, (LongVector) result));
    // The default replaces the sum of opposite infinities.
    functions.define(
        "lepanto_add_or_default(float8, float8, float8) float8",
        call -> {
          double sum = call.getDouble(0) + call.getDouble(1);
          return Double.isNaN(sum) && Double.isInfinite(call.getDouble(0))
              ? call.getDouble(2)
              : sum;
        });
  }

  /** Computes sums that are NULL where they overflow. */
  private static void addOrNull(ColumnVector[] arguments, LongVector result) {
    long[] left = ((LongVector) arguments[0]).getValues();
    long[] right = ((LongVector) arguments[1]).getValues();
    for (int row = 0; row < result.getSize(); row++) {
      long sum = left[row] + right[row];
      result.getValues()[row] = sum;
      if (((left[row] ^ sum) & (right[row] ^ sum)) < 0) {
        result.setNull(row);
      }
    }
  }

  private static @Nullable Object checkOffset(Arguments call) {
    if (call.isNull(0)) {
      throw new DatabaseException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
    }
    boolean isValid =
        switch (call.getType(0).kind()) {
          case NUMERIC -> call.getDecimal(0).signum() >= 0;
          case DOUBLE -> call.getDouble(0) >= 0;
          case INTERVAL ->
              Arrays.compareUnsigned(
                      call.getBytes(0),
                      0,
                      Interval.SPAN_BYTES,
                      Interval.ZERO.encode().getBytes(),
                      0,
                      Interval.SPAN_BYTES)
                  >= 0;
          case BIGINT -> call.getLong(0) >= 0;
          default -> false;
        };
    if (!isValid) {
      throw new DatabaseException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
          "invalid preceding or following size in window function");
    }
    return call.getScalar(0);
  }
}
