package io.lepanto.execution.keyed;

import io.lepanto.execution.function.StatementContext;

/** One execution of a keyed statement. The context holds the values of its bind parameters. */
public record Invocation(KeyedStatement statement, StatementContext context) {}
