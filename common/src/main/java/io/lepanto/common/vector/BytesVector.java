package io.lepanto.common.vector;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Values of {@link Representation#BYTES}. Value i is {@code data[starts[i], starts[i] +
 * lengths[i])}; the range under a NULL is unspecified and may lie outside {@code data}. Ranges may
 * overlap, so dictionaries and join results need no copy of the bytes.
 *
 * <p>A <em>pooled</em> vector has all its values, and a valid range under each NULL, in a {@link
 * StringPool}, so equal values have equal starts. Copies stay pooled until another value joins
 * them.
 */
public final class BytesVector extends ColumnVector {
  /** Asks the caller to compute fewer values at a time; see {@link #setSplitThreshold}. */
  public static final class SplitRequiredException extends RuntimeException {
    private SplitRequiredException() {
      super(null, null, false, false);
    }
  }

  /** No memory limit admits a larger vector, so refusing one keeps a mistake from being fatal. */
  private static final int MAX_DATA_BYTES =
      (int) Math.min(Integer.MAX_VALUE - 16, Runtime.getRuntime().maxMemory() / 3);

  /** The most that {@link #releaseLargeData} keeps. */
  public static final int MAX_SMALL_DATA_BYTES = 4096;

  /** A value of up to this many bytes is copied or compared as two longs, if the arrays allow. */
  private static final int SHORT_BYTES = 2 * Long.BYTES;

  /** What a pooled value counts as: more than it takes, since it may have to leave its pool. */
  private static final int POOLED_VALUE_BYTES = 16;

  /** The constants of small statements would only fill the pool. */
  private static final int MIN_POOLED_CONSTANT_SIZE = 64;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private int[] starts = new int[0];
  private int[] lengths = new int[0];
  private byte[] ownedData = new byte[0];
  private int ownedSize;
  private long expectedDataBytes;
  private long splitThresholdBytes = Long.MAX_VALUE;

  /** Either {@code ownedData} or an array that this vector must not modify. */
  private byte[] data = ownedData;

  private boolean isShared;

  /** If not null, the owner of {@code data}, which has the first {@code pooledCount} values. */
  private @Nullable StringPool pool;

  private int pooledCount;

  /** Whether {@code lengths} has yet to be derived from the starts of a pooled vector. */
  private volatile boolean areLengthsStale;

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
    if (areLengthsStale) {
      deriveLengths();
    }
    return lengths;
  }

  /** Returns the pool that has every value, or null if this vector is not pooled. */
  public @Nullable StringPool getPool() {
    return pooledCount == size ? pool : null;
  }

  /** Declares that the starts, which the caller has set since the reset, are of {@code newPool}. */
  public void adoptPool(StringPool newPool) {
    pool = newPool;
    pooledCount = size;
    data = newPool.getData();
    isShared = false;
    areLengthsStale = true;
  }

  /** Moves the values to the current pool, unless more than {@code limit} of them are distinct. */
  public void tryPoolValues(int limit) {
    if (getPool() != null) {
      return;
    }
    int[] valueLengths = getLengths();
    int[] slotRows = new int[Integer.highestOneBit(Math.min(size, limit) + 1) * 4];
    int[] firstRows = new int[size];
    int distinctCount = 0;
    for (int index = 0; index < size; index++) {
      if (!nulls[index]) {
        int slot = (int) Hashing.hashBytes(data, starts[index], valueLengths[index]);
        while (slotRows[slot &= slotRows.length - 1] != 0
            && !areValuesEqual(index, this, slotRows[slot] - 1)) {
          slot++;
        }
        if (slotRows[slot] == 0) {
          slotRows[slot] = index + 1;
          if (++distinctCount > limit) {
            return;
          }
        }
        firstRows[index] = slotRows[slot] - 1;
      }
    }
    poolValues(firstRows);
  }

  /** Given the first row that has each row's value; it overwrites those with the new starts. */
  private void poolValues(int[] firstRows) {
    StringPool newPool = StringPool.getCurrent();
    int emptyStart = newPool.addString(data, 0, 0);
    for (int index = 0; index < size; index++) {
      if (nulls[index]) {
        firstRows[index] = emptyStart;
      } else if (firstRows[index] == index) {
        firstRows[index] = newPool.addString(data, starts[index], lengths[index]);
      } else {
        firstRows[index] = firstRows[firstRows[index]];
      }
      if (firstRows[index] == StringPool.REJECTED) {
        return;
      }
    }
    System.arraycopy(firstRows, 0, starts, 0, size);
    adoptPool(newPool);
  }

  /** Concurrent readers may all run this, and store the same values. */
  private void deriveLengths() {
    StringPool currentPool = requireNonNull(pool);
    for (int index = 0; index < pooledCount; index++) {
      lengths[index] = currentPool.getLength(starts[index]);
    }
    areLengthsStale = false;
  }

  /** Copies the pooled values, so that others can join them. */
  private void leavePool() {
    if (pool != null) {
      getLengths();
      byte[] pooledData = data;
      pool = null;
      data = ownedData;
      copyBytes(pooledData, 0, pooledCount);
    }
  }

  /** Returns the pool in which values of {@code source} can stay if they go to {@code offset}. */
  private @Nullable StringPool findCommonPool(int offset, BytesVector source) {
    StringPool sourcePool = source.getPool();
    return offset == 0 || (offset == pooledCount && Objects.equals(pool, sourcePool))
        ? sourcePool
        : null;
  }

  /**
   * Resets this to a view of {@code sharedData}. The caller then sets the starts and lengths, and
   * must not otherwise add or overwrite values until the next reset.
   */
  public void resetShared(int newSize, byte[] sharedData) {
    reset(newSize);
    shareData(sharedData);
  }

  /** Makes the first growth of the data, if there is any, reach {@code byteCount} at once. */
  public void expectDataBytes(long byteCount) {
    expectedDataBytes = byteCount;
  }

  /** Makes several values that need over {@code byteCount} throw {@link SplitRequiredException}. */
  public void setSplitThreshold(long byteCount) {
    splitThresholdBytes = byteCount;
  }

  public long getSplitThreshold() {
    return splitThresholdBytes;
  }

  /** Clears this vector and drops its data if that is more than a few kilobytes. */
  public void releaseLargeData() {
    if (Math.max(data.length, ownedData.length) > MAX_SMALL_DATA_BYTES) {
      ownedData = new byte[0];
      clear();
    }
  }

  void shareData(byte[] sharedData) {
    data = sharedData;
    isShared = true;
  }

  /**
   * Makes the value at {@code index} a new range of {@code length} bytes for the caller to write,
   * and returns its start. It may replace the array that {@link #getData} returns.
   */
  public int allocateValue(int index, int length) {
    leavePool();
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
    if (strings.getPool() != null) {
      super.gather(source, indexes, count);
      return;
    }
    resetShared(count, strings.data);
    copySelectedNulls(0, source, indexes, 0, count);
    gatherInts(strings.starts, indexes, 0, count, starts, 0);
    gatherInts(strings.getLengths(), indexes, 0, count, lengths, 0);
  }

  static void gatherInts(
      int[] source, int[] indexes, int start, int count, int[] target, int offset) {
    if ((start | offset) == 0) {
      ArrayKernels.gatherValues(source, indexes, count, target);
      return;
    }
    for (int index = 0; index < count; index++) {
      target[offset + index] = source[indexes[start + index]];
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Vectors of one pool share its array.
  public int compareValues(int index, ColumnVector other, int otherIndex) {
    BytesVector that = (BytesVector) other;
    int start = starts[index];
    int otherStart = that.starts[otherIndex];
    if (start == otherStart && pool != null && data == that.data && that.pool != null) {
      return 0;
    }
    return Arrays.compareUnsigned(
        data,
        start,
        start + getLengths()[index],
        that.data,
        otherStart,
        otherStart + that.getLengths()[otherIndex]);
  }

  /** Returns whether two values, neither of which is NULL, are equal. */
  public boolean areValuesEqual(int index, BytesVector other, int otherIndex) {
    int length = getLengths()[index];
    int start = starts[index];
    int otherStart = other.starts[otherIndex];
    if (length != other.getLengths()[otherIndex]) {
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
    StringPool currentPool = getPool();
    if (currentPool != null && !mayHaveNulls) {
      for (int index = 0; index < size; index++) {
        hashes[index] += currentPool.getHash(starts[index]);
      }
    } else if (currentPool != null) {
      for (int index = 0; index < size; index++) {
        hashes[index] += nulls[index] ? Hashing.NULL_WORD : currentPool.getHash(starts[index]);
      }
    } else {
      int[] valueLengths = getLengths();
      for (int index = 0; index < size; index++) {
        hashes[index] +=
            nulls[index]
                ? Hashing.NULL_WORD
                : Hashing.hashBytes(data, starts[index], valueLengths[index]);
      }
    }
    mixHashes(hashes);
  }

  @Override
  public long getRetainedBytes() {
    return (2L * Integer.BYTES + 1) * starts.length + ownedData.length;
  }

  @Override
  public long getSizeInBytes() {
    if (getPool() != null) {
      return (long) POOLED_VALUE_BYTES * size;
    }
    int[] valueLengths = getLengths();
    long totalBytes = (long) Integer.BYTES * size;
    for (int index = 0; index < size; index++) {
      totalBytes += nulls[index] ? 0 : valueLengths[index];
    }
    return totalBytes;
  }

  private void growData(long requiredBytes) {
    if (requiredBytes > splitThresholdBytes && size > 1) {
      throw new SplitRequiredException();
    } else if (requiredBytes > MAX_DATA_BYTES) {
      throw new DatabaseException(
          requiredBytes > Integer.MAX_VALUE
              ? SqlState.PROGRAM_LIMIT_EXCEEDED
              : SqlState.OUT_OF_MEMORY,
          "column vector is too large: requiredBytes=%d, limitBytes=%d"
              .formatted(requiredBytes, MAX_DATA_BYTES));
    }
    int capacity =
        Math.clamp(
            Math.max(2L * ownedData.length, expectedDataBytes),
            (int) requiredBytes,
            MAX_DATA_BYTES);
    AllocationMeter.reserveGrowth(this, ownedData.length, capacity);
    ownedData = Arrays.copyOf(ownedData, capacity);
    data = ownedData;
  }

  @Override
  void discardValues() {
    data = ownedData;
    isShared = false;
    ownedSize = 0;
    pooledCount = 0;
    if (pool != null) {
      pool = null;
      areLengthsStale = false;
    }
  }

  @Override
  void growValues(int capacity) {
    starts = Arrays.copyOf(starts, capacity);
    lengths = Arrays.copyOf(lengths, capacity);
  }

  @Override
  Object getNonNullValue(int index) {
    return ByteString.copyOf(data, starts[index], getLengths()[index]);
  }

  @Override
  void setNonNullValue(int index, Object value) {
    byte[] bytes = ((ByteString) value).getBytes();
    setBytes(index, bytes, 0, bytes.length);
  }

  @Override
  void copyNonNullValue(int index, ColumnVector source, int sourceIndex) {
    BytesVector strings = (BytesVector) source;
    setBytes(index, strings.data, strings.starts[sourceIndex], strings.getLengths()[sourceIndex]);
  }

  @Override
  void copyRange(int offset, ColumnVector source, int start, int count) {
    BytesVector strings = (BytesVector) source;
    StringPool commonPool = findCommonPool(offset, strings);
    System.arraycopy(strings.starts, start, starts, offset, count);
    if (commonPool != null) {
      adoptPool(commonPool);
    } else if (count > 0) {
      leavePool();
      System.arraycopy(strings.getLengths(), start, lengths, offset, count);
      copyBytes(strings.data, offset, offset + count);
    }
  }

  @Override
  void copySelected(int offset, ColumnVector source, int[] indexes, int start, int count) {
    BytesVector strings = (BytesVector) source;
    StringPool commonPool = findCommonPool(offset, strings);
    gatherInts(strings.starts, indexes, start, count, starts, offset);
    if (commonPool != null) {
      adoptPool(commonPool);
    } else if (count > 0) {
      leavePool();
      gatherInts(strings.getLengths(), indexes, start, count, lengths, offset);
      copyBytes(strings.data, offset, offset + count);
    }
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
  boolean tryScatterValues(ColumnVector source, int[] positions) {
    BytesVector strings = (BytesVector) source;
    StringPool commonPool = getPool();
    if (commonPool == null || !commonPool.equals(strings.getPool())) {
      return false;
    }
    for (int index = 0; index < source.size; index++) {
      starts[positions[index]] = strings.starts[index];
    }
    areLengthsStale = true;
    return true;
  }

  /** A pooled constant keeps the vectors pooled into which it is copied. */
  @Override
  void finishFill() {
    if (size >= MIN_POOLED_CONSTANT_SIZE) {
      StringPool currentPool = StringPool.getCurrent();
      int start =
          nulls[0]
              ? currentPool.addString(data, 0, 0)
              : currentPool.addString(data, starts[0], lengths[0]);
      if (start != StringPool.REJECTED) {
        Arrays.fill(starts, 0, size, start);
        adoptPool(currentPool);
      }
    }
  }

  @Override
  void repeatFirstValue() {
    Arrays.fill(starts, 1, size, starts[0]);
    Arrays.fill(lengths, 1, size, lengths[0]);
  }

  @Override
  void writeValues(BinaryWriter writer, @Nullable StringPool localPool) {
    BytesVectorCodec.writeValues(this, writer, localPool);
  }

  @Override
  void readValues(BinaryReader reader, @Nullable StringPool localPool) {
    BytesVectorCodec.readValues(this, reader, localPool);
  }
}
