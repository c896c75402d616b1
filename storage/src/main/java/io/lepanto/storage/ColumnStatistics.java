package io.lepanto.storage;

import io.lepanto.common.type.Values;
import org.jspecify.annotations.Nullable;

/**
 * Approximate statistics of a column. They include deleted rows until compaction removes them. The
 * bounds of a segment's column of longs enclose all its values, so scans may skip the segment by
 * them.
 *
 * @param minimum null, like {@code maximum}, if no bound is known
 * @param sketch the registers of a {@link DistinctSketch}
 */
public record ColumnStatistics(
    @Nullable Object minimum, @Nullable Object maximum, long nullCount, byte[] sketch) {

  public long estimateDistinctCount() {
    return DistinctSketch.estimateCount(sketch);
  }

  public ColumnStatistics merge(ColumnStatistics other) {
    return new ColumnStatistics(
        chooseBound(minimum, other.minimum, -1),
        chooseBound(maximum, other.maximum, 1),
        nullCount + other.nullCount,
        DistinctSketch.mergeRegisters(sketch, other.sketch));
  }

  private static @Nullable Object chooseBound(
      @Nullable Object left, @Nullable Object right, int direction) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return Integer.signum(Values.compare(left, right)) == direction ? left : right;
  }
}
