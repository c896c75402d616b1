package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.Values;
import java.util.function.DoubleUnaryOperator;

/** The mathematical functions of double precision. */
final class MathFunctions {
  private MathFunctions() {}

  static void define(Definitions functions) {
    functions.defineLoop("ceil ceiling(float8) float8", createFloorKernel(-1));
    functions.defineLoop("floor(float8) float8", createFloorKernel(1));
    defineUnary(functions, "round", Math::rint);
    defineUnary(functions, "trunc", value -> value < 0 ? Math.ceil(value) : Math.floor(value));
    defineUnary(functions, "sign", value -> Double.isNaN(value) ? 0 : Math.signum(value));
    defineUnary(functions, "|/ sqrt", MathFunctions::computeSquareRoot);
    defineUnary(functions, "||/ cbrt", StrictMath::cbrt);
    defineUnary(functions, "exp", MathFunctions::computeExponential);
    defineUnary(functions, "ln", value -> StrictMath.log(checkLogarithmArgument(value)));
    defineUnary(functions, "log log10", value -> StrictMath.log10(checkLogarithmArgument(value)));
    defineUnary(
        functions,
        "degrees",
        value ->
            FloatArithmetic.checkResult(value / (Math.PI / 180), Double.isInfinite(value), true));
    defineUnary(functions, "radians", value -> value * (Math.PI / 180));
    defineTrigonometric(functions, "sin", StrictMath::sin);
    defineTrigonometric(functions, "cos", StrictMath::cos);
    defineTrigonometric(functions, "tan", StrictMath::tan);
    defineTrigonometric(functions, "cot", value -> 1 / StrictMath.tan(value));
    defineTrigonometric(functions, "asin", StrictMath::asin);
    defineTrigonometric(functions, "acos", StrictMath::acos);
    defineUnary(functions, "atan", StrictMath::atan);
    defineUnary(functions, "sinh", StrictMath::sinh);
    defineUnary(functions, "cosh", StrictMath::cosh);
    defineUnary(functions, "tanh", StrictMath::tanh);
    functions.define("pi() float8", _ -> Math.PI);
    functions.define(
        "atan2(float8, float8) float8",
        call -> StrictMath.atan2(call.getDouble(0), call.getDouble(1)));
    functions.define(
        "^ pow power(float8, float8) float8",
        call -> computePower(call.getDouble(0), call.getDouble(1)));
  }

  static DatabaseException createPowerError(String message) {
    return new DatabaseException(SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, message);
  }

  /** Returns {@code value}, or fails with 2201F if it is negative. */
  static double checkSquareRootArgument(double value) {
    if (value < 0) {
      throw createPowerError("cannot take square root of a negative number");
    }
    return value;
  }

  /** Returns {@code value}, or fails with 2201E if it is zero or negative. */
  static double checkLogarithmArgument(double value) {
    if (value <= 0) {
      throw new DatabaseException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  /** Fails with 2201F unless a power is a real number. */
  static void checkPowerArguments(double base, double exponent, boolean isIntegerExponent) {
    if (base == 0 && exponent < 0) {
      throw createPowerError("zero raised to a negative power is undefined");
    } else if (base < 0 && !isIntegerExponent) {
      throw createPowerError(
          "a negative number raised to a non-integer power yields a complex result");
    }
  }

  /** Returns the kernel of the floor if {@code sign} is 1, and of the ceiling if it is -1. */
  private static LongKernel createFloorKernel(double sign) {
    return (values, _, result, count) -> {
      for (int index = 0; index < count; index++) {
        result[index] =
            Values.encodeDouble(sign * Math.floor(sign * Values.decodeDouble(values[index])));
      }
    };
  }

  private static void defineUnary(
      Definitions functions, String names, DoubleUnaryOperator operator) {
    functions.defineLoop(names + "(float8) float8", FloatArithmetic.createUnary(operator));
  }

  private static void defineTrigonometric(
      Definitions functions, String name, DoubleUnaryOperator operator) {
    defineUnary(
        functions,
        name,
        value -> {
          double result = operator.applyAsDouble(value);
          if (Double.isNaN(result) && !Double.isNaN(value)) {
            throw new DatabaseException(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
          }
          return result;
        });
  }

  private static double computeSquareRoot(double value) {
    return Math.sqrt(checkSquareRootArgument(value));
  }

  private static double computeExponential(double value) {
    // StrictMath misses the nearest double at this common argument.
    double result = value == 1 ? Math.E : StrictMath.exp(value);
    return FloatArithmetic.checkResult(result, Double.isInfinite(value), Double.isInfinite(value));
  }

  private static double computePower(double base, double exponent) {
    checkPowerArguments(base, exponent, Double.isNaN(exponent) || Math.floor(exponent) == exponent);
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    boolean hasInfiniteOperand = Double.isInfinite(base) || Double.isInfinite(exponent);
    return FloatArithmetic.checkResult(
        StrictMath.pow(base, exponent), hasInfiniteOperand, hasInfiniteOperand || base == 0);
  }
}
