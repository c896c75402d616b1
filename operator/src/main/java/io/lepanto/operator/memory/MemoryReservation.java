package io.lepanto.operator.memory;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;

/**
 * The memory of one operator, shared by its drivers. Thread-safe.
 *
 * <p>Memory is never revoked. Instead an operator that can spill gets at most two thirds of what
 * was free without it, which leaves a share for every operator that starts later.
 */
public final class MemoryReservation implements AutoCloseable {
  /** {@link #reserve} grants this much in any case, so that small data never fails a query. */
  private static final long GUARANTEED_BYTES = 4 << 20;

  private final MemoryAccount account;
  private long reservedBytes;

  MemoryReservation(MemoryAccount account) {
    this.account = account;
  }

  /** Reserves memory for data that can spill; returns false if the caller must spill instead. */
  public synchronized boolean tryReserve(long byteCount) {
    if (byteCount > getGrantableBytes()) {
      return false;
    }
    forceReserve(byteCount);
    return true;
  }

  /** Returns the largest request that {@link #tryReserve} would now grant; it may be negative. */
  public synchronized long getGrantableBytes() {
    return (account.getAvailableBytes() + reservedBytes) / 3 * 2 - reservedBytes;
  }

  /**
   * Reserves memory for data that cannot spill, or fails with 53200 and names {@code purpose}. That
   * data must be all that this reservation holds, or other data would use up its guarantee.
   */
  public synchronized void reserve(long byteCount, String purpose) {
    reserveGrowth(reservedBytes, byteCount, purpose);
  }

  /** Like {@link #reserve}, for data that has only {@code heldBytes} of this reservation. */
  public synchronized void reserveGrowth(long heldBytes, long byteCount, String purpose) {
    long availableBytes = account.getAvailableBytes();
    if (byteCount > Math.max(0, Math.max(availableBytes, GUARANTEED_BYTES - heldBytes))) {
      throw new DatabaseException(
          SqlState.OUT_OF_MEMORY,
          "out of query memory for %s: requestedBytes=%d, availableBytes=%d, limitBytes=%d"
              .formatted(purpose, byteCount, availableBytes, account.getLimitBytes()));
    }
    forceReserve(byteCount);
  }

  /**
   * Reserves memory even beyond the limit, for the bounded working set that progress requires. If
   * the node has none, it waits or fails with 53200.
   */
  public synchronized void forceReserve(long byteCount) {
    if (byteCount > 0) {
      account.getHeapAccount().reserveBytes(byteCount);
    } else {
      account.getHeapAccount().addBytes(byteCount);
    }
    reservedBytes += byteCount;
    account.addReservedBytes(byteCount);
  }

  public void release(long byteCount) {
    forceReserve(-byteCount);
  }

  /** Returns an empty file whose pages count toward this reservation until it is closed. */
  public MemoryFile createFile() {
    return account.createFile(this);
  }

  /** Releases everything. The reservation remains usable. */
  @Override
  public synchronized void close() {
    release(reservedBytes);
  }
}
