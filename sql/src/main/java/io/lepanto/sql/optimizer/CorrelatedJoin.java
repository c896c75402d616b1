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
import io.lepanto.sql.plan.RowErrors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the join of a plan with one subquery that may use its columns. After its decorrelation,
 * the subquery's rows for a row of {@link #getLeft} are those of {@link #getRight} that satisfy
 * {@link #getConjuncts}.
 */
final class CorrelatedJoin {
  private final PlanningContext context;
  private final Guard guard;
  private final List<Expression> conjuncts = new ArrayList<>();
  private PlanNode outer;
  private List<Column> outerColumns;
  private PlanNode right;

  /** The id under which the outer plan is materialized, if the subquery needs its domain. */
  private @Nullable Integer outerCteId;

  CorrelatedJoin(PlanningContext context, PlanNode outer, PlanNode subquery, Guard guard) {
    this.context = context;
    this.guard = guard;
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

  /** Decorrelates a subquery that behaves as if it were evaluated for each outer row. */
  CorrelatedJoin decorrelatePlan() {
    if (!isCorrelated()) {
      return this;
    }
    applyCorrelationFirst();
    return removeCorrelation(getCorrelation().isVolatile(right));
  }

  /** Decorrelates an EXISTS conjunct. As in PostgreSQL, its FROM items are inputs of a join. */
  CorrelatedJoin decorrelateSemiJoin() {
    return isCorrelated()
        ? removeCorrelation(getCorrelation().hasCorrelatedNode(right, Plans::isVolatile))
        : this;
  }

  private Correlation getCorrelation() {
    return new Correlation(context, outerColumns);
  }

  private void applyCorrelationFirst() {
    right = Plans.rewriteBottomUp(right, getCorrelation()::applyCorrelationFirst);
  }

  private CorrelatedJoin removeCorrelation(boolean isVolatile) {
    PlanNode pulledUp = pullUpConjuncts(right);
    if (isVolatile || Plans.usesAny(pulledUp, outerColumns)) {
      conjuncts.clear();
      useBoundPlan(createBinder().bindPlan(right));
    } else {
      right = pulledUp;
      conjuncts.replaceAll(conjunct -> guard.protectConjunct(conjunct, outerColumns));
    }
    return this;
  }

  /** Decorrelates an aggregate without GROUP BY, as {@link DomainBinder#bindGroups} describes. */
  CorrelatedJoin decorrelateGroups(Map<Column, Expression> results) {
    applyCorrelationFirst();
    useBoundPlan(createBinder().bindGroups((Aggregate) right, results));
    return this;
  }

  private DomainBinder createBinder() {
    Map<Column, Expression> discriminators = new LinkedHashMap<>();
    for (Expression value : getCorrelation().listDiscriminators(right)) {
      discriminators.put(context.createColumn("discriminator", value.type()), value);
    }
    outer = Plans.appendColumns(outer, discriminators);
    outerColumns = Plans.concatenate(outerColumns, discriminators.keySet());
    Correlation correlation = getCorrelation();
    return new DomainBinder(
        correlation, correlation.hasCorrelatedNode(right, RowErrors::canFail), this::createDomain);
  }

  private PlanNode createDomain() {
    if (outerCteId == null) {
      outerCteId = context.addOuterInput(outerColumns.getFirst());
    }
    List<Column> outputs = outer.getOutputs();
    List<Column> copies = context.copyColumns(outputs);
    List<Column> keys =
        outerColumns.stream().map(column -> copies.get(outputs.indexOf(column))).toList();
    List<Expression> conditions =
        Plans.substituteAll(guard.listConjuncts(), Plans.createRenaming(outputs, copies));
    return new Aggregate(
        Plans.addFilter(new CteScan(outerCteId, copies), conditions), keys, List.of());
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
    if (RowErrors.canFail(node)
        && node.getInputs().stream().anyMatch(input -> Plans.usesAny(input, outerColumns))) {
      return node; // It would also meet the rows that the conjuncts remove.
    }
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
