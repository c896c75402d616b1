package io.lepanto.operator.function;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Decimal128;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/**
 * The exact operators and rounding functions of numeric. Each tries the cheapest form first: longs
 * of one scale for a whole batch, then {@link Decimal128} for each row, and then BigDecimal.
 */
public final class DecimalArithmetic {
  /** Computes all rows from compact vectors, or throws ArithmeticException. */
  @FunctionalInterface
  private interface CompactOperator {
    void apply(DecimalVector left, DecimalVector right, DecimalVector result);
  }

  /** Computes all rows and returns true, or leaves the result as it was. */
  @FunctionalInterface
  private interface BatchOperator {
    boolean tryApply(DecimalVector left, DecimalVector right, DecimalVector result);
  }

  /** Replaces {@code left} with the result, or returns false if that needs a BigDecimal. */
  @FunctionalInterface
  private interface RowOperator {
    boolean tryApply(Decimal128 left, Decimal128 right);
  }

  private DecimalArithmetic() {}

  static void define(Definitions functions) {
    functions.defineKernel(
        "+(numeric, numeric) numeric",
        addFastPath(
            (left, right, result) -> tryAddAtCommonScale(left, right, 1, result),
            createKernel(
                (left, right, result) -> addCompact(left, right, 1, result),
                Decimal128::tryAdd,
                BigDecimal::add)));
    functions.defineKernel(
        "-(numeric, numeric) numeric",
        addFastPath(
            (left, right, result) -> tryAddAtCommonScale(left, right, -1, result),
            createKernel(
                (left, right, result) -> addCompact(left, right, -1, result),
                Decimal128::trySubtract,
                BigDecimal::subtract)));
    functions.defineKernel(
        "*(numeric, numeric) numeric",
        createKernel(
            DecimalArithmetic::multiplyCompact,
            Decimal128::tryMultiply,
            DecimalArithmetic::multiply));
    functions.defineKernel(
        "/(numeric, numeric) numeric",
        addFastPath(
            CompactDivision::tryDivideValues,
            createRowKernel(Decimal128::tryDivide, Numerics::divide)));
    functions.defineKernel(
        "div(numeric, numeric) numeric",
        addFastPath(
            (left, right, result) -> tryDivideToIntegers(left, right, false, result),
            createRowKernel((_, _) -> false, DecimalArithmetic::divideToInteger)));
    functions.defineKernel(
        "% mod(numeric, numeric) numeric",
        addFastPath(
            (left, right, result) -> tryDivideToIntegers(left, right, true, result),
            createRowKernel(
                (_, _) -> false,
                (left, right) -> left.subtract(divideToInteger(left, right).multiply(right)))));
    functions.define("+(numeric) numeric", call -> call.getDecimal(0));
    functions.defineKernel("-(numeric) numeric", createSignKernel(-1, BigDecimal::negate));
    functions.defineKernel("@ abs(numeric) numeric", createSignKernel(0, BigDecimal::abs));
    functions.define(
        "sign(numeric) numeric", call -> BigDecimal.valueOf(call.getDecimal(0).signum()));
    functions.define("scale(numeric) int4", call -> call.getDecimal(0).scale());
    functions.define(
        "trim_scale(numeric) numeric", call -> call.getDecimal(0).stripTrailingZeros());
    functions.defineKernel(
        "ceil ceiling(numeric) numeric", createRoundingKernel(RoundingMode.CEILING));
    functions.defineKernel("floor(numeric) numeric", createRoundingKernel(RoundingMode.FLOOR));
    for (String arguments : List.of("(numeric) numeric", "(numeric, int4) numeric")) {
      functions.defineKernel("round" + arguments, createRoundingKernel(RoundingMode.HALF_UP));
      functions.defineKernel("trunc" + arguments, createRoundingKernel(RoundingMode.DOWN));
    }
  }

  /** Returns the kernel that rounds numerics to the modifiers of {@code type}. */
  static Kernel createRescalingKernel(DataType type) {
    return createKernel(
        (source, _, result) -> rescaleCompact(source, type, result),
        (value, _) ->
            value.tryRound(type.scale(), RoundingMode.HALF_UP)
                && value.fitsLong()
                && value.getLowWord() > -getCompactLimit(type)
                && value.getLowWord() < getCompactLimit(type),
        (value, _) -> Numerics.applyModifiers(value, type));
  }

  private static long getCompactLimit(DataType type) {
    return Numerics.getPowerOfTen(Math.min(type.precision(), Numerics.MAX_LONG_DIGITS));
  }

  /**
   * Returns a kernel that negates all values if {@code negationMask} is -1, and the negative ones
   * if it is 0.
   */
  private static Kernel createSignKernel(long negationMask, UnaryOperator<BigDecimal> wide) {
    return createKernel(
        (source, _, result) -> {
          long[] values = result.getUnscaledValues();
          if (!tryRoundCompact(source, source.getScale(), RoundingMode.DOWN, values)) {
            throw new ArithmeticException("a negated value may not fit a long");
          }
          result.resetCompact(source.getSize(), source.getScale());
          for (int index = 0, count = source.getSize(); index < count; index++) {
            long sign = (values[index] >> 63) | negationMask;
            values[index] = (values[index] ^ sign) - sign;
          }
        },
        (value, _) -> {
          value.negateIf((value.getHighWord() | negationMask) < 0);
          return true;
        },
        (value, _) -> wide.apply(value));
  }

  private static Kernel createKernel(
      CompactOperator compact, RowOperator operator, BinaryOperator<BigDecimal> wide) {
    Kernel rowKernel = createRowKernel(operator, wide);
    return (arguments, output, context) -> {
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
      rowKernel.apply(arguments, result, context);
    };
  }

  private static Kernel addFastPath(BatchOperator operator, Kernel rowKernel) {
    return (arguments, result, context) -> {
      if (!operator.tryApply(
          (DecimalVector) arguments[0], (DecimalVector) arguments[1], (DecimalVector) result)) {
        rowKernel.apply(arguments, result, context);
      }
    };
  }

  private static boolean tryDivideToIntegers(
      DecimalVector left, DecimalVector right, boolean yieldsRemainder, DecimalVector result) {
    int scale = Math.max(left.getScale(), right.getScale());
    int count = result.getSize();
    long[] values = result.getUnscaledValues();
    // The first call only tests that the divisors fit.
    if (!tryRoundCompact(right, scale, RoundingMode.DOWN, values)
        || !tryRoundCompact(left, scale, RoundingMode.DOWN, values)) {
      return false;
    }
    long factor = Numerics.getPowerOfTen(scale - right.getScale());
    long[] divisors = right.getUnscaledValues();
    result.resetCompact(count, yieldsRemainder ? scale : 0);
    for (int index = 0; index < count; index++) {
      long divisor = IntegerArithmetic.checkDivisor(divisors[index] * factor);
      values[index] = yieldsRemainder ? values[index] % divisor : values[index] / divisor;
    }
    return true;
  }

  private static Kernel createRowKernel(RowOperator operator, BinaryOperator<BigDecimal> wide) {
    return (arguments, output, _) ->
        computeRows(
            operator,
            wide,
            (DecimalVector) arguments[0],
            (DecimalVector) arguments[arguments.length - 1],
            (DecimalVector) output);
  }

  private static void computeRows(
      RowOperator operator,
      BinaryOperator<BigDecimal> wide,
      DecimalVector left,
      DecimalVector right,
      DecimalVector result) {
    Decimal128 value = new Decimal128();
    Decimal128 operand = new Decimal128();
    for (int index = 0; index < result.getSize(); index++) {
      if (left.tryLoadValue(index, value)
          && right.tryLoadValue(index, operand)
          && operator.tryApply(value, operand)) {
        result.setDecimal(index, value);
      } else {
        result.setDecimal(
            index,
            Numerics.checkLimits(wide.apply(left.getDecimal(index), right.getDecimal(index))));
      }
    }
  }

  /** Handles a wide operand, such as {@code coalesce(x, 0)}, whose scales the other's covers. */
  private static boolean tryAddAtCommonScale(
      DecimalVector left, DecimalVector right, int rightSign, DecimalVector result) {
    DecimalVector compact = left.isCompact() ? left : right;
    DecimalVector wide = left.isCompact() ? right : left;
    int count = result.getSize();
    if (left.isCompact() == right.isCompact()
        || !wide.tryRaiseScales(compact.getScale(), result.getUnscaledValues())
        || !isSumOverflowFree(result.getUnscaledValues(), count, 1)
        || !isSumOverflowFree(compact.getUnscaledValues(), count, 1)) {
      return false;
    }
    result.resetCompact(count, compact.getScale());
    long[] sums = result.getUnscaledValues();
    long[] leftValues = left.isCompact() ? left.getUnscaledValues() : sums;
    long[] rightValues = left.isCompact() ? sums : right.getUnscaledValues();
    for (int index = 0; index < count; index++) {
      sums[index] = leftValues[index] + rightSign * rightValues[index];
    }
    return true;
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
    int count = result.getSize();
    if (type.scale() < 0
        || !tryRoundCompact(
            source, type.scale(), RoundingMode.HALF_UP, result.getUnscaledValues())) {
      throw new ArithmeticException("the values do not fit longs");
    }
    result.resetCompact(count, type.scale());
    long[] extremes = ArrayKernels.findExtremes(result.getUnscaledValues(), count);
    if (extremes[0] <= -getCompactLimit(type) || extremes[1] >= getCompactLimit(type)) {
      throw new ArithmeticException("a value may exceed the precision");
    }
  }

  /**
   * Stores the unscaled values of {@code source} at {@code scale}, or at 0 for a negative one;
   * returns false unless it is compact and all surely fit.
   */
  public static boolean tryRoundCompact(
      DecimalVector source, int scale, RoundingMode mode, long[] results) {
    int digitCount = scale - source.getScale();
    if (!source.isCompact()
        || scale < -Numerics.MAX_LONG_DIGITS
        || scale > Numerics.MAX_SCALE
        || Math.abs(digitCount) > Numerics.MAX_LONG_DIGITS) {
      return false;
    }
    long factor = Numerics.getPowerOfTen(Math.abs(digitCount));
    long[] values = source.getUnscaledValues();
    int count = source.getSize();
    if (!isSumOverflowFree(values, count, digitCount < 0 ? 1 : factor)) {
      return false;
    }
    if (digitCount < 0) {
      IntegerArithmetic.divideByConstant(values, factor, mode, results, count);
      for (int index = 0; scale < 0 && index < count; index++) {
        results[index] *= Numerics.getPowerOfTen(-scale);
      }
    } else {
      for (int index = 0; index < count; index++) {
        results[index] = values[index] * factor;
      }
    }
    return true;
  }

  private static BigDecimal divideToInteger(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw Numerics.createDivisionByZeroError();
    }
    return dividend.divide(divisor, 0, RoundingMode.DOWN);
  }

  private static Kernel createRoundingKernel(RoundingMode mode) {
    return (arguments, output, _) -> {
      DecimalVector source = (DecimalVector) arguments[0];
      DecimalVector result = (DecimalVector) output;
      long[] scales = arguments.length > 1 ? ((LongVector) arguments[1]).getValues() : null;
      int firstScale = scales == null ? 0 : (int) scales[0];
      if ((scales == null || ArrayKernels.areAllEqual(scales, result.getSize()))
          && tryRoundCompact(source, firstScale, mode, result.getUnscaledValues())) {
        result.resetCompact(result.getSize(), Math.max(0, firstScale));
        return;
      }
      Decimal128 value = new Decimal128();
      for (int index = 0; index < result.getSize(); index++) {
        int scale =
            scales == null
                ? 0
                : Math.clamp(scales[index], -Numerics.MAX_INTEGER_DIGITS - 1, Numerics.MAX_SCALE);
        if (source.tryLoadValue(index, value) && value.tryRound(scale, mode)) {
          result.setDecimal(index, value);
        } else {
          Numerics.addArithmeticWork(Math.abs(scale));
          result.setDecimal(
              index, Numerics.checkLimits(source.getDecimal(index).setScale(scale, mode)));
        }
      }
    };
  }
}
