package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Ordering;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.analyzer.scope.QueryLevel.AggregateUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.GroupModeUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.GroupPositionUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.GroupingUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.Origin;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.scope.Trees;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Case;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.When;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the aggregation of one SELECT. First {@link #rewriteExpression} validates everything that
 * is evaluated after grouping and redirects it to the group columns; then {@link #buildPlan} runs.
 */
final class GroupingPlanner {
  private final Scope scope;
  private final AnalysisContext context;
  private final List<Set<Expression>> sets;
  private final Map<Column, GroupingUse> groupingCalls;
  private ProjectionBuilder projection;

  /** The column that holds each key before the aggregation. */
  private final Map<Expression, Column> keyInputs = new LinkedHashMap<>();

  /** The column that holds each key afterwards, which is NULL in the sets that lack the key. */
  private final Map<Expression, Column> keyOutputs = new LinkedHashMap<>();

  /** Columns that are not in GROUP BY, but that a primary key in every set determines. */
  private final Set<Expression> dependentKeys = new HashSet<>();

  private final Column setIndex;

  GroupingPlanner(Scope scope, PlanNode input, List<Set<Expression>> sets) {
    this.scope = scope;
    this.sets = sets;
    context = scope.getContext();
    groupingCalls = scope.level().getUses(GroupingUse.class);
    projection = new ProjectionBuilder(context, input);
    setIndex = context.createColumn("grouping_set", DataType.BIGINT);
    sets.forEach(set -> set.forEach(this::addKey));
  }

  private Column addKey(Expression key) {
    return keyOutputs.computeIfAbsent(
        key,
        _ -> {
          Column input = projection.addColumn(key, "group_key");
          keyInputs.put(key, input);
          return sets.size() == 1 ? input : context.createColumn(input.name(), input.type());
        });
  }

  /** Returns the equivalent of {@code expression} over the output of the aggregation. */
  Expression rewriteExpression(Expression expression) {
    Column key = keyOutputs.get(expression);
    return key != null
        ? new ColumnReference(key)
        : Trees.replaceNodes(expression, this::findReplacement);
  }

  private @Nullable Expression findReplacement(Expression expression) {
    Column key = expression instanceof Constant ? null : keyOutputs.get(expression);
    if (key != null) {
      return new ColumnReference(key);
    }
    if (!(expression instanceof ColumnReference(Column column))) {
      return null;
    }
    GroupingUse groupingCall = groupingCalls.get(column);
    if (groupingCall != null) {
      return createGroupingMask(groupingCall);
    }
    if (scope.level().getOrigin(column) != Origin.INPUT) {
      return expression;
    }
    if (!isDeterminedByPrimaryKey(column)) {
      throw createError(
          SqlState.GROUPING_ERROR,
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
              .formatted(scope.describeColumn(column)),
          scope.level().getPosition(expression));
    }
    dependentKeys.add(expression);
    return new ColumnReference(addKey(expression));
  }

  private boolean isDeterminedByPrimaryKey(Column column) {
    for (PlanNode.Scan scan : scope.level().getScans()) {
      if (scan.columns().contains(column)) {
        List<Expression> primaryKey =
            Expressions.selectReferences(scan.columns(), scan.table().schema().keyColumns());
        return sets.stream().allMatch(set -> set.containsAll(primaryKey));
      }
    }
    return false;
  }

  /** Returns the value of GROUPING: one bit for each argument that the row's set lacks. */
  private Expression createGroupingMask(GroupingUse call) {
    for (Expression argument : call.arguments()) {
      if (!keyOutputs.containsKey(argument) || dependentKeys.contains(argument)) {
        throw createError(
            SqlState.GROUPING_ERROR,
            "arguments to GROUPING must be grouping expressions of the associated query level",
            scope.level().getPosition(argument));
      }
    }
    context.countNodes(sets.size());
    List<When> branches = new ArrayList<>();
    for (int index = 0; index < sets.size(); index++) {
      long mask = 0;
      for (Expression argument : call.arguments()) {
        mask = mask << 1 | (sets.get(index).contains(argument) ? 0 : 1);
      }
      branches.add(
          new When(
              Expressions.createBigintEquality(setIndex, index),
              new Constant(DataType.INTEGER, mask)));
    }
    Expression lastMask = branches.removeLast().result();
    return branches.isEmpty()
        ? lastMask
        : new Case(List.copyOf(branches), lastMask, DataType.INTEGER);
  }

  PlanNode buildPlan() {
    addGroupPositions();
    List<AggregateCall> calls = new ArrayList<>();
    scope
        .level()
        .getUses(AggregateUse.class)
        .forEach((output, use) -> calls.add(projectCall(output, use)));
    if (sets.size() > 1) {
      return buildGroupingSets(calls);
    }
    return new PlanNode.Aggregate(
        projection.buildPlan(), List.copyOf(keyOutputs.values()), List.copyOf(calls));
  }

  /**
   * Computes the ranks and counts that percentiles and modes need, with windows over the groups.
   */
  private void addGroupPositions() {
    Map<Column, GroupPositionUse> positions = scope.level().getUses(GroupPositionUse.class);
    Map<Column, GroupModeUse> modes = scope.level().getUses(GroupModeUse.class);
    if (positions.isEmpty() && modes.isEmpty()) {
      return;
    }
    if (sets.size() > 1) {
      throw DatabaseException.createUnsupported("WITHIN GROUP with several grouping sets");
    }
    List<Expression> keys = Expressions.createReferences(keyInputs.values());
    Map<Column, WindowUse> windows = new LinkedHashMap<>();
    positions.forEach(
        (output, use) -> {
          List<Expression> arguments = use.isRank() ? List.of() : List.of(use.key().expression());
          WindowUse.Definition window = new WindowUse.Definition(keys, List.of(use.key()));
          windows.put(
              output,
              WindowPlanner.createPartitionCall(
                  context, use.isRank() ? "row_number" : "count", arguments, window));
        });
    Map<Column, WindowUse> modeWindows = new LinkedHashMap<>();
    modes.forEach(
        (output, use) -> {
          List<Expression> value = List.of(use.key().expression());
          Column frequency = context.createColumn("frequency", DataType.BIGINT);
          List<Expression> valueKeys = Stream.concat(keys.stream(), value.stream()).toList();
          windows.put(
              frequency,
              WindowPlanner.createPartitionCall(
                  context, "count", value, new WindowUse.Definition(valueKeys, List.of())));
          List<Ordering> order =
              List.of(new Ordering(new ColumnReference(frequency), true, false), use.key());
          modeWindows.put(
              output,
              WindowPlanner.createPartitionCall(
                  context, "first_value", value, new WindowUse.Definition(keys, order)));
        });
    PlanNode ranked = WindowPlanner.addWindows(context, projection.buildPlan(), windows);
    projection =
        new ProjectionBuilder(context, WindowPlanner.addWindows(context, ranked, modeWindows));
  }

  private AggregateCall projectCall(Column output, AggregateUse use) {
    return new AggregateCall(
        output,
        use.function(),
        projection.addColumns(use.arguments(), "argument"),
        use.isDistinct(),
        projection.addOptionalColumn(use.filter(), "filter"),
        projection.addSortKeys(use.orderBy()));
  }

  /**
   * Repeats each row for each set, and groups by all keys and the index of the set. An empty set
   * has a group even if there is no input, so it gets a placeholder row that every aggregate
   * filters out.
   */
  private PlanNode buildGroupingSets(List<AggregateCall> calls) {
    boolean hasEmptySet = sets.stream().anyMatch(Set::isEmpty);
    Column isInputRow = hasEmptySet ? projection.addColumn(Constant.TRUE, "is_input_row") : null;
    Map<Column, Column> operands = new LinkedHashMap<>();
    UnaryOperator<Column> copyOperand =
        column ->
            operands.computeIfAbsent(
                column, _ -> context.createColumn(column.name(), column.type()));
    List<AggregateCall> expandedCalls =
        calls.stream()
            .map(call -> call.withDefaultFilter(isInputRow).mapInputs(copyOperand))
            .toList();
    List<Column> groupColumns =
        Stream.concat(Stream.of(setIndex), keyOutputs.values().stream()).toList();
    List<Column> columns =
        Stream.concat(groupColumns.stream(), operands.values().stream()).toList();
    context.countNodes(sets.size() * columns.size());

    List<List<Expression>> projections = new ArrayList<>();
    List<List<Expression>> placeholders = new ArrayList<>();
    for (int index = 0; index < sets.size(); index++) {
      Set<Expression> set = sets.get(index);
      List<Expression> row = new ArrayList<>(List.of(new Constant(DataType.BIGINT, (long) index)));
      keyInputs.forEach(
          (key, input) ->
              row.add(
                  set.contains(key) || dependentKeys.contains(key)
                      ? new ColumnReference(input)
                      : new Constant(input.type(), null)));
      operands.keySet().forEach(operand -> row.add(new ColumnReference(operand)));
      projections.add(List.copyOf(row));
      if (set.isEmpty()) {
        placeholders.add(
            row.stream()
                .map(value -> value instanceof Constant ? value : new Constant(value.type(), null))
                .toList());
      }
    }
    PlanNode expanded =
        new PlanNode.Expand(
            projection.buildPlan(),
            hasEmptySet ? context.copyColumns(columns) : columns,
            List.copyOf(projections));
    if (hasEmptySet) {
      PlanNode values =
          new PlanNode.Values(context.copyColumns(columns), List.copyOf(placeholders));
      expanded = new PlanNode.UnionAll(List.of(expanded, values), columns);
    }
    return new PlanNode.Aggregate(expanded, groupColumns, expandedCalls);
  }
}
