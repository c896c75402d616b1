package io.lepanto.storage;

/**
 * The memory and CPU limits of a node's storage.
 *
 * @param blockCacheBytes the capacity of the cache that all stores of the node share
 * @param scanCacheBytes the capacity of their cache for scans, which is outside the heap
 * @param memtableBytes the unflushed bytes of one store at which it asks for a checkpoint; it stops
 *     accepting writes at three times as many
 * @param compactionPauseRatio the pause after each compaction step, as a multiple of its duration
 */
public record StorageConfiguration(
    long blockCacheBytes, long scanCacheBytes, long memtableBytes, double compactionPauseRatio) {
  private static final long MAX_MEMTABLE_BYTES = 64 << 20;

  /** Divides the heap bytes that storage may use between the cache and two stores' memtables. */
  public static StorageConfiguration createForMemory(long memoryBytes, long scanCacheBytes) {
    long memtableBytes = Math.min(memoryBytes / 16, MAX_MEMTABLE_BYTES);
    return new StorageConfiguration(
        memoryBytes - 6 * memtableBytes, scanCacheBytes, memtableBytes, 2);
  }
}
