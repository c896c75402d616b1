package io.lepanto.dataflow.window;

import io.lepanto.common.type.Values;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Redistributor;
import io.lepanto.dataflow.exchange.Exchange;
import io.lepanto.dataflow.join.PrefetchedRows;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import io.lepanto.operator.ChunkReader;
import io.lepanto.operator.Columns;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.hash.GroupTable;
import io.lepanto.operator.hash.Keys;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.operator.sort.BatchSorter;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.operator.window.ValueHistograms;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.WindowCall;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Runs a window whose only call is {@link WindowCall#QUANTIZE_FUNCTION}, without moving a row. The
 * nodes add up a histogram of each large partition, which shows exactly in which buckets the
 * percentiles lie. All other values become a few constants, so the next aggregation leaves few rows
 * to sort. Every method is collective. See journal/operator-speed.md.
 */
final class ValueQuantizer {
  /** The rows that show whether values repeat, in the unit of {@code JoinCosts.weighRows}. */
  private static final long PREFIX_WEIGHT = 4 << 20;

  /** With fewer distinct values among those rows, the aggregation alone removes most rows. */
  private static final int MIN_DISTINCT_COUNT = 6000;

  private static final int FIRST_SAMPLE_ROW_COUNT = 1 << 13;

  /** Also bounds the message in which a node sends its counts. */
  private static final int MAX_SAMPLE_ROW_COUNT = 1 << 16;

  /** Each node reads the whole sample, which must be this much smaller than its own input. */
  private static final int MIN_SAMPLING_INTERVAL = 8;

  /** A large partition has this many rows in the sample, and so gets at least 16 buckets. */
  private static final int MIN_PARTITION_SAMPLE_COUNT = 8;

  private static final int MAX_SAMPLED_CHUNK_COUNT = 256;

  private final TaskState task;
  private final Exchange exchange;
  private final PlanNode.Window window;
  private final DistributedRows input;
  private final int[] keyColumns;

  /** The value, and then the fractions. */
  private final int[] argumentColumns;

  /** {@code rowShare} is the fraction of a sample's rows that have one of {@code keys}. */
  private record FrequentKeys(RowBatch keys, double rowShare) {}

  ValueQuantizer(TaskState task, PlanNode.Window window, DistributedRows input) {
    this.task = task;
    this.window = window;
    this.input = input;
    exchange = task.getExchange();
    keyColumns = input.findIndexes(window.partitionBy());
    argumentColumns = input.findIndexes(window.calls().getFirst().arguments());
  }

  static boolean isQuantization(PlanNode.Window window) {
    return window.calls().size() == 1
        && window.calls().getFirst().function().name().equals(WindowCall.QUANTIZE_FUNCTION);
  }

  DistributedRows quantizeValues() {
    return new DistributedRows(window.getOutputs(), createSource(), input.distribution());
  }

  private RowSource createSource() {
    if (input.distribution() == Fixed.GATEWAY || input.distribution() == Fixed.REPLICATED) {
      return keepValues(input.source());
    }
    RowBuffer prefix = new RowBuffer(task.getContext(), input.getRepresentations());
    PrefetchedRows prefetched =
        new PrefetchedRows(task.getContext(), input.source(), prefix, PREFIX_WEIGHT);
    RowSource rows =
        prefetched.isComplete() ? Redistributor.produceOnce(prefix) : prefetched.getRows();
    if (exchange.sumValues(hasManyValues(prefix) ? 1 : 0)[0] == 0) {
      return keepValues(rows);
    }
    RowBuffer buffer = task.getRedistributor().materialize(input, rows);
    RowSource bufferedRows = Redistributor.produceOnce(buffer);
    RowBatch sample = chooseSample(buffer);
    FrequentKeys frequentKeys = findFrequentKeys(sample, MIN_PARTITION_SAMPLE_COUNT);
    RowBatch largeKeys = frequentKeys.keys();
    ValueHistograms histograms =
        frequentKeys.rowShare() < 0.25
            ? null
            : ValueHistograms.create(
                sample.getColumn(keyColumns.length),
                new PartitionNumbers(largeKeys).findNumbers(selectKeys(sample)),
                largeKeys.getRowCount());
    if (histograms == null) {
      return keepValues(bufferedRows);
    }
    // The last element counts the batches that have no cells.
    long[] localCounts = new long[histograms.getCellCount() + 1];
    buffer.produce(() -> new CellFinder(largeKeys, histograms).createCounter(localCounts));
    long[] counts = exchange.sumValues(localCounts);
    if (counts[counts.length - 1] > 0) {
      return keepValues(bufferedRows);
    }
    ValueHistograms.Substitution substitution =
        histograms.createSubstitution(counts, readFractions(sample));
    task.getStatistics(window)
        .addDecision("quantize %d large partitions".formatted(largeKeys.getRowCount()));
    return DistributedRows.mapBatches(
        bufferedRows, () -> new CellFinder(largeKeys, histograms).createReplacer(substitution));
  }

  private RowSource keepValues(RowSource rows) {
    return DistributedRows.mapBatches(
        rows,
        () -> batch -> Batches.appendColumns(batch, List.of(batch.getColumn(argumentColumns[0]))));
  }

  private int[] listSampledColumns() {
    return IntStream.concat(Arrays.stream(keyColumns), Arrays.stream(argumentColumns)).toArray();
  }

  private boolean hasManyValues(RowBuffer rows) {
    int[] columns = Arrays.copyOf(listSampledColumns(), keyColumns.length + 1);
    GroupTable table =
        new GroupTable(Columns.selectRepresentations(rows.getRepresentations(), columns));
    ChunkReader reader = new ChunkReader(rows.getRepresentations());
    int[] groups = new int[RowBatch.TARGET_ROW_COUNT];
    for (int chunk = 0; chunk < rows.getChunkCount(); chunk++) {
      table.findOrAddGroups(rows.readChunk(chunk, reader).selectColumns(columns), groups);
      if (table.getGroupCount() >= MIN_DISTINCT_COUNT) {
        return true;
      }
    }
    return false;
  }

  /** Returns a small sample, or a larger one if that would show many more large partitions. */
  private RowBatch chooseSample(RowBuffer rows) {
    long totalRowCount = exchange.sumValues(rows.getRowCount())[0];
    RowBatch sample = shareSample(rows, FIRST_SAMPLE_ROW_COUNT / (double) totalRowCount);
    long maxRowCount =
        Math.min(
            MAX_SAMPLE_ROW_COUNT,
            totalRowCount / exchange.getNodeIds().size() / MIN_SAMPLING_INTERVAL);
    if (maxRowCount < 2 * FIRST_SAMPLE_ROW_COUNT
        || findFrequentKeys(sample, MIN_PARTITION_SAMPLE_COUNT).rowShare() > 0.9
        || findFrequentKeys(sample, 2).rowShare() < 0.5) {
      return sample;
    }
    // There are three copies of the sample while it is shared and sorted.
    long sampleBytes = 3 * sample.getSizeInBytes() * maxRowCount / FIRST_SAMPLE_ROW_COUNT;
    try (MemoryReservation reservation = task.getContext().getMemoryAccount().createReservation()) {
      return exchange.sumValues(reservation.tryReserve(sampleBytes) ? 0 : 1)[0] > 0
          ? sample
          : shareSample(rows, (double) maxRowCount / (double) totalRowCount);
    }
  }

  /** Returns keys and arguments of rows of all nodes. They are sorted, and so alike on each. */
  private RowBatch shareSample(RowBuffer rows, double rate) {
    int sampleCount = (int) Math.ceil(rate * (double) rows.getRowCount());
    int stepCount = Math.min(rows.getChunkCount(), Math.min(sampleCount, MAX_SAMPLED_CHUNK_COUNT));
    int[] columns = listSampledColumns();
    RowBatch sample =
        RowBatch.create(Columns.selectRepresentations(rows.getRepresentations(), columns));
    ChunkReader reader = new ChunkReader(rows.getRepresentations());
    SplittableRandom random = new SplittableRandom(task.getNodeId());
    for (int step = 0; step < stepCount; step++) {
      task.getContext().checkpoint();
      long chunkCount = rows.getChunkCount();
      int chunkIndex = (int) ((step * chunkCount + random.nextLong(chunkCount)) / stepCount);
      RowBatch chunk = rows.readChunk(chunkIndex, reader).selectColumns(columns);
      int[] indexes =
          random.ints((sampleCount + step) / stepCount, 0, chunk.getRowCount()).toArray();
      sample.appendSelected(chunk, indexes, 0, indexes.length);
    }
    RowBatch allSamples = RowBatch.create(sample.getRepresentations());
    for (RowBatch batch : exchange.shareRows(sample)) {
      // Scalars give the vectors the same form on every node, whatever that of a batch is.
      for (int row = 0; row < batch.getRowCount(); row++) {
        if (!batch.getColumn(keyColumns.length).isNull(row)) {
          allSamples.appendValues(batch.getRow(row));
        }
      }
    }
    List<SortColumn> ordering =
        IntStream.range(0, keyColumns.length)
            .mapToObj(column -> new SortColumn(column, false, false))
            .toList();
    RowBatch sorted = RowBatch.create(sample.getRepresentations());
    sorted.gather(
        allSamples, BatchSorter.sortRows(allSamples, ordering, () -> {}), allSamples.getRowCount());
    return sorted;
  }

  private RowBatch selectKeys(RowBatch sample) {
    return sample.selectColumns(IntStream.range(0, keyColumns.length).toArray());
  }

  /** Returns the keys that have at least {@code minRowCount} rows in {@code sample}. */
  private FrequentKeys findFrequentKeys(RowBatch sample, int minRowCount) {
    RowBatch sortedKeys = selectKeys(sample);
    RowBatch keys = RowBatch.create(sortedKeys.getRepresentations());
    int rowCount = sortedKeys.getRowCount();
    int coveredCount = 0;
    for (int start = 0, end = 0; start < rowCount; start = end) {
      while (end < rowCount && Keys.areEqual(sortedKeys, start, sortedKeys, end)) {
        end++;
      }
      if (end - start >= minRowCount) {
        keys.appendRange(sortedKeys, start, 1);
        coveredCount += end - start;
      }
    }
    return new FrequentKeys(keys, (double) coveredCount / Math.max(1, rowCount));
  }

  private double[] readFractions(RowBatch sample) {
    return sample.getRow(0).stream()
        .skip(keyColumns.length + 1L)
        .filter(Objects::nonNull)
        .mapToDouble(fraction -> Values.decodeDouble((Long) fraction))
        .toArray();
  }

  /** Numbers the large partitions like their keys, and the others higher. For one thread. */
  private static final class PartitionNumbers {
    private final RowBatch largeKeys;
    private final GroupTable table;
    private int[] numbers = new int[0];

    PartitionNumbers(RowBatch largeKeys) {
      this.largeKeys = largeKeys;
      table = new GroupTable(largeKeys.getRepresentations());
    }

    int[] findNumbers(RowBatch keys) {
      numbers =
          Batches.ensureLength(numbers, Math.max(keys.getRowCount(), largeKeys.getRowCount()));
      if (keys.getColumnCount() > 0) {
        if (table.getGroupCount() == 0
            || table.getGroupCount() > 2 * largeKeys.getRowCount() + RowBatch.TARGET_ROW_COUNT) {
          table.clear();
          table.findOrAddGroups(largeKeys, numbers);
        }
        table.findOrAddGroups(keys, numbers);
      }
      return numbers;
    }
  }

  /** The state of one driver in either pass over the rows. */
  private final class CellFinder {
    private final PartitionNumbers partitions;
    private final ValueHistograms histograms;
    private final int[] cells = new int[RowBatch.TARGET_ROW_COUNT];

    CellFinder(RowBatch largeKeys, ValueHistograms histograms) {
      partitions = new PartitionNumbers(largeKeys);
      this.histograms = histograms;
    }

    private boolean tryFindCells(RowBatch batch) {
      return histograms.tryFindCells(
          batch.getColumn(argumentColumns[0]),
          partitions.findNumbers(batch.selectColumns(keyColumns)),
          cells);
    }

    BatchConsumer createCounter(long[] totalCounts) {
      long[] counts = new long[totalCounts.length];
      return new BatchConsumer() {
        @Override
        public void accept(RowBatch batch) {
          counts[counts.length - 1] += tryFindCells(batch) ? 0 : 1;
          for (int row = 0, rowCount = batch.getRowCount(); row < rowCount; row++) {
            counts[cells[row]]++;
          }
        }

        @Override
        public void finish() {
          synchronized (totalCounts) {
            Arrays.setAll(totalCounts, cell -> totalCounts[cell] + counts[cell]);
          }
        }
      };
    }

    UnaryOperator<RowBatch> createReplacer(ValueHistograms.Substitution substitution) {
      ColumnVector results =
          ColumnVector.create(input.getRepresentations().get(argumentColumns[0]));
      return batch -> {
        results.clear();
        results.appendRange(batch.getColumn(argumentColumns[0]), 0, batch.getRowCount());
        long[] values = results.getComparableLongs();
        if (tryFindCells(batch) && values != null) {
          substitution.replaceValues(values, cells, batch.getRowCount());
        }
        return Batches.appendColumns(batch, List.of(results));
      };
    }
  }
}
