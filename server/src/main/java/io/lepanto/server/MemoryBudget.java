package io.lepanto.server;

import io.lepanto.common.memory.HeapBudget;
import io.lepanto.operator.memory.MemoryPool;

/**
 * The division of a node's heap. The remainder, about a fifth, is out of every statement's reach.
 * It serves connections, transactions, replication and the garbage collector.
 *
 * @param queryBytes the part of {@code statementBytes} that operators fill before they spill
 * @param driverCount the threads of one pipeline: one for each core, or fewer if the heap is small
 */
record MemoryBudget(
    long storageBytes,
    long statementBytes,
    long queryBytes,
    long planCacheBytes,
    long messageBufferBytes,
    int driverCount) {
  private static final long MAX_PLAN_CACHE_BYTES = 128 << 20;

  /** What a query may use beyond {@code query_memory_limit}, in addition to its drivers' share. */
  private static final long EXCHANGE_BYTES_PER_QUERY = 48 << 20;

  /** Each driver of a query holds batches and buffers that cannot spill. */
  private static final long MIN_QUERY_BYTES_PER_DRIVER = 16 << 20;

  static MemoryBudget divideMemory(long totalBytes) {
    int driverCount =
        Math.clamp(
            totalBytes * 7 / 20 / MIN_QUERY_BYTES_PER_DRIVER,
            1,
            Runtime.getRuntime().availableProcessors());
    long statementBytes = totalBytes * 2 / 5;
    long unspillableBytes =
        Math.clamp(computeWorkingBytes(driverCount), statementBytes / 8, statementBytes / 3);
    return new MemoryBudget(
        totalBytes * 3 / 10,
        statementBytes,
        statementBytes - unspillableBytes,
        Math.min(totalBytes / 32, MAX_PLAN_CACHE_BYTES),
        totalBytes / 16,
        driverCount);
  }

  MemoryPool createMemoryPool() {
    // With many drivers in a small heap, query_memory_limit must still protect other statements.
    long workingBytes = Math.min(computeWorkingBytes(driverCount), statementBytes * 3 / 4);
    return new MemoryPool(new HeapBudget(statementBytes), queryBytes, workingBytes);
  }

  private static long computeWorkingBytes(int driverCount) {
    return EXCHANGE_BYTES_PER_QUERY + MIN_QUERY_BYTES_PER_DRIVER * driverCount;
  }
}
