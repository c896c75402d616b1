package io.lepanto.execution.operator.window;

import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.RowSource;
import io.lepanto.sql.plan.PlanNode;

/** Window functions. */
@SuppressWarnings("DoNotCallSuggester") // Only the signatures exist.
public final class Window {
  private Window() {}

  /**
   * Consumes {@code input}, which has whole partitions, and returns the outputs of {@code node}.
   */
  public static RowSource evaluate(OperatorContext context, PlanNode.Window node, RowSource input) {
    throw new UnsupportedOperationException();
  }
}
