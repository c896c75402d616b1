package io.lepanto.storage.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class ColumnCodecTest {
  private static byte[] encodeColumn(ColumnVector column) {
    BinaryWriter writer = new BinaryWriter();
    new ColumnEncoder().encodeColumn(writer, column, null);
    return writer.toByteArray();
  }

  private static LongVector createColumn(int rowCount, IntFunction<Long> values) {
    LongVector column = new LongVector();
    IntStream.range(0, rowCount).mapToObj(values).forEach(column::appendValue);
    return column;
  }

  private static void assertRoundTrip(LongVector column, Random random) {
    byte[] block = encodeColumn(column);
    RowSelection rows = new RowSelection();
    int firstRow = random.nextInt(column.getSize()) & -ColumnBlock.PAGE_ROWS;
    rows.selectRange(firstRow, column.getSize() - firstRow);
    LongVector decoded = new LongVector();
    for (int round = 0; round < 3; round++) {
      new ColumnDecoder().decodeColumn(block, column.getSize(), rows, decoded);
      assertThat(IntStream.range(0, decoded.getSize()).mapToObj(decoded::getValue).toList())
          .isEqualTo(
              IntStream.range(0, rows.getCount())
                  .map(rows::getRow)
                  .mapToObj(column::getValue)
                  .toList());
      int rarity = round == 0 ? 2 : 100;
      int[] selected =
          IntStream.range(0, column.getSize()).filter(_ -> random.nextInt(rarity) == 0).toArray();
      rows.selectRows(selected, selected.length);
    }
  }

  static IntStream generateWidths() {
    return IntStream.rangeClosed(1, Long.SIZE);
  }

  @ParameterizedTest(name = "width={0}")
  @MethodSource("generateWidths")
  void decodesEveryEncodingAtEveryWidth(int width) {
    Random random = new Random(width);
    long[] values = random.longs(3000).map(value -> value >> -width).toArray();
    long[] sums = values.clone();
    Arrays.parallelPrefix(sums, Long::sum);
    List<IntFunction<Long>> patterns =
        List.of(
            row -> values[row],
            row -> sums[row],
            row -> values[row / 3],
            row -> sums[row / 5],
            row -> values[random.nextInt(1 + 4 * width)],
            row -> random.nextInt(3) == 0 ? null : values[row],
            row -> row < 1500 ? null : values[0]);
    for (IntFunction<Long> pattern : patterns) {
      for (int rowCount : new int[] {1, 65, 1024, 1025, 1 + random.nextInt(3000)}) {
        assertRoundTrip(createColumn(rowCount, pattern), random);
      }
    }
  }

  @Test
  void choosesCompactEncodings() {
    Random random = new Random(1);
    assertBitsPerValue(row -> 1L << 40, 0.3);
    assertBitsPerValue(row -> (1L << 40) + random.nextInt(1 << 15), 15.3);
    assertBitsPerValue(row -> 1_000_000L * row + random.nextInt(4), 3.4);
    assertBitsPerValue(row -> Hashing.absorbWord(0, row / 64), 2.4);
    assertBitsPerValue(row -> 1_000_003L * random.nextInt(4), 2.5);
  }

  private static void assertBitsPerValue(IntFunction<Long> pattern, double maxBits) {
    assertThat(encodeColumn(createColumn(16_384, pattern)).length * 8.0 / 16_384)
        .isLessThan(maxBits);
  }

  @Test
  void keyFilterHasNoFalseNegativesAndFewFalsePositives() {
    Random random = new Random(1);
    long[] hashes = random.longs(10_000).toArray();
    BinaryWriter writer = new BinaryWriter();
    KeyFilter.writeFilter(writer, hashes, hashes.length);
    LongPredicate mayContain =
        hash -> KeyFilter.mayContainHash(writer.getBuffer(), writer.getSize(), hash);
    assertThat(LongStream.of(hashes).allMatch(mayContain)).isTrue();
    assertThat(random.longs(1_000_000).filter(mayContain).count()).isLessThan(2000);
  }
}
