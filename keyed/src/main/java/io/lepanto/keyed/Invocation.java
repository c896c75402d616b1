package io.lepanto.keyed;

import io.lepanto.catalog.SessionFence;
import io.lepanto.operator.function.StatementContext;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a keyed statement. The context holds the values of its bind parameters.
 *
 * @param fence the fence of the session, if it has one and the statement writes
 */
public record Invocation(
    KeyedStatement statement, StatementContext context, @Nullable SessionFence fence) {
  public Invocation(KeyedStatement statement, StatementContext context) {
    this(statement, context, null);
  }
}
