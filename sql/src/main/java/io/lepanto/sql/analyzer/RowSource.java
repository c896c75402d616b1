package io.lepanto.sql.analyzer;

import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The plan of one or more FROM items, and the names that they make visible. */
record RowSource(PlanNode plan, List<RangeVariable> variables) {
  /** The input of a SELECT that has no FROM clause. */
  static final PlanNode SINGLE_ROW = new PlanNode.Values(List.of(), List.of(List.of()));

  static PlanNode createJoin(
      JoinType type, PlanNode left, PlanNode right, @Nullable Expression condition) {
    return new PlanNode.Join(type, left, right, List.of(), condition, null);
  }

  RowSource crossJoin(RowSource right) {
    return new RowSource(
        createJoin(JoinType.INNER, plan, right.plan, null),
        RangeVariable.concatenate(variables, right.variables));
  }
}
