package io.lepanto.operator.memory;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that all queries on one node share. Thread-safe. */
public final class MemoryPool {
  private final long limitBytes;
  private final PagePool pagePool;
  private final AtomicLong reservedBytes = new AtomicLong();

  public MemoryPool(long limitBytes) {
    this.limitBytes = limitBytes;
    pagePool = new PagePool(limitBytes);
  }

  /** Opens the account of a query that may use up to {@code queryLimitBytes} of this pool. */
  public MemoryAccount openAccount(long queryLimitBytes) {
    return new MemoryAccount(this, Math.min(queryLimitBytes, limitBytes));
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  PagePool getPagePool() {
    return pagePool;
  }

  void addReservedBytes(long deltaBytes) {
    reservedBytes.addAndGet(deltaBytes);
  }
}
