package io.lepanto.dataflow.join;

import io.lepanto.common.simd.Selections;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.QueryOptions.SkewHandling;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import io.lepanto.operator.Columns;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Samples the keys of the rows that this node is about to repartition, and holds back the rows of
 * those that are hot here. It needs no agreement with other nodes, so it also catches a key that
 * turns hot late. What becomes of the diverted rows is decided afterwards. Thread-safe.
 */
final class HotRowDiverter {
  /** A prime, so that periodic data rarely hides a key. */
  private static final int SAMPLE_STRIDE = 29;

  private static final int MIN_SAMPLE_COUNT = 16;

  private final int[] keyColumns;
  private final RowBuffer divertedRows;
  private final boolean isAggressive;
  private final int nodeCount;
  private final HeavyHitterSketch sketch;
  private final Map<Long, Long> divertedRowCounts = new HashMap<>();
  private long rowCount;

  /** Creates a diverter into {@code divertedRows}. */
  HotRowDiverter(TaskState task, int[] keyColumns, RowBuffer divertedRows) {
    this.keyColumns = keyColumns;
    this.divertedRows = divertedRows;
    isAggressive = task.getOptions().skewHandling() == SkewHandling.AGGRESSIVE;
    nodeCount = task.getAssignment().nodeIds().size();
    sketch =
        isAggressive
            ? new HeavyHitterSketch(nodeCount, 0, 2)
            : new HeavyHitterSketch(
                nodeCount, HeavyHitterSketch.HOT_LOAD_SHARE / nodeCount, MIN_SAMPLE_COUNT);
  }

  /** Returns {@code rows} without those that it diverts. */
  RowSource divertRows(RowSource rows) {
    return rows.addOperator(Filter::new);
  }

  RowBuffer getDivertedRows() {
    return divertedRows;
  }

  /** Returns the counts of this node, after the rows have been produced. */
  synchronized KeyCounts getCounts() {
    return new KeyCounts(rowCount, divertedRows.getRowCount(), Map.copyOf(divertedRowCounts));
  }

  /** Returns the diverted rows, over all nodes, that confirm a key of this input as hot. */
  long getMinHotRowCount(KeyCounts total) {
    // Half the sketch's share, since the rows before a key was noticed are not counted.
    double share = HeavyHitterSketch.HOT_LOAD_SHARE / 2 / nodeCount;
    return isAggressive ? 3 : 1 + (long) (share * (double) total.rowCount());
  }

  private synchronized void addCounts(long seenRowCount, long[] countsByPosition) {
    rowCount += seenRowCount;
    for (int position = 0; position < countsByPosition.length; position++) {
      divertedRowCounts.merge(
          sketch.getHotKeys().getHash(position), countsByPosition[position], Long::sum);
    }
  }

  /** One driver's part. */
  private final class Filter extends ForwardingConsumer {
    private final RowBuffer.Writer writer = divertedRows.createWriter();
    private final RowBatch coldRows = RowBatch.create(divertedRows.getRepresentations());
    private final RowBatch samples = RowBatch.create(getKeyRepresentations());
    private final int[] sampleColumns = IntStream.range(0, keyColumns.length).toArray();
    private final KeyHashSet.Finder finder = new KeyHashSet.Finder(keyColumns);
    private long[] sampleHashes = new long[0];
    private long[] countsByPosition = new long[0];
    private int[] positions = new int[0];
    private int[] selection = new int[0];
    private long seenRowCount;

    Filter(BatchConsumer downstream) {
      super(downstream);
    }

    @Override
    public void accept(RowBatch batch) {
      int count = batch.getRowCount();
      selection = Batches.ensureLength(selection, count);
      sampleKeys(batch);
      seenRowCount += count;
      KeyHashSet hotKeys = sketch.getHotKeys();
      int hotCount = hotKeys.getSize() == 0 ? 0 : selectHotRows(hotKeys, batch);
      if (hotCount == 0) {
        downstream.accept(batch);
        return;
      }
      writer.appendSelected(batch, selection, 0, hotCount);
      coldRows.gather(batch, selection, Selections.selectNegative(positions, count, selection));
      downstream.accept(coldRows);
    }

    @Override
    public void finish() {
      writer.finish();
      addCounts(seenRowCount, countsByPosition);
      downstream.finish();
    }

    private List<Representation> getKeyRepresentations() {
      return Columns.selectRepresentations(divertedRows.getRepresentations(), keyColumns);
    }

    private void sampleKeys(RowBatch batch) {
      int stride = isAggressive ? 1 : SAMPLE_STRIDE;
      int sampleCount = 0;
      for (int row = Math.floorMod(-seenRowCount, stride);
          row < batch.getRowCount();
          row += stride) {
        selection[sampleCount++] = row;
      }
      samples.gather(batch.selectColumns(keyColumns), selection, sampleCount);
      sampleHashes = Batches.ensureLength(sampleHashes, sampleCount);
      samples.computeHashes(sampleColumns, sampleHashes);
      sketch.addSamples(sampleHashes, sampleCount);
    }

    private int selectHotRows(KeyHashSet hotKeys, RowBatch batch) {
      positions = Batches.ensureLength(positions, batch.getRowCount());
      finder.findRows(hotKeys, batch, positions);
      int hotCount = Selections.selectNonNegative(positions, batch.getRowCount(), selection);
      if (countsByPosition.length < hotKeys.getSize()) {
        countsByPosition = Arrays.copyOf(countsByPosition, hotKeys.getSize());
      }
      for (int index = 0; index < hotCount; index++) {
        countsByPosition[positions[selection[index]]]++;
      }
      return hotCount;
    }
  }
}
