package io.lepanto.operator.function;

import io.lepanto.common.io.WorkMeter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds literal text. In UTF-8, a match of its bytes always begins and ends with a character. */
final class ByteSearch {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;

  /** The caller reports the length of the text, which covers the comparisons of a short literal. */
  private static final int MAX_UNMETERED_LENGTH = 16;

  private ByteSearch() {}

  /**
   * Returns the index of the first occurrence of a literal in {@code text[start, end)}, or -1. It
   * tests eight positions at a time for the first and the last byte.
   */
  static int findBytes(
      byte[] text, int start, int end, byte[] literal, int literalStart, int literalLength) {
    if (literalLength == 0) {
      return start;
    }
    int lastOffset = literalLength - 1;
    int startLimit = end - lastOffset;
    long firstBytes = LOW_BITS * (literal[literalStart] & 0xFF);
    long lastBytes = LOW_BITS * (literal[literalStart + lastOffset] & 0xFF);
    int index = start;
    for (int wordLimit = Math.min(startLimit, text.length - lastOffset - 7);
        index < wordLimit;
        index += Long.BYTES) {
      long difference =
          ((long) LONG.get(text, index) ^ firstBytes)
              | ((long) LONG.get(text, index + lastOffset) ^ lastBytes);
      for (long candidates = (difference - LOW_BITS) & ~difference & (LOW_BITS << 7);
          candidates != 0;
          candidates &= candidates - 1) {
        int candidate = index + Long.numberOfTrailingZeros(candidates) / Byte.SIZE;
        if (candidate < startLimit && isAt(text, candidate, literal, literalStart, literalLength)) {
          return candidate;
        }
        if (literalLength > MAX_UNMETERED_LENGTH) {
          WorkMeter.addWork(literalLength);
        }
      }
    }
    for (; index < startLimit; index++) {
      if (isAt(text, index, literal, literalStart, literalLength)) {
        return index;
      }
    }
    return -1;
  }

  static boolean isAt(
      byte[] text, int offset, byte[] literal, int literalStart, int literalLength) {
    for (int index = 0; index < literalLength; index++) {
      if (text[offset + index] != literal[literalStart + index]) {
        return false;
      }
    }
    return true;
  }
}
