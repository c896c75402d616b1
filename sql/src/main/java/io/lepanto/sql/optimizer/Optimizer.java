package io.lepanto.sql.optimizer;

import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Rewrites an analyzed statement into an executable plan: one without subqueries or set operations,
 * whose joins have keys and an order. The plan is valid for all parameter values and says nothing
 * about exchanges, which the executor chooses. All sessions can share an instance.
 */
public final class Optimizer {
  private final Map<String, List<FunctionSignature>> signaturesByName;
  private final ExpressionSimplifier simplifier;
  private final StatisticsProvider statistics;

  public Optimizer(
      Collection<FunctionSignature> signatures,
      ConstantEvaluator evaluator,
      StatisticsProvider statistics) {
    signaturesByName = signatures.stream().collect(Collectors.groupingBy(FunctionSignature::name));
    simplifier = new ExpressionSimplifier(evaluator);
    this.statistics = statistics;
  }

  /** Returns a plan whose outputs correspond to those of the statement by position. */
  public Plan optimizeStatement(AnalyzedStatement statement) {
    PlanningContext context =
        new PlanningContext(
            signaturesByName, statement.parameterTypes().size(), statement.nextId());
    PlanNode root =
        new SubqueryRemoval(context).removeSubqueries(simplifier.simplifyPlan(statement.root()));
    List<PlanNode> plans = new ArrayList<>(context.getInitPlans());
    plans.add(root);
    plans.replaceAll(plan -> optimizePlan(context, plan));
    SubplanSharing.shareSubplans(context, plans);
    return new Plan(
        statement.parameterTypes(),
        List.copyOf(plans.subList(0, plans.size() - 1)),
        plans.getLast());
  }

  private PlanNode optimizePlan(PlanningContext context, PlanNode original) {
    PlanNode plan = RowOrders.removeSorts(original, true);
    plan = new PredicatePushdown(context, simplifier).pushPredicates(plan);
    plan = Plans.rewriteBottomUp(plan, PlanCleanup::inlineSingleScan);
    plan = Plans.rewriteBottomUp(plan, PlanCleanup::exploitUniqueKeys);
    plan =
        Plans.rewriteBottomUp(
            plan,
            node ->
                node instanceof Aggregate aggregate
                    ? AggregatePlanner.planAggregate(context, aggregate)
                    : node);
    plan = JoinPlanner.planJoins(context, statistics, plan);
    plan =
        Plans.rewriteBottomUp(
            plan,
            node ->
                Plans.selectColumns(
                    new KeyCanonicalizer(context).rewriteNode(node), node.getOutputs()));
    plan = ColumnPruner.pruneColumns(plan);
    plan = Plans.rewriteBottomUp(plan, PlanCleanup::mergeWithInput);
    return Plans.rewriteBottomUp(plan, RankLimits::rewriteNode);
  }
}
