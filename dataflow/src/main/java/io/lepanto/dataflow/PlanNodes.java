package io.lepanto.dataflow;

import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import java.util.ArrayList;
import java.util.List;

/** Questions about whole plans. */
public final class PlanNodes {
  private PlanNodes() {}

  /** Returns the nodes of the init plans and the root, in pre-order. */
  public static List<PlanNode> listNodes(Plan plan) {
    List<PlanNode> nodes = new ArrayList<>();
    plan.initPlans().forEach(initPlan -> addNodes(initPlan, nodes));
    addNodes(plan.root(), nodes);
    return nodes;
  }

  public static List<PlanNode> listNodes(PlanNode root) {
    List<PlanNode> nodes = new ArrayList<>();
    addNodes(root, nodes);
    return nodes;
  }

  public static boolean isVolatile(Plan plan) {
    return listNodes(plan).stream()
        .flatMap(node -> PlanTrees.getExpressions(node).stream())
        .anyMatch(Expressions::isVolatile);
  }

  private static void addNodes(PlanNode node, List<PlanNode> nodes) {
    nodes.add(node);
    if (node instanceof PlanNode.Write write) {
      write.referenceChecks().forEach(check -> addNodes(check.violations(), nodes));
    }
    node.getInputs().forEach(input -> addNodes(input, nodes));
  }
}
