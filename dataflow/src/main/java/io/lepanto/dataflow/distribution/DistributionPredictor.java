package io.lepanto.dataflow.distribution;

import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.sql.plan.PlanNode;

/**
 * Predicts the distribution of a plan that has not run yet, assuming that its joins leave their
 * probe sides in place. A wrong prediction costs an exchange and never changes a result.
 */
public final class DistributionPredictor {
  private DistributionPredictor() {}

  public static Distribution predictDistribution(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> Distribution.deriveForScan(scan);
      case PlanNode.Filter filter -> predictDistribution(filter.input());
      case PlanNode.Project project ->
          predictDistribution(project.input()).project(project.columns(), project.expressions());
      case PlanNode.Join join -> predictForJoin(join);
      case PlanNode.Aggregate aggregate ->
          Distribution.deriveForAggregate(
              aggregate, predictDistribution(aggregate.input()), () -> Distribution.Layout.SLICES);
      case PlanNode.Values _, PlanNode.TableFunction _, PlanNode.Limit _ -> Fixed.GATEWAY;
      default -> Fixed.ARBITRARY;
    };
  }

  private static Distribution predictForJoin(PlanNode.Join join) {
    Distribution left = predictDistribution(join.left());
    boolean followsRight = left == Fixed.REPLICATED || join.type().tracksRightMatches();
    return Distribution.deriveForJoin(
        join, left, followsRight ? predictDistribution(join.right()) : Fixed.REPLICATED);
  }
}
