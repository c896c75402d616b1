package io.lepanto.workload.script;

import java.util.List;
import java.util.Map;

/**
 * A transaction as its client saw it.
 *
 * @param startNanos when it was scheduled, by {@link System#nanoTime}
 * @param variables the inputs and answers of its last attempt
 * @param stepNanos the time of each step that this attempt completed
 */
record TransactionRecord(
    String scriptName,
    long startNanos,
    long endNanos,
    int retryCount,
    boolean isCommitted,
    Map<String, Object> variables,
    List<Long> stepNanos) {}
