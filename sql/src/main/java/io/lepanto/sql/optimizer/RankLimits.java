package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Window;
import java.util.List;
import java.util.Set;

/** Tells a window that computes only ranks the largest one that the filter above it keeps. */
final class RankLimits {
  /** A later row never changes the result of these for an earlier one. */
  private static final Set<String> RANK_FUNCTIONS = Set.of("row_number", "rank");

  private RankLimits() {}

  static PlanNode rewriteNode(PlanNode node) {
    if (!(node instanceof Filter(Window window, Expression condition))
        || window.calls().size() != 1
        || !RANK_FUNCTIONS.contains(window.calls().getFirst().function().name())) {
      return node;
    }
    Column rank = window.calls().getFirst().output();
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      if (conjunct
              instanceof
              Comparison(
                  ComparisonOperator operator,
                  ColumnReference(Column column),
                  Constant(_, Long bound))
          && column.equals(rank)
          && bound > 0
          && List.of(
                  ComparisonOperator.EQUAL,
                  ComparisonOperator.LESS,
                  ComparisonOperator.LESS_OR_EQUAL)
              .contains(operator)) {
        return new Filter(
            new Window(
                window.input(), window.partitionBy(), window.orderBy(), window.calls(), bound),
            condition);
      }
    }
    return node;
  }
}
