package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import io.lepanto.sql.plan.PlanTrees;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Orders inner joins, puts the smaller input of other joins on the build side, and extracts keys.
 */
final class JoinPlanner {
  /** A flipped join cannot broadcast its build side, so it must be clearly smaller. */
  private static final double MIN_FLIP_RATIO = 2;

  private final PlanningContext context;
  private final CardinalityEstimator estimator;

  /** The columns that some operator reads, which determine the width of a join's rows. */
  private final Set<Column> usedColumns = new HashSet<>();

  private JoinPlanner(PlanningContext context, CardinalityEstimator estimator, PlanNode root) {
    this.context = context;
    this.estimator = estimator;
    for (PlanNode node : Plans.listNodes(ColumnPruner.pruneColumns(root))) {
      if (!(node instanceof Join)) {
        usedColumns.addAll(node.getOutputs());
      }
    }
  }

  static PlanNode planJoins(PlanningContext context, StatisticsProvider statistics, PlanNode root) {
    if (Plans.listNodes(root).stream().noneMatch(Join.class::isInstance)) {
      return root;
    }
    CardinalityEstimator estimator = new CardinalityEstimator(statistics, root);
    JoinPlanner planner = new JoinPlanner(context, estimator, root);
    PlanNode plan =
        Plans.rewriteBottomUp(root, node -> SemiJoinPushdown.rewriteNode(estimator, node));
    plan = planner.orderJoins(plan);
    plan = Plans.rewriteBottomUp(plan, new AggregatePushdown(context, estimator)::rewriteNode);
    plan = Plans.rewriteBottomUp(plan, planner::lowerFullJoin);
    return Plans.rewriteBottomUp(
        plan, node -> node instanceof Join join ? planner.extractKeys(join) : node);
  }

  private PlanNode orderJoins(PlanNode node) {
    if (node instanceof Join join && join.type() == JoinType.INNER) {
      JoinGraph graph = new JoinGraph(join, this::orderJoins);
      JoinEnumerator.Candidate best =
          new JoinEnumerator(graph, estimator, usedColumns).findBestOrder();
      estimator.recordEstimate(best.plan(), best.estimate());
      return Plans.selectColumns(
          Plans.addFilter(best.plan(), graph.getTopConjuncts()), join.getOutputs());
    }
    PlanNode ordered = PlanTrees.mapInputs(node, this::orderJoins);
    return ordered instanceof Join join
        ? Plans.selectColumns(chooseBuildSide(join), join.getOutputs())
        : ordered;
  }

  private PlanNode chooseBuildSide(Join join) {
    JoinType flippedType =
        switch (join.type()) {
          case LEFT -> JoinType.RIGHT;
          case RIGHT -> JoinType.LEFT;
          case FULL -> JoinType.FULL;
          case SEMI -> JoinType.RIGHT_SEMI;
          case ANTI -> JoinType.RIGHT_ANTI;
          default -> null;
        };
    if (flippedType == null) {
      return join;
    }

    // Without a key, only a join that does not track matches on its build side runs in parallel.
    boolean flips = join.type() == JoinType.RIGHT;
    if (hasKey(join) || join.type() == JoinType.FULL) {
      double ratio =
          estimator.estimatePlan(join.right()).rowCount()
              / estimator.estimatePlan(join.left()).rowCount();
      flips = ratio > (flips ? 1 / MIN_FLIP_RATIO : MIN_FLIP_RATIO);
    }
    return flips
        ? new Join(
            flippedType,
            /* left= */ join.right(),
            /* right= */ join.left(),
            List.of(),
            join.condition(),
            null)
        : join;
  }

  private static boolean hasKey(Join join) {
    List<Column> rightColumns = join.right().getOutputs();
    return Expressions.splitConjuncts(join.condition()).stream()
        .anyMatch(conjunct -> Equality.matchConjunct(conjunct, rightColumns) != null);
  }

  private PlanNode lowerFullJoin(PlanNode node) {
    return node instanceof Join join && join.type() == JoinType.FULL && !hasKey(join)
        ? FullJoinLowering.lowerJoin(context, join)
        : node;
  }

  private PlanNode extractKeys(Join join) {
    List<Column> rightColumns = join.right().getOutputs();
    KeyCanonicalizer leftKeys = new KeyCanonicalizer(context);
    KeyCanonicalizer rightKeys = new KeyCanonicalizer(context);
    Set<JoinKey> keys = new LinkedHashSet<>();
    List<Expression> residual = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      Equality equality = Equality.matchConjunct(conjunct, rightColumns);
      if (equality == null) {
        residual.add(conjunct);
      } else {
        Column left = leftKeys.defineKey(equality.left());
        Column right = rightKeys.defineKey(equality.right());
        boolean matchesNulls =
            equality.nullsAreEqual()
                && !PlanProperties.isNeverNull(left, join.left())
                && !PlanProperties.isNeverNull(right, join.right());
        keys.add(new JoinKey(left, right, matchesNulls));
      }
    }
    PlanNode keyed =
        new Join(
            join.type(),
            leftKeys.appendKeys(join.left()),
            rightKeys.appendKeys(join.right()),
            List.copyOf(keys),
            Expressions.combineConjuncts(residual),
            join.mark());
    return Plans.selectColumns(keyed, join.getOutputs());
  }
}
