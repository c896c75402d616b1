package io.lepanto.operator.function;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.vector.DecimalVector;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;

/**
 * The exact operators and rounding functions of numeric. Addition, subtraction, multiplication and
 * rescaling run on scaled longs, and repeat a batch with BigDecimal if one of its rows overflows.
 */
final class DecimalArithmetic {
  /** Computes all rows from compact vectors, or throws ArithmeticException. */
  @FunctionalInterface
  private interface CompactOperator {
    void apply(DecimalVector left, DecimalVector right, DecimalVector result);
  }

  private DecimalArithmetic() {}

  static void define(Definitions functions) {
    functions.defineKernel(
        "+(numeric, numeric) numeric",
        createKernel((left, right, result) -> addCompact(left, right, 1, result), BigDecimal::add));
    functions.defineKernel(
        "-(numeric, numeric) numeric",
        createKernel(
            (left, right, result) -> addCompact(left, right, -1, result), BigDecimal::subtract));
    functions.defineKernel(
        "*(numeric, numeric) numeric",
        createKernel(DecimalArithmetic::multiplyCompact, DecimalArithmetic::multiply));
    functions.define(
        "/(numeric, numeric) numeric",
        call -> Numerics.divide(call.getDecimal(0), call.getDecimal(1)));
    functions.define(
        "div(numeric, numeric) numeric",
        call -> divideToInteger(call.getDecimal(0), call.getDecimal(1)));
    functions.define(
        "% mod(numeric, numeric) numeric",
        call -> {
          BigDecimal quotient = divideToInteger(call.getDecimal(0), call.getDecimal(1));
          return call.getDecimal(0).subtract(quotient.multiply(call.getDecimal(1)));
        });
    functions.define("+(numeric) numeric", call -> call.getDecimal(0));
    functions.define("-(numeric) numeric", call -> call.getDecimal(0).negate());
    functions.define("@ abs(numeric) numeric", call -> call.getDecimal(0).abs());
    functions.define(
        "sign(numeric) numeric", call -> BigDecimal.valueOf(call.getDecimal(0).signum()));
    functions.define("scale(numeric) int4", call -> call.getDecimal(0).scale());
    functions.define(
        "trim_scale(numeric) numeric", call -> call.getDecimal(0).stripTrailingZeros());
    functions.define("ceil ceiling(numeric) numeric", call -> round(call, RoundingMode.CEILING));
    functions.define("floor(numeric) numeric", call -> round(call, RoundingMode.FLOOR));
    for (String arguments : List.of("(numeric) numeric", "(numeric, int4) numeric")) {
      functions.define("round" + arguments, call -> round(call, RoundingMode.HALF_UP));
      functions.define("trunc" + arguments, call -> round(call, RoundingMode.DOWN));
    }
  }

  /** Returns the kernel that rounds numerics to the modifiers of {@code type}. */
  static Kernel createRescalingKernel(DataType type) {
    return createKernel(
        (source, _, result) -> rescaleCompact(source, type, result),
        (value, _) -> Numerics.applyModifiers(value, type));
  }

  private static Kernel createKernel(CompactOperator compact, BinaryOperator<BigDecimal> wide) {
    return (arguments, output, _) -> {
      DecimalVector left = (DecimalVector) arguments[0];
      DecimalVector right = (DecimalVector) arguments[arguments.length - 1];
      DecimalVector result = (DecimalVector) output;
      if (left.isCompact() && right.isCompact()) {
        try {
          compact.apply(left, right, result);
          return;
        } catch (ArithmeticException _) {
          result.reset(result.getSize());
        }
      }
      for (int index = 0; index < result.getSize(); index++) {
        BigDecimal value = wide.apply(left.getDecimal(index), right.getDecimal(index));
        result.setDecimal(index, Numerics.checkLimits(value));
      }
    };
  }

  private static void addCompact(
      DecimalVector left, DecimalVector right, int rightSign, DecimalVector result) {
    int scale = Math.max(left.getScale(), right.getScale());
    long leftFactor = Math.powExact(10L, scale - left.getScale());
    long rightFactor = rightSign * Math.powExact(10L, scale - right.getScale());
    int count = result.getSize();
    result.resetCompact(count, scale);
    long[] leftValues = left.getUnscaledValues();
    long[] rightValues = right.getUnscaledValues();
    long[] sums = result.getUnscaledValues();
    if (isSumOverflowFree(leftValues, count, leftFactor)
        && isSumOverflowFree(rightValues, count, rightFactor)) {
      for (int index = 0; index < count; index++) {
        sums[index] = leftValues[index] * leftFactor + rightValues[index] * rightFactor;
      }
      return;
    }
    for (int index = 0; index < count; index++) {
      sums[index] =
          Math.addExact(
              Math.multiplyExact(leftValues[index], leftFactor),
              Math.multiplyExact(rightValues[index], rightFactor));
    }
  }

  /** Returns whether every scaled value is below 2^62, so that the unchecked loop is exact. */
  private static boolean isSumOverflowFree(long[] values, int count, long factor) {
    return IntegerArithmetic.countSignificantBits(values, count)
        < Long.numberOfLeadingZeros(Math.abs(factor)) - 1;
  }

  private static void multiplyCompact(
      DecimalVector left, DecimalVector right, DecimalVector result) {
    int scale = left.getScale() + right.getScale();
    if (scale > Numerics.MAX_SCALE) {
      throw new ArithmeticException("the product needs rounding");
    }
    int count = result.getSize();
    result.resetCompact(count, scale);
    IntegerArithmetic.multiply(
        left.getUnscaledValues(), right.getUnscaledValues(), result.getUnscaledValues(), count);
  }

  private static BigDecimal multiply(BigDecimal left, BigDecimal right) {
    BigDecimal product = left.multiply(right);
    return product.setScale(Math.min(product.scale(), Numerics.MAX_SCALE), RoundingMode.HALF_UP);
  }

  private static void rescaleCompact(DecimalVector source, DataType type, DecimalVector result) {
    int scale = type.scale();
    if (scale < 0) {
      throw new ArithmeticException("a compact vector cannot have a negative scale");
    }
    long factor = Math.powExact(10L, Math.max(0, scale - source.getScale()));
    long divisor = Math.powExact(10L, Math.max(0, source.getScale() - scale));
    long limit = Numerics.getPowerOfTen(Math.min(type.precision(), Numerics.MAX_LONG_DIGITS));
    int count = result.getSize();
    result.resetCompact(count, scale);
    long[] values = source.getUnscaledValues();
    long[] rescaled = result.getUnscaledValues();
    for (int index = 0; index < count; index++) {
      long value = Math.multiplyExact(values[index], factor);
      if (divisor > 1) {
        value = Math.addExact(value, Long.signum(value) * (divisor / 2)) / divisor;
      }
      if (Math.absExact(value) >= limit) {
        throw new ArithmeticException("the value may exceed the precision");
      }
      rescaled[index] = value;
    }
  }

  private static BigDecimal divideToInteger(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw Numerics.createDivisionByZeroError();
    }
    return dividend.divide(divisor, 0, RoundingMode.DOWN);
  }

  private static BigDecimal round(Arguments call, RoundingMode mode) {
    int scale = call.getCount() > 1 ? call.getInt(1) : 0;
    return call.getDecimal(0)
        .setScale(Math.clamp(scale, -Numerics.MAX_INTEGER_DIGITS - 1, Numerics.MAX_SCALE), mode);
  }
}
