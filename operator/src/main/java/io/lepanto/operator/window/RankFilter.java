package io.lepanto.operator.window;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import io.lepanto.operator.Columns;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.operator.sort.BatchSorter;
import io.lepanto.operator.sort.RowComparator;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.sql.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes, before they are exchanged and sorted, most of one driver's rows that cannot be within a
 * window's {@linkplain PlanNode.Window#maxRank maximum rank}. It keeps the best rows so far of each
 * partition, and drops every row that sorts after the last of them. If there are too many
 * partitions, it passes all further rows on.
 */
public final class RankFilter extends ForwardingConsumer {
  private static final int MIN_COMPACTION_ROW_COUNT = 4 * RowBatch.TARGET_ROW_COUNT;
  private static final int MAX_KEPT_ROW_COUNT = 1 << 16;
  private static final int SLOT_COUNT = 2 * MAX_KEPT_ROW_COUNT;

  private final OperatorContext context;
  private final long maxRank;
  private final boolean keepsTies;
  private final List<SortColumn> ordering;
  private final int[] partitionColumns;
  private final RowComparator partitionComparator;
  private final RowComparator peerComparator;
  private final MemoryReservation reservation;

  /**
   * By the hash of a partition that has enough rows, 1 plus the index of its last kept row. Of two
   * partitions with one slot, one is not filtered. Null before the first compaction.
   */
  private int @Nullable [] thresholds;

  private RowBatch rows;
  private int compactionRowCount = MIN_COMPACTION_ROW_COUNT;
  private boolean isDisabled;
  private long[] hashes = new long[0];
  private int[] selection = new int[0];

  public RankFilter(OperatorContext context, PlanNode.Window node, BatchConsumer downstream) {
    super(downstream);
    this.context = context;
    maxRank = node.maxRank();
    keepsTies = node.calls().stream().anyMatch(call -> call.function().name().equals("rank"));
    ordering = WindowOrder.resolveSortKeys(node);
    partitionColumns = Columns.findIndexes(node.input().getOutputs(), node.partitionBy());
    partitionComparator = new RowComparator(WindowOrder.resolvePartitionKeys(node));
    peerComparator = new RowComparator(WindowOrder.resolvePeerKeys(node));
    reservation = context.getMemoryAccount().createReservation();
    rows = RowBatch.create(Columns.getRepresentations(node.input().getOutputs()));
  }

  @Override
  public void accept(RowBatch batch) {
    if (isDisabled) {
      downstream.accept(batch);
      return;
    }
    long previousBytes = rows.getRetainedBytes();
    selection = Batches.ensureLength(selection, batch.getRowCount());
    rows.appendSelected(batch, selection, 0, selectCandidates(batch));
    isDisabled = !reservation.tryReserve(rows.getRetainedBytes() - previousBytes);
    if (!isDisabled && rows.getRowCount() >= compactionRowCount) {
      compactRows();
      compactionRowCount = Math.max(MIN_COMPACTION_ROW_COUNT, 2 * rows.getRowCount());
      isDisabled = rows.getRowCount() > MAX_KEPT_ROW_COUNT;
    }
    if (isDisabled) {
      emitRows();
    }
  }

  @Override
  public void finish() {
    if (rows.getRowCount() > 0) {
      compactRows();
      emitRows();
    }
    downstream.finish();
  }

  private int selectCandidates(RowBatch batch) {
    computeHashes(batch);
    int count = 0;
    for (int row = 0; row < batch.getRowCount(); row++) {
      int threshold = thresholds == null ? -1 : thresholds[getSlot(row)] - 1;
      selection[count] = row;
      if (threshold < 0
          || peerComparator.compareRows(batch, row, rows, threshold) < (keepsTies ? 1 : 0)
          || partitionComparator.compareRows(batch, row, rows, threshold) != 0) {
        count++;
      }
    }
    return count;
  }

  private void compactRows() {
    int[] order = BatchSorter.sortRows(rows, ordering, context::checkpoint);
    int[] slots = new int[SLOT_COUNT];
    computeHashes(rows);
    int keptCount = 0;
    long rank = 0;
    for (int row : order) {
      int previous = keptCount == 0 ? row : order[keptCount - 1];
      rank =
          keptCount > 0 && partitionComparator.compareRows(rows, previous, rows, row) == 0
              ? rank + 1
              : 1;
      if (rank <= maxRank
          || (keepsTies && peerComparator.compareRows(rows, previous, rows, row) == 0)) {
        order[keptCount++] = row;
        slots[getSlot(row)] = rank >= maxRank ? keptCount : slots[getSlot(row)];
      }
    }
    RowBatch keptRows = RowBatch.create(rows.getRepresentations());
    keptRows.appendSelected(rows, order, 0, keptCount);
    rows = keptRows;
    thresholds = slots;
    reservation.close();
    reservation.forceReserve(rows.getRetainedBytes());
  }

  private void computeHashes(RowBatch batch) {
    hashes = Batches.ensureLength(hashes, batch.getRowCount());
    batch.computeHashes(partitionColumns, hashes);
  }

  private int getSlot(int row) {
    return (int) hashes[row] & (SLOT_COUNT - 1);
  }

  private void emitRows() {
    RowSource.of(rows).produce(() -> Window.keepOpen(downstream));
    rows = RowBatch.create(rows.getRepresentations());
    reservation.close();
  }
}
