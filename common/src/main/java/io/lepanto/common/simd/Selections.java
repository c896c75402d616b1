package io.lepanto.common.simd;

import java.util.Arrays;

/**
 * Branch-free kernels that store the rows, or the indexes, at which the first {@code count}
 * elements of an array pass a test, and return their number. The output needs room for {@code
 * count} elements, and may be one of the inputs.
 */
public final class Selections {
  /** The elements after its output that {@link #groupIndexes} may overwrite. */
  public static final int SLACK_COUNT = SimdSupport.STEP_SIZE;

  /** Up to this many groups, a vectorized pass for each is faster than a counting sort. */
  private static final int MAX_SELECTED_GROUP_COUNT = 12;

  private Selections() {}

  /**
   * Selects {@code rows[i]} where {@code nulls[i]} is false and {@code values[i]} lies in {@code
   * [low, high]}. A range whose {@code low} is above its {@code high} wraps around, and so excludes
   * the values between them.
   */
  public static int selectRange(
      long[] values, boolean[] nulls, int count, long low, long high, int[] rows, int[] output) {
    // One signed comparison of biased values tests both bounds.
    long bias = Long.MIN_VALUE - low;
    long limit = high + bias;
    int start = SimdSupport.getPrefixLength(count);
    int outputCount =
        start == 0 ? 0 : SimdKernels.selectAtMost(values, nulls, start, bias, limit, rows, output);
    for (int index = start; index < count; index++) {
      output[outputCount] = rows[index];
      outputCount += isAtMost(values[index] + bias, limit) & (nulls[index] ? 0 : 1);
    }
    return outputCount;
  }

  /** Selects {@code rows[i]} where {@code flags[i]} equals {@code expected}. */
  public static int selectFlags(
      boolean[] flags, int count, boolean expected, int[] rows, int[] output) {
    int inversion = expected ? 0 : -1;
    int start = SimdSupport.getPrefixLength(count);
    int outputCount =
        start == 0 ? 0 : SimdKernels.selectFlagged(flags, start, inversion, rows, output);
    for (int index = start; index < count; index++) {
      output[outputCount] = rows[index];
      outputCount += (flags[index] ? 1 : 0) ^ (inversion & 1);
    }
    return outputCount;
  }

  /** Selects the indexes of the negative values. */
  public static int selectNegative(int[] values, int count, int[] output) {
    return selectBySign(values, count, 0, output);
  }

  /** Selects the indexes of the values that are zero or positive. */
  public static int selectNonNegative(int[] values, int count, int[] output) {
    return selectBySign(values, count, -1, output);
  }

  /** Returns the three bits of a 32-bit Bloom filter block that the low bits of a hash name. */
  public static int computeBlockMask(int hash) {
    return (Integer.MIN_VALUE >>> hash)
        | (Integer.MIN_VALUE >>> (hash >>> 5))
        | (Integer.MIN_VALUE >>> (hash >>> 10));
  }

  /** Selects the indexes at which a block has all bits of {@link #computeBlockMask}. */
  public static int selectCovered(int[] blocks, int[] hashes, int count, int[] output) {
    int start = SimdSupport.getPrefixLength(count);
    int outputCount = start == 0 ? 0 : SimdKernels.selectCovered(blocks, hashes, start, output);
    for (int index = start; index < count; index++) {
      int block = blocks[index];
      int hash = hashes[index];
      output[outputCount] = index;
      outputCount += ((block << hash) & (block << (hash >>> 5)) & (block << (hash >>> 10))) >>> 31;
    }
    return outputCount;
  }

  /**
   * Sorts the indexes below {@code count} by their group, stably, into another array. The indexes
   * of group g are then {@code output[offsets[g], offsets[g + 1])}.
   *
   * @param offsets has two more elements than there are groups
   */
  public static void groupIndexes(int[] groups, int count, int[] offsets, int[] output) {
    int groupCount = offsets.length - 2;
    int start = SimdSupport.getPrefixLength(count);
    Arrays.fill(offsets, 0);
    if (start > 0 && groupCount <= MAX_SELECTED_GROUP_COUNT) {
      for (int group = 0; group < groupCount; group++) {
        int end = SimdKernels.selectEqual(groups, start, group, output, offsets[group]);
        for (int index = start; index < count; index++) {
          output[end] = index;
          end += groups[index] == group ? 1 : 0;
        }
        offsets[group + 1] = end;
      }
      return;
    }
    for (int index = 0; index < count; index++) {
      offsets[groups[index] + 2]++;
    }
    // The counts are shifted by one, so that placing the indexes leaves each start in its own slot.
    for (int index = 2; index < offsets.length; index++) {
      offsets[index] += offsets[index - 1];
    }
    for (int index = 0; index < count; index++) {
      output[offsets[groups[index] + 1]++] = index;
    }
  }

  /** Returns 1 if {@code left <= right} and otherwise 0, by arithmetic that cannot be a branch. */
  static int isAtMost(long left, long right) {
    long difference = right - left;
    return (int) (~(difference ^ ((right ^ left) & (difference ^ right))) >>> 63);
  }

  private static int selectBySign(int[] values, int count, int inversion, int[] output) {
    int start = SimdSupport.getPrefixLength(count);
    int outputCount = start == 0 ? 0 : SimdKernels.selectNegative(values, start, inversion, output);
    for (int index = start; index < count; index++) {
      int value = values[index];
      output[outputCount] = index;
      outputCount += (value ^ inversion) >>> 31;
    }
    return outputCount;
  }
}
