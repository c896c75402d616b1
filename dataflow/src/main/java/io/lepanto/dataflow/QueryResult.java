package io.lepanto.dataflow;

/**
 * The summary of a completed statement.
 *
 * @param writtenRowCount the rows inserted, updated or deleted
 */
public record QueryResult(long writtenRowCount, QueryProfile profile) {}
