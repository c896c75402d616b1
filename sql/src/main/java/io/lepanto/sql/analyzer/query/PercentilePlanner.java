package io.lepanto.sql.analyzer.query;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Representation;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Ordering;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.analyzer.scope.QueryLevel;
import io.lepanto.sql.analyzer.scope.QueryLevel.DistinctValueUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.FractionUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.PercentileUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.ValueStatistic;
import io.lepanto.sql.analyzer.scope.QueryLevel.ValueStatisticUse;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Plans the second level of an aggregation with percentiles or modes. The first has counted each
 * distinct value of each group, and has computed the other aggregates in a row without a value.
 * Windows rank those rows, so equal values are sorted once and no group is held in memory.
 */
final class PercentilePlanner {
  private final AnalysisContext context;
  private final QueryLevel level;
  private final Map<Column, DistinctValueUse> values;
  private final Map<Column, Column> frequenciesByValue = new LinkedHashMap<>();

  /** For each value that is quantized, the column that has it before. */
  private final Map<Column, Column> exactValues = new LinkedHashMap<>();

  PercentilePlanner(AnalysisContext context, QueryLevel level) {
    this.context = context;
    this.level = level;
    values = level.getUses(DistinctValueUse.class);
    values
        .keySet()
        .forEach(
            value ->
                frequenciesByValue.put(value, context.createColumn("frequency", DataType.BIGINT)));
    level
        .getUses(ValueStatisticUse.class)
        .forEach(
            (output, use) -> {
              if (use.statistic() == ValueStatistic.FREQUENCY) {
                frequenciesByValue.put(use.value(), output);
              }
            });
    values.keySet().stream()
        .filter(this::allowsQuantization)
        .forEach(
            value -> exactValues.put(value, context.createColumn("exact_value", value.type())));
  }

  private boolean allowsQuantization(Column value) {
    List<Expression> fractions = listFractions(value);
    return value.type().getRepresentation() != Representation.BYTES
        && fractions.size() <= WindowCall.MAX_FRACTION_COUNT
        && fractions.stream().noneMatch(Expressions::hasSubquery)
        && !level
            .getUses(ValueStatisticUse.class)
            .containsValue(new ValueStatisticUse(value, ValueStatistic.MODE));
  }

  private List<Expression> listFractions(Column value) {
    return level.getUses(FractionUse.class).values().stream()
        .filter(use -> use.value().equals(value))
        .map(FractionUse::fraction)
        .toList();
  }

  /** Returns the columns from which {@link #quantizeValues} derives {@link #listValueColumns}. */
  List<Column> listExactColumns() {
    return values.keySet().stream().map(value -> exactValues.getOrDefault(value, value)).toList();
  }

  /** Lets the executor merge the values that are far from every percentile of their group. */
  PlanNode quantizeValues(PlanNode input, List<Column> keys) {
    PlanNode plan = input;
    for (Map.Entry<Column, Column> entry : exactValues.entrySet()) {
      List<Expression> arguments = new ArrayList<>(listFractions(entry.getKey()));
      arguments.addFirst(new Expression.ColumnReference(entry.getValue()));
      WindowUse call =
          WindowPlanner.createPartitionCall(
              context,
              WindowCall.QUANTIZE_FUNCTION,
              arguments,
              new WindowUse.Definition(Expressions.createReferences(keys), List.of()));
      plan = WindowPlanner.addWindows(context, plan, Map.of(entry.getKey(), call));
    }
    return plan;
  }

  /** Returns the further group columns of the first level. */
  List<Column> listValueColumns() {
    return List.copyOf(values.keySet());
  }

  /** Returns the definitions of {@link #listValueColumns} over the input rows. */
  List<Expression> listValueExpressions() {
    return values.values().stream().map(use -> use.key().expression()).toList();
  }

  /** Returns the further calls of the first level. */
  List<AggregateCall> listFrequencyCalls() {
    return frequenciesByValue.entrySet().stream()
        .map(entry -> createCall(entry.getValue(), "count", entry.getKey(), null))
        .toList();
  }

  /**
   * Groups {@code firstLevel} by {@code keys}. The values of {@code otherResults} are its other
   * aggregates, and the keys their outputs.
   */
  PlanNode buildSecondLevel(
      PlanNode firstLevel, List<Column> keys, Map<Column, Column> otherResults) {
    Map<Column, WindowUse> windows = new LinkedHashMap<>();
    level
        .getUses(ValueStatisticUse.class)
        .forEach(
            (output, use) -> {
              if (use.statistic() != ValueStatistic.FREQUENCY) {
                windows.put(output, createWindowCall(use, Expressions.createReferences(keys)));
              }
            });
    ProjectionBuilder projection =
        new ProjectionBuilder(context, WindowPlanner.addWindows(context, firstLevel, windows));
    List<AggregateCall> calls = new ArrayList<>();
    level
        .getUses(PercentileUse.class)
        .forEach(
            (output, use) ->
                calls.add(
                    createCall(
                        output,
                        "any_value",
                        projection.addColumn(use.result(), "argument"),
                        projection.addOptionalColumn(use.filter(), "filter"))));
    Expression lacksValue =
        Expressions.combineOperands(
            true,
            Expressions.createReferences(values.keySet()).stream()
                .<Expression>map(Expression.IsNull::new)
                .toList());
    otherResults.forEach(
        (output, result) ->
            calls.add(
                createCall(
                    output, "any_value", result, projection.addColumn(lacksValue, "lacks_value"))));
    return new PlanNode.Aggregate(projection.buildPlan(), keys, List.copyOf(calls));
  }

  private WindowUse createWindowCall(ValueStatisticUse use, List<Expression> keys) {
    Expression value = new Expression.ColumnReference(use.value());
    Expression frequency =
        new Expression.ColumnReference(Objects.requireNonNull(frequenciesByValue.get(use.value())));
    Ordering order =
        Objects.requireNonNull(values.get(use.value())).key().mapExpression(_ -> value);
    if (use.statistic() == ValueStatistic.MODE) {
      return WindowPlanner.createPartitionCall(
          context,
          "first_value",
          List.of(value),
          new WindowUse.Definition(keys, List.of(new Ordering(frequency, true, false), order)));
    }
    WindowUse total =
        WindowPlanner.createPartitionCall(
            context, "$sum0", List.of(frequency), new WindowUse.Definition(keys, List.of(order)));
    return use.statistic() == ValueStatistic.TOTAL
        ? total
        : new WindowUse(
            total.function(),
            total.arguments(),
            null,
            total.window(),
            total.unit(),
            total.start(),
            new WindowUse.Bound(WindowCall.BoundKind.CURRENT_ROW, null));
  }

  private AggregateCall createCall(
      Column output, String functionName, Column argument, @Nullable Column filter) {
    return new AggregateCall(
        output,
        context
            .getOverloads()
            .resolveOverload(functionName, List.of(argument.type()), AnalysisErrors.NO_POSITION)
            .signature(),
        List.of(argument),
        false,
        filter,
        List.of());
  }
}
