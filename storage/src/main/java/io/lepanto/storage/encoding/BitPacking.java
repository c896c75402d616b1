package io.lepanto.storage.encoding;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.simd.Packing;

/**
 * Frame-of-reference bit packing. Readers load eight bytes at a time, so at least {@link
 * #PADDING_BYTES} must follow the packed values.
 *
 * <pre>
 * packed = width:u8 base:i64 (value - base):width bits each, least significant bit first
 * </pre>
 */
final class BitPacking {
  static final int PADDING_BYTES = Long.BYTES;

  private static final int HEADER_BYTES = 1 + Long.BYTES;

  /** The widest value that one load holds at any bit offset. Wider values take 64 bits. */
  private static final int MAX_SHIFTED_WIDTH = 57;

  private BitPacking() {}

  /** Returns the bits that each value takes if the unsigned maximum minus minimum is given. */
  static int computeWidth(long range) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(range);
    return width > MAX_SHIFTED_WIDTH ? Long.SIZE : width;
  }

  static int computeSize(int count, int width) {
    return HEADER_BYTES + Math.ceilDiv(count * width, Byte.SIZE);
  }

  static void packValues(BinaryWriter writer, long[] values, int count, long base, int width) {
    int start = writer.reserveBytes(computeSize(count, width) + PADDING_BYTES);
    byte[] data = writer.getBuffer();
    data[start] = (byte) width;
    LittleEndian.setLong(data, start + 1, base);
    Packing.packBits(values, count, base, width, data, start + HEADER_BYTES);
    writer.truncate(writer.getSize() - PADDING_BYTES);
  }

  /** Unpacks the first {@code count} values at {@code offset} to {@code output[start...]}. */
  static void unpackValues(byte[] data, int offset, int count, long[] output, int start) {
    long base = LittleEndian.getLong(data, offset + 1);
    Packing.unpackBits(data, offset + HEADER_BYTES, data[offset], base, count, output, start);
  }

  /** Unpacks the values whose indexes are {@code rows[from, to)} modulo the page size. */
  static void gatherValues(byte[] data, int offset, int[] rows, int from, int to, long[] output) {
    int width = data[offset];
    long base = LittleEndian.getLong(data, offset + 1);
    long mask = width == 0 ? 0 : -1L >>> -width;
    for (int index = from; index < to; index++) {
      int bit = (rows[index] & ColumnBlock.PAGE_MASK) * width;
      output[index] = base + (loadBits(data, offset + HEADER_BYTES, bit) & mask);
    }
  }

  private static long loadBits(byte[] data, int offset, int bit) {
    return LittleEndian.getLong(data, offset + (bit >>> 3)) >>> (bit & 7);
  }
}
