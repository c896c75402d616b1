package io.lepanto.storage.file;

import io.lepanto.common.io.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The verified blocks that scans have read, in a ring outside the heap. A hit copies the block out
 * and takes no lock. Thread-safe.
 *
 * <p>There is no index. The owner of a block keeps a <em>ticket</em> for it: zero at first, the end
 * of the block in the ring, or the negated count of missed bytes at its last miss. A position is
 * valid until the ring has advanced by its capacity.
 *
 * <p>A block that the operating system had in memory costs less to read again than to store, and a
 * scan that is larger than the cache would evict every block before its reuse. So a block is stored
 * if it missed recently as well, or if it came from the device and the ring has room.
 */
public final class ScanCache {
  /** Reading a smaller block again is mostly its system call. */
  private static final int MIN_CHEAP_BLOCK_BYTES = 4096;

  private final long capacityBytes;
  private final MemorySegment ring;
  private final AtomicLong populatedBytes = new AtomicLong();
  private final AtomicLong missedBytes = new AtomicLong();

  /** The end of the newest block, counted over all rounds of the ring. */
  private volatile long head;

  ScanCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    ring = NativeMemory.allocateMemory(capacityBytes);
  }

  /** Backs the next huge page with physical memory, and returns false if there is none. */
  public boolean populateNextPage() {
    long offset = populatedBytes.getAndAdd(NativeMemory.HUGE_PAGE_BYTES);
    boolean hasPage = offset + NativeMemory.HUGE_PAGE_BYTES <= capacityBytes;
    if (hasPage) {
      NativeMemory.populatePages(ring.asSlice(offset, NativeMemory.HUGE_PAGE_BYTES));
    }
    return hasPage;
  }

  public boolean hasBlock(long ticket, int length) {
    return ticket > 0 && head - (ticket - length) <= capacityBytes;
  }

  /** Copies a block to the start of {@code output}; returns false if the cache lacks it. */
  public boolean tryCopyBlock(long ticket, int length, byte[] output) {
    if (!hasBlock(ticket, length)) {
      return false;
    }
    MemorySegment.copy(
        ring, ValueLayout.JAVA_BYTE, (ticket - length) % capacityBytes, output, 0, length);
    // A writer advances the head before it overwrites anything.
    VarHandle.acquireFence();
    return hasBlock(ticket, length);
  }

  /**
   * Records that {@code data[0, length)} had to be read, stores it if that is worthwhile, and
   * returns the block's new ticket.
   */
  public long recordMiss(long ticket, byte[] data, int length, boolean isFromDevice) {
    long missPosition = missedBytes.addAndGet(length);
    boolean isRecent = ticket < 0 && missPosition + ticket < capacityBytes;
    boolean isSlow = isFromDevice || length < MIN_CHEAP_BLOCK_BYTES;
    return length <= capacityBytes / 4 && (isRecent || (isSlow && head + length < capacityBytes))
        ? storeBlock(data, length)
        : -missPosition;
  }

  private synchronized long storeBlock(byte[] data, int length) {
    long start = head;
    if (start % capacityBytes + length > capacityBytes) {
      start += capacityBytes - start % capacityBytes;
    }
    head = start + length;
    VarHandle.storeStoreFence();
    MemorySegment.copy(data, 0, ring, ValueLayout.JAVA_BYTE, start % capacityBytes, length);
    return start + length;
  }
}
