package io.lepanto.sql.plan;

import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Limit;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.Unary;
import io.lepanto.sql.plan.PlanNode.With;
import java.util.List;

/**
 * A plan whose rows are ordered by {@code keys}, all of which it emits.
 *
 * <p>SQL does not promise that a query sees the order of a subquery, but queries written for
 * PostgreSQL rely on it. A rewrite that would lose that order uses the keys to restore it.
 */
public record OrderedPlan(PlanNode plan, List<SortKey> keys) {
  /** Appends to {@code node} the keys of the sort that orders its rows. There may be none. */
  public static OrderedPlan exposeKeys(PlanNode node) {
    PlanNode source =
        switch (node) {
          case Filter _, Project _, Limit _ -> node.getInputs().getFirst();
          case Join join when join.type() == JoinType.LATERAL -> join.left();
          case With with -> with.body();
          default -> null;
        };
    OrderedPlan input = source == null ? null : exposeKeys(source);
    if (input == null || input.keys.isEmpty()) {
      return new OrderedPlan(node, node instanceof Sort sort ? sort.keys() : List.of());
    }
    PlanNode plan =
        switch (node) {
          case Project project ->
              new Project(input.plan, project.columns(), project.expressions())
                  .passThroughColumns(input.keys.stream().map(SortKey::column).toList());
          case With with -> new With(with.cteId(), with.definition(), input.plan);
          case Join join ->
              new Join(join.type(), input.plan, join.right(), join.keys(), join.condition(), null);
          default -> PlanTrees.replaceInput((Unary) node, input.plan);
        };
    return new OrderedPlan(plan, input.keys);
  }

  /** Sorts {@code derived}, which was built on {@link #plan} and still has the keys. */
  public PlanNode restoreOrder(PlanNode derived) {
    return keys.isEmpty() ? derived : new Sort(derived, keys);
  }
}
