package io.lepanto.keyed;

import io.lepanto.operator.function.StatementContext;

/** One execution of a keyed statement. The context holds the values of its bind parameters. */
public record Invocation(KeyedStatement statement, StatementContext context) {}
