package io.lepanto.common.simd;

import java.util.Arrays;

/** Reductions and masked updates of the first {@code count} elements of primitive arrays. */
public final class ArrayKernels {
  private ArrayKernels() {}

  /** Sets {@code target[i] = source[indexes[i]]}. Offsets would make it 1.5 times as slow. */
  public static void gatherValues(long[] source, int[] indexes, int count, long[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = source[indexes[index]];
    }
  }

  /** Like the overload for longs. */
  public static void gatherValues(int[] source, int[] indexes, int count, int[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = source[indexes[index]];
    }
  }

  /** Like the overload for longs. */
  public static void gatherValues(boolean[] source, int[] indexes, int count, boolean[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = source[indexes[index]];
    }
  }

  public static boolean hasNegative(int[] values, int count) {
    int start = SimdSupport.getPrefixLength(count);
    int combinedBits = start == 0 ? 0 : SimdKernels.combineBits(values, start);
    for (int index = start; index < count; index++) {
      combinedBits |= values[index];
    }
    return combinedBits < 0;
  }

  public static boolean areAllZero(long[] values, int count) {
    return count == 0 || (values[0] == 0 && areAllEqual(values, count));
  }

  /** Returns whether all values are the same. It stops at the first that is not. */
  public static boolean areAllEqual(long[] values, int count) {
    return count == 0 || Arrays.equals(values, 1, count, values, 0, count - 1);
  }

  /** Returns the smallest value, or {@link Long#MAX_VALUE} if there is none. */
  public static long findMinimum(long[] values, int count) {
    return findExtremes(values, count)[0];
  }

  /** Returns the largest value, or {@link Long#MIN_VALUE} if there is none. */
  public static long findMaximum(long[] values, int count) {
    return findExtremes(values, count)[1];
  }

  /** Returns the sum of the values, which wraps around on overflow. */
  public static long sumValues(long[] values, int count) {
    int start = SimdSupport.getPrefixLength(count);
    long sum = start == 0 ? 0 : SimdKernels.sumValues(values, start);
    for (int index = start; index < count; index++) {
      sum += values[index];
    }
    return sum;
  }

  /**
   * Stores one bit of {@code orderMask} for each pair: bit 0 if the left value is less, bit 1 if
   * they are equal, and bit 2 if it is greater.
   */
  public static void compareValues(
      long[] left, long[] right, int count, int orderMask, long[] output) {
    int start = SimdSupport.getPrefixLength(count);
    if (start > 0) {
      SimdKernels.compareValues(left, right, start, orderMask, output);
    }
    for (int index = start; index < count; index++) {
      int bitIndex =
          1
              + Selections.isAtMost(right[index], left[index])
              - Selections.isAtMost(left[index], right[index]);
      output[index] = (orderMask >> bitIndex) & 1;
    }
  }

  /** Sets {@code values[i]} to {@code replacement} where {@code flags[i]} is true. */
  public static void replaceFlagged(int[] values, boolean[] flags, int count, int replacement) {
    int start = SimdSupport.getPrefixLength(count);
    if (start > 0) {
      SimdKernels.replaceFlagged(values, flags, start, replacement);
    }
    for (int index = start; index < count; index++) {
      values[index] ^= (values[index] ^ replacement) & -(flags[index] ? 1 : 0);
    }
  }

  /** Adds {@code values[i]} to {@code sums[i]}, or {@code replacement} where it is flagged. */
  public static void addReplacingFlagged(
      long[] values, boolean[] flags, int count, long replacement, long[] sums) {
    int start = SimdSupport.getPrefixLength(count);
    if (start > 0) {
      SimdKernels.addReplacingFlagged(values, flags, start, replacement, sums);
    }
    for (int index = start; index < count; index++) {
      long mask = -(long) (flags[index] ? 1 : 0);
      sums[index] += values[index] ^ ((values[index] ^ replacement) & mask);
    }
  }

  /**
   * Replaces each offset with the number of set bits up to and including its own, or with 0 if its
   * own is clear. The lower half of {@code blocks[i]} is the 32 bits around {@code offsets[i]}, and
   * the upper half counts the set bits before those.
   */
  public static void convertToRanks(long[] blocks, int count, int[] offsets) {
    int start = SimdSupport.getPrefixLength(count);
    if (start > 0) {
      SimdKernels.convertToRanks(blocks, start, offsets);
    }
    for (int index = start; index < count; index++) {
      // The offset's own bit becomes the sign, above the earlier bits.
      int bits = (int) blocks[index] << ~offsets[index];
      int earlierCount = (int) (blocks[index] >>> Integer.SIZE);
      offsets[index] = (earlierCount + Integer.bitCount(bits)) & (bits >> 31);
    }
  }

  /** Returns the results of {@link #findMinimum} and {@link #findMaximum}, from one pass. */
  public static long[] findExtremes(long[] values, int count) {
    long[] extremes = {Long.MAX_VALUE, Long.MIN_VALUE};
    int start = SimdSupport.getPrefixLength(count);
    if (start > 0) {
      SimdKernels.findExtremes(values, start, extremes);
    }
    for (int index = start; index < count; index++) {
      extremes[0] = Math.min(extremes[0], values[index]);
      extremes[1] = Math.max(extremes[1], values[index]);
    }
    return extremes;
  }

  /** Returns whether no value exceeds its successor. A random order is rejected at once. */
  public static boolean isSorted(long[] values, int count) {
    int start = SimdSupport.getPrefixLength(count - SimdSupport.STEP_SIZE);
    for (int index = start + 1; index < count; index++) {
      if (values[index] < values[index - 1]) {
        return false;
      }
    }
    return start == 0 || SimdKernels.countDescents(values, start) == 0;
  }
}
