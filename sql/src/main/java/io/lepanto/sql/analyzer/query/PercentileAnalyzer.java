package io.lepanto.sql.analyzer.query;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Values;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Ordering;
import io.lepanto.sql.analyzer.scope.QueryLevel;
import io.lepanto.sql.analyzer.scope.QueryLevel.DistinctValueUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.FractionUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.Origin;
import io.lepanto.sql.analyzer.scope.QueryLevel.PercentileUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.ValueStatistic;
import io.lepanto.sql.analyzer.scope.QueryLevel.ValueStatisticUse;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.scope.Trees;
import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.ast.SortItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.FunctionCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Cast;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.Or;
import io.lepanto.sql.plan.Expressions;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Lowers {@code percentile_cont}, {@code percentile_disc} and {@code mode}. Each picks among the
 * ranked distinct values of a group, which {@link PercentilePlanner} provides.
 */
final class PercentileAnalyzer {
  private final AnalysisContext context;
  private final ExpressionAnalyzer expressions;
  private final FunctionAnalyzer functions;

  PercentileAnalyzer(Scope scope, ExpressionAnalyzer expressions, FunctionAnalyzer functions) {
    context = scope.getContext();
    this.expressions = expressions;
    this.functions = functions;
  }

  Expression analyzeCall(FunctionCall call) {
    boolean isContinuous = call.name().equals("percentile_cont");
    int position = call.position();
    boolean isMode = call.name().equals("mode");
    if (!(isContinuous || isMode || call.name().equals("percentile_disc"))
        || call.arguments().size() != (isMode ? 0 : 1)
        || call.orderBy().size() != 1
        || call.window() != null) {
      throw AnalysisErrors.createUnsupported(
          "WITHIN GROUP in anything but a percentile or the mode of one column", position);
    }
    SortItem item = call.orderBy().getFirst();
    Expression fraction = isMode ? null : analyzeFraction(call.arguments().getFirst());
    Expression value =
        isContinuous
            ? analyzeNumber(item.expression())
            : expressions.analyzeValue(item.expression());
    Expression filter = functions.analyzeFilter(call);
    if (filter != null) {
      value = Expressions.createOptional(filter, value);
    }
    if (Trees.isVolatile(value)) {
      throw AnalysisErrors.createUnsupported(
          "a volatile function as the operand of " + call.name(), position);
    }
    Group group =
        new Group(
            functions.findOwningLevel(List.of(value), "aggregate functions", position),
            new Ordering(value, item.isDescending(), false),
            position);
    if (fraction == null) {
      return group.selectMode();
    }
    group.addFraction(
        item.isDescending() ? group.createCall("-", createDouble(1), fraction) : fraction);
    return isContinuous ? interpolateValues(group, fraction) : selectFirstCovering(group, fraction);
  }

  private Expression analyzeNumber(ValueExpression expression) {
    Operand operand = expressions.analyzeOperand(expression);
    if (!TypeRules.canCast(operand.getType(), DataType.DOUBLE, TypeRules.CastContext.IMPLICIT)) {
      throw AnalysisErrors.createUnsupported(
          "a percentile argument of type " + operand.getType(), operand.position());
    }
    return context.getCoercer().coerce(operand, DataType.DOUBLE);
  }

  private Expression analyzeFraction(ValueExpression expression) {
    Expression fraction = analyzeNumber(expression);
    int position = expression.position();
    if (!Trees.isSelfContained(fraction) || Trees.isVolatile(fraction)) {
      throw AnalysisErrors.createUnsupported(
          "a percentile that is not a constant or a parameter", position);
    }
    Expression isInvalid =
        new Or(
            List.of(
                new Comparison(ComparisonOperator.LESS, fraction, createDouble(0)),
                new Comparison(ComparisonOperator.GREATER, fraction, createDouble(1))));
    Expression failure =
        functions.createFailure(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "percentile value is not between 0 and 1");
    return Expressions.createOptional(
        Expressions.createChoice(isInvalid, failure, Constant.TRUE), fraction);
  }

  private static Expression createDouble(double value) {
    return new Constant(DataType.DOUBLE, Values.encodeDouble(value));
  }

  private Expression selectFirstCovering(Group group, Expression fraction) {
    Expression rank = group.createCall("*", fraction, group.createCount(ValueStatistic.TOTAL));
    // The addend changes only a rank of 0, which means the first value.
    return group.selectValue(group.createCall("+", rank, createDouble(Double.MIN_NORMAL)));
  }

  private Expression interpolateValues(Group group, Expression fraction) {
    Expression offset =
        group.createCall(
            "*",
            fraction,
            group.createCall("-", group.createCount(ValueStatistic.TOTAL), createDouble(1)));
    Expression wholeOffset = group.createCall("floor", offset);
    Expression first = group.selectValue(group.createCall("+", wholeOffset, createDouble(1)));
    Expression second =
        group.selectValue(group.createCall("+", group.createCall("ceil", offset), createDouble(1)));
    Expression weight = group.addAggregate(group.createCall("-", offset, wholeOffset), null);
    Expression blend =
        group.createCall(
            "+", first, group.createCall("*", weight, group.createCall("-", second, first)));
    return Expressions.createChoice(
        new Comparison(ComparisonOperator.EQUAL, first, second), first, blend);
  }

  /** Builds expressions over the distinct values of a group, which are ordered by {@code key}. */
  private final class Group {
    private final QueryLevel level;
    private final Expression.ColumnReference value;
    private final int position;

    Group(QueryLevel level, Ordering key, int position) {
      this.level = level;
      this.position = position;
      value =
          level.addUse(
              new DistinctValueUse(key),
              Origin.INPUT,
              context.createColumn("value", key.expression().type()),
              false,
              position);
    }

    Expression createCall(String name, Expression... arguments) {
      return functions.createCall(name, List.of(arguments), position);
    }

    Expression createCount(ValueStatistic statistic) {
      return new Cast(addStatistic(statistic, DataType.BIGINT), DataType.DOUBLE, false);
    }

    void addFraction(Expression fraction) {
      Column column = context.createColumn("fraction", DataType.DOUBLE);
      level.addUse(
          new FractionUse(value.column(), fraction), Origin.INPUT, column, false, position);
    }

    Expression selectMode() {
      return addAggregate(addStatistic(ValueStatistic.MODE, value.type()), null);
    }

    Expression selectValue(Expression rank) {
      Expression lastRank = createCount(ValueStatistic.LAST_RANK);
      return addAggregate(
          value,
          new Expression.And(
              List.of(
                  new Comparison(ComparisonOperator.GREATER_OR_EQUAL, lastRank, rank),
                  new Comparison(
                      ComparisonOperator.LESS,
                      createCall("-", lastRank, createCount(ValueStatistic.FREQUENCY)),
                      rank))));
    }

    Expression addAggregate(Expression result, @Nullable Expression filter) {
      return level.addUse(
          new PercentileUse(result, filter),
          Origin.AGGREGATE,
          context.createColumn("percentile", result.type()),
          false,
          position);
    }

    private Expression addStatistic(ValueStatistic statistic, DataType type) {
      Column column = context.createColumn(statistic.name().toLowerCase(Locale.ROOT), type);
      return level.addUse(
          new ValueStatisticUse(value.column(), statistic), Origin.INPUT, column, false, position);
    }
  }
}
