package io.lepanto.common.vector;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Values of {@link Representation#BYTES}. Value i is {@code data[starts[i], starts[i] +
 * lengths[i])}; the range under a NULL is unspecified and may lie outside {@code data}. Ranges may
 * overlap, so dictionaries and join results need no copy of the bytes.
 */
public final class BytesVector extends ColumnVector {
  private static final int MAX_DATA_BYTES = Integer.MAX_VALUE - 16;

  /** A value of up to this many bytes is copied or compared as two longs, if the arrays allow. */
  private static final int SHORT_BYTES = 2 * Long.BYTES;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private int[] starts = new int[0];
  private int[] lengths = new int[0];
  private byte[] ownedData = new byte[0];
  private int ownedSize;

  /** Either {@code ownedData} or an array that this vector must not modify. */
  private byte[] data = ownedData;

  private boolean isShared;

  @Override
  public Representation getRepresentation() {
    return Representation.BYTES;
  }

  public byte[] getData() {
    return data;
  }

  public int[] getStarts() {
    return starts;
  }

  public int[] getLengths() {
    return lengths;
  }

  /**
   * Resets this to a view of {@code sharedData}. The caller then sets the starts and lengths, and
   * must not otherwise add or overwrite values until the next reset.
   */
  public void resetShared(int newSize, byte[] sharedData) {
    reset(newSize);
    data = sharedData;
    isShared = true;
  }

  /**
   * Makes the value at {@code index} a new range of {@code length} bytes for the caller to write,
   * and returns its start. It may replace the array that {@link #getData} returns.
   */
  public int allocateValue(int index, int length) {
    starts[index] = allocateBytes(length);
    lengths[index] = length;
    return starts[index];
  }

  private int allocateBytes(long byteCount) {
    if (isShared) {
      throw new IllegalStateException("a BytesVector that shares its data is read-only");
    }
    long requiredBytes = ownedSize + byteCount;
    if (requiredBytes > ownedData.length) {
      growData(requiredBytes);
    }
    int start = ownedSize;
    ownedSize = (int) requiredBytes;
    return start;
  }

  /** Sets a value to a copy of the given bytes and leaves its NULL flag unchanged. */
  public void setBytes(int index, byte[] source, int offset, int length) {
    int start = allocateValue(index, length);
    System.arraycopy(source, offset, data, start, length);
  }

  public void appendBytes(byte[] source, int offset, int length) {
    setBytes(extend(1), source, offset, length);
  }

  @Override
  public void gather(ColumnVector source, int[] indexes, int count) {
    BytesVector strings = (BytesVector) source;
    resetShared(count, strings.data);
    copySelectedNulls(0, source, indexes, 0, count);
    for (int index = 0; index < count; index++) {
      starts[index] = strings.starts[indexes[index]];
      lengths[index] = strings.lengths[indexes[index]];
    }
  }

  @Override
  public int compareValues(int index, ColumnVector other, int otherIndex) {
    BytesVector that = (BytesVector) other;
    int start = starts[index];
    int otherStart = that.starts[otherIndex];
    return Arrays.compareUnsigned(
        data,
        start,
        start + lengths[index],
        that.data,
        otherStart,
        otherStart + that.lengths[otherIndex]);
  }

  /** Returns whether two values, neither of which is NULL, are equal. */
  public boolean areValuesEqual(int index, BytesVector other, int otherIndex) {
    int length = lengths[index];
    int start = starts[index];
    int otherStart = other.starts[otherIndex];
    if (length != other.lengths[otherIndex]) {
      return false;
    } else if (length > SHORT_BYTES
        || start > data.length - SHORT_BYTES
        || otherStart > other.data.length - SHORT_BYTES) {
      return Arrays.equals(
          data, start, start + length, other.data, otherStart, otherStart + length);
    }
    long low = (long) LONG.get(data, start) ^ (long) LONG.get(other.data, otherStart);
    long high =
        (long) LONG.get(data, start + Long.BYTES)
            ^ (long) LONG.get(other.data, otherStart + Long.BYTES);
    int lowBits = Long.numberOfTrailingZeros(low);
    int equalBits = lowBits + (Long.numberOfTrailingZeros(high) & -(lowBits >>> 6));
    return equalBits >= length * Byte.SIZE;
  }

  @Override
  public void absorbInto(long[] hashes) {
    for (int index = 0; index < size; index++) {
      long word =
          nulls[index] ? Hashing.NULL_WORD : Hashing.hashBytes(data, starts[index], lengths[index]);
      hashes[index] = Hashing.absorbWord(hashes[index], word);
    }
  }

  @Override
  public long getRetainedBytes() {
    return (2L * Integer.BYTES + 1) * starts.length + ownedData.length;
  }

  @Override
  public long getSizeInBytes() {
    long totalBytes = (long) Integer.BYTES * size;
    for (int index = 0; index < size; index++) {
      totalBytes += nulls[index] ? 0 : lengths[index];
    }
    return totalBytes;
  }

  private void growData(long requiredBytes) {
    if (requiredBytes > MAX_DATA_BYTES) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "column vector is too large: requiredBytes=%d, limitBytes=%d"
              .formatted(requiredBytes, MAX_DATA_BYTES));
    }
    ownedData =
        Arrays.copyOf(
            ownedData, Math.clamp(2L * ownedData.length, (int) requiredBytes, MAX_DATA_BYTES));
    data = ownedData;
  }

  @Override
  void discardValues() {
    data = ownedData;
    isShared = false;
    ownedSize = 0;
  }

  @Override
  void growValues(int capacity) {
    starts = Arrays.copyOf(starts, capacity);
    lengths = Arrays.copyOf(lengths, capacity);
  }

  @Override
  Object getNonNullValue(int index) {
    return ByteString.copyOf(data, starts[index], lengths[index]);
  }

  @Override
  void setNonNullValue(int index, Object value) {
    byte[] bytes = ((ByteString) value).getBytes();
    setBytes(index, bytes, 0, bytes.length);
  }

  @Override
  void copyNonNullValue(int index, ColumnVector source, int sourceIndex) {
    BytesVector strings = (BytesVector) source;
    setBytes(index, strings.data, strings.starts[sourceIndex], strings.lengths[sourceIndex]);
  }

  @Override
  void copyRange(int offset, ColumnVector source, int start, int count) {
    BytesVector strings = (BytesVector) source;
    System.arraycopy(strings.starts, start, starts, offset, count);
    System.arraycopy(strings.lengths, start, lengths, offset, count);
    copyBytes(strings.data, offset, offset + count);
  }

  @Override
  void copySelected(int offset, ColumnVector source, int[] indexes, int start, int count) {
    BytesVector strings = (BytesVector) source;
    for (int index = 0; index < count; index++) {
      starts[offset + index] = strings.starts[indexes[start + index]];
      lengths[offset + index] = strings.lengths[indexes[start + index]];
    }
    copyBytes(strings.data, offset, offset + count);
  }

  /** Copies the values in {@code [from, to)}, whose ranges still refer to {@code source}. */
  private void copyBytes(byte[] source, int from, int to) {
    long totalBytes = 0;
    for (int index = from; index < to; index++) {
      lengths[index] &= (nulls[index] ? 1 : 0) - 1;
      totalBytes += lengths[index];
    }
    int position = allocateBytes(totalBytes);
    byte[] target = data;
    for (int index = from; index < to; index++) {
      int start = nulls[index] ? 0 : starts[index];
      int length = lengths[index];
      if (length <= SHORT_BYTES
          && start <= source.length - SHORT_BYTES
          && position <= target.length - SHORT_BYTES) {
        LONG.set(target, position, (long) LONG.get(source, start));
        LONG.set(target, position + Long.BYTES, (long) LONG.get(source, start + Long.BYTES));
      } else {
        System.arraycopy(source, start, target, position, length);
      }
      starts[index] = position;
      position += length;
    }
  }

  @Override
  void repeatFirstValue() {
    Arrays.fill(starts, 1, size, starts[0]);
    Arrays.fill(lengths, 1, size, lengths[0]);
  }

  @Override
  void writeValues(BinaryWriter writer) {
    for (int index = 0; index < size; index++) {
      if (!nulls[index]) {
        writer.writeVarInt(lengths[index]);
        writer.writeRawBytes(data, starts[index], lengths[index]);
      }
    }
  }

  @Override
  void readValues(BinaryReader reader) {
    data = reader.getBuffer();
    isShared = true;
    for (int index = 0; index < size; index++) {
      lengths[index] = nulls[index] ? 0 : reader.readVarInt();
      starts[index] = reader.skipBytes(lengths[index]);
    }
  }
}
