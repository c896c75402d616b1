package io.lepanto.operator.join;

import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;
import io.lepanto.operator.sort.BatchSorter;
import io.lepanto.operator.sort.SortColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For a join without keys, the ranges that the condition allows in one probe column of longs, for
 * each build row. Searching a sorted probe batch for each range replaces testing all pairs.
 * Immutable.
 */
public final class RangeIndex {
  /** For fewer probe rows, testing all pairs is cheaper than deriving the ranges. */
  static final int MIN_PROBE_ROW_COUNT = 64;

  /** With fewer build rows, testing all pairs is cheaper than sorting a batch. */
  static final int MIN_BUILD_ROW_COUNT = 16;

  /** Bounds the index, which has no memory reservation, to 1.3 MiB. */
  private static final int MAX_RANGE_COUNT = 1 << 16;

  /** Receives the probe rows {@code sortedRows[start, end)} that may match {@code buildRow}. */
  @FunctionalInterface
  interface CandidateConsumer {
    void acceptRows(int buildRow, int[] sortedRows, int start, int end);
  }

  /** Both bounds are inclusive. The ranges of one build row are disjoint. */
  private record Range(long low, long high, int buildRow) {}

  private final int probeColumn;
  private final long[] lows;
  private final long[] highs;

  /** At each index, the greatest of {@link #highs} up to it. */
  private final long[] maxHighs;

  private final int[] buildRows;

  private RangeIndex(int probeColumn, List<Range> ranges) {
    this.probeColumn = probeColumn;
    ranges.sort(Comparator.comparingLong(Range::low));
    lows = new long[ranges.size()];
    highs = new long[ranges.size()];
    maxHighs = new long[ranges.size()];
    buildRows = new int[ranges.size()];
    for (int index = 0; index < lows.length; index++) {
      Range range = ranges.get(index);
      lows[index] = range.low;
      highs[index] = range.high;
      maxHighs[index] = index == 0 ? range.high : Math.max(range.high, maxHighs[index - 1]);
      buildRows[index] = range.buildRow;
    }
  }

  /** Returns null unless every build row confines the same probe column to a few ranges. */
  public static @Nullable RangeIndex create(JoinSpecification specification, RowBatch rows) {
    JoinSpecification.Condition condition = specification.condition();
    if (condition == null || rows.getRowCount() == 0 || rows.getRowCount() > MAX_RANGE_COUNT) {
      return null;
    }
    List<Representation> probeTypes = specification.probeRepresentations();
    Function<List<@Nullable Object>, ScanConstraint> constraints = condition.constraints().get();
    int[] columns = condition.columns();
    List<Range> ranges = new ArrayList<>();
    int chosenIndex = -1;
    for (int row = 0; row < rows.getRowCount(); row++) {
      List<@Nullable Object> values = new ArrayList<>(columns.length);
      for (int column : columns) {
        values.add(
            column < probeTypes.size()
                ? null
                : rows.getColumn(column - probeTypes.size()).getValue(row));
      }
      ColumnConstraint constraint = null;
      for (ColumnConstraint column : constraints.apply(values).columns()) {
        if ((chosenIndex < 0 || column.columnIndex() == chosenIndex)
            && !column.allowsNull()
            && probeTypes.get(columns[column.columnIndex()]) == Representation.LONG
            && (constraint == null || (!isBounded(constraint) && isBounded(column)))) {
          constraint = column;
        }
      }
      if (constraint == null || ranges.size() + constraint.ranges().size() > MAX_RANGE_COUNT) {
        return null;
      }
      chosenIndex = constraint.columnIndex();
      for (ValueRange range : constraint.ranges()) {
        addRange(range, row, ranges);
      }
    }
    return new RangeIndex(columns[chosenIndex], ranges);
  }

  public int getProbeColumn() {
    return probeColumn;
  }

  /** Returns ranges, which may overlap, outside which no probe row has a partner. */
  public List<ValueRange> listRanges() {
    return IntStream.range(0, lows.length)
        .filter(range -> lows[range] <= highs[range])
        .mapToObj(range -> new ValueRange(lows[range], true, highs[range], true))
        .toList();
  }

  private static boolean isBounded(ColumnConstraint column) {
    return column.ranges().stream().allMatch(range -> range.low() != null && range.high() != null);
  }

  private static void addRange(ValueRange range, int buildRow, List<Range> ranges) {
    long low = range.low() instanceof Long bound ? bound : Long.MIN_VALUE;
    long high = range.high() instanceof Long bound ? bound : Long.MAX_VALUE;
    int lowStep = range.low() == null || range.includesLow() ? 0 : 1;
    int highStep = range.high() == null || range.includesHigh() ? 0 : 1;
    if (low < high || lowStep + highStep == 0) {
      ranges.add(new Range(low + lowStep, high - highStep, buildRow));
    }
  }

  /** Passes on every pair that can satisfy the condition, each of them once. */
  void findCandidates(RowBatch batch, CandidateConsumer consumer) {
    LongVector column = (LongVector) batch.getColumn(probeColumn);
    long[] values = column.getValues();
    int rowCount = batch.getRowCount();
    int[] sortedRows =
        !column.mayHaveNulls() && isAscending(values, rowCount)
            ? Batches.getIdentity(rowCount)
            : BatchSorter.sortRows(
                batch, List.of(new SortColumn(probeColumn, false, false)), () -> {});
    while (rowCount > 0 && column.isNull(sortedRows[rowCount - 1])) {
      rowCount--;
    }
    int start = 0;
    int firstRange = rowCount == 0 ? 0 : countRangesBelow(values[sortedRows[0]]);
    for (int range = firstRange; range < lows.length && start < rowCount; range++) {
      if (highs[range] >= values[sortedRows[start]]) {
        while (start < rowCount && values[sortedRows[start]] < lows[range]) {
          start++;
        }
        int end = start;
        while (end < rowCount && values[sortedRows[end]] <= highs[range]) {
          end++;
        }
        if (end > start) {
          consumer.acceptRows(buildRows[range], sortedRows, start, end);
        }
      }
    }
  }

  /** Returns how many leading ranges end below {@code value}. */
  private int countRangesBelow(long value) {
    int index = Arrays.binarySearch(maxHighs, value);
    while (index > 0 && maxHighs[index - 1] == value) {
      index--;
    }
    return index < 0 ? ~index : index;
  }

  private static boolean isAscending(long[] values, int count) {
    for (int index = 1; index < count; index++) {
      if (values[index - 1] > values[index]) {
        return false;
      }
    }
    return true;
  }
}
