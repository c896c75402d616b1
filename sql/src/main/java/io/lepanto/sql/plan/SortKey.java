package io.lepanto.sql.plan;

/** One column of an ordering. */
public record SortKey(Column column, boolean isDescending, boolean nullsFirst) {}
