package io.lepanto.dataflow;

/** The session and statement for which a query runs, as {@code RunningQuery} shows them. */
public record QueryOrigin(int processId, String statementText) {}
