package io.lepanto.execution.operator.table;

import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.RowSource;
import io.lepanto.sql.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Set-returning functions. */
@SuppressWarnings("DoNotCallSuggester") // Only the signatures exist.
public final class TableFunctions {
  private TableFunctions() {}

  /** Returns the ordered rows of a call with evaluated scalar arguments. */
  public static RowSource evaluate(
      OperatorContext context, PlanNode.TableFunction node, List<@Nullable Object> arguments) {
    throw new UnsupportedOperationException();
  }
}
