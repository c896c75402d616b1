package io.lepanto.sql.optimizer;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.ExistsSubquery;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Not;
import io.lepanto.sql.plan.Expression.ScalarSubquery;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.KeyTypes;
import io.lepanto.sql.plan.OrderedPlan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Limit;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.RecursiveUnion;
import io.lepanto.sql.plan.PlanNode.SetOperation;
import io.lepanto.sql.plan.PlanNode.With;
import io.lepanto.sql.plan.PlanTrees;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Removes all subqueries, LATERAL references and set operations from a plan, innermost first. An
 * uncorrelated scalar or EXISTS subquery becomes an init plan, and any other becomes a join.
 */
final class SubqueryRemoval {
  private final PlanningContext context;

  SubqueryRemoval(PlanningContext context) {
    this.context = context;
  }

  /** Returns an equivalent plan with the same outputs. */
  PlanNode removeSubqueries(PlanNode plan) {
    Plans.listNodes(plan).forEach(KeyTypes::checkComparedColumns);
    PlanNode normalized =
        Plans.rewriteBottomUp(plan, node -> RowOrders.rewriteNode(filterBeforeLateralJoin(node)));
    return Plans.rewriteBottomUp(
        Plans.rewriteBottomUp(normalized, node -> ProjectionPullUp.rewriteNode(context, node)),
        node ->
            Plans.selectColumns(
                rewriteNode(PlanTrees.mapExpressions(node, this::extractInitPlans)),
                node.getOutputs()));
  }

  /** A lateral subquery may be evaluated for all rows of its left input, so filters go first. */
  private static PlanNode filterBeforeLateralJoin(PlanNode node) {
    if (!(node instanceof Filter(Join join, Expression condition))
        || (join.type() != JoinType.INNER && join.type() != JoinType.LEFT)
        || !Plans.usesAny(join.right(), join.left().getOutputs())) {
      return node;
    }
    Map<Boolean, List<Expression>> conjuncts =
        Expressions.splitConjuncts(condition).stream()
            .collect(
                Collectors.partitioningBy(
                    conjunct ->
                        !Expressions.hasSubquery(conjunct)
                            && PredicateInference.isEvaluableOn(
                                conjunct, join.left().getOutputs())));
    PlanNode left =
        filterBeforeLateralJoin(
            Plans.addFilter(join.left(), conjuncts.getOrDefault(true, List.of())));
    return Plans.addFilter(
        Plans.rebuildJoin(join, left, join.right(), Expressions.splitConjuncts(join.condition())),
        conjuncts.getOrDefault(false, List.of()));
  }

  private Expression extractInitPlans(Expression original) {
    Expression expression =
        ExpressionTrees.mapSubquery(
            ExpressionTrees.mapOperands(original, this::extractInitPlans), this::removeSubqueries);
    if (expression instanceof ScalarSubquery scalar && isIndependent(scalar.query())) {
      return context.addInitPlan(scalar.query());
    }
    if (expression instanceof ExistsSubquery exists && isIndependent(exists.query())) {
      PlanNode firstRow =
          new Limit(
              SubqueryAttacher.stripForExistence(exists.query()),
              new Constant(DataType.BIGINT, 1L),
              null);
      Column found = context.createColumn("exists", DataType.BOOLEAN);
      return new Not(
          new IsNull(
              context.addInitPlan(new Project(firstRow, List.of(found), List.of(Constant.TRUE)))));
    }
    if (ExpressionTrees.getSubquery(expression) != null) {
      context.countSubqueryJoin();
    }
    return expression;
  }

  /** Returns whether {@code query} uses neither a column nor a WITH query from outside. */
  private static boolean isIndependent(PlanNode query) {
    Set<Integer> definedCteIds = new HashSet<>();
    for (PlanNode node : Plans.listNodes(query)) {
      if (node instanceof With with) {
        definedCteIds.add(with.cteId());
      } else if (node instanceof RecursiveUnion union) {
        definedCteIds.add(union.cteId());
      } else if (node instanceof CteScan scan && !definedCteIds.contains(scan.cteId())) {
        return false;
      }
    }
    return Plans.findFreeColumns(query).isEmpty();
  }

  private PlanNode rewriteNode(PlanNode node) {
    if (node instanceof SetOperation operation) {
      return new SetOperationLowering(context).lowerOperation(operation);
    }
    if (node instanceof Join join && join.type() != JoinType.LATERAL) {
      return rewriteJoin(join);
    }
    if (PlanTrees.getExpressions(node).stream().noneMatch(Expressions::hasSubquery)) {
      return node;
    }
    OrderedPlan input = OrderedPlan.exposeKeys(node.getInputs().getFirst());
    return switch (node) {
      case Filter filter ->
          input.restoreOrder(
              applyConjuncts(input.plan(), Expressions.splitConjuncts(filter.condition())));
      case Project project -> {
        SubqueryAttacher attacher = new SubqueryAttacher(context, input.plan());
        List<Expression> expressions =
            project.expressions().stream().map(attacher::replaceSubqueries).toList();
        yield new Project(input.restoreOrder(attacher.getPlan()), project.columns(), expressions);
      }
      default ->
          throw DatabaseException.createUnsupported(
              "a subquery in LIMIT or OFFSET that uses outer columns or a shared WITH query");
    };
  }

  /** Applies the conjuncts without subqueries first, so that they shrink the joins' input. */
  private PlanNode applyConjuncts(PlanNode input, List<Expression> conjuncts) {
    SubqueryAttacher attacher =
        new SubqueryAttacher(
            context,
            Plans.addFilter(
                input,
                Plans.selectMatching(conjuncts, conjunct -> !Expressions.hasSubquery(conjunct))));
    conjuncts.stream().filter(Expressions::hasSubquery).forEach(attacher::applyConjunct);
    return attacher.getPlan();
  }

  private PlanNode rewriteJoin(Join join) {
    List<Expression> conjuncts = Expressions.splitConjuncts(join.condition());
    CorrelatedJoin lateral = new CorrelatedJoin(context, join.left(), join.right(), Guard.ALL_ROWS);
    if (!lateral.isCorrelated() && conjuncts.stream().noneMatch(Expressions::hasSubquery)) {
      return join;
    }
    boolean isInner = join.type() == JoinType.INNER;
    boolean attachesDirectly =
        isInner
            ? SubqueryAttacher.isRowGenerator(join.right())
            : SubqueryAttacher.hasExactlyOneRow(join.right())
                && conjuncts.equals(List.of(Constant.TRUE));
    if (lateral.isCorrelated() && attachesDirectly) {
      SubqueryAttacher attacher = new SubqueryAttacher(context, join.left());
      attacher.attachRows(join.right());
      return applyConjuncts(attacher.getPlan(), conjuncts);
    }
    lateral.decorrelatePlan();
    if (isInner) {
      return applyConjuncts(lateral.createJoin(JoinType.INNER, List.of(), null), conjuncts);
    }
    SubqueryAttacher left = new SubqueryAttacher(context, lateral.getLeft());
    SubqueryAttacher right = new SubqueryAttacher(context, lateral.getRight());
    List<Expression> replaced =
        conjuncts.stream().map(conjunct -> attachToOneSide(conjunct, left, right)).toList();
    return lateral.completePlan(
        Plans.rebuildJoin(
            join,
            left.getPlan(),
            right.getPlan(),
            Plans.concatenate(lateral.getConjuncts(), replaced)));
  }

  /** Evaluates each subquery of an outer join's condition on the input whose columns it uses. */
  private static Expression attachToOneSide(
      Expression original, SubqueryAttacher left, SubqueryAttacher right) {
    Expression expression =
        ExpressionTrees.mapOperands(original, operand -> attachToOneSide(operand, left, right));
    PlanNode subquery = ExpressionTrees.getSubquery(expression);
    if (subquery == null) {
      return expression;
    }
    if (Expressions.isVolatile(expression)) {
      throw DatabaseException.createUnsupported(
          "comparing a volatile value with a subquery in the condition of an outer join");
    }
    List<Column> used =
        Plans.concatenate(
            Plans.findFreeColumns(subquery), Expressions.listColumns(List.of(expression)));
    if (Collections.disjoint(used, left.getPlan().getOutputs())) {
      return right.replaceSubqueries(expression);
    }
    if (Collections.disjoint(used, right.getPlan().getOutputs())) {
      return left.replaceSubqueries(expression);
    }
    throw DatabaseException.createUnsupported(
        "a subquery that uses both inputs of an outer join in its condition");
  }
}
