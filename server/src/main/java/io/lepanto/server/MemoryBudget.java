package io.lepanto.server;

/**
 * The division of a node's heap. The remainder, about a quarter, is for connections, transactions,
 * exchange buffers and the garbage collector.
 */
record MemoryBudget(
    long storageBytes, long queryBytes, long planCacheBytes, long messageBufferBytes) {
  private static final long MAX_PLAN_CACHE_BYTES = 128 << 20;

  static MemoryBudget divideMemory(long totalBytes) {
    return new MemoryBudget(
        totalBytes * 3 / 10,
        totalBytes * 7 / 20,
        Math.min(totalBytes / 32, MAX_PLAN_CACHE_BYTES),
        totalBytes / 16);
  }
}
