package io.lepanto.common.vector;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.type.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;

/**
 * One copy of each short string that low-cardinality columns have had, shared by the whole process.
 * Vectors that refer to the same pool compare and copy their values as integers, and find their
 * hashes stored, whichever block, batch or node the values came from. Thread-safe.
 *
 * <p>A pool only grows. When it is full, a new one takes its place, and vectors of different pools
 * treat each other as plain bytes.
 *
 * <pre>
 * entry = hash:i64 length:u8 bytes       aligned to ALIGNMENT; a start points at its bytes
 * </pre>
 */
public final class StringPool {
  /** The result of {@link #addString} for a string that the pool does not take. */
  public static final int REJECTED = -1;

  private static final int MAX_STRING_BYTES = 64;
  private static final int CAPACITY_BYTES = 480 << 10;
  private static final int ALIGNMENT = 16;
  private static final int HEADER_BYTES = Long.BYTES + 1;

  /** An upper bound of {@link #getCode}, exclusive. */
  public static final int CODE_LIMIT = CAPACITY_BYTES / ALIGNMENT;

  private static final int SLOT_COUNT = 2 * Integer.highestOneBit(CODE_LIMIT) * 2;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final AtomicReference<StringPool> CURRENT =
      new AtomicReference<>(new StringPool());

  private final byte[] data = new byte[CAPACITY_BYTES];

  /** An open-addressing table of starts, in which zero is empty. */
  private final AtomicIntegerArray slots = new AtomicIntegerArray(SLOT_COUNT);

  private int usedBytes;

  private StringPool() {}

  /** Returns the pool that takes new strings. */
  public static StringPool getCurrent() {
    return requireNonNull(CURRENT.get());
  }

  /** Returns a small number that identifies the string at {@code start} within its pool. */
  public static int getCode(int start) {
    return start >>> Integer.numberOfTrailingZeros(ALIGNMENT);
  }

  /** The inverse of {@link #getCode}. */
  static int getStart(int code) {
    return code * ALIGNMENT + HEADER_BYTES;
  }

  /** Returns the start of the pool's copy of a string, or {@link #REJECTED}. */
  public int addString(byte[] bytes, int offset, int length) {
    if (length > MAX_STRING_BYTES) {
      return REJECTED;
    }
    long hash = Hashing.hashBytes(bytes, offset, length);
    for (int slot = (int) hash; ; slot++) {
      int start = slots.get(slot & (SLOT_COUNT - 1));
      if (start == 0) {
        start = fillSlot(slot & (SLOT_COUNT - 1), hash, bytes, offset, length);
      }
      if (start == REJECTED
          || Arrays.equals(data, start, start + getLength(start), bytes, offset, offset + length)) {
        return start;
      }
    }
  }

  byte[] getData() {
    return data;
  }

  int getLength(int start) {
    return data[start - 1];
  }

  /** Returns the {@link Hashing#hashBytes} of the string at {@code start}. */
  long getHash(int start) {
    return (long) LONG.get(data, start - HEADER_BYTES);
  }

  /** Returns the start in the slot afterwards, which another thread may have filled first. */
  private synchronized int fillSlot(int slot, long hash, byte[] bytes, int offset, int length) {
    if (slots.get(slot) == 0) {
      int start = usedBytes + HEADER_BYTES;
      if (start + MAX_STRING_BYTES > CAPACITY_BYTES) {
        CURRENT.updateAndGet(pool -> pool.equals(this) ? new StringPool() : pool);
        return REJECTED;
      }
      LONG.set(data, usedBytes, hash);
      data[start - 1] = (byte) length;
      System.arraycopy(bytes, offset, data, start, length);
      usedBytes = (start + length + ALIGNMENT - 1) & -ALIGNMENT;
      slots.set(slot, start);
    }
    return slots.get(slot);
  }
}
