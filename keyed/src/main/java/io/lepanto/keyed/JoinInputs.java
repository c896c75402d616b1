package io.lepanto.keyed;

import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;

/**
 * A join in the form that nested loops need. An inner join has all inputs of a maximal tree of
 * inner joins. Any other has its outer input, and then its inner one.
 */
record JoinInputs(JoinType type, List<PlanNode> inputs, List<Expression> conjuncts) {
  /** Returns a value whose lists can be modified. */
  static JoinInputs create(PlanNode.Join join) {
    JoinType type =
        switch (join.type()) {
          case RIGHT -> JoinType.LEFT;
          case RIGHT_SEMI -> JoinType.SEMI;
          case RIGHT_ANTI -> JoinType.ANTI;
          default -> join.type();
        };
    JoinInputs result = new JoinInputs(type, new ArrayList<>(), new ArrayList<>());
    if (type == JoinType.INNER) {
      result.addInnerInputs(join);
    } else {
      result.inputs.addAll(type == join.type() ? join.getInputs() : join.getInputs().reversed());
      result.addConjuncts(join);
    }
    return result;
  }

  /** Returns the plan of which {@code node} merely selects columns. */
  static PlanNode skipSelections(PlanNode node) {
    return node instanceof PlanNode.Project project
            && project.input().getOutputs().containsAll(project.columns())
        ? skipSelections(project.input())
        : node;
  }

  private void addInnerInputs(PlanNode node) {
    if (skipSelections(node) instanceof PlanNode.Join join && join.type() == JoinType.INNER) {
      // The build side is the smaller one by the optimizer's estimate.
      join.getInputs().reversed().forEach(this::addInnerInputs);
      addConjuncts(join);
    } else {
      inputs.add(node);
    }
  }

  private void addConjuncts(PlanNode.Join join) {
    for (PlanNode.JoinKey key : join.keys()) {
      conjuncts.add(
          new Expression.Comparison(
              key.nullsAreEqual()
                  ? Expression.ComparisonOperator.NOT_DISTINCT
                  : Expression.ComparisonOperator.EQUAL,
              new Expression.ColumnReference(key.left()),
              new Expression.ColumnReference(key.right())));
    }
    conjuncts.addAll(Expressions.splitConjuncts(join.condition()));
  }
}
