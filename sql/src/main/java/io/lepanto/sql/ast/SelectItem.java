package io.lepanto.sql.ast;

import org.jspecify.annotations.Nullable;

/** An element of a select list or a {@code RETURNING} list. */
public record SelectItem(ValueExpression expression, @Nullable String alias) {}
