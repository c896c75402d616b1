package io.lepanto.execution.session;

import io.lepanto.execution.catalog.system.SystemTables;
import io.lepanto.execution.function.CatalogFunctions;
import io.lepanto.execution.function.FunctionRegistry;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** What an optimized plan needs from its session. */
final class PlanFeatures {
  private static final String EXPORT_SNAPSHOT = "pg_export_snapshot";

  private final Set<String> systemTableNames = new HashSet<>();
  private boolean readsSettings;
  private boolean readsDescriptions;
  private boolean exportsSnapshot;
  private boolean hasJoin;

  PlanFeatures(Plan plan) {
    plan.initPlans().forEach(this::visitNode);
    visitNode(plan.root());
  }

  Set<String> getSystemTableNames() {
    return Collections.unmodifiableSet(systemTableNames);
  }

  boolean readsSettings() {
    return readsSettings || readsDescriptions;
  }

  boolean readsDescriptions() {
    return readsDescriptions;
  }

  boolean exportsSnapshot() {
    return exportsSnapshot;
  }

  /** Returns whether the plan's quality depends on table statistics. */
  boolean hasJoin() {
    return hasJoin;
  }

  private void visitNode(PlanNode node) {
    hasJoin |= node instanceof PlanNode.Join;
    if (node instanceof PlanNode.GatewayInput input && SystemTables.hasTable(input.name())) {
      systemTableNames.add(input.name());
    }
    PlanTrees.getExpressions(node).forEach(this::visitExpression);
    node.getInputs().forEach(this::visitNode);
  }

  private void visitExpression(Expression expression) {
    if (expression instanceof Expression.Call call) {
      readsSettings |= FunctionRegistry.readsSettings(call.function());
      readsDescriptions |= CatalogFunctions.DESCRIPTION_READERS.contains(call.function().name());
      exportsSnapshot |= call.function().name().equals(EXPORT_SNAPSHOT);
    }
    ExpressionTrees.getOperands(expression).forEach(this::visitExpression);
  }
}
