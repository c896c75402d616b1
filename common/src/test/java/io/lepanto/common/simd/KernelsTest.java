package io.lepanto.common.simd;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs twice, with and without the Vector API, on lengths around its step sizes. */
class KernelsTest {
  private static final long[] EDGE_VALUES = {Long.MIN_VALUE, -2, -1, 0, 1, 2, Long.MAX_VALUE};

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 64, 79, 1000})
  void selectsRangesInPlace(int count) {
    long[] values = createEdgeValues(count);
    boolean[] nulls = createFlags(count);
    for (long low : EDGE_VALUES) {
      for (long high : EDGE_VALUES) {
        int[] rows = IntStream.range(0, count).map(index -> 3 * index).toArray();
        int selectedCount = Selections.selectRange(values, nulls, count, low, high, rows, rows);
        assertThat(Arrays.copyOf(rows, selectedCount))
            .isEqualTo(
                IntStream.range(0, count)
                    .filter(index -> !nulls[index] && isInRange(values[index], low, high))
                    .map(index -> 3 * index)
                    .toArray());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 64, 79, 1000})
  void selectsByFlagSignAndMask(int count) {
    boolean[] flags = createFlags(count);
    int[] values = random.ints(count).toArray();
    int[] hashes = random.ints(count).toArray();
    int[] allRows = IntStream.range(0, count).toArray();
    for (boolean expected : new boolean[] {false, true}) {
      assertSelects(
          count,
          output -> Selections.selectFlags(flags, count, expected, allRows, output),
          index -> flags[index] == expected);
    }
    assertSelects(
        count,
        output -> Selections.selectNegative(values, count, output),
        index -> values[index] < 0);
    assertSelects(
        count,
        output -> Selections.selectNonNegative(values, count, output),
        index -> values[index] >= 0);
    assertSelects(
        count,
        output -> Selections.selectCovered(values, hashes, count, output),
        index -> (Selections.computeBlockMask(hashes[index]) & ~values[index]) == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 64, 79, 1000})
  void groupsIndexesStably(int count) {
    for (int groupCount : new int[] {1, 3, 12, 13}) {
      int[] groups = random.ints(count, 0, groupCount).toArray();
      int[] offsets = new int[groupCount + 2];
      int[] output = new int[count + Selections.SLACK_COUNT];
      Selections.groupIndexes(groups, count, offsets, output);
      for (int group = 0; group < groupCount; group++) {
        int expectedGroup = group;
        assertThat(Arrays.copyOfRange(output, offsets[group], offsets[group + 1]))
            .isEqualTo(
                IntStream.range(0, count).filter(row -> groups[row] == expectedGroup).toArray());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 63, 64, 79, 1000})
  void reducesEveryElement(int count) {
    for (int position = 0; position < count; position++) {
      long[] values = new long[count];
      int[] ints = new int[count];
      assertThat(ArrayKernels.areAllZero(values, count)).isTrue();
      assertThat(ArrayKernels.hasNegative(ints, count)).isFalse();
      values[position] = -5;
      ints[position] = -5;
      assertThat(ArrayKernels.areAllZero(values, count)).isFalse();
      assertThat(ArrayKernels.hasNegative(ints, count)).isTrue();
      assertThat(ArrayKernels.findMinimum(values, count)).isEqualTo(-5);
      assertThat(ArrayKernels.sumValues(values, count)).isEqualTo(-5);
      assertThat(ArrayKernels.isSorted(values, count)).isEqualTo(position == 0);
      values[position] = Long.MAX_VALUE;
      assertThat(ArrayKernels.findMaximum(values, count)).isEqualTo(Long.MAX_VALUE);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 64, 79, 1000})
  void transformsEveryElement(int count) {
    long[] left = createEdgeValues(count);
    long[] right = createEdgeValues(count);
    long[] blocks = random.longs(count).toArray();
    boolean[] flags = createFlags(count);
    int[] offsets = random.ints(count, 0, 1 << 20).toArray();
    int[] replaced = offsets.clone();
    int[] ranks = offsets.clone();
    long[] sums = right.clone();
    long[] isAtLeast = new long[count];
    ArrayKernels.replaceFlagged(replaced, flags, count, -7);
    ArrayKernels.addReplacingFlagged(left, flags, count, 9, sums);
    ArrayKernels.compareValues(left, right, count, 0b110, isAtLeast);
    ArrayKernels.convertToRanks(blocks, count, ranks);
    for (int index = 0; index < count; index++) {
      assertThat(replaced[index]).isEqualTo(flags[index] ? -7 : offsets[index]);
      assertThat(sums[index]).isEqualTo(right[index] + (flags[index] ? 9 : left[index]));
      assertThat(isAtLeast[index]).isEqualTo(left[index] >= right[index] ? 1 : 0);
      long bit = 1L << (offsets[index] % 32);
      int rank = (int) (blocks[index] >>> 32) + Long.bitCount(blocks[index] & (2 * bit - 1));
      assertThat(ranks[index]).isEqualTo((blocks[index] & bit) == 0 ? 0 : rank);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 63, 64, 79, 1000})
  void unpacksWhatItPacksUpToTheEndOfTheArray(int count) {
    for (int width = 1; width <= Long.BYTES; width++) {
      int shift = Long.SIZE - Byte.SIZE * width;
      long[] values = random.longs(count).map(value -> (value >>> shift) - 12).toArray();
      byte[] data = new byte[3 + count * width + Packing.SLACK_BYTES];
      Packing.packBytes(values, count, -12, width, data, 3);
      long[] unpacked = new long[count];
      byte[] trimmed = Arrays.copyOf(data, 3 + count * width);
      Packing.unpackBits(trimmed, 3, Byte.SIZE * width, -12, count, unpacked, 0);
      assertThat(unpacked).isEqualTo(values);
    }
    boolean[] flags = createFlags(count);
    byte[] bitmap = new byte[1 + Math.ceilDiv(count, Byte.SIZE)];
    boolean[] unpackedFlags = new boolean[count];
    Packing.packFlags(flags, count, bitmap, 1);
    Packing.unpackFlags(bitmap, 1, count, unpackedFlags, 0);
    assertThat(unpackedFlags).isEqualTo(flags);
  }

  private static boolean isInRange(long value, long low, long high) {
    return low <= high ? value >= low && value <= high : value >= low || value <= high;
  }

  private static void assertSelects(int count, ToIntFunction<int[]> kernel, IntPredicate expected) {
    int[] output = new int[count];
    int selectedCount = kernel.applyAsInt(output);
    assertThat(Arrays.copyOf(output, selectedCount))
        .isEqualTo(IntStream.range(0, count).filter(expected).toArray());
  }

  private long[] createEdgeValues(int count) {
    return random
        .ints(count, 0, EDGE_VALUES.length)
        .mapToLong(index -> EDGE_VALUES[index])
        .toArray();
  }

  private boolean[] createFlags(int count) {
    boolean[] flags = new boolean[count];
    for (int index = 0; index < count; index++) {
      flags[index] = random.nextInt(3) == 0;
    }
    return flags;
  }
}
