package io.lepanto.common.type;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** PostgreSQL's rules for the range, rounding and result scale of numbers. */
public final class Numerics {
  /** The most digits of a power of ten that fits a long. */
  public static final int MAX_LONG_DIGITS = 18;

  public static final int MAX_INTEGER_DIGITS = 131_072;
  public static final int MAX_SCALE = 16_383;

  /** The fewest significant digits of an inexact result, such as a quotient. */
  public static final int MIN_SIGNIFICANT_DIGITS = 16;

  /** The largest scale that an inexact result is given. */
  public static final int MAX_RESULT_SCALE = 1000;

  /** PostgreSQL stores numerics in base 10,000, which shows in result scales and on the wire. */
  public static final int DIGITS_PER_GROUP = 4;

  private static final int SQUARED_DIGITS_PER_WORK_UNIT = 256;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(MAX_LONG_DIGITS + 1).toArray();

  /** The exponents that {@link #getDoublePowerOfTen} takes are below this. */
  public static final int DOUBLE_POWER_COUNT = 80;

  private static final double[] DOUBLE_POWERS_OF_TEN =
      IntStream.range(0, DOUBLE_POWER_COUNT)
          .mapToDouble(exponent -> BigInteger.TEN.pow(exponent).doubleValue())
          .toArray();

  private Numerics() {}

  /** Returns the double that is nearest to 10^{@code exponent}. */
  public static double getDoublePowerOfTen(int exponent) {
    return DOUBLE_POWERS_OF_TEN[exponent];
  }

  /** Returns 10^{@code exponent}, for an exponent from 0 to {@link #MAX_LONG_DIGITS}. */
  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns the largest value of an integer type. The smallest is its complement. */
  public static long getMaximum(TypeKind integerKind) {
    return switch (integerKind) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  public static DatabaseException createOutOfRangeError(TypeKind kind) {
    return new DatabaseException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, kind.getSqlName() + " out of range");
  }

  public static DatabaseException createDivisionByZeroError() {
    return new DatabaseException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  public static DatabaseException createOverflowError() {
    return new DatabaseException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }

  /** Reports to the {@link WorkMeter} a multiplication, division or conversion of a numeric. */
  public static void addArithmeticWork(long digitCount) {
    if (digitCount > MAX_LONG_DIGITS) {
      WorkMeter.addWork(digitCount + digitCount * digitCount / SQUARED_DIGITS_PER_WORK_UNIT);
    }
  }

  /** Returns {@code value} with a scale of at least 0, or fails if it has too many digits. */
  public static BigDecimal checkLimits(BigDecimal value) {
    if (value.scale() > MAX_SCALE
        || (value.signum() != 0 && getIntegerDigits(value) > MAX_INTEGER_DIGITS)) {
      throw createOverflowError();
    }
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  /** Rounds {@code value} to the scale of {@code type}, and fails if it exceeds the precision. */
  public static BigDecimal applyModifiers(BigDecimal value, DataType type) {
    if (type.precision() == DataType.UNSPECIFIED) {
      return value;
    }
    int scale = type.scale();
    int integerDigits = type.precision() - scale;
    BigDecimal rounded = value.setScale(scale, RoundingMode.HALF_UP);
    if (rounded.signum() != 0 && getIntegerDigits(rounded) > integerDigits) {
      throw new DatabaseException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
          .withField(
              ErrorField.DETAIL,
              "A field with precision %d, scale %d must round to an absolute value less than %s."
                  .formatted(
                      type.precision(), scale, integerDigits == 0 ? "1" : "10^" + integerDigits));
    }
    return scale < 0 ? rounded.setScale(0) : rounded;
  }

  /** Returns the quotient at the scale that PostgreSQL chooses, or fails with 22012. */
  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw createDivisionByZeroError();
    }
    int scale =
        chooseQuotientScale(
            getWeight(dividend) - getWeight(divisor),
            getLeadingGroup(dividend) <= getLeadingGroup(divisor),
            Math.max(dividend.scale(), divisor.scale()));
    return checkLimits(dividend.divide(divisor, scale, RoundingMode.HALF_UP));
  }

  /** Returns the scale of {@link #divide}, for unscaled values that are not negative. */
  static int computeQuotientScale(
      long dividend, int dividendScale, long divisor, int divisorScale) {
    int dividendWeight = getWeight(dividend, dividendScale);
    int divisorWeight = getWeight(divisor, divisorScale);
    boolean losesGroup =
        dividend == 0
            || dropDigits(dividend, dividendScale + dividendWeight * DIGITS_PER_GROUP)
                <= dropDigits(divisor, divisorScale + divisorWeight * DIGITS_PER_GROUP);
    return chooseQuotientScale(
        dividendWeight - divisorWeight, losesGroup, Math.max(dividendScale, divisorScale));
  }

  private static int chooseQuotientScale(
      int weightDifference, boolean losesGroup, int operandScale) {
    int quotientWeight = weightDifference - (losesGroup ? 1 : 0);
    return Math.clamp(
        Math.max(MIN_SIGNIFICANT_DIGITS - quotientWeight * DIGITS_PER_GROUP, operandScale),
        0,
        MAX_RESULT_SCALE);
  }

  private static long dropDigits(long value, int digitCount) {
    return digitCount < 0 ? value * POWERS_OF_TEN[-digitCount] : value / POWERS_OF_TEN[digitCount];
  }

  /** Returns the number of decimal digits of a positive {@code value}. */
  private static int countDigits(long value) {
    // 1233 / 4096 is slightly below the decimal logarithm of 2.
    int leastCount = ((Long.SIZE - Long.numberOfLeadingZeros(value)) * 1233) >>> 12;
    return leastCount + (value >= POWERS_OF_TEN[leastCount] ? 1 : 0);
  }

  private static int getWeight(long unscaledValue, int scale) {
    return unscaledValue == 0
        ? 0
        : Math.floorDiv(countDigits(unscaledValue) - scale - 1, DIGITS_PER_GROUP);
  }

  /** Returns the power of 10,000 of the leading nonzero digit group, or 0 for zero. */
  public static int getWeight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : (int) Math.floorDiv(getIntegerDigits(value) - 1, DIGITS_PER_GROUP);
  }

  private static int getLeadingGroup(BigDecimal value) {
    return value.abs().scaleByPowerOfTen(-getWeight(value) * DIGITS_PER_GROUP).intValue();
  }

  private static long getIntegerDigits(BigDecimal value) {
    return (long) value.precision() - value.scale();
  }
}
