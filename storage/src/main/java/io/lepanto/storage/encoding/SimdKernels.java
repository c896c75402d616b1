package io.lepanto.storage.encoding;

import io.lepanto.common.simd.SimdSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Decoding loops that produce eight values for each 512-bit instruction sequence. This class loads
 * only if {@link SimdSupport#IS_ENABLED}. Each kernel decodes a prefix, whose length it returns,
 * and the caller's scalar loop decodes the rest.
 */
final class SimdKernels {

  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
  private static final int LANE_COUNT = 8;

  /** Eight of these, as indexes into a pair of vectors, shift the second vector by some lanes. */
  private static final long[] SHIFTED_LANES = LongStream.range(0, 2L * LANE_COUNT).toArray();

  /** For each byte of a run bitmap, the run of each of its rows, counted from the first row's. */
  private static final long[] RUN_OFFSETS =
      IntStream.range(0, 256 * LANE_COUNT)
          .mapToLong(
              index -> Integer.bitCount((index / LANE_COUNT) & ((2 << (index % LANE_COUNT)) - 2)))
          .toArray();

  private SimdKernels() {}

  /** Replaces differences with their running sums, which continue from {@code previous}. */
  static int accumulateDeltas(long previous, long[] values, int start, int count) {
    LongVector zero = LongVector.zero(LONGS);
    LongVector lastLane = LongVector.broadcast(LONGS, LANE_COUNT - 1);
    LongVector carry = LongVector.broadcast(LONGS, previous);
    LongVector oneBack = LongVector.fromArray(LONGS, SHIFTED_LANES, LANE_COUNT - 1);
    LongVector twoBack = LongVector.fromArray(LONGS, SHIFTED_LANES, LANE_COUNT - 2);
    LongVector fourBack = LongVector.fromArray(LONGS, SHIFTED_LANES, LANE_COUNT - 4);
    int accumulatedCount = count & -LANE_COUNT;
    for (int index = start; index < start + accumulatedCount; index += LANE_COUNT) {
      LongVector sums = LongVector.fromArray(LONGS, values, index);
      sums = sums.add(oneBack.selectFrom(zero, sums));
      sums = sums.add(twoBack.selectFrom(zero, sums));
      sums = sums.add(fourBack.selectFrom(zero, sums));
      sums.add(carry).intoArray(values, index);
      carry = lastLane.selectFrom(sums).add(carry);
    }
    return accumulatedCount;
  }

  /** Expands {@code runValues} by the bitmap at {@code data[offset]}, in whole 64-bit words. */
  static int expandRuns(
      byte[] data, int offset, long[] runValues, int count, long[] output, int start) {
    int stepCount = (count & -Long.SIZE) / LANE_COUNT;
    int runIndex = -1;
    for (int step = 0; step < stepCount; step++) {
      int bits = data[offset + step] & 0xff;
      LongVector.fromArray(LONGS, RUN_OFFSETS, bits * LANE_COUNT)
          .selectFrom(LongVector.fromArray(LONGS, runValues, runIndex + (bits & 1)))
          .intoArray(output, start + step * LANE_COUNT);
      runIndex += Integer.bitCount(bits);
    }
    return stepCount * LANE_COUNT;
  }

  /** Replaces the codes from {@code values[from]} if the dictionary fits two vectors. */
  static int replaceCodes(long[] entries, int entryCount, long[] values, int from, int count) {
    int replacedCount = entryCount <= 2 * LANE_COUNT ? count & -LANE_COUNT : 0;
    LongVector low = LongVector.fromArray(LONGS, entries, 0);
    LongVector high = LongVector.fromArray(LONGS, entries, LANE_COUNT);
    for (int index = from; index < from + replacedCount; index += LANE_COUNT) {
      LongVector.fromArray(LONGS, values, index).selectFrom(low, high).intoArray(values, index);
    }
    return replacedCount;
  }
}
