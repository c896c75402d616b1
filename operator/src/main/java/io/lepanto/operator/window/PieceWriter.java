package io.lepanto.operator.window;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Columns;
import io.lepanto.operator.aggregate.FilteredAccumulator;
import io.lepanto.operator.sort.RowComparator;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts sorted rows into the pieces of a {@link PieceStore}. A piece lies in one partition, and is
 * either a part of one peer group or a sequence of whole ones. The first and the last group of the
 * input may continue in the input of another writer, so they share no piece with other groups.
 */
final class PieceWriter implements BatchConsumer {
  /** Pieces grow with the input, so that their number grows only with its logarithm. */
  private static final int PIECES_FOR_EACH_DOUBLING = 1024;

  private final PieceStore store;
  private final int rangeIndex;
  private final RowComparator partitionComparator;
  private final RowComparator peerComparator;
  private final List<FilteredAccumulator> accumulators;
  private final long minPieceSize;
  private final long maxPieceSize;
  private RowBatch rows;
  private long writtenSize;

  /** Whether the first group of {@link #rows} may have begun in an earlier piece. */
  private boolean isFirstGroupOpen = true;

  PieceWriter(PieceStore store, BlockEvaluator evaluator, int rangeIndex, long expectedRowCount) {
    PlanNode.Window node = evaluator.node();
    this.store = store;
    this.rangeIndex = rangeIndex;
    partitionComparator = new RowComparator(WindowOrder.resolvePartitionKeys(node));
    peerComparator = new RowComparator(WindowOrder.resolveSortKeys(node));
    accumulators = FrameAggregator.createAccumulators(node);
    maxPieceSize = 2L * evaluator.getBlockSize();
    minPieceSize =
        Math.max(evaluator.getBlockSize() / 8, expectedRowCount / (4 * PIECES_FOR_EACH_DOUBLING));
    rows = RowBatch.create(Columns.getRepresentations(node.input().getOutputs()));
  }

  @Override
  public void accept(RowBatch batch) {
    appendRows(batch, 0, batch.getRowCount());
  }

  /** Appends copies of {@code batch[start, end)}. */
  void appendRows(RowBatch batch, int start, int end) {
    while (start < end) {
      if (rows.getRowCount() > 0 && partitionComparator.compareRows(rows, 0, batch, start) != 0) {
        finish();
      }
      int partitionEnd = WindowOrder.findUpperBound(partitionComparator, batch, batch, start);
      int count = (int) Math.min(Math.min(end, partitionEnd) - start, minPieceSize);
      rows.appendRange(batch, start, count);
      start += count;
      long pieceSize = Math.max(minPieceSize, writtenSize / PIECES_FOR_EACH_DOUBLING);
      if (BlockEvaluator.measureSize(rows) >= Math.min(pieceSize, maxPieceSize)) {
        cutPieces(false);
      }
    }
  }

  @Override
  public void finish() {
    if (rows.getRowCount() > 0) {
      cutPieces(true);
    }
  }

  /** Writes all rows, or all but the last of several groups, which the next rows may extend. */
  private void cutPieces(boolean isEnd) {
    int rowCount = rows.getRowCount();
    int lastGroupStart = WindowOrder.findLowerBound(peerComparator, rows, rows, rowCount - 1);
    int firstGroupEnd =
        isFirstGroupOpen && lastGroupStart > 0
            ? WindowOrder.findUpperBound(peerComparator, rows, rows, 0)
            : 0;
    writtenSize += BlockEvaluator.measureSize(rows);
    writePiece(0, firstGroupEnd);
    writePiece(firstGroupEnd, lastGroupStart);
    isFirstGroupOpen = isEnd || lastGroupStart == 0;
    RowBatch remainder = RowBatch.create(rows.getRepresentations());
    if (isFirstGroupOpen) {
      writePiece(lastGroupStart, rowCount);
    } else {
      remainder.appendRange(rows, lastGroupStart, rowCount - lastGroupStart);
    }
    rows = remainder;
  }

  private void writePiece(int start, int end) {
    if (start == end) {
      return;
    }
    RowBatch piece = RowBatch.create(rows.getRepresentations());
    piece.appendRange(rows, start, end - start);
    int groupCount = 1;
    if (peerComparator.compareRows(rows, start, rows, end - 1) != 0) {
      for (int row = start + 1; row < end; row++) {
        groupCount += peerComparator.compareRows(rows, row - 1, rows, row) == 0 ? 0 : 1;
      }
    }
    List<@Nullable Object> stateValues = new ArrayList<>();
    for (FilteredAccumulator accumulator : accumulators) {
      RowBatch state = RowBatch.create(accumulator.getStateRepresentations());
      accumulator.growTo(1);
      accumulator.addRows(new int[end - start], piece, true);
      accumulator.writeStates(0, 1, state);
      accumulator.clear();
      stateValues.addAll(state.getRow(0));
    }
    store.addPiece(rangeIndex, piece, groupCount, stateValues);
  }
}
