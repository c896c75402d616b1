package io.lepanto.common.vector;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.Representation;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Values of {@link Representation#DECIMAL}, each with its own display scale, as in PostgreSQL.
 *
 * <p>The vector is <em>compact</em> while all values share one scale and fit a long, and kernels
 * then work on {@link #getUnscaledValues}. The first value that does not fit converts the whole
 * vector to objects until the next reset.
 */
public final class DecimalVector extends ColumnVector {
  private static final int NO_SCALE = -1;
  private static final int WIDE_VALUE_BYTES = 96;

  private long[] unscaledValues = new long[0];
  private int scale = NO_SCALE;
  private BigDecimal @Nullable [] wideValues;

  /** The bytes of the values that are too long for {@link #WIDE_VALUE_BYTES}. */
  private long digitBytes;

  /** The most bytes that the objects have needed, which stay reserved over a reset. */
  private long reservedWideBytes;

  @Override
  public Representation getRepresentation() {
    return Representation.DECIMAL;
  }

  public boolean isCompact() {
    return wideValues == null;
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

  /** Resets this to a compact vector whose unscaled values the caller then sets. */
  public void resetCompact(int newSize, int newScale) {
    reset(newSize);
    scale = newScale;
  }

  /** Returns the value at {@code index}, which is not NULL. */
  public BigDecimal getDecimal(int index) {
    if (wideValues == null) {
      return BigDecimal.valueOf(unscaledValues[index], getScale());
    }
    BigDecimal value = wideValues[index];
    if (!isNull(index)) {
      // Whatever the caller does with it can take quadratic time. A digit has over three bits.
      Numerics.addArithmeticWork(value.unscaledValue().bitLength() / 3);
    }
    return value;
  }

  /** Sets a value and leaves its NULL flag unchanged. */
  public void setDecimal(int index, BigDecimal value) {
    BigDecimal normalized = value.scale() < 0 ? value.setScale(0) : value;
    if (normalized.unscaledValue().bitLength() < Long.SIZE && adoptScale(normalized.scale())) {
      unscaledValues[index] = normalized.unscaledValue().longValue();
    } else {
      convertToWide()[index] = normalized;
      addDigitBytes(normalized);
    }
  }

  /** Sets a value from its parts and leaves its NULL flag unchanged. */
  public void setUnscaled(int index, long unscaledValue, int valueScale) {
    if (adoptScale(valueScale)) {
      unscaledValues[index] = unscaledValue;
    } else {
      convertToWide()[index] = BigDecimal.valueOf(unscaledValue, valueScale);
    }
  }

  @Override
  public int compareValues(int index, ColumnVector other, int otherIndex) {
    DecimalVector that = (DecimalVector) other;
    return isCompact() && that.isCompact() && scale == that.scale
        ? Long.compare(unscaledValues[index], that.unscaledValues[otherIndex])
        : getDecimal(index).compareTo(that.getDecimal(otherIndex));
  }

  @Override
  public void absorbInto(long[] hashes) {
    for (int index = 0; index < size; index++) {
      long word = Hashing.NULL_WORD;
      if (!nulls[index]) {
        word =
            wideValues == null
                ? Hashing.hashDecimal(unscaledValues[index], getScale())
                : Hashing.hashDecimal(wideValues[index]);
      }
      hashes[index] += word;
    }
    mixHashes(hashes);
  }

  @Override
  public long getRetainedBytes() {
    return (Long.BYTES + 1L) * nulls.length + (isCompact() ? 0 : getSizeInBytes());
  }

  @Override
  public long getSizeInBytes() {
    return (long) size * (isCompact() ? Long.BYTES : WIDE_VALUE_BYTES) + digitBytes;
  }

  /** Returns whether values of {@code valueScale} can be stored in compact form. */
  private boolean adoptScale(int valueScale) {
    if (scale == NO_SCALE) {
      scale = valueScale;
    }
    return wideValues == null && scale == valueScale;
  }

  private void addDigitBytes(BigDecimal value) {
    int byteCount = value.unscaledValue().bitLength() / Byte.SIZE;
    if (byteCount > 2 * Long.BYTES) {
      digitBytes += byteCount;
      reserveWideBytes(nulls.length);
    }
  }

  private void reserveWideBytes(int capacity) {
    long requiredBytes = (long) capacity * WIDE_VALUE_BYTES + digitBytes;
    if (requiredBytes > reservedWideBytes) {
      AllocationMeter.reserveBytes(this, requiredBytes - reservedWideBytes);
      reservedWideBytes = requiredBytes;
    }
  }

  private BigDecimal[] convertToWide() {
    if (wideValues == null) {
      reserveWideBytes(nulls.length);
      BigDecimal[] converted = new BigDecimal[nulls.length];
      for (int index = 0; index < size; index++) {
        converted[index] = getDecimal(index);
      }
      wideValues = converted;
    }
    return wideValues;
  }

  /** Returns whether the unscaled values of {@code source} can be copied unchanged. */
  private boolean adoptScaleOf(DecimalVector source) {
    return source.isCompact() && source.scale != NO_SCALE && adoptScale(source.scale);
  }

  @Override
  void discardValues() {
    scale = NO_SCALE;
    wideValues = null;
    digitBytes = 0;
  }

  @Override
  void growValues(int capacity) {
    unscaledValues = Arrays.copyOf(unscaledValues, capacity);
    if (wideValues != null) {
      reserveWideBytes(capacity);
      wideValues = Arrays.copyOf(wideValues, capacity);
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
    } else {
      setDecimal(index, decimals.getDecimal(sourceIndex));
    }
  }

  @Override
  void copyRange(int offset, ColumnVector source, int start, int count) {
    DecimalVector decimals = (DecimalVector) source;
    if (adoptScaleOf(decimals)) {
      System.arraycopy(decimals.unscaledValues, start, unscaledValues, offset, count);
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
    } else {
      super.copySelected(offset, source, indexes, start, count);
    }
  }

  @Override
  void repeatFirstValue() {
    if (wideValues == null) {
      Arrays.fill(unscaledValues, 1, size, unscaledValues[0]);
    } else {
      Arrays.fill(wideValues, 1, size, wideValues[0]);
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
