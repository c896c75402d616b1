package io.lepanto.operator.memory;

import io.lepanto.common.memory.HeapAccount;
import io.lepanto.common.memory.HeapBudget;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of a node's {@link HeapBudget} that operators may fill before they spill. Thread-safe.
 */
public final class MemoryPool {
  private final long limitBytes;
  private final HeapBudget budget;
  private final long workingBytes;
  private final PagePool pagePool;
  private final AtomicLong reservedBytes = new AtomicLong();

  /**
   * Creates the pool of one node.
   *
   * @param workingBytes what a query may use beyond its limit, for vectors and exchange buffers
   */
  public MemoryPool(HeapBudget budget, long limitBytes, long workingBytes) {
    this.budget = budget;
    this.workingBytes = workingBytes;
    this.limitBytes = limitBytes;
    pagePool = new PagePool(limitBytes);
  }

  /** Opens the account of a query that may use up to {@code queryLimitBytes} of this pool. */
  public MemoryAccount openAccount(long queryLimitBytes) {
    HeapAccount heapAccount =
        budget.openAccount(
            queryLimitBytes < limitBytes ? queryLimitBytes + workingBytes : Long.MAX_VALUE);
    return new MemoryAccount(this, heapAccount, Math.min(queryLimitBytes, limitBytes));
  }

  public HeapBudget getBudget() {
    return budget;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Lasting memory outside the reservations counts too, so that operators spill to make room. */
  long getAvailableBytes() {
    return limitBytes - getReservedBytes() - budget.getSurvivingBytes();
  }

  PagePool getPagePool() {
    return pagePool;
  }

  void addReservedBytes(long deltaBytes) {
    reservedBytes.addAndGet(deltaBytes);
  }
}
