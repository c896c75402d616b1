package io.lepanto.sql.optimizer;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.Values;
import io.lepanto.sql.optimizer.StatisticsProvider.ColumnEstimate;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.ArrayAny;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.InList;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Not;
import io.lepanto.sql.plan.Expression.Or;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Estimates the fraction of rows for which a predicate is true. Parameters are unknown values. */
final class Selectivity {
  private static final double DEFAULT_DISTINCT_COUNT = 100;
  private static final double RANGE = 1.0 / 3;
  private static final double ARRAY_LENGTH = 10;

  /**
   * A predicate on computed values is usually a search for rare rows. Erring low also makes its
   * input a build side, whose size the executor measures and whose keys filter the other side's
   * scan.
   */
  private static final double OPAQUE = 0.03;

  private Selectivity() {}

  static double estimateFraction(Expression predicate, Estimate input) {
    double fraction =
        switch (predicate) {
          case And and -> estimateConjunction(and.operands(), input);
          case Or or ->
              1
                  - or.operands().stream()
                      .mapToDouble(operand -> 1 - estimateFraction(operand, input))
                      .reduce(1, (a, b) -> a * b);
          case Not not -> 1 - estimateFraction(not.operand(), input);
          case IsNull(ColumnReference reference) ->
              input.getColumn(reference.column()).nullFraction();
          case InList in -> in.candidates().size() * estimateEquality(in.operand(), input);
          case ArrayAny any -> ARRAY_LENGTH * estimateEquality(any.operand(), input);
          case Comparison comparison ->
              switch (comparison.operator()) {
                case EQUAL, NOT_DISTINCT -> estimateEquality(comparison.left(), input);
                case NOT_EQUAL, DISTINCT ->
                    1 - Math.min(0.5, estimateEquality(comparison.left(), input));
                default -> estimateRange(comparison, input);
              };
          default -> OPAQUE;
        };
    return Math.clamp(fraction, 0, 1);
  }

  /** Assumes independence, except that two known bounds of one column delimit an interval. */
  static double estimateConjunction(List<Expression> conjuncts, Estimate input) {
    double fraction = 1;
    Map<Expression, Double> intervals = new LinkedHashMap<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Comparison comparison
          && isRange(comparison)
          && !Double.isNaN(interpolateBound(comparison, input))) {
        intervals.merge(
            comparison.left(),
            estimateRange(comparison, input),
            (first, second) -> Math.max(first + second - 1, first * second / 100));
      } else {
        fraction *= estimateFraction(conjunct, input);
      }
    }
    return intervals.values().stream().reduce(fraction, (first, second) -> first * second);
  }

  private static boolean isRange(Comparison comparison) {
    return comparison.operator().getCommutator() != comparison.operator();
  }

  private static double estimateEquality(Expression operand, Estimate input) {
    double distinctCount = input.getDistinctCount(operand);
    return 1
        / (distinctCount > 0
            ? distinctCount
            : Math.min(DEFAULT_DISTINCT_COUNT, Math.sqrt(input.rowCount()) + 1));
  }

  private static double estimateRange(Comparison comparison, Estimate input) {
    double fractionBelow = interpolateBound(comparison, input);
    if (Double.isNaN(fractionBelow)) {
      boolean isStored =
          comparison.left() instanceof ColumnReference(Column column)
              && input.columns().containsKey(column);
      return isStored ? RANGE : OPAQUE;
    }
    boolean isUpperBound =
        comparison.operator() == ComparisonOperator.LESS
            || comparison.operator() == ComparisonOperator.LESS_OR_EQUAL;
    // The floor covers the bound itself, and rows that arrived after the statistics were taken.
    return Math.max(
        isUpperBound ? fractionBelow : 1 - fractionBelow,
        estimateEquality(comparison.left(), input));
  }

  /** Returns where a constant lies between its column's minimum and maximum, or NaN. */
  private static double interpolateBound(Comparison comparison, Estimate input) {
    if (comparison.left() instanceof ColumnReference(Column column)
        && comparison.right() instanceof Constant(_, Number bound)
        && input.getColumn(column)
            instanceof ColumnEstimate(_, _, Number minimum, Number maximum)) {
      double low = convertToDouble(minimum, column.type());
      return Math.clamp(
          (convertToDouble(bound, column.type()) - low)
              / (convertToDouble(maximum, column.type()) - low),
          0,
          1);
    }
    return Double.NaN;
  }

  private static double convertToDouble(Number scalar, DataType type) {
    boolean isEncoded = type.kind() == TypeKind.REAL || type.kind() == TypeKind.DOUBLE;
    return isEncoded ? Values.decodeDouble(scalar.longValue()) : scalar.doubleValue();
  }
}
