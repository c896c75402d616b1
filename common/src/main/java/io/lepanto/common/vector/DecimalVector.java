package io.lepanto.common.vector;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.Decimal128;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.Representation;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Values of {@link Representation#DECIMAL}, each with its own display scale, as in PostgreSQL.
 *
 * <p>The vector is <em>compact</em> while all values share one scale and fit a long, and kernels
 * then work on {@link #getUnscaledValues}. After the first value that does not fit, and until the
 * next reset, each value has its own scale and 127 bits, or else is an object.
 */
public final class DecimalVector extends ColumnVector {
  private static final int NO_SCALE = -1;

  /** The scale that marks a value in {@link #objects}. */
  private static final int OBJECT_SCALE = -1;

  /** The high word and the scale. */
  private static final int WIDE_VALUE_BYTES = Long.BYTES + Integer.BYTES;

  /** An object without its digits. */
  private static final int OBJECT_BYTES = 96;

  private long[] unscaledValues = new long[0];
  private int scale = NO_SCALE;
  private boolean isWide;
  private long[] highWords = new long[0];
  private int[] scales = new int[0];
  private @Nullable BigDecimal[] objects = new BigDecimal[0];
  private long objectBytes;

  /** The most that {@link #objectBytes} has been, which stays reserved over a reset. */
  private long reservedObjectBytes;

  @Override
  public Representation getRepresentation() {
    return Representation.DECIMAL;
  }

  public boolean isCompact() {
    return !isWide;
  }

  /** Returns the scale of all values of a compact vector. */
  public int getScale() {
    return Math.max(scale, 0);
  }

  /** Returns whether both vectors are compact, with unscaled values that can be compared. */
  public boolean hasScaleOf(DecimalVector other) {
    return isCompact() && other.isCompact() && getScale() == other.getScale();
  }

  /** Returns the values of a compact vector times 10^scale, for reading or writing. */
  public long[] getUnscaledValues() {
    return unscaledValues;
  }

  @Override
  public long @Nullable [] getComparableLongs() {
    return isWide ? null : unscaledValues;
  }

  /** Resets this to a compact vector whose unscaled values the caller then sets. */
  public void resetCompact(int newSize, int newScale) {
    reset(newSize);
    scale = newScale;
  }

  /**
   * Resets this to values of 127 bits. The caller sets their low words in {@link
   * #getUnscaledValues}, their {@link #getHighWords} and their {@link #getScales}.
   */
  public void resetWide(int newSize) {
    clear();
    convertToWide();
    extend(newSize);
  }

  public long[] getHighWords() {
    return highWords;
  }

  public int[] getScales() {
    return scales;
  }

  /**
   * Stores the unscaled values of a wide vector without NULLs at {@code newScale}. Returns false if
   * one has a larger scale or does not fit a long.
   */
  public boolean tryRaiseScales(int newScale, long[] results) {
    for (int index = 0; index < size; index++) {
      int digitCount = newScale - scales[index];
      if (digitCount < 0 || digitCount > Numerics.MAX_LONG_DIGITS) {
        return false;
      }
      long value = unscaledValues[index];
      long factor = Numerics.getPowerOfTen(digitCount);
      results[index] = value * factor;
      if (highWords[index] != value >> 63
          || Math.multiplyHigh(value, factor) != results[index] >> 63) {
        return false;
      }
    }
    return objects.length == 0;
  }

  /** Makes a vector from {@link #resetWide} compact, if it has values and they allow that. */
  public void tryCompactValues() {
    for (int index = 0; index < size; index++) {
      if (scales[index] != scales[0] || highWords[index] != unscaledValues[index] >> 63) {
        return;
      }
    }
    scale = size == 0 ? NO_SCALE : scales[0];
    isWide = false;
  }

  /** Returns the value at {@code index}, which is not NULL. */
  public BigDecimal getDecimal(int index) {
    Decimal128 value = new Decimal128();
    if (tryLoadValue(index, value)) {
      return value.toBigDecimal();
    }
    BigDecimal object = Objects.requireNonNull(objects[index]);
    // Whatever the caller does with it can take quadratic time. A digit has over three bits.
    Numerics.addArithmeticWork(object.unscaledValue().bitLength() / 3);
    return object;
  }

  /** Copies a value that is not NULL to {@code target}; returns false if it has too many bits. */
  public boolean tryLoadValue(int index, Decimal128 target) {
    target.setWords(getHighWord(index), unscaledValues[index], getValueScale(index));
    return target.getScale() != OBJECT_SCALE;
  }

  /**
   * Adds {@code addends[row]} to the value at {@code indexes[row]}, from {@code startRow} on.
   * Returns the size of {@code addends}, or the first row whose target is absent, is NULL, has a
   * smaller or much larger scale, or would need an object.
   */
  public int addToValues(int[] indexes, DecimalVector addends, int startRow) {
    if (!tryPrepareWideCopy(addends)) {
      return startRow;
    }
    for (int row = startRow; row < addends.size; row++) {
      int index = indexes[row];
      int digitCount =
          index < size && !nulls[index] ? scales[index] - addends.getValueScale(row) : -1;
      if (digitCount < 0 || digitCount > Numerics.MAX_LONG_DIGITS) {
        return row;
      }
      long factor = Numerics.getPowerOfTen(digitCount);
      long upperProduct = addends.getHighWord(row) * factor;
      // Three terms below 2^61 and a carry cannot overflow.
      if (Math.multiplyHigh(addends.getHighWord(row), factor) != upperProduct >> 63
          || upperProduct >> 61 != upperProduct >> 63
          || highWords[index] >> 61 != highWords[index] >> 63) {
        return row;
      }
      long addend = addends.unscaledValues[row] * factor;
      long previous = unscaledValues[index];
      long carry = ((previous & addend) | ((previous | addend) & ~(previous + addend))) >>> 63;
      highWords[index] +=
          upperProduct + Math.unsignedMultiplyHigh(addends.unscaledValues[row], factor) + carry;
      unscaledValues[index] = previous + addend;
    }
    return addends.size;
  }

  /** Sets a value and leaves its NULL flag unchanged. */
  public void setDecimal(int index, Decimal128 value) {
    setWords(index, value.getHighWord(), value.getLowWord(), value.getScale());
  }

  /** Sets a value and leaves its NULL flag unchanged. */
  public void setDecimal(int index, BigDecimal value) {
    BigDecimal normalized = value.scale() < 0 ? value.setScale(0) : value;
    BigInteger unscaled = normalized.unscaledValue();
    if (unscaled.bitLength() < Long.SIZE) {
      setUnscaled(index, unscaled.longValue(), normalized.scale());
    } else if (unscaled.bitLength() < 2 * Long.SIZE - 1) {
      setWords(
          index,
          unscaled.shiftRight(Long.SIZE).longValue(),
          unscaled.longValue(),
          normalized.scale());
    } else {
      setObject(index, normalized);
    }
  }

  /** Sets a value from its parts and leaves its NULL flag unchanged. */
  public void setUnscaled(int index, long unscaledValue, int valueScale) {
    setWords(index, unscaledValue >> 63, unscaledValue, valueScale);
  }

  @Override
  public int compareValues(int index, ColumnVector other, int otherIndex) {
    DecimalVector that = (DecimalVector) other;
    return isCompact() && that.isCompact() && scale == that.scale
        ? Long.compare(unscaledValues[index], that.unscaledValues[otherIndex])
        : compareWide(index, that, otherIndex);
  }

  private int compareWide(int index, DecimalVector other, int otherIndex) {
    Decimal128 left = new Decimal128();
    Decimal128 right = new Decimal128();
    return tryLoadValue(index, left)
            && other.tryLoadValue(otherIndex, right)
            && left.tryAlignScales(right)
        ? left.compareAligned(right)
        : getDecimal(index).compareTo(other.getDecimal(otherIndex));
  }

  @Override
  public void absorbInto(long[] hashes) {
    if (!isWide && getScale() == 0) {
      ArrayKernels.addReplacingFlagged(unscaledValues, nulls, size, Hashing.NULL_WORD, hashes);
      mixHashes(hashes);
      return;
    }
    if (!isWide && !mayHaveNulls) {
      for (int index = 0, valueScale = scale; index < size; index++) {
        hashes[index] += Hashing.hashDecimal(unscaledValues[index], valueScale);
      }
      mixHashes(hashes);
      return;
    }
    Decimal128 value = new Decimal128();
    for (int index = 0; index < size; index++) {
      long word = Hashing.NULL_WORD;
      if (!nulls[index]) {
        word =
            tryLoadValue(index, value) && value.fitsLong()
                ? Hashing.hashDecimal(value.getLowWord(), value.getScale())
                : Hashing.hashDecimal(getDecimal(index));
      }
      hashes[index] += word;
    }
    mixHashes(hashes);
  }

  @Override
  public long getRetainedBytes() {
    return (Long.BYTES + 1L) * nulls.length
        + (long) WIDE_VALUE_BYTES * scales.length
        + (long) Integer.BYTES * objects.length
        + objectBytes;
  }

  @Override
  public long getSizeInBytes() {
    return (long) size * (Long.BYTES + (isWide ? WIDE_VALUE_BYTES : 0)) + objectBytes;
  }

  /** Returns whether values of {@code valueScale} can be stored in compact form. */
  private boolean adoptScale(int valueScale) {
    if (scale == NO_SCALE) {
      scale = valueScale;
    }
    return !isWide && scale == valueScale;
  }

  private void setWords(int index, long highWord, long lowWord, int valueScale) {
    if (highWord == lowWord >> 63 && adoptScale(valueScale)) {
      unscaledValues[index] = lowWord;
      return;
    }
    prepareWideValue(index);
    unscaledValues[index] = lowWord;
    highWords[index] = highWord;
    scales[index] = valueScale;
  }

  private void setObject(int index, BigDecimal value) {
    prepareWideValue(index);
    objectBytes += measureObject(value);
    if (objectBytes > reservedObjectBytes) {
      AllocationMeter.reserveBytes(this, objectBytes - reservedObjectBytes);
      reservedObjectBytes = objectBytes;
    }
    if (objects.length < nulls.length) {
      objects = Arrays.copyOf(objects, nulls.length);
      AllocationMeter.reserveBytes(objects, (long) Integer.BYTES * objects.length);
    }
    objects[index] = value;
    scales[index] = OBJECT_SCALE;
  }

  /** Makes this vector wide, and drops any object at {@code index}. */
  private void prepareWideValue(int index) {
    if (!isWide) {
      convertToWide();
    } else if (scales[index] == OBJECT_SCALE) {
      // A repeated object was counted only once.
      objectBytes -= Math.min(objectBytes, measureObject(Objects.requireNonNull(objects[index])));
      objects[index] = null;
      scales[index] = 0;
    }
  }

  private static int measureObject(BigDecimal value) {
    return OBJECT_BYTES + value.unscaledValue().bitLength() / Byte.SIZE;
  }

  private void convertToWide() {
    growWideArrays(nulls.length);
    for (int index = 0; index < size; index++) {
      highWords[index] = unscaledValues[index] >> 63;
    }
    Arrays.fill(scales, 0, size, getScale());
    isWide = true;
  }

  private void growWideArrays(int capacity) {
    if (scales.length < capacity) {
      AllocationMeter.reserveGrowth(
          this, (long) WIDE_VALUE_BYTES * scales.length, (long) WIDE_VALUE_BYTES * capacity);
      highWords = Arrays.copyOf(highWords, capacity);
      scales = Arrays.copyOf(scales, capacity);
    }
  }

  /** Returns whether the unscaled values of {@code source} can be copied unchanged. */
  private boolean adoptScaleOf(DecimalVector source) {
    return source.isCompact() && source.scale != NO_SCALE && adoptScale(source.scale);
  }

  @Override
  void discardValues() {
    scale = NO_SCALE;
    isWide = false;
    if (objects.length > 0) {
      Arrays.fill(scales, 0);
      objects = new BigDecimal[0];
      objectBytes = 0;
    }
  }

  @Override
  void growValues(int capacity) {
    unscaledValues = Arrays.copyOf(unscaledValues, capacity);
    if (isWide) {
      growWideArrays(capacity);
    }
  }

  @Override
  Object getNonNullValue(int index) {
    return getDecimal(index);
  }

  @Override
  void setNonNullValue(int index, Object value) {
    setDecimal(index, (BigDecimal) value);
  }

  @Override
  void copyNonNullValue(int index, ColumnVector source, int sourceIndex) {
    DecimalVector decimals = (DecimalVector) source;
    if (decimals.isCompact()) {
      setUnscaled(index, decimals.unscaledValues[sourceIndex], decimals.getScale());
    } else if (decimals.scales[sourceIndex] != OBJECT_SCALE) {
      setWords(
          index,
          decimals.highWords[sourceIndex],
          decimals.unscaledValues[sourceIndex],
          decimals.scales[sourceIndex]);
    } else {
      setObject(index, decimals.getDecimal(sourceIndex));
    }
  }

  @Override
  void copyRange(int offset, ColumnVector source, int start, int count) {
    DecimalVector decimals = (DecimalVector) source;
    if (adoptScaleOf(decimals)) {
      System.arraycopy(decimals.unscaledValues, start, unscaledValues, offset, count);
    } else if (decimals.isWide && tryPrepareWideCopy(decimals)) {
      System.arraycopy(decimals.unscaledValues, start, unscaledValues, offset, count);
      System.arraycopy(decimals.highWords, start, highWords, offset, count);
      System.arraycopy(decimals.scales, start, scales, offset, count);
    } else {
      super.copyRange(offset, source, start, count);
    }
  }

  @Override
  void copySelected(int offset, ColumnVector source, int[] indexes, int start, int count) {
    DecimalVector decimals = (DecimalVector) source;
    if (adoptScaleOf(decimals)) {
      LongVector.gatherLongs(
          decimals.unscaledValues, indexes, start, count, unscaledValues, offset);
    } else if (decimals.isWide && tryPrepareWideCopy(decimals)) {
      LongVector.gatherLongs(
          decimals.unscaledValues, indexes, start, count, unscaledValues, offset);
      LongVector.gatherLongs(decimals.highWords, indexes, start, count, highWords, offset);
      BytesVector.gatherInts(decimals.scales, indexes, start, count, scales, offset);
    } else {
      super.copySelected(offset, source, indexes, start, count);
    }
  }

  @Override
  boolean tryScatterValues(ColumnVector source, int[] positions) {
    DecimalVector decimals = (DecimalVector) source;
    if (!adoptScaleOf(decimals)) {
      if (!tryPrepareWideCopy(decimals)) {
        return false;
      }
      for (int index = 0; index < source.size; index++) {
        highWords[positions[index]] = decimals.getHighWord(index);
        scales[positions[index]] = decimals.getValueScale(index);
      }
    }
    LongVector.scatterLongs(decimals.unscaledValues, positions, source.size, unscaledValues);
    return true;
  }

  /**
   * Makes this vector wide and returns true if {@code source} has values and neither has an object.
   */
  private boolean tryPrepareWideCopy(DecimalVector source) {
    if (objects.length > 0
        || source.objects.length > 0
        || (!source.isWide && source.scale == NO_SCALE)) {
      return false;
    }
    if (!isWide) {
      convertToWide();
    }
    return true;
  }

  private long getHighWord(int index) {
    return isWide ? highWords[index] : unscaledValues[index] >> 63;
  }

  private int getValueScale(int index) {
    return isWide ? scales[index] : getScale();
  }

  @Override
  void repeatFirstValue() {
    Arrays.fill(unscaledValues, 1, size, unscaledValues[0]);
    if (isWide) {
      Arrays.fill(highWords, 1, size, highWords[0]);
      Arrays.fill(scales, 1, size, scales[0]);
      if (scales[0] == OBJECT_SCALE) {
        Arrays.fill(objects, 1, size, objects[0]);
      }
    }
  }

  @Override
  void writeValues(BinaryWriter writer, @Nullable StringPool localPool) {
    writer.writeBoolean(isCompact());
    if (isCompact()) {
      writer.writeVarInt(scale);
      writer.writeLongs(unscaledValues, size);
      return;
    }
    for (int index = 0; index < size; index++) {
      if (!nulls[index]) {
        writer.writeDecimal(getDecimal(index));
      }
    }
  }

  @Override
  void readValues(BinaryReader reader, @Nullable StringPool localPool) {
    if (reader.readBoolean()) {
      scale = reader.readVarInt();
      reader.readLongs(unscaledValues, size);
      return;
    }
    for (int index = 0; index < size; index++) {
      if (!nulls[index]) {
        setDecimal(index, reader.readDecimal());
      }
    }
  }
}
