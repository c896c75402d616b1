package io.lepanto.operator.memory;

import io.lepanto.common.memory.HeapAccount;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The memory of one query on one node. Closing the account returns every reservation to the pool,
 * so an operator that fails needs no cleanup. Thread-safe.
 */
public final class MemoryAccount implements AutoCloseable {
  private final MemoryPool pool;
  private final HeapAccount heapAccount;
  private final long limitBytes;
  private final Set<MemoryFile> files = ConcurrentHashMap.newKeySet();
  private long reservedBytes;
  private long peakBytes;
  private boolean isClosed;

  MemoryAccount(MemoryPool pool, HeapAccount heapAccount, long limitBytes) {
    this.heapAccount = heapAccount;
    this.pool = pool;
    this.limitBytes = limitBytes;
  }

  /** Returns an empty reservation for one operator. */
  public MemoryReservation createReservation() {
    return new MemoryReservation(this);
  }

  /** Returns the account of all the query's memory, of which the reservations are a part. */
  public HeapAccount getHeapAccount() {
    return heapAccount;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  public synchronized long getPeakBytes() {
    return peakBytes;
  }

  /** Returns the bytes that both this account and the pool have left; negative if overcommitted. */
  public synchronized long getAvailableBytes() {
    return Math.min(limitBytes - reservedBytes, pool.getAvailableBytes());
  }

  @Override
  public void close() {
    files.forEach(MemoryFile::close);
    synchronized (this) {
      addReservedBytes(-reservedBytes);
      isClosed = true;
    }
    heapAccount.close();
  }

  PagePool getPagePool() {
    return pool.getPagePool();
  }

  MemoryFile createFile(MemoryReservation reservation) {
    MemoryFile file = new MemoryFile(this, reservation);
    files.add(file);
    return file;
  }

  void removeFile(MemoryFile file) {
    files.remove(file);
  }

  synchronized void addReservedBytes(long deltaBytes) {
    if (!isClosed) {
      reservedBytes += deltaBytes;
      peakBytes = Math.max(peakBytes, reservedBytes);
      pool.addReservedBytes(deltaBytes);
      heapAccount.setOperatorBytes(reservedBytes);
    }
  }
}
