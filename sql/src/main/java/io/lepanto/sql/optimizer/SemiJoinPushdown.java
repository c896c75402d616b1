package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.RowErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a semi-join from above a tree of inner joins to the one leaf that it restricts, if it is
 * expected to remove most of that leaf's rows. Join ordering then sees the leaf as small.
 */
final class SemiJoinPushdown {
  /** The most rows that the subquery may have, as a fraction of those of the leaf. */
  private static final double MAX_SIZE_RATIO = 0.2;

  private SemiJoinPushdown() {}

  static PlanNode rewriteNode(CardinalityEstimator estimator, PlanNode node) {
    if (!(node instanceof Join semiJoin)
        || semiJoin.type() != JoinType.SEMI
        || Plans.isVolatile(semiJoin)) {
      return node;
    }
    List<Column> usedColumns =
        Plans.selectMatching(
            Expressions.listColumns(PlanTrees.getExpressions(semiJoin)),
            semiJoin.left().getOutputs()::contains);
    // The condition now also meets the rows that the inner joins remove.
    boolean isSafe = !RowErrors.canFail(semiJoin);
    PlanNode leaf = findLeaf(semiJoin.left(), usedColumns, false);
    if (!isSafe
        || usedColumns.isEmpty()
        || leaf == null
        || estimator.estimatePlan(semiJoin.right()).rowCount()
            > MAX_SIZE_RATIO * estimator.estimatePlan(leaf).rowCount()) {
      return node;
    }
    return replaceNode(
        semiJoin.left(),
        leaf,
        Plans.rebuildJoin(
            semiJoin, leaf, semiJoin.right(), Expressions.splitConjuncts(semiJoin.condition())));
  }

  /** Returns the leaf of an inner join at or below {@code node} that has all {@code columns}. */
  private static @Nullable PlanNode findLeaf(
      PlanNode node, List<Column> columns, boolean isBelowJoin) {
    if (node instanceof Project project && Plans.isPassThrough(project)) {
      return findLeaf(project.input(), columns, isBelowJoin);
    } else if (node instanceof Join join && join.type() == JoinType.INNER) {
      PlanNode leaf = findLeaf(join.left(), columns, true);
      return leaf == null ? findLeaf(join.right(), columns, true) : leaf;
    }
    return isBelowJoin && node.getOutputs().containsAll(columns) ? node : null;
  }

  @SuppressWarnings("ReferenceEquality") // The leaf is one node of this tree.
  private static PlanNode replaceNode(PlanNode node, PlanNode leaf, PlanNode replacement) {
    return node == leaf
        ? replacement
        : PlanTrees.mapInputs(node, input -> replaceNode(input, leaf, replacement));
  }
}
