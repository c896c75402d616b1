package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.SetOperation;
import io.lepanto.sql.plan.PlanNode.SetOperator;
import java.util.List;

/** Turns INTERSECT into a semi-join and EXCEPT into an anti-join, on keys whose NULLs are equal. */
final class SetOperationLowering {
  private final PlanningContext context;

  SetOperationLowering(PlanningContext context) {
    this.context = context;
  }

  PlanNode lowerOperation(SetOperation operation) {
    PlanNode left = makeUnique(operation.left(), operation.isAll());
    PlanNode right = makeUnique(operation.right(), operation.isAll());
    JoinType type = operation.operator() == SetOperator.INTERSECT ? JoinType.SEMI : JoinType.ANTI;
    PlanNode join =
        Plans.createJoin(
            type,
            left,
            right,
            Plans.compareColumns(
                ComparisonOperator.NOT_DISTINCT, left.getOutputs(), right.getOutputs()));
    return new Project(
        join, operation.columns(), Expressions.createReferences(operation.left().getOutputs()));
  }

  /**
   * Removes duplicates before they are exchanged, which also cures skew. With ALL it numbers them
   * instead, so that the nth copy of a row matches only the nth copy on the other side.
   */
  private PlanNode makeUnique(PlanNode input, boolean keepsDuplicates) {
    return keepsDuplicates
        ? context.addRowNumber(input, input.getOutputs(), List.of())
        : new Aggregate(input, input.getOutputs(), List.of());
  }
}
