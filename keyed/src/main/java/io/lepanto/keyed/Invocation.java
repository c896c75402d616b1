package io.lepanto.keyed;

import io.lepanto.catalog.SessionFence;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.operator.function.SequenceFunctions;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.plan.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a keyed statement. The context holds the values of its bind parameters.
 *
 * @param fence the fence of the session, if it has one and the statement writes
 * @param sequenceValues see {@link #evaluateSequences}
 */
public record Invocation(
    KeyedStatement statement,
    StatementContext context,
    @Nullable SessionFence fence,
    TableScanPolicy scanPolicy,
    Map<Column, List<@Nullable Object>> sequenceValues) {
  public Invocation(
      KeyedStatement statement,
      StatementContext context,
      @Nullable SessionFence fence,
      TableScanPolicy scanPolicy) {
    this(statement, context, fence, scanPolicy, Collections.emptyMap());
  }

  public Invocation(KeyedStatement statement, StatementContext context) {
    this(statement, context, null, TableScanPolicy.ON);
  }

  Invocation withStatement(KeyedStatement newStatement) {
    return new Invocation(newStatement, context, fence, scanPolicy, sequenceValues);
  }

  /** Appends the result of a subquery to the parameters. */
  Invocation withParameter(@Nullable Object value) {
    List<@Nullable Object> parameters = new ArrayList<>(context.parameters());
    parameters.add(value);
    return new Invocation(
        statement, context.withParameters(parameters), fence, scanPolicy, sequenceValues);
  }

  boolean isScanForbidden() {
    return scanPolicy == TableScanPolicy.OFF && !statement.getSummary().extent().hasKey();
  }

  /**
   * Fixes the gateway's columns that use sequences, so that routing any form of it draws no further
   * value.
   */
  public Invocation evaluateSequences(SequenceFunctions.Access sequences) {
    try (var _ = WorkMeter.openBudget(WorkMeter.EVENT_LOOP_BUDGET_UNITS)) {
      return new Invocation(
          statement,
          context,
          fence,
          scanPolicy,
          statement.getInput().computeSequenceValues(context.withSequences(sequences)));
    } catch (WorkMeter.BudgetExceededException _) {
      return this; // Routing declines it.
    }
  }
}
