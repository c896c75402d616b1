package io.lepanto.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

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
    GroupDeletes uniform = new GroupDeletes(rows, new long[] {500});

    assertThat(mixed.countBulkDeletions(499)).isZero();
    assertThat(mixed.countBulkDeletions(500)).isEqualTo(100);
    assertThat(uniform.countBulkDeletions(499)).isZero();
    assertThat(uniform.countBulkDeletions(500)).isEqualTo(200);
    assertThat(GroupDeletes.NONE.countBulkDeletions(500)).isZero();
  }
}
