package io.lepanto.catalog;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.transaction.TransactionManager;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A node's caches of the indexes of {@link SequenceCounter}s. Thread-safe, and no method blocks.
 */
public final class SequenceAllocator {
  static final long NO_INDEX = -1;

  private static final int MAX_CACHE_COUNT = 10_000;
  private static final long MAX_BLOCK_SIZE = 1 << 20;

  /** One block for each node is at most this fraction of the values, unless CACHE asks for more. */
  private static final int RANGE_DIVISOR = 256;

  /**
   * A block that lasts less than this doubles, so the half that a refill overlaps outlasts a
   * failover.
   */
  private static final long MIN_BLOCK_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MAX_BLOCK_NANOS = Duration.ofSeconds(10).toNanos();

  private final NodeEnvironment environment;
  private final TransactionManager transactions;
  private final LinkedHashMap<Long, IndexCache> cachesByCounterId =
      new LinkedHashMap<>(16, 0.75f, true);

  public SequenceAllocator(NodeEnvironment environment, TransactionManager transactions) {
    this.environment = environment;
    this.transactions = transactions;
  }

  /**
   * Returns an origin from which {@code sequence} can continue without repeating a value that it
   * has returned so far. That skips the values in the caches of other nodes.
   */
  public CompletableFuture<SequenceDescriptor.Origin> readPosition(SequenceDescriptor sequence) {
    IndexCache cache = getCache(sequence);
    return cache
        .awaitRefill()
        .thenCompose(_ -> cache.counter.readEnd())
        .thenApply(end -> sequence.getPosition(cache.subtractUnused(end)));
  }

  synchronized IndexCache getCache(SequenceDescriptor sequence) {
    if (cachesByCounterId.size() > MAX_CACHE_COUNT) {
      cachesByCounterId.pollFirstEntry();
    }
    return cachesByCounterId.computeIfAbsent(
        sequence.origin().counterId(), _ -> new IndexCache(sequence));
  }

  /**
   * The unused indexes of one counter: the rest of the current block, and perhaps the next block.
   */
  final class IndexCache {
    private final SequenceCounter counter;
    private final long minBlockSize;
    private final long maxBlockSize;
    private long blockSize;
    private long blockStartNanos;
    private long nextIndex;
    private long endIndex;

    /** Yields the first index of the next block, which has {@link #blockSize} indexes. */
    private @Nullable CompletableFuture<Long> refill;

    private IndexCache(SequenceDescriptor sequence) {
      counter =
          new SequenceCounter(transactions, environment.nodeCount(), sequence.origin().counterId());
      minBlockSize = Math.min(sequence.parameters().cacheSize(), MAX_BLOCK_SIZE);
      maxBlockSize =
          Math.clamp(
              sequence.countValues() / RANGE_DIVISOR / environment.nodeCount(),
              minBlockSize,
              MAX_BLOCK_SIZE);
    }

    /**
     * Returns an index, or {@link #NO_INDEX} if the caller must wait for {@link #requestRefill}.
     */
    synchronized long takeIndex() {
      if (nextIndex == endIndex) {
        if (refill == null || refill.state() != Future.State.SUCCESS) {
          return NO_INDEX;
        }
        nextIndex = refill.resultNow();
        endIndex = nextIndex + blockSize;
        refill = null;
      }
      if (refill == null && endIndex - nextIndex <= blockSize / 2) {
        requestRefill();
      }
      return nextIndex++;
    }

    /** The future is shared, and must not be completed by the caller. */
    synchronized CompletableFuture<?> requestRefill() {
      if (refill == null || refill.isCompletedExceptionally()) {
        long nanos = environment.clock().getNanos();
        long elapsedNanos = nanos - blockStartNanos;
        // A failed claim may have consumed its indexes, so its repetitions are small.
        blockSize =
            refill != null || elapsedNanos > MAX_BLOCK_NANOS
                ? minBlockSize
                : Math.clamp(
                    elapsedNanos < MIN_BLOCK_NANOS ? 2 * blockSize : blockSize,
                    minBlockSize,
                    maxBlockSize);
        blockStartNanos = nanos;
        refill = counter.claimIndexes(blockSize);
      }
      return refill;
    }

    private synchronized CompletableFuture<?> awaitRefill() {
      return refill == null ? CompletableFuture.allOf() : refill.exceptionally(_ -> NO_INDEX);
    }

    /** Lowers the end of the counter by the unused indexes that directly precede it. */
    private synchronized long subtractUnused(long counterEnd) {
      long end =
          refill != null
                  && refill.state() == Future.State.SUCCESS
                  && refill.resultNow() + blockSize == counterEnd
              ? counterEnd - blockSize
              : counterEnd;
      return end == endIndex ? nextIndex : end;
    }
  }
}
