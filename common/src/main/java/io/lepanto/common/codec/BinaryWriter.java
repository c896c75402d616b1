package io.lepanto.common.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.simd.Packing;
import io.lepanto.common.type.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growable little-endian output buffer. {@link BinaryReader} reads what it writes. */
public final class BinaryWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  // The first byte of the output of writeValue.
  public static final int NULL_TAG = 0;
  public static final int LONG_TAG = 1;
  public static final int DECIMAL_TAG = 2;
  public static final int BYTES_TAG = 3;

  static final int TAG_BYTES = 3;

  private static final int MAX_VAR_LONG_BYTES = 10;
  private static final int DEFAULT_CAPACITY = 128;
  private static final int MAX_RETAINED_CAPACITY = 4 << 20;

  /** Smaller buffers encode messages, whose senders may hold a lock and must not wait or fail. */
  private static final int MIN_METERED_CAPACITY = 256 << 10;

  private byte[] buffer;
  private int size;

  public BinaryWriter() {
    this(DEFAULT_CAPACITY);
  }

  public BinaryWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public int getSize() {
    return size;
  }

  /** Returns the backing array, whose first {@link #getSize} bytes are the output. */
  public byte[] getBuffer() {
    return buffer;
  }

  public byte[] toByteArray() {
    if (size >= MIN_METERED_CAPACITY) {
      AllocationMeter.reserveTemporaryBytes(size);
    }
    return Arrays.copyOf(buffer, size);
  }

  /** Discards the output, and keeps the capacity for reuse unless it exceeds 4 MiB. */
  public void clear() {
    size = 0;
    if (buffer.length > MAX_RETAINED_CAPACITY) {
      buffer = new byte[DEFAULT_CAPACITY];
    }
  }

  /** Discards the output after its first {@code newSize} bytes, keeping the capacity. */
  public void truncate(int newSize) {
    size = newSize;
  }

  /**
   * Extends the output by {@code byteCount} unspecified bytes and returns their offset. It may
   * replace the array that {@link #getBuffer} returns.
   */
  public int reserveBytes(int byteCount) {
    int offset = size;
    int newSize = Math.addExact(offset, byteCount);
    if (newSize > buffer.length) {
      growBuffer(Math.max(newSize, buffer.length * 2));
    }
    size = newSize;
    return offset;
  }

  private void growBuffer(int capacity) {
    if (capacity >= MIN_METERED_CAPACITY) {
      AllocationMeter.reserveGrowth(this, buffer.length, capacity);
    }
    buffer = Arrays.copyOf(buffer, capacity);
  }

  public void writeByte(int value) {
    int offset = reserveBytes(1);
    buffer[offset] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    int offset = reserveBytes(Integer.BYTES);
    INT.set(buffer, offset, value);
  }

  /** Writes a tag of {@link WireType}. */
  void writeTag(int tag) {
    writeInt(tag);
    size -= Integer.BYTES - TAG_BYTES;
  }

  /** Overwrites four bytes that were written or reserved at {@code offset}. */
  public void overwriteInt(int offset, int value) {
    INT.set(buffer, offset, value);
  }

  public void writeLong(long value) {
    int offset = reserveBytes(Long.BYTES);
    LONG.set(buffer, offset, value);
  }

  public void writeDouble(double value) {
    writeLong(Double.doubleToRawLongBits(value));
  }

  /** Writes a signed value in 1 to 10 bytes; small magnitudes are the shortest. */
  public void writeVarLong(long value) {
    long remaining = (value << 1) ^ (value >> 63);
    int offset = reserveBytes(MAX_VAR_LONG_BYTES);
    while ((remaining & ~0x7fL) != 0) {
      buffer[offset++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[offset] = (byte) remaining;
    size = offset + 1;
  }

  public void writeVarInt(int value) {
    writeVarLong(value);
  }

  /** Writes bytes without their length. */
  public void writeRawBytes(byte[] source, int offset, int length) {
    int targetOffset = reserveBytes(length);
    System.arraycopy(source, offset, buffer, targetOffset, length);
  }

  /** Writes the length of {@code bytes} and then the bytes. */
  public void writeBytes(byte[] bytes) {
    writeVarInt(bytes.length);
    writeRawBytes(bytes, 0, bytes.length);
  }

  public void writeString(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  public void writeDecimal(BigDecimal value) {
    writeVarInt(value.scale());
    writeBytes(value.unscaledValue().toByteArray());
  }

  /** Writes a scalar of any representation, or NULL, behind a one-byte tag. */
  public void writeValue(@Nullable Object value) {
    switch (value) {
      case null -> writeByte(NULL_TAG);
      case Long number -> {
        writeByte(LONG_TAG);
        writeVarLong(number);
      }
      case BigDecimal decimal -> {
        writeByte(DECIMAL_TAG);
        writeDecimal(decimal);
      }
      case ByteString string -> {
        writeByte(BYTES_TAG);
        writeBytes(string.getBytes());
      }
      default -> throw new IllegalArgumentException("not a scalar: " + value.getClass());
    }
  }

  /**
   * Writes {@code values[0, count)} as offsets from their minimum, each in as many whole bytes as
   * the largest needs. This costs little CPU, which suits exchanges and spills.
   */
  public void writeLongs(long[] values, int count) {
    long[] extremes = ArrayKernels.findExtremes(values, count);
    long minimum = extremes[0];
    long range = extremes[1] - minimum;
    int width = (Long.SIZE - Long.numberOfLeadingZeros(range) + 7) / 8;
    writeVarLong(minimum);
    writeByte(width);
    if (width > 0) {
      int offset = reserveBytes(count * width + Packing.SLACK_BYTES);
      Packing.packBytes(values, count, minimum, width, buffer, offset);
      size -= Packing.SLACK_BYTES;
    }
  }

  /** Writes the length of {@code values}, and then its elements. */
  public void writeLongArray(long[] values) {
    writeVarInt(values.length);
    writeLongs(values, values.length);
  }
}
