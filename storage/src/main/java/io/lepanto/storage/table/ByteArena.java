package io.lepanto.storage.table;

import io.lepanto.common.type.ByteString;
import java.util.Arrays;

/**
 * Byte strings in one growing array, so that the garbage collector sees one object for all of them.
 * A range is {@code offset << 32 | length}. One thread appends. Another thread may read a range
 * that was safely published to it.
 */
final class ByteArena {
  private static final int INITIAL_CAPACITY = 64;
  private static final byte[] NO_BYTES = new byte[0];

  private volatile byte[] bytes = NO_BYTES;
  private int size;

  /** Copies {@code source[offset, offset + length)}, and returns its range. */
  long appendBytes(byte[] source, int offset, int length) {
    byte[] target = bytes;
    int end = Math.addExact(size, length);
    if (end > target.length) {
      target = Arrays.copyOf(target, Math.max(INITIAL_CAPACITY, Math.max(end, size + size / 2)));
      bytes = target;
    }
    System.arraycopy(source, offset, target, size, length);
    long range = (long) size << Integer.SIZE | length;
    size = end;
    return range;
  }

  byte[] getBytes() {
    return bytes;
  }

  ByteString copyRange(long range) {
    return ByteString.copyOf(bytes, getOffset(range), getLength(range));
  }

  /** Compares a range with {@code other} as unsigned bytes. */
  int compareRange(long range, ByteString other) {
    int offset = getOffset(range);
    return Arrays.compareUnsigned(
        bytes, offset, offset + getLength(range), other.getBytes(), 0, other.getLength());
  }

  static int getOffset(long range) {
    return (int) (range >>> Integer.SIZE);
  }

  static int getLength(long range) {
    return (int) range;
  }
}
