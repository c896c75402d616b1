package io.lepanto.dataflow.compression;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A variant of the Elias gamma code, for integers that are mostly small. A value of n significant
 * bits becomes n zeros, a one, and its lower n - 1 bits. So 0 takes one bit, and any other 2n.
 */
final class GammaCodes {
  /** The widest value whose code one load holds at any bit offset. */
  static final int MAX_WIDTH = 28;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private GammaCodes() {}

  static int computeCodeBits(int width) {
    return Math.max(1, 2 * width);
  }

  /** Writes the codes, and enough padding for the reader's last load. */
  static void writeCodes(BinaryWriter writer, int[] values, int count) {
    int offset = writer.reserveBytes((count + 1) * Long.BYTES);
    byte[] data = writer.getBuffer();
    long word = 0;
    int usedBits = 0;
    for (int index = 0; index < count; index++) {
      offset += usedBits >>> 3;
      word >>>= usedBits & -Byte.SIZE;
      usedBits &= Byte.SIZE - 1;
      int value = values[index];
      int width = Integer.SIZE - Integer.numberOfLeadingZeros(value);
      word |= (2L * (value ^ Integer.highestOneBit(value)) + 1) << (width + usedBits);
      usedBits += computeCodeBits(width);
      LONG.set(data, offset, word);
    }
    writer.truncate(offset + Long.BYTES);
  }

  static void readCodes(BinaryReader reader, int[] values, int count) {
    byte[] data = reader.getBuffer();
    int start = reader.getPosition();
    int loadOffset = 0;
    for (int index = 0, bit = 0; index < count; index++) {
      loadOffset = bit >>> 3;
      long word = (long) LONG.get(data, start + loadOffset) >>> (bit & 7);
      int width = Long.numberOfTrailingZeros(word);
      int highestBit = (1 << width) >>> 1;
      values[index] = ((int) (word >>> (width + 1)) | highestBit) & ((1 << width) - 1);
      bit += computeCodeBits(width);
    }
    reader.skipBytes(loadOffset + Long.BYTES);
  }
}
