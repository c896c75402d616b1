package io.lepanto.sql.ast;

/** An element of {@code ORDER BY}, with the default ordering of NULLs already applied. */
public record SortItem(ValueExpression expression, boolean isDescending, boolean isNullsFirst) {}
