package io.lepanto.operator.aggregate;

import io.lepanto.common.type.Numerics;
import io.lepanto.operator.aggregate.MomentAccumulator.Moments;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The final formulas of the statistical aggregates. Each yields null where it is undefined. */
final class Statistics {
  /** The aggregates of a dependent and an independent variable, by name. */
  static final Map<String, MomentAccumulator.Formula> BIVARIATE_FORMULAS =
      createBivariateFormulas();

  private Statistics() {}

  /** Returns the variance or its square root, at the scale that PostgreSQL chooses. */
  static @Nullable BigDecimal computeVariance(
      BigDecimal sum, BigDecimal sumOfSquares, long count, boolean isSample, boolean takesRoot) {
    if (isSample && count == 1) {
      return null;
    }
    BigDecimal numerator = sumOfSquares.multiply(BigDecimal.valueOf(count)).subtract(sum.pow(2));
    if (numerator.signum() == 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal denominator =
        BigDecimal.valueOf(count).multiply(BigDecimal.valueOf(isSample ? count - 1 : count));
    BigDecimal variance = Numerics.divide(numerator, denominator);
    if (!takesRoot) {
      return variance;
    }
    int scale = variance.scale() + 1;
    BigInteger truncatedRoot = variance.movePointRight(2 * scale).toBigInteger().sqrt();
    return new BigDecimal(truncatedRoot, scale).setScale(variance.scale(), RoundingMode.HALF_UP);
  }

  /** Returns the variance or its square root. */
  static @Nullable Double computeVariance(Moments moments, boolean isSample, boolean takesRoot) {
    Double variance = divide(moments.squaresY(), moments.count() - (isSample ? 1 : 0));
    return variance != null && takesRoot ? Double.valueOf(Math.sqrt(variance)) : variance;
  }

  private static Map<String, MomentAccumulator.Formula> createBivariateFormulas() {
    Map<String, MomentAccumulator.Formula> formulas = new LinkedHashMap<>();
    formulas.put("covar_pop", moments -> moments.products() / moments.count());
    formulas.put("covar_samp", moments -> divide(moments.products(), moments.count() - 1));
    formulas.put(
        "corr",
        moments -> divide(moments.products(), Math.sqrt(moments.squaresX() * moments.squaresY())));
    formulas.put("regr_avgx", Moments::meanX);
    formulas.put("regr_avgy", Moments::meanY);
    formulas.put("regr_sxx", Moments::squaresX);
    formulas.put("regr_syy", Moments::squaresY);
    formulas.put("regr_sxy", Moments::products);
    formulas.put("regr_slope", Statistics::computeSlope);
    formulas.put("regr_intercept", Statistics::computeIntercept);
    formulas.put("regr_r2", Statistics::computeDetermination);
    return formulas;
  }

  private static @Nullable Double computeSlope(Moments moments) {
    return divide(moments.products(), moments.squaresX());
  }

  private static @Nullable Double computeIntercept(Moments moments) {
    Double slope = computeSlope(moments);
    return slope == null ? null : moments.meanY() - slope * moments.meanX();
  }

  private static @Nullable Double computeDetermination(Moments moments) {
    if (moments.squaresX() != 0 && moments.squaresY() == 0) {
      return 1.0;
    }
    return divide(moments.products() * moments.products(), moments.squaresX() * moments.squaresY());
  }

  private static @Nullable Double divide(double dividend, double divisor) {
    return divisor == 0 ? null : dividend / divisor;
  }
}
