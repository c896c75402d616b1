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
import io.lepanto.sql.plan.Expressions;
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
    PlanNode branches = AggregateBranches.splitAggregate(context, aggregate);
    if (branches != null) {
      return branches;
    }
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
   * Makes one numbered copy of each row for each list of distinct arguments, and one for the other
   * calls. The lists share their columns, so a copy is as wide as the longest list, and one
   * grouping removes the duplicates of all.
   */
  private PlanNode splitWithCopies(
      List<AggregateCall> distinctCalls,
      List<AggregateCall> plainCalls,
      List<List<Column>> distinctInputs) {
    List<Column> groupColumns = context.copyColumns(aggregate.groupColumns());
    results.putAll(Plans.createRenaming(aggregate.groupColumns(), groupColumns));
    List<Column> sharedColumns = new ArrayList<>();
    List<RowCopy> copies = new ArrayList<>();
    for (List<Column> inputs : distinctInputs) {
      copies.add(new RowCopy(inputs, assignSharedColumns(inputs, sharedColumns)));
    }
    Column copyNumber = context.createColumn("copy_number", DataType.BIGINT);
    List<Column> innerKeys = new ArrayList<>(groupColumns);
    innerKeys.add(copyNumber);
    innerKeys.addAll(sharedColumns);
    List<Column> columns = new ArrayList<>(innerKeys);
    Map<Column, Expression> filters = new LinkedHashMap<>();
    for (AggregateCall call : distinctCalls) {
      int number = distinctInputs.indexOf(call.listInputs());
      AggregateCall redirected = copies.get(number).redirectCall(call);
      Expression condition = Expressions.createBigintEquality(copyNumber, number);
      if (redirected.filter() != null) {
        condition =
            new Expression.And(List.of(condition, new ColumnReference(redirected.filter())));
      }
      Column filter = context.createColumn("is_input", DataType.BOOLEAN);
      filters.put(filter, condition);
      outerCalls.add(redirected.withFilter(filter));
    }
    Column isPlainCopy = context.createColumn("is_plain_copy", DataType.BOOLEAN);
    if (!plainCalls.isEmpty()) {
      List<Column> inputs =
          plainCalls.stream().flatMap(call -> call.listInputs().stream()).distinct().toList();
      RowCopy copy = new RowCopy(inputs, context.copyColumns(inputs));
      copies.add(copy);
      columns.addAll(copy.columns());
      columns.add(isPlainCopy);
      innerKeys.add(isPlainCopy);
      plainCalls.forEach(
          call ->
              addTwoLevelCall(
                  copy.redirectCall(call).withDefaultFilter(isPlainCopy),
                  "any_value",
                  isPlainCopy));
    }

    List<List<Expression>> projections = new ArrayList<>();
    for (RowCopy copy : copies) {
      Map<Column, Expression> values = Plans.createRenaming(groupColumns, aggregate.groupColumns());
      values.putAll(Plans.createRenaming(copy.columns(), copy.inputs()));
      long number = projections.size();
      values.put(copyNumber, new Constant(DataType.BIGINT, number));
      if (number == distinctInputs.size()) {
        values.put(isPlainCopy, Constant.TRUE);
      }
      projections.add(
          columns.stream()
              .map(column -> values.getOrDefault(column, new Constant(column.type(), null)))
              .toList());
    }
    PlanNode expanded =
        new Expand(aggregate.input(), List.copyOf(columns), List.copyOf(projections));
    PlanNode firstLevel = new Aggregate(expanded, List.copyOf(innerKeys), List.copyOf(innerCalls));
    return buildSecondLevel(Plans.appendColumns(firstLevel, filters), groupColumns);
  }

  /**
   * Returns a different one of {@code sharedColumns} for each input, and adds any that is missing.
   */
  private List<Column> assignSharedColumns(List<Column> inputs, List<Column> sharedColumns) {
    List<Column> assigned = new ArrayList<>();
    for (Column input : inputs) {
      Column column =
          sharedColumns.stream()
              .filter(shared -> shared.type().equals(input.type()) && !assigned.contains(shared))
              .findFirst()
              .orElseGet(() -> context.createColumn("distinct_value", input.type()));
      assigned.add(column);
      if (!sharedColumns.contains(column)) {
        sharedColumns.add(column);
      }
    }
    return assigned;
  }

  /** One copy of a row, which has {@code inputs} in {@code columns}. */
  private record RowCopy(List<Column> inputs, List<Column> columns) {
    AggregateCall redirectCall(AggregateCall call) {
      return call.withDistinct(false).mapInputs(column -> columns.get(inputs.indexOf(column)));
    }
  }
}
