package io.lepanto.common.memory;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Starts a concurrent collection when the old generation holds much that no statement has reserved.
 * Released memory returns to the budget at once, but to the heap only after a marking cycle, and G1
 * starts none while it still works through the previous one. The next statements would fill the
 * heap, and cause a full collection. Thread-safe. See journal/memory-budget.md.
 */
final class OldGenerationMonitor {
  /** Beyond this share, the heap has no room for the whole budget of statements. */
  private static final double MAX_UNRESERVED_SHARE = 0.55;

  /** Keeps live data beyond that share from causing one collection after another. */
  private static final double MIN_GROWTH_SHARE = 0.1;

  private static final double BLOCKING_SHARE = 0.8;

  private final long heapBytes;
  private final LongSupplier oldBytesReader;
  private final Supplier<CompletableFuture<Void>> collector;
  private volatile CompletableFuture<Void> collection = CompletableFuture.allOf();

  /** The lowest unreserved share since the last collection that this monitor started. */
  private double baselineShare;

  OldGenerationMonitor(
      long heapBytes, LongSupplier oldBytesReader, Supplier<CompletableFuture<Void>> collector) {
    this.heapBytes = heapBytes;
    this.oldBytesReader = oldBytesReader;
    this.collector = collector;
  }

  synchronized void collectIfNeeded(long reservedBytes) {
    if (!collection.isDone()) {
      return;
    }
    double share = (double) (oldBytesReader.getAsLong() - reservedBytes) / (double) heapBytes;
    baselineShare = Math.min(baselineShare, share);
    if (share > Math.max(MAX_UNRESERVED_SHARE, baselineShare + MIN_GROWTH_SHARE)) {
      baselineShare = 1;
      collection = collector.get();
    }
  }

  /** Returns whether large statements must wait for the collection in progress. */
  boolean isHeapNearlyFull() {
    return !collection.isDone()
        && (double) oldBytesReader.getAsLong() > BLOCKING_SHARE * (double) heapBytes;
  }
}
