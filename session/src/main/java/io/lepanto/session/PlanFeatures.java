package io.lepanto.session;

import io.lepanto.catalog.system.SystemTables;
import io.lepanto.common.type.ByteString;
import io.lepanto.operator.function.CatalogFunctions;
import io.lepanto.operator.function.FunctionRegistry;
import io.lepanto.operator.function.SignalFunctions;
import io.lepanto.sql.analyzer.query.SequenceCalls;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What an optimized plan needs from its session. */
final class PlanFeatures {
  private static final String EXPORT_SNAPSHOT = "pg_export_snapshot";
  private static final String SET_CONFIG = "set_config";

  private final List<Expression.Call> settingChanges;
  private final Set<String> systemTableNames = new HashSet<>();
  private final Map<String, SequenceDescriptor> sequencesByName = new HashMap<>();
  private boolean usesSequences;
  private boolean needsWorkerForSequences;
  private boolean readsSettings;
  private boolean readsDescriptions;
  private boolean exportsSnapshot;
  private boolean signalsSessions;
  private boolean hasJoin;

  PlanFeatures(Plan plan, List<Relation> relations) {
    SessionSequences.addSequences(relations, sequencesByName);
    plan.initPlans().forEach(this::visitNode);
    visitNode(plan.root());
    settingChanges = findSettingChanges(plan);
  }

  /** Returns the calls of set_config if they are all that the plan does, or else nothing. */
  List<Expression.Call> getSettingChanges() {
    return settingChanges;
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

  boolean signalsSessions() {
    return signalsSessions;
  }

  boolean exportsSnapshot() {
    return exportsSnapshot;
  }

  /** Returns whether the plan's quality depends on table statistics. */
  boolean hasJoin() {
    return hasJoin;
  }

  private static List<Expression.Call> findSettingChanges(Plan plan) {
    List<Expression> outputs =
        switch (plan.root()) {
          case PlanNode.Project(PlanNode.Values input, _, List<Expression> expressions)
              when input.rows().equals(List.of(List.of())) ->
              expressions;
          case PlanNode.Values values when values.rows().size() == 1 -> values.rows().getFirst();
          default -> List.of();
        };
    return plan.initPlans().isEmpty() && outputs.stream().allMatch(PlanFeatures::isSettingChange)
        ? outputs.stream().map(Expression.Call.class::cast).toList()
        : List.of();
  }

  private static boolean isSettingChange(Expression expression) {
    return expression instanceof Expression.Call call
        && call.function().name().equals(SET_CONFIG)
        && call.arguments().stream().allMatch(PlanFeatures::isConstantOrParameter);
  }

  private static boolean isConstantOrParameter(Expression expression) {
    return expression instanceof Expression.Cast cast
        ? isConstantOrParameter(cast.operand())
        : expression instanceof Expression.Constant || expression instanceof Expression.Parameter;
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
      signalsSessions |= SignalFunctions.NAMES.contains(call.function().name());
      exportsSnapshot |= call.function().name().equals(EXPORT_SNAPSHOT);
      if (SequenceCalls.NAMES.contains(call.function().name())) {
        visitSequenceCall(call);
      }
    }
    ExpressionTrees.getOperands(expression).forEach(this::visitExpression);
  }

  private void visitSequenceCall(Expression.Call call) {
    usesSequences = true;
    needsWorkerForSequences |=
        Set.of("setval", "pg_sequence_last_value").contains(call.function().name());
    needsWorkerForSequences |=
        !call.arguments().isEmpty()
            && !(call.arguments().getFirst() instanceof Expression.Constant(_, ByteString name)
                && sequencesByName.containsKey(name.decodeUtf8()));
  }
}
