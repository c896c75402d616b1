package io.lepanto.common.memory;

/** Reserves the largest size that a buffer has had, until it is closed. Thread-safe. */
public final class PeakReservation implements AutoCloseable {
  private final HeapAccount account;
  private long reservedBytes;

  public PeakReservation(HeapAccount account) {
    this.account = account;
  }

  /** See {@link HeapAccount#reserveBytes}. */
  public synchronized void growTo(long byteCount) {
    if (byteCount > reservedBytes) {
      account.reserveBytes(byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
  }

  /** See {@link HeapAccount#reserveWithoutWait}. */
  public synchronized void growWithoutWait(long byteCount) {
    if (byteCount > reservedBytes) {
      account.reserveWithoutWait(byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
  }

  @Override
  public synchronized void close() {
    account.addBytes(-reservedBytes);
    reservedBytes = 0;
  }
}
