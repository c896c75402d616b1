package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;

/**
 * Roots, powers and logarithms of numeric. A result is computed with guard digits and rounded to
 * the scale that PostgreSQL chooses: about 16 significant digits, and no fewer than an argument
 * has.
 */
final class DecimalMath {

  private static final int GUARD_DIGITS = 24;
  private static final double LOG10_OF_E = 0.434294481903252;
  private static final int MAX_EXPONENTIAL_ARGUMENT = 6000;
  private static final int MAX_FACTORIAL_ARGUMENT = 32_177;
  private static final BigDecimal TENTH = new BigDecimal("0.1");

  private DecimalMath() {}

  static void define(Definitions functions) {
    functions.define("sqrt(numeric) numeric", call -> computeSquareRoot(call.getDecimal(0)));
    functions.define("exp(numeric) numeric", call -> computeExponential(call.getDecimal(0)));
    functions.define("ln(numeric) numeric", call -> computeNaturalLogarithm(call.getDecimal(0)));
    functions.define(
        "log log10(numeric) numeric", call -> computeLogarithm(BigDecimal.TEN, call.getDecimal(0)));
    functions.define(
        "log(numeric, numeric) numeric",
        call -> computeLogarithm(call.getDecimal(0), call.getDecimal(1)));
    functions.define(
        "^ pow power(numeric, numeric) numeric",
        call -> computePower(call.getDecimal(0), call.getDecimal(1)));
    functions.define("factorial(int8) numeric", call -> computeFactorial(call.getLong(0)));
  }

  /** Returns the scale of a result whose leading digit is at about 10^{@code magnitude}. */
  private static int chooseScale(int magnitude, int argumentScale) {
    return Math.clamp(
        Math.max(Numerics.MIN_SIGNIFICANT_DIGITS - magnitude, argumentScale),
        0,
        Numerics.MAX_RESULT_SCALE);
  }

  private static MathContext choosePrecision(int magnitude, int scale) {
    int digitCount = Math.max(0, magnitude + scale) + GUARD_DIGITS;
    Numerics.addArithmeticWork(digitCount);
    return new MathContext(digitCount);
  }

  private static int getMagnitude(BigDecimal value) {
    return value.precision() - value.scale() - 1;
  }

  private static BigDecimal computeSquareRoot(BigDecimal value) {
    MathFunctions.checkSquareRootArgument(value.signum());
    int magnitude = 2 * Numerics.getWeight(value) + 1;
    int scale = chooseScale(magnitude, value.scale());
    return value.sqrt(choosePrecision(magnitude, scale)).setScale(scale, RoundingMode.HALF_UP);
  }

  private static BigDecimal computeExponential(BigDecimal value) {
    return computeExponential(value.doubleValue(), value.scale(), _ -> value);
  }

  /** Returns e to the power that {@code exponent} computes and {@code estimate} approximates. */
  private static BigDecimal computeExponential(
      double estimate, int argumentScale, Function<MathContext, BigDecimal> exponent) {
    if (estimate >= MAX_EXPONENTIAL_ARGUMENT) {
      throw Numerics.createOverflowError();
    } else if (estimate <= -MAX_EXPONENTIAL_ARGUMENT) {
      return BigDecimal.ZERO.setScale(Numerics.MAX_RESULT_SCALE);
    }
    int magnitude = (int) (estimate * LOG10_OF_E);
    int scale = chooseScale(magnitude, argumentScale);
    MathContext precision = choosePrecision(magnitude, scale);
    return approximateExponential(exponent.apply(precision), precision)
        .setScale(scale, RoundingMode.HALF_UP);
  }

  /**
   * Sums the Taylor series of a small fraction of {@code value}, and squares the sum repeatedly.
   */
  private static BigDecimal approximateExponential(BigDecimal value, MathContext precision) {
    int halvingCount = value.abs().toBigInteger().bitLength() + 8;
    BigDecimal reduced = value.divide(BigDecimal.TWO.pow(halvingCount), precision);
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = reduced;
    for (int order = 2;
        term.signum() != 0 && getMagnitude(term) > -precision.getPrecision();
        order++) {
      Numerics.addArithmeticWork(precision.getPrecision());
      sum = sum.add(term, precision);
      term = term.multiply(reduced, precision).divide(BigDecimal.valueOf(order), precision);
    }
    return sum.pow(1 << halvingCount, precision);
  }

  /** Improves a double's estimate by Halley's iteration, which triples its digits each time. */
  private static BigDecimal approximateLogarithm(BigDecimal value, MathContext precision) {
    MathContext working =
        new MathContext(
            precision.getPrecision()
                - Math.min(0, Math.max(getLogarithmMagnitude(value), -Numerics.MAX_RESULT_SCALE)));
    BigDecimal result = BigDecimal.valueOf(estimateLogarithm(value));
    for (int digitCount = 8; digitCount < working.getPrecision(); digitCount *= 3) {
      BigDecimal power = approximateExponential(result, working);
      BigDecimal correction = value.subtract(power).divide(value.add(power), working);
      result = result.add(correction.multiply(BigDecimal.TWO), working);
    }
    return result;
  }

  private static double estimateLogarithm(BigDecimal value) {
    BigDecimal excess = value.subtract(BigDecimal.ONE);
    if (excess.abs().compareTo(TENTH) <= 0) {
      return StrictMath.log1p(excess.doubleValue());
    }
    int magnitude = getMagnitude(value);
    return StrictMath.log(value.scaleByPowerOfTen(-magnitude).doubleValue())
        + magnitude / LOG10_OF_E;
  }

  /** Returns about the power of ten of the leading digit of the natural logarithm. */
  private static int getLogarithmMagnitude(BigDecimal value) {
    MathFunctions.checkLogarithmArgument(value.signum());
    BigDecimal excess = value.subtract(BigDecimal.ONE);
    if (excess.abs().compareTo(TENTH) <= 0) {
      return excess.signum() == 0 ? 0 : getMagnitude(excess);
    }
    return (int) StrictMath.log10(Math.abs(estimateLogarithm(value)));
  }

  private static BigDecimal computeNaturalLogarithm(BigDecimal value) {
    int magnitude = getLogarithmMagnitude(value);
    int scale = chooseScale(magnitude, value.scale());
    return approximateLogarithm(value, choosePrecision(magnitude, scale))
        .setScale(scale, RoundingMode.HALF_UP);
  }

  private static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
    int magnitude = -getLogarithmMagnitude(base) + getLogarithmMagnitude(value);
    if (base.compareTo(BigDecimal.ONE) == 0) {
      throw Numerics.createDivisionByZeroError();
    } else if (magnitude > Numerics.MAX_RESULT_SCALE) {
      throw Numerics.createOverflowError();
    }
    int scale = chooseScale(magnitude, Math.max(base.scale(), value.scale()));
    MathContext precision = choosePrecision(magnitude, scale);
    return approximateLogarithm(value, precision)
        .divide(approximateLogarithm(base, precision), scale, RoundingMode.HALF_UP);
  }

  private static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
    boolean isIntegerExponent = exponent.stripTrailingZeros().scale() <= 0;
    MathFunctions.checkPowerArguments(base.signum(), exponent.signum(), isIntegerExponent);
    if (base.signum() == 0) {
      return BigDecimal.valueOf(exponent.signum() == 0 ? 1 : 0)
          .setScale(Numerics.MIN_SIGNIFICANT_DIGITS);
    }
    double logarithm = estimateLogarithm(base.abs()) * exponent.doubleValue();
    if (isIntegerExponent && exponent.doubleValue() == exponent.intValue()) {
      int baseMagnitude = getMagnitude(base);
      double magnitude =
          exponent.doubleValue()
              * (baseMagnitude
                  + StrictMath.log10(base.abs().scaleByPowerOfTen(-baseMagnitude).doubleValue()));
      int scale =
          chooseScale(
              (int) Math.max(magnitude, -Numerics.MAX_RESULT_SCALE),
              Math.max(base.scale(), exponent.scale()));
      if (magnitude > Numerics.MAX_INTEGER_DIGITS) {
        throw Numerics.createOverflowError();
      } else if (magnitude < -scale - 2) {
        return BigDecimal.ZERO.setScale(scale);
      }
      // BigDecimal limits an exponent to nine digits.
      MathContext precision = choosePrecision((int) magnitude, scale);
      return base.pow(exponent.intValue() / 4, precision)
          .pow(4, precision)
          .multiply(base.pow(exponent.intValue() % 4, precision))
          .setScale(scale, RoundingMode.HALF_UP);
    }
    BigDecimal power =
        computeExponential(
            logarithm,
            Math.max(base.scale(), exponent.scale()),
            precision -> approximateLogarithm(base.abs(), precision).multiply(exponent));
    return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? power.negate() : power;
  }

  private static BigDecimal computeFactorial(long value) {
    if (value < 0) {
      throw new DatabaseException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "factorial of a negative number is undefined");
    } else if (value > MAX_FACTORIAL_ARGUMENT) {
      throw Numerics.createOverflowError();
    }
    BigInteger product = BigInteger.ONE;
    for (long factor = 2; factor <= value; factor++) {
      WorkMeter.addWork(product.bitLength() / Long.SIZE);
      product = product.multiply(BigInteger.valueOf(factor));
    }
    return new BigDecimal(product);
  }
}
