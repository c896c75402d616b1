package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Not;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Expand;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.Scan;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.Unary;
import io.lepanto.sql.plan.PlanNode.UnionAll;
import io.lepanto.sql.plan.PlanNode.Values;
import io.lepanto.sql.plan.PlanNode.Window;
import io.lepanto.sql.plan.PlanNode.With;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.RowErrors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Moves each conjunct to the lowest operator that can evaluate it, ideally a scan. On the way it
 * turns outer joins whose padded rows are rejected into inner joins, and copies restrictions across
 * join keys. A volatile conjunct stays where it is.
 */
final class PredicatePushdown {

  private final PlanningContext context;
  private final ExpressionSimplifier simplifier;

  /** The conjuncts that have reached the outer input of a subquery, by the id of its WITH query. */
  private final Map<Integer, Filter> outerInputFilters = new HashMap<>();

  PredicatePushdown(PlanningContext context, ExpressionSimplifier simplifier) {
    this.context = context;
    this.simplifier = simplifier;
  }

  PlanNode pushPredicates(PlanNode plan) {
    return pushConjuncts(plan, List.of());
  }

  /** Returns the rows of {@code node} for which all of {@code pending} are true. */
  private PlanNode pushConjuncts(PlanNode node, List<Expression> pending) {
    List<Expression> conjuncts =
        Plans.selectMatching(pending, conjunct -> !conjunct.equals(Constant.TRUE));
    if (conjuncts.stream().anyMatch(Constant.class::isInstance)) {
      return new Values(node.getOutputs(), List.of());
    }
    return switch (node) {
      case Scan scan -> pushIntoScan(scan, conjuncts);
      case Filter filter -> pushThroughFilter(filter, conjuncts);
      case Project project -> pushThroughProject(project, conjuncts);
      case Expand expand -> pushThroughExpand(expand, conjuncts);
      case Sort sort -> pushOnColumns(sort, conjuncts, sort.getOutputs());
      case Window window -> pushOnColumns(window, conjuncts, window.partitionBy());
      case Aggregate aggregate when !aggregate.groupColumns().isEmpty() ->
          pushOnColumns(aggregate, conjuncts, aggregate.groupColumns());
      case With with -> pushIntoWith(with, conjuncts);
      case CteScan scan when context.isJoinedOuterScan(scan) -> recordOuterFilter(scan, conjuncts);
      case UnionAll union -> pushIntoUnion(union, conjuncts);
      case Join join -> pushIntoJoin(narrowJoinType(join, conjuncts), conjuncts);
      default ->
          Plans.addFilter(
              PlanTrees.mapInputs(node, this::pushPredicates), new LinkedHashSet<>(conjuncts));
    };
  }

  /**
   * A filter on the outer rows of a subquery also narrows the domain for which that is evaluated.
   */
  private PlanNode pushIntoWith(With with, List<Expression> conjuncts) {
    PlanNode body = pushConjuncts(with.body(), conjuncts);
    Filter filter = outerInputFilters.remove(with.cteId());
    List<Expression> forDefinition =
        filter == null
            ? List.of()
            : Plans.substituteAll(
                Expressions.splitConjuncts(filter.condition()),
                Plans.createRenaming(filter.getOutputs(), with.definition().getOutputs()));
    return new With(with.cteId(), pushConjuncts(with.definition(), forDefinition), body);
  }

  private static PlanNode pushIntoScan(Scan scan, List<Expression> conjuncts) {
    List<Expression> all =
        Plans.selectMatching(
            Plans.concatenate(Expressions.splitConjuncts(scan.filter()), conjuncts),
            conjunct -> !isImpliedByTable(conjunct, scan));
    return new Scan(
        scan.table(),
        scan.tableColumns(),
        scan.columns(),
        Expressions.combineConjuncts(orderByCost(all)));
  }

  private PlanNode pushThroughFilter(Filter filter, List<Expression> conjuncts) {
    List<Expression> own = Expressions.splitConjuncts(filter.condition());
    List<Expression> movable =
        Plans.selectMatching(own, conjunct -> !Expressions.isVolatile(conjunct));
    return Plans.addFilter(
        pushConjuncts(filter.input(), Plans.concatenate(movable, conjuncts)),
        Plans.selectMatching(own, Expressions::isVolatile));
  }

  private PlanNode pushIntoUnion(UnionAll union, List<Expression> conjuncts) {
    return PlanTrees.mapInputs(
        union,
        input ->
            pushConjuncts(
                input,
                Plans.substituteAll(
                    conjuncts, Plans.createRenaming(union.columns(), input.getOutputs()))));
  }

  private PlanNode recordOuterFilter(CteScan scan, List<Expression> conjuncts) {
    outerInputFilters.merge(
        scan.cteId(),
        new Filter(scan, Expressions.combineOperands(true, conjuncts)),
        (first, second) ->
            new Filter(scan, new And(List.of(first.condition(), second.condition()))));
    return scan;
  }

  private static boolean isImpliedByTable(Expression conjunct, Scan scan) {
    return conjunct instanceof Not(IsNull(ColumnReference(Column column)))
        && scan.tableColumns().contains(column)
        && !scan.table().columns().get(scan.tableColumns().indexOf(column)).isNullable();
  }

  /**
   * Puts first the conjuncts without columns, then the equalities, and then the other restrictions,
   * which are cheap and cannot fail.
   */
  private static List<Expression> orderByCost(List<Expression> conjuncts) {
    ToIntFunction<Expression> getRank =
        conjunct -> {
          if (PredicateInference.findRestrictedColumn(conjunct) == null) {
            return Expressions.isInvariant(conjunct) ? -1 : 2;
          }
          return conjunct instanceof Comparison comparison
                  && comparison.operator() == ComparisonOperator.EQUAL
              ? 0
              : 1;
        };
    return conjuncts.stream().distinct().sorted(Comparator.comparingInt(getRank)).toList();
  }

  private PlanNode pushOnColumns(Unary node, List<Expression> conjuncts, List<Column> columns) {
    Predicate<Expression> canPush = conjunct -> Expressions.usesOnly(conjunct, columns);
    PlanNode input = pushConjuncts(node.input(), Plans.selectMatching(conjuncts, canPush));
    return Plans.addFilter(
        PlanTrees.replaceInput(node, input), Plans.selectMatching(conjuncts, canPush.negate()));
  }

  /** Pushes the conjuncts whose columns are the same input column in every projection. */
  private PlanNode pushThroughExpand(Expand expand, List<Expression> conjuncts) {
    Map<Column, Expression> sources =
        Plans.zipColumns(expand.columns(), expand.projections().getFirst());
    sources.values().removeIf(source -> !(source instanceof ColumnReference));
    for (List<Expression> projection : expand.projections()) {
      sources.entrySet().retainAll(Plans.zipColumns(expand.columns(), projection).entrySet());
    }
    Predicate<Expression> canPush = conjunct -> Expressions.usesOnly(conjunct, sources.keySet());
    PlanNode input =
        pushConjuncts(
            expand.input(), Plans.substituteAll(Plans.selectMatching(conjuncts, canPush), sources));
    return Plans.addFilter(
        PlanTrees.replaceInput(expand, input), Plans.selectMatching(conjuncts, canPush.negate()));
  }

  private PlanNode pushThroughProject(Project project, List<Expression> conjuncts) {
    Map<Column, Expression> definitions = Plans.getDefinitions(project);
    List<Expression> pushed = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Expression inlined = Expressions.substituteColumns(conjunct, definitions);
      if (inlined.equals(conjunct)) {
        pushed.add(conjunct);
      } else if (Expressions.isVolatile(inlined)
          || Plans.countNodes(inlined)
              > Math.max(Plans.MAX_INLINED_NODE_COUNT, Plans.countNodes(conjunct))) {
        kept.add(conjunct);
      } else {
        pushed.addAll(Expressions.splitConjuncts(simplifier.simplifyExpression(inlined)));
      }
    }
    return Plans.addFilter(
        PlanTrees.replaceInput(project, pushConjuncts(project.input(), pushed)), kept);
  }

  private static Join narrowJoinType(Join join, List<Expression> conjuncts) {
    JoinType type = join.type();
    if (type != JoinType.LEFT && type != JoinType.RIGHT && type != JoinType.FULL) {
      return join;
    }
    Expression condition = Expressions.combineOperands(true, conjuncts);
    boolean keepsLeft =
        type != JoinType.RIGHT
            && !PlanProperties.rejectsNulls(condition, join.right().getOutputs());
    boolean keepsRight =
        type != JoinType.LEFT && !PlanProperties.rejectsNulls(condition, join.left().getOutputs());
    JoinType narrowed =
        keepsLeft
            ? (keepsRight ? JoinType.FULL : JoinType.LEFT)
            : (keepsRight ? JoinType.RIGHT : JoinType.INNER);
    return new Join(narrowed, join.left(), join.right(), join.keys(), join.condition(), null);
  }

  private PlanNode pushIntoJoin(Join join, List<Expression> pending) {
    JoinType type = join.type();
    List<Expression> guarded = listGuardedConjuncts(type, pending);
    List<Expression> conjuncts =
        Plans.selectMatching(pending, conjunct -> !guarded.contains(conjunct));
    boolean isInner = type == JoinType.INNER;
    List<Expression> above = isInner ? List.of() : conjuncts;
    List<Expression> condition =
        Plans.concatenate(
            Expressions.splitConjuncts(join.condition()), isInner ? conjuncts : List.of());
    Set<Column> leftColumns = Set.copyOf(join.left().getOutputs());
    Set<Column> rightColumns = Set.copyOf(join.right().getOutputs());
    // The condition filters an input whose unmatched rows vanish. A filter above the join filters
    // an input that is never padded with NULLs.
    boolean dropsLeft = !type.keepsUnmatchedLeftRows();
    boolean dropsRight = !type.tracksRightMatches();
    List<Expression> forLeft =
        PredicateInference.restrictToColumns(
            Plans.concatenate(dropsLeft ? condition : List.of(), dropsRight ? above : List.of()),
            leftColumns);
    List<Expression> forRight =
        PredicateInference.restrictToColumns(
            Plans.concatenate(
                dropsRight ? condition : List.of(), type == JoinType.RIGHT ? above : List.of()),
            rightColumns);

    PlanNode left = pushConjuncts(join.left(), forLeft);
    List<Expression> inferredForRight =
        dropsRight
            ? PredicateInference.inferRestrictions(left, condition, rightColumns)
            : List.of();
    PlanNode right = pushConjuncts(join.right(), Plans.concatenate(forRight, inferredForRight));
    if (dropsLeft) {
      left =
          pushNewRestrictions(
              left, PredicateInference.inferRestrictions(right, condition, leftColumns));
    }
    List<Expression> remainingCondition =
        Plans.selectMatching(
            condition,
            conjunct ->
                !(dropsLeft && PredicateInference.isEvaluableOn(conjunct, leftColumns))
                    && !(dropsRight && PredicateInference.isEvaluableOn(conjunct, rightColumns)));
    List<Expression> remainingAbove =
        Plans.selectMatching(
            above,
            conjunct ->
                !(dropsRight && Expressions.usesOnly(conjunct, leftColumns))
                    && !(type == JoinType.RIGHT && Expressions.usesOnly(conjunct, rightColumns)));
    return Plans.addFilter(
        Plans.rebuildJoin(join, left, right, remainingCondition),
        Plans.concatenate(remainingAbove, guarded));
  }

  /** Returns the conjuncts that might fail for the rows that a semi-join or anti-join removes. */
  private static List<Expression> listGuardedConjuncts(JoinType type, List<Expression> conjuncts) {
    return type == JoinType.SEMI || type == JoinType.ANTI
        ? Plans.selectMatching(conjuncts, RowErrors::canFail)
        : List.of();
  }

  /** Skips the restrictions that already hold, so that a second descent is the exception. */
  private PlanNode pushNewRestrictions(PlanNode plan, List<Expression> restrictions) {
    List<Expression> missing =
        Plans.selectMatching(
            restrictions,
            restriction -> {
              Column column =
                  Objects.requireNonNull(PredicateInference.findRestrictedColumn(restriction));
              return !PredicateInference.listRestrictions(plan, column, new ColumnReference(column))
                  .contains(restriction);
            });
    return missing.isEmpty() ? plan : pushConjuncts(plan, missing);
  }
}
