package io.lepanto.operator.function;

import io.lepanto.common.type.Numerics;
import io.lepanto.common.vector.DecimalVector;
import java.util.stream.LongStream;

/**
 * Divides compact numerics like {@link Numerics#divide}, without a branch or an integer division. A
 * quotient has up to 21 digits. Doubles estimate it, and the remainder of that estimate, which fits
 * a long, makes it exact.
 */
final class CompactDivision {
  /** With up to three more digits, an operand is still exact as a double. */
  private static final int MAX_OPERAND_BITS = 42;

  private static final int MAX_OPERAND_SCALE = 16;

  /** The error of such an estimate, times the divisor, is below 2^61. */
  private static final double MAX_QUOTIENT = 0x1p68;

  private static final int GROUP_DIGITS = Numerics.DIGITS_PER_GROUP;

  /** The lower 64 bits of each power of ten. */
  private static final long[] TRUNCATED_POWERS =
      LongStream.iterate(1, power -> power * 10).limit(Numerics.DOUBLE_POWER_COUNT).toArray();

  private CompactDivision() {}

  /** Returns false, and leaves {@code result} reset, if an operand is too large or a divisor 0. */
  static boolean tryDivideValues(DecimalVector left, DecimalVector right, DecimalVector result) {
    int count = result.getSize();
    if (!isSmall(left) || !isSmall(right)) {
      return false;
    }
    result.resetWide(count);
    chooseScales(left, right, result.getScales(), count);
    if (!tryComputeQuotients(left, right, result, count)) {
      result.reset(count);
      return false;
    }
    result.tryCompactValues();
    return true;
  }

  private static boolean isSmall(DecimalVector values) {
    return values.isCompact()
        && values.getScale() <= MAX_OPERAND_SCALE
        && IntegerArithmetic.countSignificantBits(values.getUnscaledValues(), values.getSize())
            <= MAX_OPERAND_BITS;
  }

  private static void chooseScales(
      DecimalVector left, DecimalVector right, int[] scales, int count) {
    long[] dividends = left.getUnscaledValues();
    long[] divisors = right.getUnscaledValues();
    // These factors fill the last digit group.
    long leftFactor = Numerics.getPowerOfTen(Math.floorMod(-left.getScale(), GROUP_DIGITS));
    long rightFactor = Numerics.getPowerOfTen(Math.floorMod(-right.getScale(), GROUP_DIGITS));
    int leftScale = Math.ceilDiv(left.getScale(), GROUP_DIGITS) * GROUP_DIGITS;
    int rightScale = Math.ceilDiv(right.getScale(), GROUP_DIGITS) * GROUP_DIGITS;
    int minScale = Math.max(left.getScale(), right.getScale());
    for (int index = 0; index < count; index++) {
      long dividend = Math.abs(dividends[index]) * leftFactor;
      long divisor = Math.abs(divisors[index]) * rightFactor;
      int leftDigits = countTrailingDigits(dividend);
      int rightDigits = countTrailingDigits(divisor);
      double groupDifference =
          Math.floor((double) dividend / Numerics.getDoublePowerOfTen(leftDigits))
              - Math.floor((double) divisor / Numerics.getDoublePowerOfTen(rightDigits));
      int losesGroup = (int) (Double.doubleToRawLongBits(groupDifference - 0.5) >>> 63);
      // The weight of zero is 0.
      int leftExponent = (leftDigits - leftScale) & (int) (-dividend >> 63);
      int exponent = leftExponent - (rightDigits - rightScale) - GROUP_DIGITS * losesGroup;
      scales[index] = Math.max(Numerics.MIN_SIGNIFICANT_DIGITS - exponent, minScale);
    }
  }

  /** Returns how many digits follow the leading group of a {@code magnitude} below 10^16. */
  private static int countTrailingDigits(long magnitude) {
    return GROUP_DIGITS
        * (int)
            (((9_999 - magnitude) >>> 63)
                + ((99_999_999 - magnitude) >>> 63)
                + ((999_999_999_999L - magnitude) >>> 63));
  }

  private static boolean tryComputeQuotients(
      DecimalVector left, DecimalVector right, DecimalVector result, int count) {
    long[] dividends = left.getUnscaledValues();
    long[] divisors = right.getUnscaledValues();
    long[] lowWords = result.getUnscaledValues();
    long[] highWords = result.getHighWords();
    int[] scales = result.getScales();
    int scaleDifference = right.getScale() - left.getScale();
    for (int index = 0; index < count; index++) {
      long dividend = Math.abs(dividends[index]);
      long divisor = Math.abs(divisors[index]);
      int exponent = scales[index] + scaleDifference;
      double reciprocal = 1.0 / (double) divisor;
      double estimate = (double) dividend * Numerics.getDoublePowerOfTen(exponent) * reciprocal;
      if (divisor == 0 || estimate >= MAX_QUOTIENT) {
        return false;
      }
      // The quotient is upperBits * 256 + correction. Half of the divisor rounds it.
      long upperBits = (long) (estimate * 0x1p-8);
      long remainder =
          dividend * TRUNCATED_POWERS[exponent]
              + (divisor >>> 1)
              - (upperBits << Byte.SIZE) * divisor;
      long correction = (long) Math.rint((double) remainder * reciprocal);
      correction += (remainder - correction * divisor) >> 63;
      long sign = (dividends[index] ^ divisors[index]) >> 63;
      correction = (correction ^ sign) - sign;
      upperBits = (upperBits ^ sign) - sign + (correction >> Byte.SIZE);
      lowWords[index] = (upperBits << Byte.SIZE) | (correction & 0xff);
      highWords[index] = upperBits >> (Long.SIZE - Byte.SIZE);
    }
    return true;
  }
}
