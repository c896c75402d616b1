package io.lepanto.common.vector;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoded form of a {@link BytesVector}.
 *
 * <pre>
 * values  = 00 string*          one for each value that is not NULL
 *         | 01 item*            one for each row of a pooled vector
 *         | 02 low:u8* high:u8* the same, if the reader has the writer's pool
 * item    = index:u8 | ff string    a string takes the next index; after 255 they start again
 * string  = length:varint bytes
 * </pre>
 */
final class BytesVectorCodec {
  private static final int PLAIN = 0;
  private static final int DICTIONARY = 1;
  private static final int POOL_CODES = 2;
  private static final int NEW_ENTRY = 255;
  private static final int SLOT_BITS = 9;

  private BytesVectorCodec() {}

  static void writeValues(BytesVector vector, BinaryWriter writer, @Nullable StringPool localPool) {
    StringPool pool = vector.getPool();
    if (pool == null) {
      writer.writeByte(PLAIN);
      for (int index = 0; index < vector.size; index++) {
        if (!vector.nulls[index]) {
          writeString(vector, index, writer);
        }
      }
    } else if (pool.equals(localPool)) {
      writer.writeByte(POOL_CODES);
      int offset = writer.reserveBytes(vector.size * Character.BYTES);
      packCodes(vector.getStarts(), vector.size, writer.getBuffer(), offset);
    } else {
      writer.writeByte(DICTIONARY);
      writeItems(vector, writer);
    }
  }

  /** Fills {@code vector}, which has its size and NULL flags. It may share the reader's buffer. */
  static void readValues(BytesVector vector, BinaryReader reader, @Nullable StringPool localPool) {
    int[] starts = vector.getStarts();
    int[] lengths = vector.getLengths();
    switch (reader.readByte()) {
      case PLAIN -> {
        vector.shareData(reader.getBuffer());
        for (int index = 0; index < vector.size; index++) {
          lengths[index] = vector.nulls[index] ? 0 : reader.readVarInt();
          starts[index] = reader.skipBytes(lengths[index]);
        }
      }
      case POOL_CODES -> {
        int offset = reader.skipBytes(vector.size * Character.BYTES);
        unpackCodes(reader.getBuffer(), offset, vector.size, starts);
        vector.adoptPool(requireNonNull(localPool));
      }
      default -> {
        int position = reader.getPosition();
        BinaryReader copy =
            new BinaryReader(reader.getBuffer(), position, reader.getRemainingBytes());
        StringPool pool = StringPool.getCurrent();
        if (readItems(vector, reader, pool)) {
          vector.adoptPool(pool);
        } else {
          readItems(vector, copy, null);
          vector.shareData(reader.getBuffer());
        }
      }
    }
  }

  private static void packCodes(int[] starts, int count, byte[] buffer, int offset) {
    for (int index = 0; index < count; index++) {
      int code = StringPool.getCode(starts[index]);
      buffer[offset + index] = (byte) code;
    }
    for (int index = 0, highOffset = offset + count; index < count; index++) {
      buffer[highOffset + index] = (byte) (StringPool.getCode(starts[index]) >>> Byte.SIZE);
    }
  }

  /** The low bytes of all codes precede the high ones, so that the loops vectorize. */
  private static void unpackCodes(byte[] buffer, int offset, int count, int[] starts) {
    for (int index = 0, highOffset = offset + count; index < count; index++) {
      starts[index] =
          StringPool.getStart(
              (buffer[highOffset + index] << Byte.SIZE) | (buffer[offset + index] & 0xff));
    }
  }

  private static void writeString(BytesVector vector, int index, BinaryWriter writer) {
    writer.writeVarInt(vector.getLengths()[index]);
    writer.writeRawBytes(vector.getData(), vector.getStarts()[index], vector.getLengths()[index]);
  }

  private static void writeItems(BytesVector vector, BinaryWriter writer) {
    // Each slot has a start above its index, or zero.
    int[] slots = new int[1 << SLOT_BITS];
    int[] starts = vector.getStarts();
    int entryCount = 0;
    for (int index = 0; index < vector.size; index++) {
      int slot = (starts[index] * 0x9e3779b9) >>> -SLOT_BITS;
      while (slots[slot] >>> Byte.SIZE != starts[index] && slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] != 0) {
        writer.writeByte(slots[slot]);
        continue;
      }
      writer.writeByte(NEW_ENTRY);
      writeString(vector, index, writer);
      slots[slot] = (starts[index] << Byte.SIZE) | entryCount;
      if (++entryCount == NEW_ENTRY) {
        Arrays.fill(slots, 0);
        entryCount = 0;
      }
    }
  }

  /**
   * Stores starts in {@code pool}, or without one the ranges in the reader's buffer. Returns false
   * if the pool rejected a string.
   */
  private static boolean readItems(
      BytesVector vector, BinaryReader reader, @Nullable StringPool pool) {
    int[] entryRows = new int[NEW_ENTRY];
    int[] starts = vector.getStarts();
    int[] lengths = vector.getLengths();
    int entryCount = 0;
    boolean isComplete = true;
    for (int index = 0; index < vector.size; index++) {
      int item = reader.readByte() & 0xff;
      if (item == NEW_ENTRY) {
        lengths[index] = reader.readVarInt();
        int start = reader.skipBytes(lengths[index]);
        starts[index] =
            pool == null ? start : pool.addString(reader.getBuffer(), start, lengths[index]);
        isComplete &= starts[index] != StringPool.REJECTED;
        entryRows[entryCount] = index;
        entryCount = (entryCount + 1) % NEW_ENTRY;
      } else {
        starts[index] = starts[entryRows[item]];
        lengths[index] = lengths[entryRows[item]];
      }
    }
    return isComplete;
  }
}
