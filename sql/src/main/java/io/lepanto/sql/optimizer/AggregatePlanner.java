package io.lepanto.sql.optimizer;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.Cast;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.Expand;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Simplifies aggregations, and splits those with DISTINCT calls into two levels. The first groups
 * by (group, value), so that a large group is spread over all nodes and its values can spill.
 */
final class AggregatePlanner {
  /** Aggregates whose result does not depend on duplicates, and which also merge their results. */
  private static final Set<String> IDEMPOTENT_FUNCTIONS =
      Set.of("min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or");

  private final PlanningContext context;
  private final Aggregate aggregate;
  private final List<AggregateCall> innerCalls = new ArrayList<>();
  private final List<AggregateCall> outerCalls = new ArrayList<>();

  /** The original outputs that the second level does not yield directly. */
  private final Map<Column, Expression> results = new LinkedHashMap<>();

  private AggregatePlanner(PlanningContext context, Aggregate aggregate) {
    this.context = context;
    this.aggregate = aggregate;
  }

  static PlanNode planAggregate(PlanningContext context, Aggregate original) {
    PlanNode input = original.input();
    if (original.aggregates().isEmpty()
        && !original.groupColumns().isEmpty()
        && PlanProperties.isUnique(original.groupColumns(), input)) {
      return Plans.selectColumns(input, original.groupColumns());
    }
    // Each distinct call is computed once; its key is the call with a placeholder as its output.
    Map<AggregateCall, AggregateCall> calls = new LinkedHashMap<>();
    Map<Column, Expression> results = new LinkedHashMap<>();
    Function<AggregateCall, Expression> addCall =
        call -> {
          AggregateCall simple = simplifyCall(context, original, call);
          AggregateCall key = simple.withOutput(new Column(-1, "", simple.output().type()));
          return new ColumnReference(calls.computeIfAbsent(key, _ -> simple).output());
        };
    for (AggregateCall call : original.aggregates()) {
      Expression result =
          isExactAverage(call) ? splitAverage(context, call, addCall) : addCall.apply(call);
      if (!result.equals(new ColumnReference(call.output()))) {
        results.put(call.output(), result);
      }
    }
    Aggregate aggregate =
        new Aggregate(input, original.groupColumns(), List.copyOf(calls.values()));
    PlanNode planned =
        calls.values().stream().anyMatch(AggregateCall::isDistinct)
            ? new AggregatePlanner(context, aggregate).splitLevels()
            : aggregate;
    return Plans.selectColumns(Plans.appendColumns(planned, results), original.getOutputs());
  }

  private static boolean isExactAverage(AggregateCall call) {
    return call.function().name().equals("avg")
        && PlanProperties.EXACT_KINDS.contains(call.arguments().getFirst().type().kind());
  }

  /** A sum and a count can be shared with other calls, and merged. Without rows the sum is NULL. */
  private static Expression splitAverage(
      PlanningContext context, AggregateCall call, Function<AggregateCall, Expression> addCall) {
    List<Expression> operands = new ArrayList<>();
    for (String name : List.of("sum", "count")) {
      Expression part =
          addCall.apply(
              context
                  .createAggregate(name, call.arguments(), call.filter())
                  .withDistinct(call.isDistinct()));
      operands.add(
          part.type().kind() == TypeKind.NUMERIC ? part : new Cast(part, DataType.NUMERIC, false));
    }
    return new Call(
        context.getFunction("/", List.of(DataType.NUMERIC, DataType.NUMERIC)),
        List.copyOf(operands),
        call.output().type());
  }

  private static AggregateCall simplifyCall(
      PlanningContext context, Aggregate aggregate, AggregateCall call) {
    String name = call.function().name();
    boolean isDistinct =
        call.isDistinct()
            && !IDEMPOTENT_FUNCTIONS.contains(name)
            && !PlanProperties.isUnique(
                Plans.concatenate(aggregate.groupColumns(), call.arguments()), aggregate.input());
    if (!isDistinct
        && name.equals("count")
        && call.arguments().stream()
            .allMatch(column -> PlanProperties.isNeverNull(column, aggregate.input()))) {
      return context.createAggregate("count", List.of(), call.filter()).withOutput(call.output());
    }
    return call.withDistinct(isDistinct);
  }

  /** Returns the aggregate that merges results of a call that {@link #isMergeable}. */
  static String getMergeFunction(AggregateCall call) {
    String name = call.function().name();
    // Unlike sum(bigint), $sum yields a bigint.
    return call.output().type().equals(DataType.BIGINT)
            && (name.equals("count") || name.equals("sum"))
        ? "$sum"
        : name;
  }

  static boolean isMergeable(AggregateCall call) {
    String name = call.function().name();
    return IDEMPOTENT_FUNCTIONS.contains(name)
        || name.equals("count")
        || name.equals("sum")
        || name.equals("bit_xor");
  }

  private PlanNode splitLevels() {
    List<AggregateCall> distinctCalls =
        Plans.selectMatching(aggregate.aggregates(), AggregateCall::isDistinct);
    List<AggregateCall> plainCalls =
        Plans.selectMatching(aggregate.aggregates(), call -> !call.isDistinct());
    List<List<Column>> distinctInputs =
        distinctCalls.stream().map(AggregateCall::listInputs).distinct().toList();
    if (distinctInputs.size() > 1 || !plainCalls.stream().allMatch(AggregatePlanner::isMergeable)) {
      return splitWithCopies(distinctCalls, plainCalls, distinctInputs);
    }
    distinctCalls.forEach(call -> outerCalls.add(call.withDistinct(false)));
    plainCalls.forEach(call -> addTwoLevelCall(call, getMergeFunction(call), null));
    List<Column> innerKeys =
        Plans.concatenate(aggregate.groupColumns(), distinctInputs.getFirst()).stream()
            .distinct()
            .toList();
    return buildSecondLevel(
        new Aggregate(aggregate.input(), innerKeys, List.copyOf(innerCalls)),
        aggregate.groupColumns());
  }

  private void addTwoLevelCall(
      AggregateCall call, String mergeFunction, @Nullable Column mergeFilter) {
    Column partial = context.copyColumn(call.output());
    innerCalls.add(call.withOutput(partial));
    outerCalls.add(context.createAggregate(mergeFunction, List.of(partial), mergeFilter));
    Expression merged = new ColumnReference(outerCalls.getLast().output());
    results.put(call.output(), Plans.restoreEmptyResult(call, merged));
  }

  private PlanNode buildSecondLevel(PlanNode firstLevel, List<Column> groupColumns) {
    return Plans.appendColumns(
        new Aggregate(firstLevel, groupColumns, List.copyOf(outerCalls)), results);
  }

  /**
   * Makes one copy of each row for each list of distinct arguments, and one for the other calls. A
   * copy has NULL in the columns of the others, so one grouping removes the duplicates of all
   * lists.
   */
  private PlanNode splitWithCopies(
      List<AggregateCall> distinctCalls,
      List<AggregateCall> plainCalls,
      List<List<Column>> distinctInputs) {
    List<Column> groupColumns = context.copyColumns(aggregate.groupColumns());
    results.putAll(Plans.createRenaming(aggregate.groupColumns(), groupColumns));
    List<RowCopy> copies = new ArrayList<>(distinctInputs.stream().map(this::createCopy).toList());
    List<Column> innerKeys = new ArrayList<>(groupColumns);
    copies.forEach(copy -> innerKeys.addAll(copy.getDefinitions().keySet()));
    for (AggregateCall call : distinctCalls) {
      outerCalls.add(copies.get(distinctInputs.indexOf(call.listInputs())).redirectCall(call));
    }
    if (!plainCalls.isEmpty()) {
      RowCopy copy =
          createCopy(
              plainCalls.stream().flatMap(call -> call.listInputs().stream()).distinct().toList());
      copies.add(copy);
      innerKeys.add(copy.isPresent());
      plainCalls.forEach(
          call -> addTwoLevelCall(copy.redirectCall(call), "any_value", copy.isPresent()));
    }
    List<Column> columns = new ArrayList<>(groupColumns);
    copies.forEach(copy -> columns.addAll(copy.getDefinitions().keySet()));
    List<List<Expression>> projections = new ArrayList<>();
    for (RowCopy copy : copies) {
      Map<Column, Expression> values = Plans.createRenaming(groupColumns, aggregate.groupColumns());
      values.putAll(copy.getDefinitions());
      projections.add(
          columns.stream()
              .map(column -> values.getOrDefault(column, new Constant(column.type(), null)))
              .toList());
    }
    PlanNode expanded =
        new Expand(aggregate.input(), List.copyOf(columns), List.copyOf(projections));
    return buildSecondLevel(
        new Aggregate(expanded, List.copyOf(innerKeys), List.copyOf(innerCalls)), groupColumns);
  }

  private RowCopy createCopy(List<Column> inputs) {
    return new RowCopy(
        inputs, context.copyColumns(inputs), context.createColumn("is_copy", DataType.BOOLEAN));
  }

  /** One copy of a row: it has {@code inputs} in {@code columns}, and true in {@code isPresent}. */
  private record RowCopy(List<Column> inputs, List<Column> columns, Column isPresent) {
    Map<Column, Expression> getDefinitions() {
      Map<Column, Expression> definitions = Plans.createRenaming(columns, inputs);
      definitions.put(isPresent, Constant.TRUE);
      return definitions;
    }

    AggregateCall redirectCall(AggregateCall call) {
      return call.withDistinct(false)
          .mapInputs(column -> columns.get(inputs.indexOf(column)))
          .withDefaultFilter(isPresent);
    }
  }
}
