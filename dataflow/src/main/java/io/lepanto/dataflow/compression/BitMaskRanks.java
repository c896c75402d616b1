package io.lepanto.dataflow.compression;

import java.util.Arrays;

/**
 * Numbers the words that have at most k bits set, in ascending order (enumerative coding). A set of
 * a few flags then takes as many bits as there are such sets, wherever its bits lie.
 */
final class BitMaskRanks {
  static final int MAX_SET_BIT_COUNT = 8;

  /** Consecutive {@link #FIRST_RANKS} differ by at least 1/64, so no bucket has two of them. */
  private static final int BUCKET_FRACTION_BITS = 6;

  private static final int DOUBLE_FRACTION_BITS = 52;

  /** Element [k][n] is the lowest rank of a word with n significant bits. */
  private static final long[][] FIRST_RANKS = new long[MAX_SET_BIT_COUNT + 1][Long.SIZE + 2];

  /** Element [k][b] is the number of significant bits for the lowest rank in bucket b. */
  private static final byte[][] BUCKET_LENGTHS = new byte[MAX_SET_BIT_COUNT + 1][];

  static {
    Arrays.fill(FIRST_RANKS[0], 1, Long.SIZE + 2, 1);
    for (int setBitCount = 1; setBitCount <= MAX_SET_BIT_COUNT; setBitCount++) {
      long[] ranks = FIRST_RANKS[setBitCount];
      ranks[1] = 1;
      for (int length = 2; length < ranks.length; length++) {
        ranks[length] = ranks[length - 1] + FIRST_RANKS[setBitCount - 1][length - 1];
      }
      byte[] lengths = new byte[findBucket(ranks[Long.SIZE + 1]) + 1];
      for (int length = 1; length <= Long.SIZE; length++) {
        Arrays.fill(lengths, findBucket(ranks[length] - 1) + 1, lengths.length, (byte) length);
      }
      BUCKET_LENGTHS[setBitCount] = lengths;
    }
  }

  private BitMaskRanks() {}

  /** Returns the most bits that any value has set, or 0 if that is above the maximum. */
  static int findSetBitCount(long[] values, int count) {
    int setBitCount = 0;
    for (int index = 0; index < count && setBitCount <= MAX_SET_BIT_COUNT; index++) {
      setBitCount = Math.max(setBitCount, Long.bitCount(values[index]));
    }
    return setBitCount <= MAX_SET_BIT_COUNT ? setBitCount : 0;
  }

  /** Stores the rank of each of {@code masks}, which it overwrites, in {@code ranks}. */
  static void rankMasks(long[] masks, int count, int setBitCount, long[] ranks) {
    Arrays.fill(ranks, 0, count, 0);
    for (int remainingCount = setBitCount; remainingCount > 0; remainingCount--) {
      rankHighestBits(masks, count, FIRST_RANKS[remainingCount], ranks);
    }
  }

  /** Stores the word for each of {@code ranks}, which it overwrites, in {@code masks}. */
  static void restoreMasks(long[] ranks, int count, int setBitCount, long[] masks) {
    Arrays.fill(masks, 0, count, 0);
    for (int remainingCount = setBitCount; remainingCount > 0; remainingCount--) {
      restoreHighestBits(ranks, count, remainingCount, masks);
    }
  }

  private static void rankHighestBits(long[] masks, int count, long[] firstRanks, long[] ranks) {
    for (int index = 0; index < count; index++) {
      long mask = masks[index];
      ranks[index] += firstRanks[Long.SIZE - Long.numberOfLeadingZeros(mask)];
      masks[index] = mask ^ Long.highestOneBit(mask);
    }
  }

  private static void restoreHighestBits(long[] ranks, int count, int setBitCount, long[] masks) {
    long[] firstRanks = FIRST_RANKS[setBitCount];
    byte[] lengths = BUCKET_LENGTHS[setBitCount];
    for (int index = 0; index < count; index++) {
      long rank = ranks[index];
      int length = lengths[findBucket(rank)];
      length += (int) ((firstRanks[length + 1] - 1 - rank) >>> -1);
      ranks[index] = rank - firstRanks[length];
      masks[index] |= (long) Integer.signum(length) << (length - 1);
    }
  }

  /** Returns a logarithm of {@code rank + 1} in fixed point, which grows with the rank. */
  private static int findBucket(long rank) {
    long bits = Double.doubleToRawLongBits((double) (rank + 1)) - Double.doubleToRawLongBits(1);
    return (int) (bits >>> (DOUBLE_FRACTION_BITS - BUCKET_FRACTION_BITS));
  }
}
