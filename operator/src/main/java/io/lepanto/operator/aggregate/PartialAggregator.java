package io.lepanto.operator.aggregate;

import io.lepanto.common.simd.Selections;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import io.lepanto.operator.aggregate.RowSink.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Reduces one driver's rows in a table that fits the L2 cache, and passes on what is left.
 *
 * <p>The table grows while the recent hit rate suggests that all groups will fit, and is flushed
 * otherwise. If it reduced little, rows then bypass it, except those of frequent keys: the table
 * keeps the keys of one sampled batch, and absorbs the rows that have them. So a hot key never
 * floods the node that finalizes it.
 */
final class PartialAggregator implements BatchConsumer {
  /** A table with fewer groups is never flushed for its hit rate. */
  private static final int MIN_FLUSH_GROUP_COUNT = 6000;

  private static final int MAX_EXPECTED_GROUP_COUNT = 48_000;
  private static final double MIN_REDUCTION = 1.5;

  /** The number of rows over which a hit rate is measured. */
  private static final int WINDOW_ROW_COUNT = RowBatch.TARGET_ROW_COUNT;

  /** The number of rows after which the bypass takes a new sample. */
  private static final int SAMPLE_PERIOD_ROW_COUNT = 64 * RowBatch.TARGET_ROW_COUNT;

  /** The number of samples after which the bypass ends, in case the data has changed. */
  private static final int BYPASS_SAMPLE_COUNT = 32;

  /** Lookups are skipped if fewer rows of a sample repeat a key. One node in 512 has this share. */
  private static final double MIN_STREAMED_HOT_SHARE = 1.0 / 512;

  /** The same for rows that stay on this node, where a lookup must pay for itself. */
  private static final double MIN_LOCAL_HOT_SHARE = 0.3;

  /** A state that keeps its rows is one value, which every later buffer copies whole. */
  private static final long MAX_COLLECTED_BYTES = 4 << 20;

  private final AccountedTable groups;
  private final Kind kind;
  private final RowSink sink;
  private @Nullable RowBatch selectedRows;
  private int[] rowGroups = new int[0];
  private int[] selection = new int[0];

  /** The rows that the table has absorbed. */
  private long tableRowCount;

  private long windowStartRowCount;
  private int windowStartGroupCount;

  /** Zero unless rows bypass the table. */
  private int remainingSampleCount;

  private long bypassedRowCount;

  PartialAggregator(AccountedTable groups, Kind kind, RowSink sink) {
    this.groups = groups;
    this.kind = kind;
    this.sink = sink;
  }

  /** Returns the groups that have not been flushed. */
  AccountedTable getGroups() {
    return groups;
  }

  @Override
  public void accept(RowBatch batch) {
    if (batch.getRowCount() == 0 || Batches.splitIfLarge(batch, this)) {
      return;
    }
    if (remainingSampleCount > 0 && tableRowCount >= WINDOW_ROW_COUNT) {
      bypassTable(batch);
    } else {
      groups.getTable().addRows(batch, kind);
      tableRowCount += batch.getRowCount();
      if (remainingSampleCount == 0) {
        checkHitRate();
      }
    }
    AggregationTable table = groups.getTable();
    if ((table.collectsRows() && table.getRetainedBytes() > MAX_COLLECTED_BYTES)
        || !groups.tryReserveGrowth()) {
      groups.forceReserveGrowth();
      flushTable();
      groups.releaseTable();
    }
  }

  @Override
  public void finish() {
    flushTable();
    groups.releaseTable();
    sink.finish();
  }

  private void checkHitRate() {
    long windowRowCount = tableRowCount - windowStartRowCount;
    if (windowRowCount < WINDOW_ROW_COUNT) {
      return;
    }
    int groupCount = groups.getTable().getGroupCount();
    double hitRate = 1 - (double) (groupCount - windowStartGroupCount) / windowRowCount;
    windowStartRowCount = tableRowCount;
    windowStartGroupCount = groupCount;
    // With uniform keys, the hit rate is the share of all groups that the table has.
    if (groupCount >= MIN_FLUSH_GROUP_COUNT && groupCount > hitRate * MAX_EXPECTED_GROUP_COUNT) {
      remainingSampleCount = tableRowCount < MIN_REDUCTION * groupCount ? BYPASS_SAMPLE_COUNT : 0;
      flushTable();
    }
  }

  private void bypassTable(RowBatch batch) {
    double minHotShare = sink.isStreaming() ? MIN_STREAMED_HOT_SHARE : MIN_LOCAL_HOT_SHARE;
    boolean hasHotKeys = groups.getTable().getGroupCount() <= (1 - minHotShare) * tableRowCount;
    sink.accept(hasHotKeys ? absorbKnownKeys(batch) : batch, kind);
    bypassedRowCount += batch.getRowCount();
    if (bypassedRowCount >= SAMPLE_PERIOD_ROW_COUNT) {
      bypassedRowCount = 0;
      remainingSampleCount--;
      flushTable();
    }
  }

  /** Adds the rows whose group exists to the table, and returns the others. */
  private RowBatch absorbKnownKeys(RowBatch batch) {
    int rowCount = batch.getRowCount();
    rowGroups = Batches.ensureLength(rowGroups, rowCount);
    selection = Batches.ensureLength(selection, rowCount);
    groups.getTable().findGroups(batch, kind, rowGroups);
    int hitCount = Selections.selectNonNegative(rowGroups, rowCount, selection);
    if (hitCount == 0) {
      return batch;
    }
    if (selectedRows == null) {
      selectedRows = RowBatch.create(batch.getRepresentations());
    }
    selectedRows.gather(batch, selection, hitCount);
    Batches.gatherInts(rowGroups, selection, hitCount, selection);
    groups.getTable().addRowsToGroups(selectedRows, kind, selection);
    selectedRows.gather(
        batch, selection, Selections.selectNegative(rowGroups, rowCount, selection));
    return selectedRows;
  }

  private void flushTable() {
    if (tableRowCount > 0) {
      groups.emitStates(states -> sink.accept(states, Kind.STATE));
      groups.getTable().clear();
    }
    tableRowCount = 0;
    windowStartRowCount = 0;
    windowStartGroupCount = 0;
  }
}
