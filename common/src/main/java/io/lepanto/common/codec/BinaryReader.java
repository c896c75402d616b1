package io.lepanto.common.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.simd.Packing;
import io.lepanto.common.type.ByteString;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the output of a {@link BinaryWriter}. Reading past the end fails with XX001. */
public final class BinaryReader {
  private final byte[] buffer;
  private final int limit;
  private int position;

  public BinaryReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public BinaryReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = offset;
    this.limit = offset + length;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns the offset of the next byte in {@link #getBuffer}. */
  public int getPosition() {
    return position;
  }

  public int getRemainingBytes() {
    return limit - position;
  }

  /** Consumes {@code byteCount} bytes and returns their offset in {@link #getBuffer}. */
  public int skipBytes(int byteCount) {
    if (byteCount < 0 || byteCount > limit - position) {
      throw new DatabaseException(
          SqlState.DATA_CORRUPTED,
          "encoded data is truncated: requestedBytes=%d, remainingBytes=%d"
              .formatted(byteCount, limit - position));
    }
    position += byteCount;
    return position - byteCount;
  }

  /** Returns the next byte as a value from 0 to 255. */
  public int readByte() {
    return buffer[skipBytes(1)] & 0xff;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return (int) BinaryWriter.INT.get(buffer, skipBytes(Integer.BYTES));
  }

  /** Returns the next tag of {@link WireType}, or 0 for the byte that ends a record. */
  int readTag() {
    int tag = peekTag();
    skipBytes(tag == 0 ? 1 : BinaryWriter.TAG_BYTES);
    return tag;
  }

  int peekTag() {
    if (limit - position >= Integer.BYTES) {
      int bytes = (int) BinaryWriter.INT.get(buffer, position);
      return (bytes & 0xff) == 0 ? 0 : bytes & 0xffffff;
    }
    int start = position;
    int first = readByte();
    int tag = first == 0 ? 0 : first | (readByte() << 8) | (readByte() << 16);
    position = start;
    return tag;
  }

  /** Consumes the next tag if it is {@code tag}, which is not 0. */
  boolean acceptTag(int tag) {
    boolean isMatch = peekTag() == tag;
    position += isMatch ? BinaryWriter.TAG_BYTES : 0;
    return isMatch;
  }

  public long readLong() {
    return (long) BinaryWriter.LONG.get(buffer, skipBytes(Long.BYTES));
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public long readVarLong() {
    long encoded = 0;
    int shift = 0;
    int nextByte;
    do {
      nextByte = readByte();
      encoded |= (long) (nextByte & 0x7f) << shift;
      shift += 7;
    } while (nextByte >= 0x80);
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  public int readVarInt() {
    return Math.toIntExact(readVarLong());
  }

  public byte[] readRawBytes(int length) {
    int offset = skipBytes(length);
    return Arrays.copyOfRange(buffer, offset, offset + length);
  }

  public byte[] readBytes() {
    return readRawBytes(readVarInt());
  }

  public String readString() {
    int length = readVarInt();
    return new String(buffer, skipBytes(length), length, UTF_8);
  }

  public BigDecimal readDecimal() {
    int scale = readVarInt();
    return new BigDecimal(new BigInteger(readBytes()), scale);
  }

  public @Nullable Object readValue() {
    int tag = readByte();
    return switch (tag) {
      case BinaryWriter.NULL_TAG -> null;
      case BinaryWriter.LONG_TAG -> readVarLong();
      case BinaryWriter.DECIMAL_TAG -> readDecimal();
      case BinaryWriter.BYTES_TAG -> ByteString.wrap(readBytes());
      default -> throw new DatabaseException(SqlState.DATA_CORRUPTED, "unknown value tag " + tag);
    };
  }

  /** Reads the output of {@link BinaryWriter#writeLongs} into {@code values[0, count)}. */
  public void readLongs(long[] values, int count) {
    long minimum = readVarLong();
    int width = readByte();
    int offset = skipBytes(count * width);
    Packing.unpackBits(buffer, offset, width * Byte.SIZE, minimum, count, values, 0);
  }

  /** Reads what {@link BinaryWriter#writeLongArray} has written. */
  public long[] readLongArray() {
    long[] values = new long[readVarInt()];
    readLongs(values, values.length);
    return values;
  }
}
