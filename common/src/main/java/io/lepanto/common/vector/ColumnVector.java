package io.lepanto.common.vector;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.simd.Packing;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growable, reusable sequence of nullable values of one {@link Representation}.
 *
 * <p>A kernel calls {@link #reset} and then writes the primitive arrays directly; a builder calls
 * {@link #clear} and then appends. Either may replace the arrays. The primitive value under a NULL
 * is unspecified. Methods that take a second vector require the same representation. Any number of
 * threads may read a vector that no thread modifies.
 */
public abstract sealed class ColumnVector permits LongVector, DecimalVector, BytesVector {
  private static final int MAX_SMALL_SIZE = 768;

  /** A NULL flag, and either a long or a start and a length. */
  private static final long BYTES_PER_VALUE = 1 + Long.BYTES;

  int size;

  /** Its length is the capacity. It is false at and after {@code size}. */
  boolean[] nulls = new boolean[0];

  boolean mayHaveNulls;

  /** Returns an empty vector. */
  public static ColumnVector create(Representation representation) {
    return switch (representation) {
      case LONG -> new LongVector();
      case DECIMAL -> new DecimalVector();
      case BYTES -> new BytesVector();
    };
  }

  public abstract Representation getRepresentation();

  public final int getSize() {
    return size;
  }

  public final boolean isNull(int index) {
    return nulls[index];
  }

  /** Returns false only if no value is NULL. */
  public final boolean mayHaveNulls() {
    return mayHaveNulls;
  }

  /** Returns the NULL flags for reading. They are valid whatever {@link #mayHaveNulls} returns. */
  public final boolean[] getNulls() {
    return nulls;
  }

  /** Returns the NULL flags for writing at indexes below the size. */
  public final boolean[] getWritableNulls() {
    mayHaveNulls = true;
    return nulls;
  }

  public final void setNull(int index) {
    getWritableNulls()[index] = true;
  }

  public final void clear() {
    reset(0);
  }

  /** Replaces the content with {@code newSize} non-null values for the caller to set. */
  public final void reset(int newSize) {
    if (mayHaveNulls) {
      Arrays.fill(nulls, 0, size, false);
      mayHaveNulls = false;
    }
    size = 0;
    discardValues();
    extend(newSize);
  }

  /** Appends {@code count} non-null values for the caller to set; returns the first index. */
  public final int extend(int count) {
    int offset = size;
    if (offset + count > nulls.length) {
      growCapacity(offset + count);
    }
    size = offset + count;
    return offset;
  }

  private void growCapacity(int requiredSize) {
    // A vector that passes a few hundred values usually fills a batch, so it skips the steps
    // between.
    int leastCapacity = requiredSize > MAX_SMALL_SIZE ? RowBatch.TARGET_ROW_COUNT : 0;
    int capacity = Math.max(Math.max(requiredSize, leastCapacity), nulls.length * 2);
    AllocationMeter.reserveGrowth(this, BYTES_PER_VALUE * nulls.length, BYTES_PER_VALUE * capacity);
    nulls = Arrays.copyOf(nulls, capacity);
    growValues(capacity);
  }

  /** Returns the scalar at {@code index}, or null for NULL. It allocates, unlike the arrays. */
  public final @Nullable Object getValue(int index) {
    return nulls[index] ? null : getNonNullValue(index);
  }

  /** Overwrites the value at {@code index} with a scalar, or with NULL for null. */
  public final void setValue(int index, @Nullable Object value) {
    if (value == null) {
      setNull(index);
    } else {
      nulls[index] = false;
      setNonNullValue(index, value);
    }
  }

  /** Overwrites the value at {@code index} with a copy of {@code source[sourceIndex]}. */
  public final void copyValue(int index, ColumnVector source, int sourceIndex) {
    if (source.nulls[sourceIndex]) {
      setNull(index);
    } else {
      nulls[index] = false;
      copyNonNullValue(index, source, sourceIndex);
    }
  }

  public final void appendValue(@Nullable Object value) {
    setValue(extend(1), value);
  }

  public final void appendNull() {
    setNull(extend(1));
  }

  /** Appends a copy of {@code source[sourceIndex]}. */
  public final void appendFrom(ColumnVector source, int sourceIndex) {
    copyValue(extend(1), source, sourceIndex);
  }

  /** Appends copies of {@code source[start, start + count)}. */
  public final void appendRange(ColumnVector source, int start, int count) {
    int offset = extend(count);
    if (source.mayHaveNulls) {
      System.arraycopy(source.nulls, start, nulls, offset, count);
      detectNulls(offset, count);
    }
    copyRange(offset, source, start, count);
  }

  /** Appends copies of the values of {@code source} at {@code indexes[start, start + count)}. */
  public final void appendSelected(ColumnVector source, int[] indexes, int start, int count) {
    int offset = extend(count);
    copySelectedNulls(offset, source, indexes, start, count);
    copySelected(offset, source, indexes, start, count);
  }

  /**
   * Replaces the content with the values of another vector at {@code indexes[0, count)}. The result
   * may share bytes with {@code source}, so it is valid only until {@code source} is reset.
   */
  public void gather(ColumnVector source, int[] indexes, int count) {
    clear();
    appendSelected(source, indexes, 0, count);
  }

  /** Replaces the content with {@code count} copies of a scalar, or of NULL for null. */
  public final void fill(@Nullable Object value, int count) {
    reset(count);
    if (value == null) {
      Arrays.fill(getWritableNulls(), 0, count, true);
    } else if (count > 0) {
      setNonNullValue(0, value);
      repeatFirstValue();
    }
    finishFill();
  }

  /** Overwrites the value at each {@code positions[i]} with a copy of {@code source[i]}. */
  public final void scatter(ColumnVector source, int[] positions) {
    if (!tryScatterValues(source, positions)) {
      for (int index = 0; index < source.size; index++) {
        copyValue(positions[index], source, index);
      }
    } else if (mayHaveNulls || source.mayHaveNulls) {
      for (int index = 0; index < source.size; index++) {
        nulls[positions[index]] = source.nulls[index];
      }
      mayHaveNulls = false;
      detectNulls(0, size);
    }
  }

  /** Returns longs that compare among each other like the values, or null if it has none. */
  public long @Nullable [] getComparableLongs() {
    return null;
  }

  /** Compares two values, neither of which is NULL. */
  public abstract int compareValues(int index, ColumnVector other, int otherIndex);

  /** Returns whether two values are equal or both NULL. */
  public final boolean isNotDistinct(int index, ColumnVector other, int otherIndex) {
    if (nulls[index] || other.nulls[otherIndex]) {
      return nulls[index] == other.nulls[otherIndex];
    }
    return compareValues(index, other, otherIndex) == 0;
  }

  /** Mixes each value into the hash at its index; see {@link io.lepanto.common.type.Hashing}. */
  public abstract void absorbInto(long[] hashes);

  /** Returns the heap bytes that this vector owns, unused capacity included. */
  public abstract long getRetainedBytes();

  /** Returns the approximate bytes that the values need, excluding unused capacity. */
  public abstract long getSizeInBytes();

  /** Writes the values, but not their count. */
  final void write(BinaryWriter writer, @Nullable StringPool localPool) {
    writer.writeBoolean(mayHaveNulls);
    if (mayHaveNulls) {
      int offset = writer.reserveBytes(Math.ceilDiv(size, Byte.SIZE));
      Packing.packFlags(nulls, size, writer.getBuffer(), offset);
    }
    writeValues(writer, localPool);
  }

  /** Replaces the content with {@code count} values. It may share the reader's buffer. */
  final void read(BinaryReader reader, int count, @Nullable StringPool localPool) {
    reset(count);
    if (reader.readBoolean()) {
      int offset = reader.skipBytes(Math.ceilDiv(count, Byte.SIZE));
      Packing.unpackFlags(reader.getBuffer(), offset, count, getWritableNulls(), 0);
    }
    readValues(reader, localPool);
  }

  /** A word is absorbed by adding it and then mixing. By itself, the mixing vectorizes. */
  final void mixHashes(long[] hashes) {
    for (int index = 0, count = size; index < count; index++) {
      hashes[index] = Hashing.absorbWord(hashes[index], 0);
    }
  }

  final void copySelectedNulls(
      int offset, ColumnVector source, int[] indexes, int start, int count) {
    if (source.mayHaveNulls) {
      boolean[] sourceNulls = source.nulls;
      boolean[] targetNulls = nulls;
      if ((start | offset) == 0) {
        ArrayKernels.gatherValues(sourceNulls, indexes, count, targetNulls);
      } else {
        for (int index = 0; index < count; index++) {
          targetNulls[offset + index] = sourceNulls[indexes[start + index]];
        }
      }
      detectNulls(offset, count);
    }
  }

  /** Copies of rows that a filter has cleared of NULLs then take the loops without NULL checks. */
  private void detectNulls(int offset, int count) {
    mayHaveNulls =
        mayHaveNulls
            || (count > 0
                && (nulls[offset]
                    || !Arrays.equals(
                        nulls, offset + 1, offset + count, nulls, offset, offset + count - 1)));
  }

  void copyRange(int offset, ColumnVector source, int start, int count) {
    for (int index = 0; index < count; index++) {
      copyValue(offset + index, source, start + index);
    }
  }

  void copySelected(int offset, ColumnVector source, int[] indexes, int start, int count) {
    for (int index = 0; index < count; index++) {
      copyValue(offset + index, source, indexes[start + index]);
    }
  }

  /** Runs when all values have become equal. */
  void finishFill() {}

  /** Scatters all but the NULL flags, or returns false if the values must be copied one by one. */
  abstract boolean tryScatterValues(ColumnVector source, int[] positions);

  abstract void discardValues();

  abstract void growValues(int capacity);

  abstract Object getNonNullValue(int index);

  abstract void setNonNullValue(int index, Object value);

  abstract void copyNonNullValue(int index, ColumnVector source, int sourceIndex);

  abstract void repeatFirstValue();

  abstract void writeValues(BinaryWriter writer, @Nullable StringPool localPool);

  abstract void readValues(BinaryReader reader, @Nullable StringPool localPool);
}
