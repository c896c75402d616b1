package io.lepanto.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.storage.segment.RowGroup;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class GroupDeletesTest {
  @Test
  void countsOnlyLongSeriesWithOneTimestampAsBulkDeletions() {
    int[] rows = IntStream.range(0, 200).toArray();
    long[] timestamps =
        IntStream.range(0, 200)
            .mapToLong(row -> row >= 50 && row < 150 ? 500 : 1 + row / 10)
            .toArray();
    GroupDeletes mixed = GroupDeletes.copyOf(rows, timestamps, rows.length);
    GroupDeletes uniform = mixed.withTimestamp(500);

    assertThat(mixed.countBulkDeletions(499)).isZero();
    assertThat(mixed.countBulkDeletions(500)).isEqualTo(100);
    assertThat(uniform.countBulkDeletions(499)).isZero();
    assertThat(uniform.countBulkDeletions(500)).isEqualTo(200);
    assertThat(GroupDeletes.NONE.countBulkDeletions(500)).isZero();
  }

  @Test
  void takesOneBitForEachRowAndNothingForWhollyDeletedGroup() {
    GroupDeletes evenRows = deleteRows(row -> row % 2 == 0, 7);
    assertThat(evenRows.getRetainedBytes()).isEqualTo(RowGroup.MAX_ROW_COUNT / Byte.SIZE);
    assertThat(evenRows.merge(deleteRows(row -> row % 2 == 1, 7)).getRetainedBytes()).isZero();
  }

  @Test
  void keepsFirstTimestampOfEachRowThroughMergesAndEncoding() {
    Random random = new Random(1);
    long[] expected = new long[RowGroup.MAX_ROW_COUNT];
    Arrays.fill(expected, GroupDeletes.NEVER);
    GroupDeletes merged = GroupDeletes.NONE;
    long timestamp = 0;
    for (double share : new double[] {0.005, 0.3, 0.001, 0.02, 0.005, 0.9, 1}) {
      GroupDeletes added = deleteRows(_ -> random.nextDouble() < share, ++timestamp);
      Arrays.setAll(expected, row -> Math.min(expected[row], added.findTimestamp(row)));
      BinaryWriter writer = new BinaryWriter();
      merged.merge(added).write(writer);
      merged = GroupDeletes.read(new BinaryReader(writer.toByteArray()), true);
      assertThat(IntStream.range(0, expected.length).mapToLong(merged::findTimestamp).toArray())
          .isEqualTo(expected);
      assertThat(merged.collectBetween(1, 4).cardinality())
          .isEqualTo(merged.countBetween(1, 4))
          .isEqualTo(Arrays.stream(expected).filter(value -> value > 1 && value <= 4).count());
    }
  }

  private static GroupDeletes deleteRows(IntPredicate isDeleted, long timestamp) {
    int[] rows = IntStream.range(0, RowGroup.MAX_ROW_COUNT).filter(isDeleted).toArray();
    return GroupDeletes.compress(rows, new long[rows.length], rows.length).withTimestamp(timestamp);
  }
}
