package io.lepanto.common.vector;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Values of {@link Representation#LONG}. */
public final class LongVector extends ColumnVector {
  private long[] values = new long[0];

  /** The number of leading values that {@link #fillConstant} has made equal. */
  private int constantCount;

  @Override
  public Representation getRepresentation() {
    return Representation.LONG;
  }

  /** Returns the values for reading or writing. */
  public long[] getValues() {
    return values;
  }

  @Override
  public long[] getComparableLongs() {
    return values;
  }

  public void appendLong(long value) {
    int index = extend(1);
    values[index] = value;
  }

  /**
   * Replaces the content with {@code count} copies of {@code value}, at no cost if it has them.
   * Until the next reset, nothing may write to {@link #getValues}.
   */
  public void fillConstant(long value, int count) {
    int filledCount = constantCount > 0 && values[0] == value ? constantCount : 0;
    reset(count);
    if (filledCount < count) {
      Arrays.fill(values, filledCount, count, value);
    }
    constantCount = count;
  }

  /** Returns true only if there is a value, none is NULL and all are equal. It reads none. */
  public boolean isConstant() {
    return size > 0 && size == constantCount && !mayHaveNulls;
  }

  @Override
  public void gather(ColumnVector source, int[] indexes, int count) {
    if (source instanceof LongVector longs && longs.isConstant()) {
      fillConstant(longs.values[0], count);
    } else {
      super.gather(source, indexes, count);
    }
  }

  @Override
  public int compareValues(int index, ColumnVector other, int otherIndex) {
    return Long.compare(values[index], ((LongVector) other).values[otherIndex]);
  }

  @Override
  public void absorbInto(long[] hashes) {
    if (mayHaveNulls) {
      ArrayKernels.addReplacingFlagged(values, nulls, size, Hashing.NULL_WORD, hashes);
      mixHashes(hashes);
    } else {
      long[] words = values;
      for (int index = 0, count = size; index < count; index++) {
        hashes[index] = Hashing.absorbWord(hashes[index], words[index]);
      }
    }
  }

  /** Stores the hash of each value as a key by itself. None may be NULL. */
  void computeHashes(long[] hashes) {
    long[] words = values;
    for (int index = 0, count = size; index < count; index++) {
      hashes[index] = Hashing.absorbWord(Hashing.SEED, words[index]);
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
  void discardValues() {
    constantCount = 0;
  }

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
    constantCount = 0;
    values[index] = (Long) value;
  }

  @Override
  void copyNonNullValue(int index, ColumnVector source, int sourceIndex) {
    constantCount = 0;
    values[index] = ((LongVector) source).values[sourceIndex];
  }

  @Override
  void copyRange(int offset, ColumnVector source, int start, int count) {
    System.arraycopy(((LongVector) source).values, start, values, offset, count);
  }

  @Override
  void copySelected(int offset, ColumnVector source, int[] indexes, int start, int count) {
    gatherLongs(((LongVector) source).values, indexes, start, count, values, offset);
  }

  static void gatherLongs(
      long[] source, int[] indexes, int start, int count, long[] target, int offset) {
    if ((start | offset) == 0) {
      ArrayKernels.gatherValues(source, indexes, count, target);
      return;
    }
    for (int index = 0; index < count; index++) {
      target[offset + index] = source[indexes[start + index]];
    }
  }

  @Override
  boolean tryScatterValues(ColumnVector source, int[] positions) {
    constantCount = 0;
    scatterLongs(((LongVector) source).values, positions, source.size, values);
    return true;
  }

  static void scatterLongs(long[] source, int[] positions, int count, long[] target) {
    for (int index = 0; index < count; index++) {
      target[positions[index]] = source[index];
    }
  }

  @Override
  void repeatFirstValue() {
    Arrays.fill(values, 1, size, values[0]);
  }

  @Override
  void writeValues(BinaryWriter writer, @Nullable StringPool localPool) {
    writer.writeLongs(values, size);
  }

  @Override
  void readValues(BinaryReader reader, @Nullable StringPool localPool) {
    reader.readLongs(values, size);
  }
}
