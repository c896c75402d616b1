package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import io.lepanto.sql.plan.PlanNode.Limit;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.Scan;
import io.lepanto.sql.plan.PlanNode.Unary;
import io.lepanto.sql.plan.PlanNode.With;
import io.lepanto.sql.plan.PlanTrees;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Evaluates only once a grouping that an init plan and a later plan both contain, as in {@code
 * WHERE total = (SELECT max(total) FROM view)}. Only a grouping that the init plan computes in full
 * is shared, so the later plan loses nothing by giving up its runtime filters.
 */
final class SubplanSharing {
  private SubplanSharing() {}

  /** Rewrites {@code plans}, which run in order, in place. */
  static void shareSubplans(PlanningContext context, List<PlanNode> plans) {
    for (int index = 0; index < plans.size() - 1; index++) {
      PlanNode node = plans.get(index);
      while (node instanceof Unary unary
          && !(node instanceof Limit)
          && !(node instanceof Aggregate aggregate && !aggregate.groupColumns().isEmpty())) {
        node = unary.input();
      }
      if (node instanceof Aggregate shared
          && Plans.listNodes(shared).stream().noneMatch(SubplanSharing::hasVolatileExpression)) {
        shareAggregate(context, plans, index, shared);
      }
    }
  }

  private static boolean hasVolatileExpression(PlanNode node) {
    return PlanTrees.getExpressions(node).stream().anyMatch(Expressions::isVolatile);
  }

  private static void shareAggregate(
      PlanningContext context, List<PlanNode> plans, int ownerIndex, Aggregate shared) {
    int cteId = context.allocateId();
    UnaryOperator<PlanNode> rule =
        node ->
            node instanceof Aggregate && matchPlans(shared, node, new HashMap<>())
                ? new CteScan(cteId, node.getOutputs())
                : node;
    List<PlanNode> laterPlans = plans.subList(ownerIndex + 1, plans.size());
    List<PlanNode> rewritten =
        laterPlans.stream().map(plan -> Plans.rewriteBottomUp(plan, rule)).toList();
    if (!rewritten.equals(laterPlans)) {
      Collections.copy(laterPlans, rewritten);
      List<Column> outputs = shared.getOutputs();
      PlanNode definition =
          new Project(shared, context.copyColumns(outputs), Expressions.createReferences(outputs));
      plans.set(
          ownerIndex,
          new With(cteId, definition, Plans.rewriteBottomUp(plans.get(ownerIndex), rule)));
    }
  }

  /**
   * Returns whether two plans differ only in their column ids.
   *
   * @param renaming receives, for each column of {@code first}, that of {@code second}
   */
  private static boolean matchPlans(
      PlanNode first, PlanNode second, Map<Column, Expression> renaming) {
    if (first.getClass() != second.getClass()
        || first.getInputs().size() != second.getInputs().size()
        || first.getOutputs().size() != second.getOutputs().size()) {
      return false;
    }
    for (int index = 0; index < first.getInputs().size(); index++) {
      if (!matchPlans(first.getInputs().get(index), second.getInputs().get(index), renaming)) {
        return false;
      }
    }
    UnaryOperator<Column> rename =
        column ->
            renaming.get(column) instanceof ColumnReference(Column renamed) ? renamed : column;
    boolean isMatch =
        switch (first) {
          case Scan scan
              when second instanceof Scan other && scan.table().equals(other.table()) -> {
            renaming.putAll(Plans.createRenaming(scan.tableColumns(), other.tableColumns()));
            yield scan.columns().stream().map(rename).toList().equals(other.columns());
          }
          case Filter _, Project _ -> true;
          case Join join when second instanceof Join other ->
              join.type() == other.type()
                  && join.keys().stream()
                      .map(
                          key ->
                              new JoinKey(
                                  rename.apply(key.left()),
                                  rename.apply(key.right()),
                                  key.nullsAreEqual()))
                      .toList()
                      .equals(other.keys());
          case Aggregate aggregate when second instanceof Aggregate other ->
              aggregate.groupColumns().stream().map(rename).toList().equals(other.groupColumns())
                  && IntStream.range(0, other.aggregates().size())
                      .allMatch(
                          index -> {
                            AggregateCall call = other.aggregates().get(index);
                            return aggregate
                                .aggregates()
                                .get(index)
                                .mapInputs(rename)
                                .withOutput(call.output())
                                .equals(call);
                          });
          default -> false;
        };
    if (!isMatch
        || !Plans.substituteAll(PlanTrees.getExpressions(first), renaming)
            .equals(PlanTrees.getExpressions(second))) {
      return false;
    }
    renaming.putAll(Plans.createRenaming(first.getOutputs(), second.getOutputs()));
    return true;
  }
}
