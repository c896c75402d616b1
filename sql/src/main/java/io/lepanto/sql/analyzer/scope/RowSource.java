package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The plan of one or more FROM items, and the names that they make visible. */
public record RowSource(PlanNode plan, List<RangeVariable> variables) {
  /** The input of a SELECT that has no FROM clause. */
  public static final PlanNode SINGLE_ROW = new PlanNode.Values(List.of(), List.of(List.of()));

  public static PlanNode createJoin(
      JoinType type, PlanNode left, PlanNode right, @Nullable Expression condition) {
    return new PlanNode.Join(type, left, right, List.of(), condition, null);
  }

  /**
   * Repeats each row of {@code input} for each value of {@code call}, which goes in {@code output}.
   */
  public static PlanNode joinTableFunction(
      AnalysisContext context, PlanNode input, Call call, Column output) {
    if (input.equals(SINGLE_ROW) && Trees.isSelfContained(call)) {
      return new PlanNode.TableFunction(call.function(), call.arguments(), List.of(output));
    }
    ProjectionBuilder projection = new ProjectionBuilder(context, input);
    List<Expression> arguments =
        Expressions.createReferences(projection.addColumns(call.arguments(), "argument"));
    PlanNode function = new PlanNode.TableFunction(call.function(), arguments, List.of(output));
    return createJoin(JoinType.LATERAL, projection.buildPlan(), function, null);
  }

  public RowSource crossJoin(RowSource right) {
    return new RowSource(
        createJoin(JoinType.INNER, plan, right.plan, null),
        RangeVariable.concatenate(variables, right.variables));
  }
}
