package io.lepanto.catalog.monitor;

/** A row of {@code pg_cursors}. {@code creationTimestamp} is a {@code timestamptz} scalar. */
public record CursorStatus(
    String name,
    String statementText,
    boolean isHoldable,
    boolean isBinary,
    long creationTimestamp) {}
