package io.lepanto.operator.sort;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.OperatorContext;
import java.util.List;

/** Merges sorted runs. Tied rows keep the order of their runs. */
public final class SortedMerge {
  private static final long MAX_OUTPUT_BYTES = 1 << 20;

  private final RowComparator comparator;

  /** A binary min-heap in {@code heap[0, heapSize)}. */
  private final Cursor[] heap;

  private int heapSize;

  /** A sequence of batches whose rows are in order. */
  @FunctionalInterface
  public interface Run {
    /** Replaces the rows of {@code target} with the next batch, or returns false at the end. */
    boolean readBatch(RowBatch target);
  }

  private SortedMerge(
      List<Representation> representations, List<SortColumn> ordering, List<Run> runs) {
    comparator = new RowComparator(ordering);
    heap = new Cursor[runs.size()];
    for (Run run : runs) {
      Cursor cursor = new Cursor(run, heapSize, RowBatch.create(representations));
      if (cursor.advanceRow()) {
        heap[heapSize++] = cursor;
      }
    }
    for (int index = heapSize / 2 - 1; index >= 0; index--) {
      siftDown(index);
    }
  }

  /** Emits the rows in order until {@code consumer} is satisfied, and finishes it. */
  public static void mergeRuns(
      OperatorContext context,
      List<Representation> representations,
      List<SortColumn> ordering,
      List<Run> runs,
      BatchConsumer consumer) {
    SortedMerge merge = new SortedMerge(representations, ordering, runs);
    RowBatch output = RowBatch.create(representations);
    while (merge.heapSize > 0 && !consumer.isSatisfied()) {
      context.checkpoint();
      output.clear();
      merge.fillBatch(output);
      consumer.accept(output);
    }
    consumer.finish();
  }

  private void fillBatch(RowBatch output) {
    int rowCount = 0;
    long sizeInBytes = 0;
    for (;
        heapSize > 0 && rowCount < RowBatch.TARGET_ROW_COUNT && sizeInBytes < MAX_OUTPUT_BYTES;
        rowCount++) {
      Cursor first = heap[0];
      sizeInBytes += first.meanRowBytes;
      for (int column = 0; column < output.getColumnCount(); column++) {
        output.getColumn(column).appendFrom(first.batch.getColumn(column), first.row);
      }
      if (!first.advanceRow()) {
        heap[0] = heap[--heapSize];
      }
      siftDown(0);
    }
    output.setRowCount(rowCount);
  }

  private void siftDown(int index) {
    Cursor cursor = heap[index];
    for (int child = 2 * index + 1; child < heapSize; child = 2 * index + 1) {
      if (child + 1 < heapSize && isBefore(heap[child + 1], heap[child])) {
        child++;
      }
      if (isBefore(cursor, heap[child])) {
        break;
      }
      heap[index] = heap[child];
      index = child;
    }
    heap[index] = cursor;
  }

  private boolean isBefore(Cursor left, Cursor right) {
    int order = comparator.compareRows(left.batch, left.row, right.batch, right.row);
    return order < 0 || (order == 0 && left.runIndex < right.runIndex);
  }

  private static final class Cursor {
    private final Run run;
    private final int runIndex;
    private final RowBatch batch;
    private int row;
    private long meanRowBytes;

    Cursor(Run run, int runIndex, RowBatch emptyBatch) {
      this.run = run;
      this.runIndex = runIndex;
      this.batch = emptyBatch;
    }

    /** Returns false at the end of the run. */
    boolean advanceRow() {
      for (row++; row >= batch.getRowCount(); row = 0) {
        if (!run.readBatch(batch)) {
          return false;
        }
        meanRowBytes = batch.getSizeInBytes() / Math.max(1, batch.getRowCount());
      }
      return true;
    }
  }
}
