package io.lepanto.operator.window;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For each of some groups, buckets of equal width between the extremes of a sample of its values.
 * Values beyond those count as the extremes. A <em>cell</em> is one bucket of one group, and the
 * last cell takes NULLs and all other groups. Immutable.
 */
public final class ValueHistograms {
  /** More buckets would be finer than the extremes of the sample justify. */
  public static final int CELLS_PER_SAMPLE_ROW = 2;

  private static final int MAX_BUCKET_COUNT = 1 << 10;

  private final int groupCount;
  private final int bucketBits;
  private final int scale;
  private final long[] minimums;
  private final long[] maximums;
  private final int[] shifts;

  /** For each cell, a value becomes {@code (value & masks[cell]) | substitutes[cell]}. */
  public record Substitution(long[] masks, long[] substitutes) {
    /** Applies this to {@code values[0, count)}. */
    public void replaceValues(long[] values, int[] cells, int count) {
      for (int row = 0; row < count; row++) {
        values[row] = (values[row] & masks[cells[row]]) | substitutes[cells[row]];
      }
    }
  }

  private ValueHistograms(ColumnVector sample, long[] values, int[] groups, int groupCount) {
    this.groupCount = groupCount;
    int bucketCount =
        Math.min(MAX_BUCKET_COUNT, CELLS_PER_SAMPLE_ROW * sample.getSize() / groupCount);
    bucketBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(bucketCount));
    scale = getScale(sample);
    minimums = new long[groupCount + 1];
    maximums = new long[groupCount + 1];
    shifts = new int[groupCount + 1];
    boolean[] hasValue = new boolean[groupCount];
    for (int row = 0; row < sample.getSize(); row++) {
      int group = groups[row];
      if (group < groupCount && !sample.isNull(row)) {
        minimums[group] = hasValue[group] ? Math.min(minimums[group], values[row]) : values[row];
        maximums[group] = hasValue[group] ? Math.max(maximums[group], values[row]) : values[row];
        hasValue[group] = true;
        int rangeBits = Long.SIZE - Long.numberOfLeadingZeros(maximums[group] - minimums[group]);
        shifts[group] = Math.max(0, rangeBits - bucketBits);
      }
    }
  }

  /**
   * Returns the buckets of the groups below {@code groupCount}, which is from 1 to the size of
   * {@code sample}, or null if its values are not longs.
   */
  public static @Nullable ValueHistograms create(
      ColumnVector sample, int[] groups, int groupCount) {
    long[] values = sample.getComparableLongs();
    return values == null ? null : new ValueHistograms(sample, values, groups, groupCount);
  }

  public int getCellCount() {
    return (groupCount << bucketBits) + 1;
  }

  /** Stores the cell of each value, or returns false if the values lack the sample's form. */
  public boolean tryFindCells(ColumnVector vector, int[] groups, int[] cells) {
    int count = vector.getSize();
    if (vector.getComparableLongs() == null || getScale(vector) != scale) {
      Arrays.fill(cells, 0, count, getCellCount() - 1);
      boolean[] nulls = vector.getNulls();
      return nulls[0] && Arrays.equals(nulls, 1, count, nulls, 0, count - 1);
    }
    long[] values = Objects.requireNonNull(vector.getComparableLongs());
    for (int row = 0; row < count; row++) {
      int group = Math.min(groups[row], groupCount);
      long value = Math.min(Math.max(values[row], minimums[group]), maximums[group]);
      cells[row] = (group << bucketBits) + (int) ((value - minimums[group]) >>> shifts[group]);
    }
    if (vector.mayHaveNulls()) {
      ArrayKernels.replaceFlagged(cells, vector.getNulls(), count, getCellCount() - 1);
    }
    return true;
  }

  /**
   * Returns the substitution that keeps the buckets with a rank near one of {@code fractions} of
   * their group, and gives each run of other buckets its lower bound. It preserves the order.
   */
  public Substitution createSubstitution(long[] rowCounts, double[] fractions) {
    Substitution result = new Substitution(new long[getCellCount()], new long[getCellCount()]);
    result.masks[getCellCount() - 1] = -1;
    for (int group = 0; group < groupCount; group++) {
      int start = group << bucketBits;
      int end = (group + 1) << bucketBits;
      long totalCount = Arrays.stream(rowCounts, start, end).sum();
      long precedingCount = 0;
      for (int cell = start, runStart = start; cell < end; precedingCount += rowCounts[cell++]) {
        if (containsRank(precedingCount, rowCounts[cell], totalCount, fractions)) {
          result.masks[cell] = -1;
          runStart = cell + 1;
        } else {
          result.substitutes[cell] = minimums[group] + ((long) (runStart - start) << shifts[group]);
        }
      }
    }
    return result;
  }

  /** The margin of two rows covers both kinds of percentile in both directions. */
  private static boolean containsRank(
      long precedingCount, long rowCount, long totalCount, double[] fractions) {
    for (double fraction : fractions) {
      double offset = fraction * (double) totalCount - (double) precedingCount;
      if (offset >= -2 && offset <= (double) rowCount + 2) {
        return true;
      }
    }
    return false;
  }

  private static int getScale(ColumnVector vector) {
    return vector instanceof DecimalVector decimals ? decimals.getScale() : 0;
  }
}
