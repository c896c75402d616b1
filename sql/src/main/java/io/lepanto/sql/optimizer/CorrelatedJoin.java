package io.lepanto.sql.optimizer;

import io.lepanto.sql.optimizer.DomainBinder.Bound;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.With;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the join of a plan with one subquery that may use its columns. After a call of {@link
 * #decorrelatePlan} or {@link #decorrelateGroups}, the subquery's rows for a row of {@link
 * #getLeft} are those of {@link #getRight} that satisfy {@link #getConjuncts}.
 */
final class CorrelatedJoin {
  private final PlanningContext context;
  private final PlanNode outer;
  private final List<Column> outerColumns;
  private final List<Expression> conjuncts = new ArrayList<>();
  private PlanNode right;

  /** The id under which the outer plan is materialized, if the subquery needs its domain. */
  private @Nullable Integer outerCteId;

  CorrelatedJoin(PlanningContext context, PlanNode outer, PlanNode subquery) {
    this.context = context;
    this.outer = outer;
    right = subquery;
    outerColumns =
        Plans.selectMatching(Plans.findFreeColumns(subquery), outer.getOutputs()::contains);
  }

  boolean isCorrelated() {
    return !outerColumns.isEmpty();
  }

  PlanNode getLeft() {
    return outerCteId == null ? outer : new CteScan(outerCteId, outer.getOutputs());
  }

  PlanNode getRight() {
    return right;
  }

  List<Expression> getConjuncts() {
    return conjuncts;
  }

  /** Completes {@code joined}, a plan that was built on {@link #getLeft}. */
  PlanNode completePlan(PlanNode joined) {
    if (outerCteId == null) {
      return joined;
    }
    // The scan takes over the outer plan's columns, so the definition must not emit them too.
    List<Column> outputs = outer.getOutputs();
    return new With(
        outerCteId,
        new Project(outer, context.copyColumns(outputs), Expressions.createReferences(outputs)),
        joined);
  }

  /** Returns the whole join, with {@code extraConjuncts} added to its condition. */
  PlanNode createJoin(JoinType type, List<Expression> extraConjuncts, @Nullable Column mark) {
    Expression condition =
        Expressions.combineConjuncts(Plans.concatenate(conjuncts, extraConjuncts));
    return completePlan(new Join(type, getLeft(), right, List.of(), condition, mark));
  }

  CorrelatedJoin decorrelatePlan() {
    if (isCorrelated()) {
      PlanNode pulledUp = pullUpConjuncts(right);
      if (Collections.disjoint(Plans.findFreeColumns(pulledUp), outerColumns)
          && Plans.listNodes(right).stream().noneMatch(Plans::isVolatile)) {
        right = pulledUp;
      } else {
        conjuncts.clear();
        useBoundPlan(createBinder().bindPlan(right));
      }
    }
    return this;
  }

  /** Decorrelates an aggregate without GROUP BY, as {@link DomainBinder#bindGroups} describes. */
  CorrelatedJoin decorrelateGroups(Map<Column, Expression> results) {
    useBoundPlan(createBinder().bindGroups((Aggregate) right, results));
    return this;
  }

  private DomainBinder createBinder() {
    return new DomainBinder(context, outerColumns, this::createDomain);
  }

  private PlanNode createDomain() {
    if (outerCteId == null) {
      outerCteId = context.allocateId();
    }
    List<Column> outputs = outer.getOutputs();
    List<Column> copies = context.copyColumns(outputs);
    List<Column> keys =
        outerColumns.stream().map(column -> copies.get(outputs.indexOf(column))).toList();
    return new Aggregate(new CteScan(outerCteId, copies), keys, List.of());
  }

  private void useBoundPlan(Bound bound) {
    right = bound.plan();
    // Only the domain has NULL keys.
    ComparisonOperator operator =
        outerCteId == null ? ComparisonOperator.EQUAL : ComparisonOperator.NOT_DISTINCT;
    conjuncts.addAll(Plans.compareColumns(operator, outerColumns, bound.keys()));
  }

  /** Moves the conjuncts that use outer columns out of the filters and joins atop {@code node}. */
  private PlanNode pullUpConjuncts(PlanNode node) {
    return switch (node) {
      case Sort sort -> pullUpConjuncts(sort.input());
      case Filter filter ->
          Plans.addFilter(pullUpConjuncts(filter.input()), keepInnerConjuncts(filter.condition()));
      case Project project -> {
        PlanNode input = pullUpConjuncts(project.input());
        List<Column> inputColumns = input.getOutputs();
        List<Column> needed =
            Plans.selectMatching(
                Expressions.listColumns(conjuncts),
                column -> inputColumns.contains(column) && !project.columns().contains(column));
        yield new Project(
            input,
            Plans.concatenate(project.columns(), needed),
            Plans.concatenate(project.expressions(), Expressions.createReferences(needed)));
      }
      case Join join when join.type() == JoinType.INNER ->
          Plans.rebuildJoin(
              join,
              pullUpConjuncts(join.left()),
              pullUpConjuncts(join.right()),
              keepInnerConjuncts(join.condition()));
      case Join join when !join.type().tracksRightMatches() ->
          Plans.rebuildJoin(
              join,
              pullUpConjuncts(join.left()),
              join.right(),
              Expressions.splitConjuncts(join.condition()));
      default -> node;
    };
  }

  private List<Expression> keepInnerConjuncts(@Nullable Expression condition) {
    List<Expression> inner = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      (Expressions.usesAny(conjunct, outerColumns) ? conjuncts : inner).add(conjunct);
    }
    return inner;
  }
}
