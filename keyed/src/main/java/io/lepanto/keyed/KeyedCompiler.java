package io.lepanto.keyed;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a plan into at most two forms. The first assumes that all keys which the gateway knows
 * lie on one fragment, as the keys of one purchase do. If routing refutes that, the statement runs
 * in its fallback form, which has more stages.
 */
record KeyedCompiler(Plan plan, KeyedPlanner.Options options) {
  /** Returns null if the plan is not keyed. */
  @Nullable KeyedStatement compileStatement() {
    StageSplitter splitter = KeyedPlanner.planSteps(plan, options, false);
    if (splitter == null) {
      return plan.initPlans().isEmpty() ? null : compileFallback();
    } else if (!splitter.assignSteps(true)) {
      return compileFallback();
    }
    return splitter.createStatement(
        isReadOnly(), List.of(), splitter.assumesColocation() ? compileFallback() : null);
  }

  /** Each init plan is a statement of its own, whose result becomes a parameter. */
  private @Nullable KeyedStatement compileFallback() {
    List<DataType> parameterTypes = new ArrayList<>(plan.parameterTypes());
    List<KeyedStatement> subqueries = new ArrayList<>();
    for (PlanNode initPlan : plan.initPlans()) {
      StageSplitter splitter = splitPlan(parameterTypes, initPlan, true);
      if (splitter == null) {
        return null;
      }
      subqueries.add(splitter.createStatement(isReadOnly(), List.of(), null));
      parameterTypes.add(initPlan.getOutputs().getFirst().type());
    }
    StageSplitter splitter = splitPlan(parameterTypes, plan.root(), false);
    return splitter == null ? null : splitter.createStatement(isReadOnly(), subqueries, null);
  }

  private @Nullable StageSplitter splitPlan(
      List<DataType> parameterTypes, PlanNode root, boolean isSubquery) {
    StageSplitter splitter =
        KeyedPlanner.planSteps(new Plan(parameterTypes, List.of(), root), options, isSubquery);
    return splitter != null && splitter.assignSteps(false) ? splitter : null;
  }

  private boolean isReadOnly() {
    return !options.locksRows() && !needsLocks(plan.root());
  }

  /** A call of nextval locks the version of its sequence. */
  private static boolean needsLocks(PlanNode node) {
    return node instanceof PlanNode.Write
        || PlanTrees.getExpressions(node).stream().anyMatch(Expressions::callsNextval)
        || node.getInputs().stream().anyMatch(KeyedCompiler::needsLocks);
  }
}
