package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.Values;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/** The arithmetic operators of real and double precision, which fail on overflow and underflow. */
final class FloatArithmetic {
  private FloatArithmetic() {}

  static void define(Definitions functions) {
    for (String types :
        List.of(
            "(float4, float4) float4",
            "(float4, float8) float8",
            "(float8, float4) float8",
            "(float8, float8) float8")) {
      boolean isReal = types.endsWith("float4");
      for (char operator : new char[] {'+', '-', '*', '/'}) {
        functions.defineLoop(operator + types, createKernel(isReal, operator));
      }
    }
    for (String types : List.of("(float4) float4", "(float8) float8")) {
      functions.defineLoop("+" + types, createUnary(value -> value));
      functions.defineLoop("-" + types, createUnary(value -> -value));
      functions.defineLoop("@ abs" + types, createUnary(Math::abs));
    }
  }

  static LongKernel createUnary(DoubleUnaryOperator operator) {
    return LongKernel.createUnary(
        value -> Values.encodeDouble(operator.applyAsDouble(Values.decodeDouble(value))));
  }

  /**
   * Returns {@code result}, or fails with 22003 if it is infinite or zero without being allowed.
   */
  static double checkResult(double result, boolean allowsInfinity, boolean allowsZero) {
    if ((Double.isInfinite(result) && !allowsInfinity) || (result == 0 && !allowsZero)) {
      throw new DatabaseException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value out of range: " + (result == 0 ? "underflow" : "overflow"));
    }
    return result;
  }

  /** A switch on the {@code operator} costs far less than a call that several kernels share. */
  private static LongKernel createKernel(boolean isReal, char operator) {
    boolean canUnderflow = operator == '*' || operator == '/';
    return (leftValues, rightValues, result, count) -> {
      for (int index = 0; index < count; index++) {
        double left = Values.decodeDouble(leftValues[index]);
        double right = Values.decodeDouble(rightValues[index]);
        double value =
            switch (operator) {
              case '+' -> left + right;
              case '-' -> left - right;
              case '*' -> left * right;
              default -> divide(left, right);
            };
        if (!isReal && Math.abs(value) <= Double.MAX_VALUE && (value != 0 || !canUnderflow)) {
          result[index] = Values.encodeDouble(value);
          continue;
        }
        boolean hasInfiniteOperand = Double.isInfinite(left) || Double.isInfinite(right);
        boolean allowsZero = !canUnderflow || hasInfiniteOperand || left == 0 || right == 0;
        result[index] =
            Values.encodeDouble(
                checkResult(isReal ? (float) value : value, hasInfiniteOperand, allowsZero));
      }
    };
  }

  private static double divide(double dividend, double divisor) {
    if (divisor == 0 && !Double.isNaN(dividend)) {
      throw Numerics.createDivisionByZeroError();
    }
    return dividend / divisor;
  }
}
