package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes aggregates with different DISTINCT arguments from separate scans. Each scan reads only
 * its own columns, and each grouping has narrow rows and adapts to its own number of values.
 */
final class AggregateBranches {
  /** Every branch has its own exchanges. */
  private static final int MAX_BRANCH_COUNT = 8;

  private AggregateBranches() {}

  /**
   * Returns an equivalent of {@code aggregate}, or null unless it has several branches and its
   * input only scans a table.
   */
  static @Nullable PlanNode splitAggregate(PlanningContext context, PlanNode.Aggregate aggregate) {
    Map<List<Column>, List<AggregateCall>> branches = new LinkedHashMap<>();
    for (AggregateCall call : aggregate.aggregates()) {
      branches
          .computeIfAbsent(
              call.isDistinct() ? call.listInputs() : List.of(), _ -> new ArrayList<>())
          .add(call);
    }
    if (branches.keySet().stream().filter(inputs -> !inputs.isEmpty()).count() < 2
        || branches.size() > MAX_BRANCH_COUNT
        || !Plans.listNodes(aggregate.input()).stream().allMatch(AggregateBranches::isRepeatable)) {
      return null;
    }
    List<Column> outputs = aggregate.getOutputs();
    List<Column> columns = context.copyColumns(outputs);
    int keyCount = aggregate.groupColumns().size();
    PlanNode merged =
        new PlanNode.Aggregate(
            new PlanNode.UnionAll(
                branches.values().stream()
                    .map(calls -> planBranch(context, aggregate, calls))
                    .toList(),
                columns),
            columns.subList(0, keyCount),
            columns.stream()
                .skip(keyCount)
                .map(column -> context.createAggregate("any_value", List.of(column), null))
                .toList());
    return new PlanNode.Project(merged, outputs, Expressions.createReferences(merged.getOutputs()));
  }

  private static boolean isRepeatable(PlanNode node) {
    return (node instanceof PlanNode.Scan || node instanceof PlanNode.Project)
        && PlanTrees.getExpressions(node).stream().noneMatch(Expressions::isVolatile);
  }

  /** Returns copies of the outputs of {@code aggregate}, with NULL for all but {@code calls}. */
  private static PlanNode planBranch(
      PlanningContext context, PlanNode.Aggregate aggregate, List<AggregateCall> calls) {
    Map<Column, Column> copies = new HashMap<>();
    UnaryOperator<Column> copier = column -> copies.computeIfAbsent(column, context::copyColumn);
    PlanNode branch =
        AggregatePlanner.planAggregate(
            context,
            new PlanNode.Aggregate(
                copyPlan(aggregate.input(), copier),
                aggregate.groupColumns().stream().map(copier).toList(),
                calls.stream()
                    .map(call -> call.mapInputs(copier).withOutput(copier.apply(call.output())))
                    .toList()));
    return new PlanNode.Project(
        branch,
        context.copyColumns(aggregate.getOutputs()),
        aggregate.getOutputs().stream()
            .<Expression>map(
                output ->
                    copies.containsKey(output)
                        ? new Expression.ColumnReference(copier.apply(output))
                        : new Expression.Constant(output.type(), null))
            .toList());
  }

  private static PlanNode copyPlan(PlanNode node, UnaryOperator<Column> copier) {
    List<Column> usedColumns = Expressions.listColumns(PlanTrees.getExpressions(node));
    Map<Column, Expression> renaming =
        Plans.createRenaming(usedColumns, usedColumns.stream().map(copier).toList());
    PlanNode renamed =
        PlanTrees.mapExpressions(
            node, expression -> Expressions.substituteColumns(expression, renaming));
    List<Column> outputs = node.getOutputs().stream().map(copier).toList();
    if (renamed instanceof PlanNode.Scan scan) {
      return new PlanNode.Scan(
          scan.table(), scan.tableColumns().stream().map(copier).toList(), outputs, scan.filter());
    }
    PlanNode.Project project = (PlanNode.Project) renamed;
    return new PlanNode.Project(copyPlan(project.input(), copier), outputs, project.expressions());
  }
}
