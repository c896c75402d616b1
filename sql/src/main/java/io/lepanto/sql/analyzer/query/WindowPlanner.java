package io.lepanto.sql.analyzer.query;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.parser.SyntaxLimits;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.SortKey;
import io.lepanto.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Builds the plan nodes for window functions. */
public final class WindowPlanner {
  private WindowPlanner() {}

  /**
   * Returns {@code uses} with {@code operandMapper} applied to their arguments and filters, and
   * {@code mapper} to their keys and bounds.
   */
  static Map<Column, WindowUse> mapUses(
      Map<Column, WindowUse> uses,
      UnaryOperator<Expression> operandMapper,
      UnaryOperator<Expression> mapper) {
    UnaryOperator<WindowUse.Bound> boundMapper =
        bound ->
            bound.operand() == null
                ? bound
                : new WindowUse.Bound(bound.kind(), mapper.apply(bound.operand()));
    Map<Column, WindowUse> mapped = new LinkedHashMap<>();
    uses.forEach(
        (output, use) ->
            mapped.put(
                output,
                new WindowUse(
                    use.function(),
                    use.arguments().stream().map(operandMapper).toList(),
                    use.filter() == null ? null : operandMapper.apply(use.filter()),
                    new WindowUse.Definition(
                        use.window().partitionBy().stream().map(mapper).toList(),
                        use.window().orderBy().stream()
                            .map(key -> key.mapExpression(mapper))
                            .toList()),
                    use.unit(),
                    boundMapper.apply(use.start()),
                    boundMapper.apply(use.end()))));
    return mapped;
  }

  /** Adds one window node for each distinct definition. Each key of {@code uses} is an output. */
  static PlanNode addWindows(AnalysisContext context, PlanNode input, Map<Column, WindowUse> uses) {
    if (uses.isEmpty()) {
      return input;
    }
    ProjectionBuilder projection = new ProjectionBuilder(context, input);
    AggregateFilters filters = new AggregateFilters(projection, uses, WindowUse::filter);
    Map<WindowKeys, List<WindowCall>> callsByKeys = new LinkedHashMap<>();
    uses.forEach(
        (output, use) -> {
          WindowKeys keys =
              new WindowKeys(
                  projection.addColumns(use.window().partitionBy(), "partition_key").stream()
                      .distinct()
                      .toList(),
                  projection.addSortKeys(use.window().orderBy()));
          callsByKeys
              .computeIfAbsent(keys, _ -> new ArrayList<>())
              .add(createCall(projection, output, use, filters));
        });
    PlanNode plan = projection.buildPlan();
    if (callsByKeys.size() > SyntaxLimits.MAX_DEPTH) {
      throw SyntaxLimits.createDepthError();
    }
    for (Map.Entry<WindowKeys, List<WindowCall>> entry : callsByKeys.entrySet()) {
      WindowKeys keys = entry.getKey();
      plan =
          new PlanNode.Window(
              plan, keys.partitionBy(), keys.orderBy(), List.copyOf(entry.getValue()));
    }
    return plan;
  }

  private record WindowKeys(List<Column> partitionBy, List<SortKey> orderBy) {}

  private static WindowCall createCall(
      ProjectionBuilder projection, Column output, WindowUse use, AggregateFilters filters) {
    Function<WindowUse.Bound, WindowCall.Bound> projectBound =
        bound ->
            new WindowCall.Bound(
                bound.kind(), projection.addOptionalColumn(bound.operand(), "bound"));
    return new WindowCall(
        output,
        use.function(),
        projection.addColumns(filters.guardOperands(output, use.arguments()), "argument"),
        filters.findFilter(output),
        new WindowCall.Frame(
            use.unit(), projectBound.apply(use.start()), projectBound.apply(use.end())));
  }

  /** Keeps the first row of each partition of {@code window}. */
  public static PlanNode keepFirstRows(
      AnalysisContext context, PlanNode input, WindowUse.Definition window) {
    PlanNode numbered = addCounter(context, input, "row_number", window);
    return new PlanNode.Filter(
        numbered, Expressions.createBigintEquality(numbered.getOutputs().getLast(), 1));
  }

  /**
   * Appends a bigint column, as the last output, that holds the result over whole partitions of
   * {@code functionName}, a function without arguments such as row_number or count.
   */
  public static PlanNode addCounter(
      AnalysisContext context, PlanNode input, String functionName, WindowUse.Definition window) {
    WindowUse use = createPartitionCall(context, functionName, List.of(), window);
    return addWindows(
        context, input, Map.of(context.createColumn(functionName, DataType.BIGINT), use));
  }

  /** Returns a call whose frame is the whole partition, and whose arguments need no cast. */
  static WindowUse createPartitionCall(
      AnalysisContext context,
      String functionName,
      List<Expression> arguments,
      WindowUse.Definition window) {
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    return new WindowUse(
        context
            .getOverloads()
            .resolveOverload(functionName, types, AnalysisErrors.NO_POSITION)
            .signature(),
        arguments,
        null,
        window,
        WindowCall.FrameUnit.ROWS,
        new WindowUse.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
        new WindowUse.Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, null));
  }
}
