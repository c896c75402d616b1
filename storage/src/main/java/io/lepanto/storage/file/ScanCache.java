package io.lepanto.storage.file;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The verified blocks that scans have read, in a ring of a few very large arrays. The collector
 * never copies those, so filling the cache does not lengthen its pauses. A hit copies the block out
 * and takes no lock. Thread-safe.
 *
 * <p>There is no index. The owner of a block keeps a <em>ticket</em> for it: zero at first, the end
 * of the block in the ring, or the negated count of missed bytes at its last miss. A position is
 * valid until the ring has advanced by its capacity.
 *
 * <p>A block that the operating system had in memory costs less to read again than to store, and a
 * scan that is larger than the cache would evict every block before its reuse. So a block is stored
 * if it missed recently as well, or if it was slow to read and the ring has room.
 */
public final class ScanCache {
  /** With its header, an array of this size still ends within a heap region. */
  private static final int MAX_SLAB_BYTES = (16 << 20) - 64;

  /** A read that takes longer for each byte came from a device, or is mostly its system call. */
  private static final int SLOW_NANOS_PER_BYTE = 1;

  private final int slabBytes;
  private final long capacityBytes;
  private final byte[] @Nullable [] slabs;
  private final AtomicLong missedBytes = new AtomicLong();

  /** The end of the newest block, counted over all rounds of the ring. */
  private volatile long head;

  ScanCache(long limitBytes) {
    slabBytes = Math.clamp(limitBytes, 1, MAX_SLAB_BYTES);
    slabs = new byte[(int) Math.max(1, limitBytes / slabBytes)][];
    capacityBytes = (long) slabs.length * slabBytes;
  }

  /** Returns the bytes of the arrays that have been allocated. */
  long getAllocatedBytes() {
    return Math.min(capacityBytes, Math.ceilDiv(head, slabBytes) * slabBytes);
  }

  /** Copies a block to the start of {@code output}; returns false if the cache lacks it. */
  public boolean tryCopyBlock(long ticket, int length, byte[] output) {
    long start = ticket - length;
    if (ticket <= 0 || head - start > capacityBytes) {
      return false;
    }
    byte[] slab = requireNonNull(slabs[getSlabIndex(start)]);
    System.arraycopy(slab, (int) (start % slabBytes), output, 0, length);
    // A writer advances the head before it overwrites anything.
    VarHandle.acquireFence();
    return head - start <= capacityBytes;
  }

  /**
   * Records that {@code data[0, length)} had to be read, stores it if that is worthwhile, and
   * returns the block's new ticket.
   */
  public long recordMiss(long ticket, byte[] data, int length, long readNanos) {
    long missPosition = missedBytes.addAndGet(length);
    boolean isRecent = ticket < 0 && missPosition + ticket < capacityBytes;
    boolean isSlow = readNanos > (long) SLOW_NANOS_PER_BYTE * length;
    return length <= slabBytes / 4 && (isRecent || (isSlow && head + length < capacityBytes))
        ? storeBlock(data, length)
        : -missPosition;
  }

  private synchronized long storeBlock(byte[] data, int length) {
    long start = head;
    if (start % slabBytes + length > slabBytes) {
      start += slabBytes - start % slabBytes;
    }
    int slabIndex = getSlabIndex(start);
    byte[] slab = slabs[slabIndex];
    if (slab == null) {
      slab = new byte[slabBytes];
      slabs[slabIndex] = slab;
    }
    head = start + length;
    VarHandle.storeStoreFence();
    System.arraycopy(data, 0, slab, (int) (start % slabBytes), length);
    return start + length;
  }

  private int getSlabIndex(long position) {
    return (int) (position / slabBytes % slabs.length);
  }
}
