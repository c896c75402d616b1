package io.lepanto.session;

import io.lepanto.catalog.system.SystemTables;
import io.lepanto.common.type.ByteString;
import io.lepanto.operator.function.CatalogProperty;
import io.lepanto.operator.function.FunctionRegistry;
import io.lepanto.operator.function.SessionFunctions;
import io.lepanto.sql.analyzer.query.SequenceCalls;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What an optimized plan needs from its session. */
final class PlanFeatures {
  private static final String EXPORT_SNAPSHOT = "pg_export_snapshot";

  private final Map<CatalogProperty, List<Expression>> readersByProperty =
      new EnumMap<>(CatalogProperty.class);
  private final Set<String> systemTableNames = new HashSet<>();
  private final Map<String, SequenceDescriptor> sequencesByName = new HashMap<>();
  private boolean usesSequences;
  private boolean drawsValues;
  private boolean needsWorkerForSequences;
  private boolean readsSettings;

  private boolean exportsSnapshot;
  private boolean controlsSession;
  private boolean hasJoin;

  PlanFeatures(Plan plan, List<Relation> relations) {
    SessionSequences.addSequences(relations, sequencesByName);
    plan.initPlans().forEach(this::visitNode);
    visitNode(plan.root());
  }

  Set<String> getSystemTableNames() {
    return Collections.unmodifiableSet(systemTableNames);
  }

  boolean readsSettings() {
    return readsSettings || !readersByProperty.isEmpty();
  }

  /** Returns the properties that the plan reads, each with the expressions that read it. */
  Map<CatalogProperty, List<Expression>> getCatalogProperties() {
    return Collections.unmodifiableMap(readersByProperty);
  }

  boolean drawsValues() {
    return drawsValues;
  }

  boolean usesSequences() {
    return usesSequences;
  }

  /** Returns the sequences that constants name, by the text of those constants. */
  Map<String, SequenceDescriptor> getSequences() {
    return sequencesByName;
  }

  /** Returns whether it computes the name of a sequence, or reads or sets the position of one. */
  boolean needsWorkerForSequences() {
    return needsWorkerForSequences;
  }

  boolean controlsSession() {
    return controlsSession;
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
    for (CatalogProperty property : CatalogProperty.values()) {
      if (property.isReadBy(expression)) {
        readersByProperty.computeIfAbsent(property, _ -> new ArrayList<>()).add(expression);
      }
    }
    if (expression instanceof Expression.Call call) {
      readsSettings |= FunctionRegistry.readsSettings(call.function());

      controlsSession |= SessionFunctions.NAMES.contains(call.function().name());
      exportsSnapshot |= call.function().name().equals(EXPORT_SNAPSHOT);
      if (SequenceCalls.NAMES.contains(call.function().name())) {
        visitSequenceCall(call);
      }
    }
    ExpressionTrees.getOperands(expression).forEach(this::visitExpression);
  }

  private void visitSequenceCall(Expression.Call call) {
    usesSequences = true;
    drawsValues |= Expressions.callsNextval(call);
    needsWorkerForSequences |=
        Set.of("setval", "pg_sequence_last_value").contains(call.function().name());
    needsWorkerForSequences |=
        !call.arguments().isEmpty()
            && !(call.arguments().getFirst() instanceof Expression.Constant(_, ByteString name)
                && sequencesByName.containsKey(name.decodeUtf8()));
  }
}
