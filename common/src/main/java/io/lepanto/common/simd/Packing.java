package io.lepanto.common.simd;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Converts between arrays and their packed forms, which are least significant bit first. */
public final class Packing {
  /** The bytes after its output that {@link #packBytes} may overwrite. */
  public static final int SLACK_BYTES = 64;

  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Packing() {}

  /**
   * Stores {@code base} plus each of {@code count} values at {@code data[offset]} in {@code
   * output[start...]}.
   *
   * @param width the bits of each value: 0 to 57, or 64
   */
  public static void unpackBits(
      byte[] data, int offset, int width, long base, int count, long[] output, int start) {
    if (width == 0) {
      Arrays.fill(output, start, start + count, base);
      return;
    }
    int index = SimdSupport.getPrefixLength(count);
    if (index > 0) {
      int loadableCount =
          (data.length - offset - SimdKernels.VECTOR_BYTES) / width * SimdKernels.LONG_LANES;
      index = Math.clamp(loadableCount, 0, index);
      SimdKernels.unpackBits(data, offset, width, base, index, output, start);
    }
    long mask = -1L >>> -width;
    int wordCount = Math.clamp((data.length - offset - Long.BYTES) * 8L / width, 0, count);
    for (long bit = (long) index * width; index < wordCount; index++, bit += width) {
      long word = (long) LONG.get(data, offset + (int) (bit >>> 3));
      output[start + index] = base + ((word >>> (bit & 7)) & mask);
    }
    // An eight-byte load of the last values could pass the end of the array.
    for (long bit = (long) index * width; index < count; index++, bit += width) {
      int first = offset + (int) (bit >>> 3);
      long word = 0;
      for (int position = Math.min(data.length, first + Long.BYTES); position > first; ) {
        word = (word << Byte.SIZE) | (data[--position] & 0xff);
      }
      output[start + index] = base + ((word >>> (bit & 7)) & mask);
    }
  }

  /**
   * Stores the lower {@code width} bits of each value minus {@code base}, and may overwrite the
   * next eight bytes.
   */
  public static void packBits(
      long[] values, int count, long base, int width, byte[] data, int offset) {
    long mask = -1L >>> -width;
    long word = 0;
    int usedBits = 0;
    for (int index = 0; index < count && width > 0; index++) {
      long value = (values[index] - base) & mask;
      word |= value << usedBits;
      usedBits += width;
      if (usedBits >= Long.SIZE) {
        LONG.set(data, offset, word);
        offset += Long.BYTES;
        usedBits -= Long.SIZE;
        word = usedBits == 0 ? 0 : value >>> (width - usedBits);
      }
    }
    LONG.set(data, offset, word);
  }

  /** Stores the lower {@code width} bytes, 1 to 8, of each value minus {@code base}. */
  public static void packBytes(
      long[] values, int count, long base, int width, byte[] data, int offset) {
    int start = SimdSupport.getPrefixLength(count);
    if (start > 0) {
      SimdKernels.packBytes(values, start, base, width, data, offset);
    }
    for (int index = start; index < count; index++) {
      LONG.set(data, offset + index * width, values[index] - base);
    }
  }

  /** Stores the {@code count} bits at {@code data[offset]} in {@code flags[start...]}. */
  public static void unpackFlags(byte[] data, int offset, int count, boolean[] flags, int start) {
    int index = SimdSupport.getPrefixLength(count) & -Long.SIZE;
    if (index > 0) {
      SimdKernels.unpackFlags(data, offset, index, flags, start);
    }
    for (; index < count; index++) {
      flags[start + index] = (data[offset + (index >>> 3)] >> (index & 7) & 1) != 0;
    }
  }

  /** Stores {@code flags[0, count)} as whole bytes at {@code data[offset]}. */
  public static void packFlags(boolean[] flags, int count, byte[] data, int offset) {
    int first = SimdSupport.getPrefixLength(count) & -Long.SIZE;
    if (first > 0) {
      SimdKernels.packFlags(flags, first, data, offset);
    }
    for (; first < count; first += Byte.SIZE) {
      int bits = 0;
      for (int index = first; index < Math.min(count, first + Byte.SIZE); index++) {
        bits |= (flags[index] ? 1 : 0) << (index - first);
      }
      data[offset + first / Byte.SIZE] = (byte) bits;
    }
  }
}
