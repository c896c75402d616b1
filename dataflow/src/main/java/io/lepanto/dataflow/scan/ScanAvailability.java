package io.lepanto.dataflow.scan;

import io.lepanto.common.table.ScanConstraint;
import io.lepanto.dataflow.PlanNodes;
import io.lepanto.dataflow.QueryRequest;
import io.lepanto.operator.expression.ScanConstraints;
import io.lepanto.replication.FragmentPlacement;
import io.lepanto.replication.Placement;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;

/**
 * Refuses a statement at its gateway if it scans a fragment that is known to be unavailable. Its
 * tasks would do so too, but only after a snapshot and at the priority of queries.
 */
public final class ScanAvailability {
  private ScanAvailability() {}

  /** Checks the part of the plan that runs first; later constraints may depend on its result. */
  public static void checkScans(QueryRequest request, Placement placement) {
    if (placement.fragments().stream().allMatch(FragmentPlacement::canHavePrimary)) {
      return;
    }
    Plan plan = request.plan();
    PlanNode firstRoot = plan.initPlans().isEmpty() ? plan.root() : plan.initPlans().getFirst();
    for (PlanNode node : PlanNodes.listNodes(firstRoot)) {
      if (node instanceof PlanNode.Scan scan && !scan.table().schema().isReplicated()) {
        ScanConstraint constraint = ScanConstraints.derive(scan, request.context());
        for (int fragmentId :
            SlicePruner.findSlices(scan.table().schema(), constraint, placement.getNodeCount())
                .keySet()) {
          if (placement.getReaderNodeIds(fragmentId).isEmpty()) {
            throw placement.createUnavailableError(fragmentId);
          }
        }
      }
    }
  }
}
