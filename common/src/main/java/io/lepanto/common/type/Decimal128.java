package io.lepanto.common.type;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * A mutable numeric whose unscaled value has up to 127 bits, for arithmetic without allocation. An
 * operation that returns false needs more bits and leaves its operands unspecified; the caller then
 * repeats it with {@link BigDecimal}.
 */
public final class Decimal128 {
  /** A divisor of this many digits leaves room for 32 bits of the dividend in each step. */
  private static final int MAX_DIVISION_STEP_DIGITS = 9;

  private long high;
  private long low;
  private int scale;

  /** Sets the two's complement words of the unscaled value, and a scale that is not negative. */
  public void setWords(long highWord, long lowWord, int newScale) {
    high = highWord;
    low = lowWord;
    scale = newScale;
  }

  public long getHighWord() {
    return high;
  }

  public long getLowWord() {
    return low;
  }

  public int getScale() {
    return scale;
  }

  /** Returns whether the unscaled value equals {@link #getLowWord}. */
  public boolean fitsLong() {
    return high == low >> 63;
  }

  public BigDecimal toBigDecimal() {
    if (fitsLong()) {
      return BigDecimal.valueOf(low, scale);
    }
    byte[] bytes = ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
    return new BigDecimal(new BigInteger(bytes), scale);
  }

  /** Gives both numbers the larger of their scales. */
  public boolean tryAlignScales(Decimal128 other) {
    int difference = other.scale - scale;
    if (fitsLong() && other.fitsLong() && Math.abs(difference) <= Numerics.MAX_LONG_DIGITS) {
      // Raising both, one by nothing, needs no branch on scales that vary between rows.
      appendZeros(Math.max(difference, 0));
      other.appendZeros(Math.max(-difference, 0));
      return true;
    }
    return scale < other.scale ? tryRaiseScale(other.scale) : other.tryRaiseScale(scale);
  }

  /** Compares with a number of the same scale. */
  public int compareAligned(Decimal128 other) {
    return high != other.high
        ? Long.compare(high, other.high)
        : Long.compareUnsigned(low, other.low);
  }

  /** Adds {@code other}, whose scale may rise. */
  public boolean tryAdd(Decimal128 other) {
    if (!tryAlignScales(other)) {
      return false;
    }
    long previousHigh = high;
    long sum = low + other.low;
    high += other.high + (((low & other.low) | ((low | other.low) & ~sum)) >>> 63);
    low = sum;
    return ((previousHigh ^ high) & (other.high ^ high)) >= 0 && high != Long.MIN_VALUE;
  }

  /** Subtracts {@code other}, which it overwrites. */
  public boolean trySubtract(Decimal128 other) {
    other.negateIf(true);
    return tryAdd(other);
  }

  /** Multiplies by {@code other}, and adds its scale. */
  public boolean tryMultiply(Decimal128 other) {
    scale += other.scale;
    long factor = other.low;
    if (!other.fitsLong()) {
      if (!fitsLong()) {
        return false;
      }
      factor = low;
      setWords(other.high, other.low, scale);
    }
    negateIf(factor < 0);
    return scale <= Numerics.MAX_SCALE
        && factor != Long.MIN_VALUE
        && tryMultiplyWords(Math.abs(factor));
  }

  /** Divides like {@link Numerics#divide}, but returns false for a {@code divisor} of zero. */
  public boolean tryDivide(Decimal128 divisor) {
    long magnitude = Math.abs(divisor.low);
    if (!fitsLong() || low == Long.MIN_VALUE || !divisor.fitsLong() || magnitude <= 0) {
      return false;
    }
    int quotientScale =
        Numerics.computeQuotientScale(Math.abs(low), scale, magnitude, divisor.scale);
    boolean isNegative = (low ^ divisor.low) < 0;
    negateIf(high < 0);
    if (quotientScale < scale || !tryRaiseScale(quotientScale + divisor.scale)) {
      return false;
    }
    long remainder = divideWords(magnitude);
    addBit(remainder >= magnitude - remainder);
    negateIf(isNegative);
    scale = quotientScale;
    return true;
  }

  /**
   * Sets the scale; returns false also for one that is negative or beyond the limit.
   *
   * @param mode HALF_UP, DOWN, FLOOR or CEILING
   */
  public boolean tryRound(int newScale, RoundingMode mode) {
    if (newScale < 0 || newScale > Numerics.MAX_SCALE) {
      return false;
    }
    if (newScale >= scale) {
      return tryRaiseScale(newScale);
    }
    boolean isNegative = high < 0;
    boolean isInexact = false;
    boolean reachesHalf = false;
    RoundingMode awayFromZero = isNegative ? RoundingMode.FLOOR : RoundingMode.CEILING;
    negateIf(isNegative);
    if (scale - newScale < Numerics.DOUBLE_POWER_COUNT) {
      // An estimate decides, unless it is within its error of a multiple of one half.
      double halves =
          (0x1p65 * (double) high + 4.0 * (double) (low >>> 1) + 2.0 * (double) (low & 1))
              / Numerics.getDoublePowerOfTen(scale - newScale);
      if (Math.abs(halves - Math.rint(halves)) > halves * 0x1p-48) {
        setWords(0, (long) halves >>> 1, newScale);
        isInexact = true;
        reachesHalf = ((long) halves & 1) != 0;
      }
    }
    while (scale > newScale) {
      int digitCount =
          Math.min(
              scale - newScale, fitsLong() ? Numerics.MAX_LONG_DIGITS : MAX_DIVISION_STEP_DIGITS);
      long divisor = Numerics.getPowerOfTen(digitCount);
      long remainder = divideWords(divisor);
      isInexact |= remainder != 0;
      reachesHalf = 2 * remainder >= divisor;
      scale -= digitCount;
    }
    addBit(mode == RoundingMode.HALF_UP ? reachesHalf : mode == awayFromZero && isInexact);
    negateIf(isNegative);
    return true;
  }

  /** Raises the scale of a value that fits a long by at most 18. */
  private void appendZeros(int digitCount) {
    long factor = Numerics.getPowerOfTen(digitCount);
    setWords(Math.multiplyHigh(low, factor), low * factor, scale + digitCount);
  }

  private boolean tryRaiseScale(int newScale) {
    if (fitsLong()) {
      appendZeros(Math.min(newScale - scale, Numerics.MAX_LONG_DIGITS));
    }
    while (scale < newScale && (high | low) != 0) {
      int digitCount = Math.min(newScale - scale, Numerics.MAX_LONG_DIGITS);
      if (!tryMultiplyWords(Numerics.getPowerOfTen(digitCount))) {
        return false;
      }
      scale += digitCount;
    }
    scale = newScale;
    return true;
  }

  /** Multiplies the unscaled value by a {@code factor} that is not negative. */
  private boolean tryMultiplyWords(long factor) {
    long upperProduct = high * factor;
    boolean fits = Math.multiplyHigh(high, factor) == upperProduct >> 63;
    high = upperProduct + Math.unsignedMultiplyHigh(low, factor);
    low *= factor;
    return fits && high >= upperProduct && high != Long.MIN_VALUE;
  }

  /** Divides an unscaled value that is not negative by a positive number; returns the remainder. */
  private long divideWords(long divisor) {
    if (fitsLong()) {
      long dividend = low;
      low = dividend / divisor;
      return dividend - low * divisor;
    }
    long remainder = high;
    long pendingBits = low;
    high = high < divisor ? 0 : high / divisor;
    remainder -= high * divisor;
    low = 0;
    // Each step appends as many bits to the remainder as an unsigned long has room for.
    int stepBitCount = Long.numberOfLeadingZeros(divisor);
    for (int pendingCount = Long.SIZE; pendingCount > 0; pendingCount -= stepBitCount) {
      int bitCount = Math.min(stepBitCount, pendingCount);
      long dividend = (remainder << bitCount) | (pendingBits >>> -bitCount);
      long quotient = Long.divideUnsigned(dividend, divisor);
      remainder = dividend - quotient * divisor;
      low = (low << bitCount) | quotient;
      pendingBits <<= bitCount;
    }
    return remainder;
  }

  private void addBit(boolean isSet) {
    long previousLow = low;
    low += isSet ? 1 : 0;
    high += (previousLow & ~low) >>> 63;
  }

  public void negateIf(boolean condition) {
    if (condition) {
      high = low == 0 ? -high : ~high;
      low = -low;
    }
  }
}
