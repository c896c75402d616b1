package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.UnionAll;
import io.lepanto.sql.plan.PlanNode.With;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites a FULL join without an equality, which could run on only one node. The right rows are
 * numbered and broadcast to a LEFT join, and those whose number is not in its result are appended.
 */
final class FullJoinLowering {
  private FullJoinLowering() {}

  /** Returns a plan with the outputs of {@code join}. Its right input should be the smaller one. */
  static PlanNode lowerJoin(PlanningContext context, Join join) {
    PlanNode numbered = context.addRowNumber(join.right(), List.of(), List.of());
    int rightId = context.allocateId();
    PlanNode leftJoin =
        new Join(
            JoinType.LEFT,
            join.left(),
            new CteScan(rightId, numbered.getOutputs()),
            List.of(),
            join.condition(),
            null);
    int pairsId = context.allocateId();
    CteScan pairs = new CteScan(pairsId, context.copyColumns(leftJoin.getOutputs()));
    CteScan matches = new CteScan(pairsId, context.copyColumns(leftJoin.getOutputs()));
    CteScan rightRows = new CteScan(rightId, context.copyColumns(numbered.getOutputs()));
    List<Column> matchedNumber = List.of(matches.columns().getLast());
    PlanNode unmatched =
        Plans.createJoin(
            JoinType.ANTI,
            rightRows,
            new Aggregate(matches, matchedNumber, List.of()),
            Plans.compareColumns(
                ComparisonOperator.EQUAL, List.of(rightRows.columns().getLast()), matchedNumber));
    List<Expression> paddedRow = new ArrayList<>();
    join.left().getOutputs().forEach(column -> paddedRow.add(new Constant(column.type(), null)));
    paddedRow.addAll(Expressions.createReferences(rightRows.columns()));
    paddedRow.removeLast();
    List<Column> outputs = join.getOutputs();
    PlanNode union =
        new UnionAll(
            List.of(
                Plans.selectColumns(pairs, pairs.columns().subList(0, outputs.size())),
                new Project(unmatched, context.copyColumns(outputs), List.copyOf(paddedRow))),
            outputs);
    return new With(rightId, numbered, new With(pairsId, leftJoin, union));
  }
}
