package io.lepanto.dataflow.profile;

/**
 * What one node has done for a query so far.
 *
 * @param progress the share of its rows that it has scanned, from 0 to 1
 * @param exchangedBytes what it has sent to other nodes in completed exchanges
 * @param peakMemoryBytes the most that the query's operators have reserved
 * @param busyNanos see {@link BusyTimer}
 * @param activityNanos the time of all its threads, by the ordinal of {@code Activity}
 */
public record NodeLoad(
    int nodeId,
    double progress,
    long scannedRowCount,
    long readBytes,
    long exchangedBytes,
    long spilledBytes,
    long peakMemoryBytes,
    long busyNanos,
    long[] activityNanos) {}
