package io.lepanto.server;

/**
 * The division of a node's heap. The remainder, about a quarter, is for connections, transactions,
 * exchange buffers and the garbage collector.
 */
record MemoryBudget(
    long storageBytes, long queryBytes, long planCacheBytes, long messageBufferBytes) {
  private static final long MAX_PLAN_CACHE_BYTES = 128 << 20;

  /** Each driver of a query holds batches and buffers that its memory account does not see. */
  private static final long MIN_QUERY_BYTES_PER_DRIVER = 16 << 20;

  static MemoryBudget divideMemory(long totalBytes) {
    return new MemoryBudget(
        totalBytes * 3 / 10,
        totalBytes * 7 / 20,
        Math.min(totalBytes / 32, MAX_PLAN_CACHE_BYTES),
        totalBytes / 16);
  }

  /** Returns the threads of one pipeline: one for each core, or fewer if the heap is small. */
  int getDriverCount() {
    return Math.clamp(
        queryBytes / MIN_QUERY_BYTES_PER_DRIVER, 1, Runtime.getRuntime().availableProcessors());
  }
}
