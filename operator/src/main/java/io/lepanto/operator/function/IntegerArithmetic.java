package io.lepanto.operator.function;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.TypeOids;
import java.math.RoundingMode;
import java.util.List;

/** The arithmetic operators of smallint, integer and bigint, which fail on overflow. */
final class IntegerArithmetic {
  static final List<DataType> INTEGER_TYPES =
      List.of(DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT);

  private IntegerArithmetic() {}

  static void define(Definitions functions) {
    for (DataType type : INTEGER_TYPES) {
      String unary = "(T) T".replace("T", TypeOids.getCatalogName(type));
      String binary = "(T, T) T".replace("T", TypeOids.getCatalogName(type));
      TypeKind kind = type.kind();
      functions.defineLoop("+" + binary, addRangeCheck(kind, IntegerArithmetic::add));
      functions.defineLoop("-" + binary, addRangeCheck(kind, IntegerArithmetic::subtract));
      functions.defineLoop("*" + binary, addRangeCheck(kind, IntegerArithmetic::multiply));
      functions.defineLoop("/" + binary, addRangeCheck(kind, IntegerArithmetic::divide));
      functions.defineLoop("% mod" + binary, IntegerArithmetic::computeRemainders);
      functions.defineLoop("+" + unary, LongKernel.createUnary(value -> value));
      functions.defineLoop(
          "-" + unary, addRangeCheck(kind, LongKernel.createUnary(Math::negateExact)));
      functions.defineLoop(
          "@ abs" + unary, addRangeCheck(kind, LongKernel.createUnary(Math::absExact)));
      if (kind != TypeKind.SMALLINT) {
        functions.defineLoop(
            "gcd" + binary,
            addRangeCheck(kind, LongKernel.createBinary(IntegerArithmetic::computeGcd)));
        functions.defineLoop(
            "lcm" + binary,
            addRangeCheck(kind, LongKernel.createBinary(IntegerArithmetic::computeLcm)));
      }
    }
  }

  /**
   * Reports an ArithmeticException of {@code kernel}, or a result outside {@code kind}, as 22003.
   */
  static LongKernel addRangeCheck(TypeKind kind, LongKernel kernel) {
    long maximum = Numerics.getMaximum(kind);
    return (left, right, result, count) -> {
      try {
        kernel.computeValues(left, right, result, count);
      } catch (ArithmeticException _) {
        throw Numerics.createOutOfRangeError(kind);
      }
      if (kind != TypeKind.BIGINT && combineMagnitudes(result, count) > maximum) {
        throw Numerics.createOutOfRangeError(kind);
      }
    };
  }

  /**
   * Returns a number with as many bits as the largest value, after negative ones are complemented.
   */
  private static long combineMagnitudes(long[] values, int count) {
    long[] extremes = ArrayKernels.findExtremes(values, count);
    return Math.max(0, ~extremes[0]) | Math.max(0, extremes[1]);
  }

  private static void add(long[] left, long[] right, long[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = Math.addExact(left[index], right[index]);
    }
  }

  private static void subtract(long[] left, long[] right, long[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = Math.subtractExact(left[index], right[index]);
    }
  }

  /** The unchecked loop vectorizes, and is exact if the operands have at most 62 bits together. */
  static void multiply(long[] left, long[] right, long[] result, int count) {
    if (countSignificantBits(left, count) + countSignificantBits(right, count) < Long.SIZE - 1) {
      for (int index = 0; index < count; index++) {
        result[index] = left[index] * right[index];
      }
      return;
    }
    for (int index = 0; index < count; index++) {
      result[index] = Math.multiplyExact(left[index], right[index]);
    }
  }

  /**
   * Divides {@code values[0, count)}, which lie between -2^62 and 2^62, by a {@code divisor} from 2
   * to 2^62, by multiplying with its reciprocal.
   *
   * @param mode HALF_UP, DOWN, FLOOR or CEILING
   */
  static void divideByConstant(
      long[] values, long divisor, RoundingMode mode, long[] result, int count) {
    long reciprocal = Long.MAX_VALUE / divisor;
    long bias = mode == RoundingMode.HALF_UP ? divisor / 2 : 0;
    long positiveBias = mode == RoundingMode.CEILING ? divisor - 1 : bias;
    long negativeBias = mode == RoundingMode.FLOOR ? divisor - 1 : bias;
    for (int index = 0; index < count; index++) {
      long sign = values[index] >> 63;
      long magnitude = Math.abs(values[index]) + ((sign & negativeBias) | (~sign & positiveBias));
      // The estimate is at most 1 too small.
      long quotient = Math.unsignedMultiplyHigh(magnitude << 1, reciprocal);
      quotient += (divisor - 1 - (magnitude - quotient * divisor)) >>> 63;
      result[index] = (quotient ^ sign) - sign;
    }
  }

  private static void divide(long[] left, long[] right, long[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = Math.divideExact(left[index], checkDivisor(right[index]));
    }
  }

  private static void computeRemainders(long[] left, long[] right, long[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = left[index] % checkDivisor(right[index]);
    }
  }

  static long checkDivisor(long divisor) {
    if (divisor == 0) {
      throw Numerics.createDivisionByZeroError();
    }
    return divisor;
  }

  private static long computeGcd(long left, long right) {
    return right == 0 ? Math.absExact(left) : computeGcd(right, left % right);
  }

  private static long computeLcm(long left, long right) {
    return left == 0 || right == 0
        ? 0
        : Math.absExact(Math.multiplyExact(left / computeGcd(left, right), right));
  }

  /** Returns the least n for which all values are between -2^n and 2^n. */
  static int countSignificantBits(long[] values, int count) {
    return Long.SIZE - Long.numberOfLeadingZeros(combineMagnitudes(values, count));
  }
}
