package io.lepanto.dataflow.compression;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PageCodecTest {
  private static final int[] NO_KEY = {};
  private static final int[] SECOND_COLUMN = {1};

  private final Random random = new Random(1);
  private final PageCodec codec = new PageCodec();

  @Test
  void restoresEveryRowAndKeepsTheOrderWithinEachKey() {
    for (int trial = 0; trial < 2000; trial++) {
      RowBatch rows =
          RowBatch.create(List.of(Representation.LONG, Representation.LONG, Representation.BYTES));
      LongSupplier values = createDistribution();
      LongSupplier keys = createDistribution();
      double nullShare = random.nextInt(3) / 2.0;
      for (int row = random.nextInt(trial % 20 == 0 ? 4097 : 300); row > 0; row--) {
        rows.appendValues(
            Arrays.asList(
                random.nextDouble() < nullShare ? null : values.getAsLong(),
                trial % 7 == 0 && row % 5 == 0 ? null : keys.getAsLong(),
                ByteString.wrap(new byte[] {(byte) row})));
      }
      List<List<@Nullable Object>> expectedRows = listRows(rows);

      assertThat(transferRows(rows, NO_KEY)).isEqualTo(expectedRows);
      assertThat(groupByKey(transferRows(rows, SECOND_COLUMN))).isEqualTo(groupByKey(expectedRows));
      assertThat(listRows(rows)).isEqualTo(expectedRows);
    }
  }

  @Test
  void codesAKeyAndASkewedCountNearTheirEntropy() {
    // The entropy is 13.4 bits for a set of 4,096 among 2^24 keys, and 0.2 for the count.
    assertThat(measureBitsPerRow(() -> random.nextInt(1 << 24))).isLessThan(16);
    // There are 2^22.9 words with five bits set.
    assertThat(measureBitsPerRow(() -> createMask(5, Long.SIZE))).isLessThan(15);
  }

  @Test
  void ranksAllSparseMasksConsecutively() {
    for (int setBitCount = 1; setBitCount <= BitMaskRanks.MAX_SET_BIT_COUNT; setBitCount++) {
      int count = setBitCount <= 3 ? List.of(65, 2081, 43_745).get(setBitCount - 1) : 600_000;
      long[] expectedRanks = IntStream.range(0, count).asLongStream().toArray();
      long[] masks = new long[count];
      long[] ranks = new long[count];

      BitMaskRanks.restoreMasks(expectedRanks.clone(), count, setBitCount, masks);
      assertThat(BitMaskRanks.findSetBitCount(masks, count)).isEqualTo(setBitCount);
      BitMaskRanks.rankMasks(masks, count, setBitCount, ranks);

      assertThat(Arrays.mismatch(ranks, expectedRanks)).isEqualTo(-1);
    }
  }

  private double measureBitsPerRow(LongSupplier keys) {
    RowBatch rows = RowBatch.create(List.of(Representation.LONG, Representation.LONG));
    while (rows.getRowCount() < RowBatch.TARGET_ROW_COUNT) {
      rows.appendValues(
          List.of(random.nextInt(100) == 0 ? random.nextLong(1, 1000) : 1L, keys.getAsLong()));
    }
    return 8.0 * codec.encodeCompressed(rows, SECOND_COLUMN).length / rows.getRowCount();
  }

  private LongSupplier createDistribution() {
    int shift = random.nextInt(Long.SIZE);
    int setBitCount = random.nextInt(1, 10);
    long base = random.nextLong();
    AtomicLong sum = new AtomicLong(base);
    return switch (random.nextInt(6)) {
      case 0 -> () -> random.nextLong() >> shift;
      case 1 -> () -> base + (random.nextInt(50) == 0 ? random.nextLong() >>> shift : 0);
      case 2 -> () -> sum.addAndGet(random.nextLong() >>> shift);
      case 3 -> () -> createMask(random.nextInt(setBitCount + 1), Long.SIZE - shift / 16);
      case 4 -> () -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
      default -> () -> base;
    };
  }

  private long createMask(int setBitCount, int width) {
    long mask = 0;
    while (Long.bitCount(mask) < setBitCount) {
      mask |= 1L << random.nextInt(width);
    }
    return mask;
  }

  private List<List<@Nullable Object>> transferRows(RowBatch rows, int[] keyColumns) {
    RowBatch target = RowBatch.create(rows.getRepresentations());
    codec.decodePage(codec.encodeCompressed(rows, keyColumns), target);
    return listRows(target);
  }

  private static List<List<@Nullable Object>> listRows(RowBatch rows) {
    return IntStream.range(0, rows.getRowCount()).mapToObj(rows::getRow).toList();
  }

  private static Map<?, ?> groupByKey(List<List<@Nullable Object>> rows) {
    return rows.stream().collect(groupingBy(row -> Optional.ofNullable(row.get(1))));
  }
}
