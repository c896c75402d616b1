package io.lepanto.keyed;

import io.lepanto.catalog.SessionFence;
import io.lepanto.operator.function.StatementContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a keyed statement. The context holds the values of its bind parameters.
 *
 * @param fence the fence of the session, if it has one and the statement writes
 */
public record Invocation(
    KeyedStatement statement,
    StatementContext context,
    @Nullable SessionFence fence,
    TableScanPolicy scanPolicy) {
  public Invocation(KeyedStatement statement, StatementContext context) {
    this(statement, context, null, TableScanPolicy.ON);
  }

  Invocation withStatement(KeyedStatement newStatement) {
    return new Invocation(newStatement, context, fence, scanPolicy);
  }

  /** Appends the result of a subquery to the parameters. */
  Invocation withParameter(@Nullable Object value) {
    List<@Nullable Object> parameters = new ArrayList<>(context.parameters());
    parameters.add(value);
    return new Invocation(statement, context.withParameters(parameters), fence, scanPolicy);
  }

  boolean isScanForbidden() {
    return scanPolicy == TableScanPolicy.OFF && !statement.getSummary().extent().hasKey();
  }
}
