package io.lepanto.dataflow.window;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;
import io.lepanto.operator.Columns;
import io.lepanto.operator.sort.BatchSorter;
import io.lepanto.operator.sort.RowComparator;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.operator.window.WindowOrder;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The large partitions of a window, and a division of their rows into ranges of about equal size,
 * as derived from a sample. Consecutive ranges go to the same node.
 *
 * <p>A partition is recognized by the hash of its key. A small one whose hash collides with that of
 * a large one is therefore divided too, which changes no result.
 */
final class WindowRanges {
  private static final int MIN_SAMPLES_PER_RANGE = 8;
  private static final int MIN_RANGES_PER_DRIVER = 4;

  /** A range of this size is sorted in one run, without a merge. */
  private static final int TARGET_RANGE_ROWS = 128 << 10;

  private final List<Representation> representations;
  private final int[] keyColumns;
  private final int[] partitionColumns;
  private final boolean isOrdered;
  private final List<Integer> nodeIds;
  private final RowComparator comparator;
  private final long[] largeHashes;
  private final long largeRowCount;

  /** The sort keys at which the second and later ranges begin. */
  private final RowBatch splitters;

  /** For each splitter, the first one that is greater. */
  private final int[] tieEnds;

  /**
   * For each large partition, its splitters if their first sort key compares as a long; otherwise
   * null.
   */
  private final @Nullable LongSplitters[] longSplitters;

  private final RowComparator partitionComparator;

  /**
   * The splitters of one partition, from index {@code start}, whose first sort key is not NULL.
   *
   * @param values those keys, each combined with {@code flip} by exclusive or so that they ascend
   */
  @SuppressWarnings("ArrayRecordComponent") // The array is never modified.
  private record LongSplitters(int start, long[] values, long flip) {
    /** Returns the index of the first greater splitter, or -1 if one equals {@code key}. */
    int findRange(long key) {
      long value = key ^ flip;
      int low = findFloor(values, value);
      return values[low] == value ? -1 : start + low + (values[low] < value ? 1 : 0);
    }
  }

  /**
   * Derives the ranges.
   *
   * @param sample the sort keys of about every {@code stride}-th row, in any order
   * @param minRowCount the estimated size from which a partition is large
   */
  WindowRanges(
      PlanNode.Window window,
      RowBatch sample,
      int stride,
      long minRowCount,
      int totalDriverCount,
      List<Integer> nodeIds) {
    this.nodeIds = nodeIds;
    representations = Columns.getRepresentations(window.input().getOutputs());
    isOrdered = !window.orderBy().isEmpty();
    List<SortColumn> ordering = new ArrayList<>();
    List<SortColumn> sortKeys = WindowOrder.resolveSortKeys(window);
    sortKeys.forEach(
        key -> ordering.add(new SortColumn(ordering.size(), key.isDescending(), key.nullsFirst())));
    comparator = new RowComparator(ordering);
    keyColumns = sortKeys.stream().mapToInt(SortColumn::columnIndex).toArray();
    partitionColumns = Arrays.copyOf(keyColumns, window.partitionBy().size());

    long[] hashes = new long[sample.getRowCount()];
    sample.computeHashes(IntStream.range(0, partitionColumns.length).toArray(), hashes);
    Map<Long, Integer> sampleCounts = new HashMap<>();
    Arrays.stream(hashes).forEach(hash -> sampleCounts.merge(hash, 1, Integer::sum));
    largeHashes =
        sampleCounts.entrySet().stream()
            .filter(entry -> (long) entry.getValue() * stride >= minRowCount)
            .mapToLong(Map.Entry::getKey)
            .sorted()
            .toArray();
    int[] largeSamples =
        Arrays.stream(BatchSorter.sortRows(sample, ordering, () -> {}))
            .filter(row -> isLarge(hashes[row]))
            .toArray();
    largeRowCount = (long) largeSamples.length * stride;

    long rangesPerNode =
        Math.min(
                largeSamples.length / MIN_SAMPLES_PER_RANGE,
                Math.max(
                    (long) MIN_RANGES_PER_DRIVER * totalDriverCount,
                    largeRowCount / TARGET_RANGE_ROWS))
            / nodeIds.size();
    long rangeCount = largeSamples.length == 0 ? 0 : Math.max(1, rangesPerNode) * nodeIds.size();
    splitters = RowBatch.create(sample.getRepresentations());
    for (int range = 1; range < rangeCount; range++) {
      splitters.appendRange(
          sample, largeSamples[(int) ((long) range * largeSamples.length / rangeCount)], 1);
    }
    tieEnds = new int[splitters.getRowCount()];
    Arrays.setAll(
        tieEnds, row -> WindowOrder.findUpperBound(comparator, splitters, splitters, row));
    partitionComparator = new RowComparator(ordering.subList(0, partitionColumns.length));
    longSplitters = new LongSplitters[largeHashes.length];
    if (isOrdered && splitters.getColumn(partitionColumns.length).getComparableLongs() != null) {
      extractLongSplitters(
          splitters.getColumn(partitionColumns.length),
          ordering.get(partitionColumns.length).isDescending() ? -1 : 0);
    }
  }

  private void extractLongSplitters(ColumnVector firstKeys, long flip) {
    long[] keys = Objects.requireNonNull(firstKeys.getComparableLongs());
    long[] hashes = new long[splitters.getRowCount()];
    splitters.computeHashes(IntStream.range(0, partitionColumns.length).toArray(), hashes);
    for (int start = 0, end; start < hashes.length; start = end) {
      end = WindowOrder.findUpperBound(partitionComparator, splitters, splitters, start);
      int[] indexes =
          IntStream.range(start, end).filter(index -> !firstKeys.isNull(index)).toArray();
      if (indexes.length > 0) {
        long[] values = Arrays.stream(indexes).mapToLong(index -> keys[index] ^ flip).toArray();
        longSplitters[Arrays.binarySearch(largeHashes, hashes[start])] =
            new LongSplitters(indexes[0], values, flip);
      }
    }
  }

  int getLargePartitionCount() {
    return largeHashes.length;
  }

  /** Returns 0 if no partition is large. */
  int getRangeCount() {
    return largeHashes.length == 0 ? 0 : splitters.getRowCount() + 1;
  }

  int getNodeId(int rangeIndex) {
    return nodeIds.get(rangeIndex / (getRangeCount() / nodeIds.size()));
  }

  long estimateLargeRowCount() {
    return largeRowCount;
  }

  /** Returns one driver's function that keeps the rows of small partitions. */
  UnaryOperator<RowBatch> createSmallRowFilter() {
    return new PartitionFilter(false);
  }

  /**
   * Returns one driver's function that keeps the rows of large partitions. If the window has an
   * order, it appends the index of each row's range.
   */
  UnaryOperator<RowBatch> createLargeRowFilter() {
    PartitionFilter filter = new PartitionFilter(true);
    if (!isOrdered) {
      return filter;
    }
    LongVector ranges = new LongVector();

    return batch -> {
      RowBatch rows = filter.apply(batch);
      RowBatch keys = rows.selectColumns(keyColumns);
      ranges.reset(rows.getRowCount());

      for (int row = 0; row < rows.getRowCount(); row++) {
        ranges.getValues()[row] = findRange(keys, row, filter.partitions[row]);
      }
      return Batches.appendColumns(rows, List.of(ranges));
    };
  }

  /** A key that equals several splitters fills the ranges between them, so its rows rotate. */
  private int findRange(RowBatch keys, int row, int partition) {
    LongSplitters candidates = longSplitters[partition];
    ColumnVector firstKeys = keys.getColumn(partitionColumns.length);
    long[] values =
        firstKeys instanceof DecimalVector decimals
                && !decimals.hasScaleOf(
                    (DecimalVector) splitters.getColumn(partitionColumns.length))
            ? null
            : firstKeys.getComparableLongs();
    if (candidates != null
        && values != null
        && !firstKeys.isNull(row)
        && partitionComparator.compareRows(splitters, candidates.start(), keys, row) == 0) {
      int range = candidates.findRange(values[row]);
      if (range >= 0) {
        return range;
      }
    }
    int range = WindowOrder.findLowerBound(comparator, splitters, keys, row);
    int tiedRangeCount = range < tieEnds.length ? tieEnds[range] - range - 1 : 0;
    return tiedRangeCount > 0 && comparator.compareRows(splitters, range, keys, row) == 0
        ? range + 1 + row % tiedRangeCount
        : range;
  }

  private boolean isLarge(long hash) {
    return Arrays.binarySearch(largeHashes, hash) >= 0;
  }

  /**
   * Returns the last index whose value is at most {@code value}, or 0, without a branch on either.
   */
  private static int findFloor(long[] ascendingValues, long value) {
    int low = 0;
    for (int size = ascendingValues.length; size > 1; size -= size / 2) {
      low += ascendingValues[low + size / 2] <= value ? size / 2 : 0;
    }
    return low;
  }

  private final class PartitionFilter implements UnaryOperator<RowBatch> {
    private final boolean keepsLargePartitions;
    private final RowBatch keptRows = RowBatch.create(representations);
    private long[] hashes = new long[0];
    private int[] selection = new int[0];

    /** For each kept row of a large partition, the index of its hash. */
    private int[] partitions = new int[0];

    PartitionFilter(boolean keepsLargePartitions) {
      this.keepsLargePartitions = keepsLargePartitions;
    }

    @Override
    public RowBatch apply(RowBatch batch) {
      hashes = Batches.ensureLength(hashes, batch.getRowCount());
      selection = Batches.ensureLength(selection, batch.getRowCount());
      partitions = Batches.ensureLength(partitions, batch.getRowCount());
      batch.computeHashes(partitionColumns, hashes);
      int count = 0;
      for (int row = 0; row < batch.getRowCount(); row++) {
        selection[count] = row;
        int partition = findFloor(largeHashes, hashes[row]);
        partitions[count] = partition;
        count += (largeHashes[partition] == hashes[row]) == keepsLargePartitions ? 1 : 0;
      }
      if (count == batch.getRowCount()) {
        return batch;
      }
      keptRows.gather(batch, selection, count);
      return keptRows;
    }
  }
}
