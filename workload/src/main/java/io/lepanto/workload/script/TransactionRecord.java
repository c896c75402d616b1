package io.lepanto.workload.script;

import java.util.Map;

/**
 * A transaction as its client saw it.
 *
 * @param startNanos when it was scheduled, by {@link System#nanoTime}
 * @param variables the inputs and answers of its last attempt
 */
record TransactionRecord(
    String scriptName,
    long startNanos,
    long endNanos,
    int retryCount,
    boolean isCommitted,
    Map<String, Object> variables) {}
