package io.lepanto.common.vector;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import java.util.Arrays;

/** Values of {@link Representation#LONG}. */
public final class LongVector extends ColumnVector {
  private long[] values = new long[0];

  @Override
  public Representation getRepresentation() {
    return Representation.LONG;
  }

  /** Returns the values for reading or writing. */
  public long[] getValues() {
    return values;
  }

  public void appendLong(long value) {
    int index = extend(1);
    values[index] = value;
  }

  @Override
  public int compareValues(int index, ColumnVector other, int otherIndex) {
    return Long.compare(values[index], ((LongVector) other).values[otherIndex]);
  }

  @Override
  public void absorbInto(long[] hashes) {
    if (mayHaveNulls) {
      for (int index = 0; index < size; index++) {
        long nullMask = -(long) (nulls[index] ? 1 : 0);
        hashes[index] += values[index] ^ ((values[index] ^ Hashing.NULL_WORD) & nullMask);
      }
      // A word is absorbed by adding and then mixing, and only the mixing loop vectorizes.
      for (int index = 0; index < size; index++) {
        hashes[index] = Hashing.absorbWord(hashes[index], 0);
      }
    } else {
      for (int index = 0; index < size; index++) {
        hashes[index] = Hashing.absorbWord(hashes[index], values[index]);
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    return (Long.BYTES + 1L) * values.length;
  }

  @Override
  public long getSizeInBytes() {
    return (long) Long.BYTES * size;
  }

  @Override
  void discardValues() {}

  @Override
  void growValues(int capacity) {
    values = Arrays.copyOf(values, capacity);
  }

  @Override
  Object getNonNullValue(int index) {
    return values[index];
  }

  @Override
  void setNonNullValue(int index, Object value) {
    values[index] = (Long) value;
  }

  @Override
  void copyNonNullValue(int index, ColumnVector source, int sourceIndex) {
    values[index] = ((LongVector) source).values[sourceIndex];
  }

  @Override
  void copyRange(int offset, ColumnVector source, int start, int count) {
    System.arraycopy(((LongVector) source).values, start, values, offset, count);
  }

  @Override
  void copySelected(int offset, ColumnVector source, int[] indexes, int start, int count) {
    long[] sourceValues = ((LongVector) source).values;
    for (int index = 0; index < count; index++) {
      values[offset + index] = sourceValues[indexes[start + index]];
    }
  }

  @Override
  void repeatFirstValue() {
    Arrays.fill(values, 1, size, values[0]);
  }

  @Override
  void writeValues(BinaryWriter writer) {
    writer.writeLongs(values, size);
  }

  @Override
  void readValues(BinaryReader reader) {
    reader.readLongs(values, size);
  }
}
