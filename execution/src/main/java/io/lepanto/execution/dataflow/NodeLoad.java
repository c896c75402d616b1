package io.lepanto.execution.dataflow;

/**
 * What one node has done for a query so far.
 *
 * @param progress the share of the plan's operators that have produced all their rows, from 0 to 1
 * @param exchangedBytes what it has sent to other nodes in completed exchanges
 * @param peakMemoryBytes the most that the query's operators have reserved
 * @param busyNanos see {@link BusyTimer}
 */
public record NodeLoad(
    int nodeId,
    double progress,
    long scannedRowCount,
    long readBytes,
    long exchangedBytes,
    long spilledBytes,
    long peakMemoryBytes,
    long busyNanos) {}
