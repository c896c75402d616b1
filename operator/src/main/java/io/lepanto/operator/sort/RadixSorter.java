package io.lepanto.operator.sort;

import java.util.Arrays;

/** Sorts longs by their least significant digit first, which needs no branch on their values. */
final class RadixSorter {
  /** The write positions of so many digit values still fit the L1 cache. */
  private static final int MAX_DIGIT_BITS = 9;

  /** With fewer values for each pass, comparisons cost less than its counters. */
  private static final int MIN_VALUES_PER_PASS = 32;

  private int[] offsets = new int[0];
  private long[] scratch = new long[0];

  /**
   * Sorts {@code words[start, end)}, which are not negative, have no bit from {@code endBit} on,
   * and already ascend in their bits below {@code startBit}.
   */
  void sortWords(long[] words, int start, int end, int startBit, int endBit) {
    int passCount = Math.ceilDiv(endBit - startBit, MAX_DIGIT_BITS);
    if (end - start < MIN_VALUES_PER_PASS * passCount) {
      Arrays.sort(words, start, end);
      return;
    }
    if (isSorted(words, start, end)) {
      return;
    }
    if (scratch.length < words.length) {
      scratch = new long[words.length];
      offsets = new int[1 << MAX_DIGIT_BITS];
    }
    int digitBits = Math.ceilDiv(endBit - startBit, passCount);
    for (int pass = 0; pass < passCount; pass++) {
      boolean isEven = pass % 2 == 0;
      distributeWords(
          isEven ? words : scratch,
          isEven ? scratch : words,
          start,
          end,
          startBit + pass * digitBits,
          (1 << digitBits) - 1);
    }
    if (passCount % 2 == 1) {
      System.arraycopy(scratch, start, words, start, end - start);
    }
  }

  private void distributeWords(
      long[] source, long[] target, int start, int end, int shift, int mask) {
    int[] positions = offsets;
    Arrays.fill(positions, 0);
    for (int index = start; index < end; index++) {
      positions[(int) (source[index] >>> shift) & mask]++;
    }
    for (int digit = 0, position = start; digit <= mask; digit++) {
      int count = positions[digit];
      positions[digit] = position;
      position += count;
    }
    for (int index = start; index < end; index++) {
      target[positions[(int) (source[index] >>> shift) & mask]++] = source[index];
    }
  }

  private static boolean isSorted(long[] words, int start, int end) {
    for (int index = start + 1; index < end; index++) {
      if (words[index] < words[index - 1]) {
        return false;
      }
    }
    return true;
  }
}
