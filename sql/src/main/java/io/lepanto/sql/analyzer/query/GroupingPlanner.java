package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Ordering;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.analyzer.scope.QueryLevel.AggregateUse;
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
import java.util.Collection;
import java.util.Collections;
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
    Expression merged = scope.level().findMergedDefinition(column);
    if (merged != null) {
      return rewriteExpression(merged);
    }
    if (!isDeterminedByPrimaryKey(column)) {
      rejectRepeatedSubqueryKey(expression);
      throw createError(
          SqlState.GROUPING_ERROR,
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
              .formatted(scope.describeColumn(column)),
          scope.level().getPosition(expression));
    }
    dependentKeys.add(expression);
    return new ColumnReference(addKey(expression));
  }

  /** Two copies of a subquery never compare as equal, so a use of its columns may yet be valid. */
  private void rejectRepeatedSubqueryKey(Expression ungrouped) {
    List<Expression> subqueryKeys =
        keyOutputs.keySet().stream().filter(Expressions::hasSubquery).toList();
    if (!Collections.disjoint(
        Trees.listReferences(subqueryKeys), Trees.listReferences(List.of(ungrouped)))) {
      throw DatabaseException.createUnsupported(
              "repeating a subquery of GROUP BY, or using its ungrouped columns,")
          .withField(ErrorField.HINT, "Group by the name or the ordinal of the output instead.");
    }
  }

  private boolean isDeterminedByPrimaryKey(Column column) {
    for (PlanNode.Scan scan : scope.level().getScans()) {
      if (scan.columns().contains(column)) {
        List<Expression> primaryKey =
            Expressions.selectReferences(scan.columns(), scan.table().schema().keyColumns());
        context.getDependencies().getTablesGroupedByKey().add(scan.table().name());
        return sets.stream().allMatch(set -> set.containsAll(primaryKey));
      }
    }
    return false;
  }

  /** Returns the value of GROUPING: one bit for each argument that the row's set lacks. */
  private Expression createGroupingMask(GroupingUse call) {
    for (Expression argument : call.arguments()) {
      if (!keyOutputs.containsKey(argument) || dependentKeys.contains(argument)) {
        rejectRepeatedSubqueryKey(argument);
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
    Map<Column, AggregateUse> uses = scope.level().getUses(AggregateUse.class);
    List<List<Expression>> keyRows =
        sets.size() > 1 ? listKeyRows() : List.of(Expressions.createReferences(keyInputs.values()));

    AggregateFilters filters = new AggregateFilters(projection, uses, AggregateUse::filter);
    List<AggregateCall> calls = new ArrayList<>();
    uses.forEach((output, use) -> calls.add(projectCall(output, use, filters)));
    PercentilePlanner percentiles = new PercentilePlanner(context, scope.level());
    if (!percentiles.listValueColumns().isEmpty()) {
      return buildTwoLevels(keyRows, calls, percentiles);
    }
    if (sets.size() > 1) {
      return buildGroupingSets(listGroupColumns(), keyRows, List.of(), calls);
    }
    return new PlanNode.Aggregate(
        projection.buildPlan(), List.copyOf(keyOutputs.values()), List.copyOf(calls));
  }

  /** Returns, for each set, its index followed by the value that each key has in it. */
  private List<List<Expression>> listKeyRows() {
    context.countNodes(sets.size() * keyInputs.size());
    List<List<Expression>> rows = new ArrayList<>();
    for (Set<Expression> set : sets) {
      List<Expression> row =
          new ArrayList<>(List.of(new Constant(DataType.BIGINT, (long) rows.size())));
      keyInputs.forEach(
          (key, input) ->
              row.add(
                  set.contains(key) || dependentKeys.contains(key)
                      ? new ColumnReference(input)
                      : new Constant(input.type(), null)));
      rows.add(row);
    }
    return rows;
  }

  private List<Column> listGroupColumns() {
    return Stream.concat(Stream.of(setIndex), keyOutputs.values().stream()).toList();
  }

  /** The first level has, for each set, a further one for each value that is ranked. */
  private PlanNode buildTwoLevels(
      List<List<Expression>> keyRows, List<AggregateCall> calls, PercentilePlanner percentiles) {
    List<Column> values = projection.addColumns(percentiles.listValueExpressions(), "value");
    List<List<Expression>> callRows = new ArrayList<>();
    List<List<Expression>> valueRows = new ArrayList<>();
    for (List<Expression> keyRow : keyRows) {
      List<Expression> row = concatenate(keyRow, createNulls(values));
      context.countNodes(row.size() * values.size());
      if (!calls.isEmpty()) {
        callRows.add(row);
      }
      for (int index = 0; index < values.size(); index++) {
        valueRows.add(new ArrayList<>(row));
        valueRows.getLast().set(keyRow.size() + index, new ColumnReference(values.get(index)));
      }
    }
    Map<Column, Column> results = new LinkedHashMap<>();
    List<AggregateCall> firstCalls =
        calls.stream()
            .map(
                call ->
                    call.withOutput(
                        results.computeIfAbsent(
                            call.output(),
                            output -> context.createColumn(output.name(), output.type()))))
            .toList();
    List<Column> outputKeys =
        sets.size() > 1 ? listGroupColumns() : List.copyOf(keyOutputs.values());
    List<Column> keys = context.copyColumns(outputKeys);
    PlanNode.Aggregate first =
        buildGroupingSets(
            concatenate(keys, percentiles.listExactColumns()), callRows, valueRows, firstCalls);
    PlanNode second =
        percentiles.buildSecondLevel(
            new PlanNode.Aggregate(
                percentiles.quantizeValues(first.input(), keys),
                concatenate(keys, percentiles.listValueColumns()),
                concatenate(first.aggregates(), percentiles.listFrequencyCalls())),
            keys,
            results);
    List<Column> outputs = second.getOutputs();
    return new PlanNode.Project(
        second,
        concatenate(outputKeys, outputs.subList(keys.size(), outputs.size())),
        Expressions.createReferences(outputs));
  }

  private static <T> List<T> concatenate(Collection<T> first, Collection<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static List<Expression> createNulls(Collection<Column> columns) {
    return columns.stream().<Expression>map(column -> new Constant(column.type(), null)).toList();
  }

  private AggregateCall projectCall(Column output, AggregateUse use, AggregateFilters filters) {
    List<Column> arguments =
        projection.addColumns(filters.guardOperands(output, use.arguments()), "argument");
    UnaryOperator<Expression> projectKey =
        key ->
            use.arguments().contains(key)
                ? new ColumnReference(arguments.get(use.arguments().indexOf(key)))
                : filters.guardOperand(output, key);
    List<Ordering> orderBy = new ArrayList<>();
    use.orderBy().forEach(key -> orderBy.add(key.mapExpression(projectKey)));
    if (use.isDistinct() && AggregateCall.isOrderSensitive(use.function())) {
      // PostgreSQL removes duplicates by sorting, and queries rely on the resulting order.
      arguments.forEach(
          argument -> orderBy.add(new Ordering(new ColumnReference(argument), false, false)));
    }
    return new AggregateCall(
        output,
        use.function(),
        arguments,
        use.isDistinct(),
        filters.findFilter(output),
        projection.addSortKeys(orderBy));
  }

  /**
   * Repeats each row for each set, and groups by all keys and the index of the set. An empty set
   * has a group even if there is no input, so it gets a placeholder row that every aggregate
   * filters out.
   *
   * @param skippedRows the keys of further copies, which all {@code calls} filter out
   */
  private PlanNode.Aggregate buildGroupingSets(
      List<Column> groupColumns,
      List<List<Expression>> keyRows,
      List<List<Expression>> skippedRows,
      List<AggregateCall> calls) {
    boolean hasEmptySet =
        sets.stream().anyMatch(Set::isEmpty) && (sets.size() > 1 || !calls.isEmpty());
    Column isInputRow =
        hasEmptySet || !skippedRows.isEmpty()
            ? projection.addColumn(Constant.TRUE, "is_input_row")
            : null;
    Map<Column, Column> operands = new LinkedHashMap<>();
    UnaryOperator<Column> copyOperand =
        column ->
            operands.computeIfAbsent(
                column, _ -> context.createColumn(column.name(), column.type()));
    List<AggregateCall> expandedCalls =
        calls.stream()
            .map(call -> call.withDefaultFilter(isInputRow).mapInputs(copyOperand))
            .toList();
    List<Column> columns = concatenate(groupColumns, operands.values());
    context.countNodes((keyRows.size() + skippedRows.size()) * operands.size());
    List<List<Expression>> rows = new ArrayList<>();
    keyRows.forEach(
        keys -> rows.add(concatenate(keys, Expressions.createReferences(operands.keySet()))));
    skippedRows.forEach(keys -> rows.add(concatenate(keys, createNulls(operands.keySet()))));
    List<Column> copyColumns = hasEmptySet ? context.copyColumns(columns) : columns;
    PlanNode expanded =
        rows.size() == 1
            ? new PlanNode.Project(projection.buildPlan(), copyColumns, rows.getFirst())
            : new PlanNode.Expand(projection.buildPlan(), copyColumns, List.copyOf(rows));
    if (hasEmptySet) {
      List<List<Expression>> placeholders = new ArrayList<>();
      for (int index = 0; index < sets.size(); index++) {
        if (sets.get(index).isEmpty()) {
          context.countNodes(columns.size());
          List<Expression> row = new ArrayList<>(createNulls(columns));
          if (sets.size() > 1) {
            row.set(0, new Constant(DataType.BIGINT, (long) index));
          }
          placeholders.add(List.copyOf(row));
        }
      }
      PlanNode values =
          new PlanNode.Values(context.copyColumns(columns), List.copyOf(placeholders));
      expanded = new PlanNode.UnionAll(List.of(expanded, values), columns);
    }
    return new PlanNode.Aggregate(expanded, groupColumns, expandedCalls);
  }
}
