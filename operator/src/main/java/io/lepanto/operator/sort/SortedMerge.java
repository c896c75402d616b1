package io.lepanto.operator.sort;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.OperatorContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges sorted runs. Tied rows keep the order of their runs.
 *
 * <p>Each round looks at a window of every run, and takes all rows up to the earliest end of a
 * window. Copying those as ranges and sorting them costs less than a heap operation for each row.
 */
public final class SortedMerge {
  private static final long MAX_OUTPUT_BYTES = 1 << 20;

  private final List<SortColumn> ordering;
  private final RowComparator comparator;
  private final List<Cursor> cursors = new ArrayList<>();
  private final RowBatch roundRows;

  /** A sequence of batches whose rows are in order. */
  @FunctionalInterface
  public interface Run {
    /** Replaces the rows of {@code target} with the next batch, or returns false at the end. */
    boolean readBatch(RowBatch target);
  }

  private SortedMerge(
      List<Representation> representations, List<SortColumn> ordering, List<Run> runs) {
    comparator = new RowComparator(ordering);
    this.ordering = ordering;
    roundRows = RowBatch.create(representations);
    runs.forEach(run -> cursors.add(new Cursor(run, RowBatch.create(representations))));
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
    while (!consumer.isSatisfied() && merge.loadRuns()) {
      context.checkpoint();
      merge.appendRound(output);
      if (2 * output.getRowCount() >= RowBatch.TARGET_ROW_COUNT
          || 2 * output.getSizeInBytes() >= MAX_OUTPUT_BYTES) {
        consumer.accept(output);
        output.clear();
      }
    }
    if (output.getRowCount() > 0) {
      consumer.accept(output);
    }
    consumer.finish();
  }

  /** Gives every run a current row or drops it; returns whether any is left. */
  private boolean loadRuns() {
    cursors.removeIf(cursor -> !cursor.loadRow());
    return !cursors.isEmpty();
  }

  private void appendRound(RowBatch output) {
    int windowRowCount =
        Math.max(1, (RowBatch.TARGET_ROW_COUNT - output.getRowCount()) / cursors.size());
    int boundIndex = 0;
    for (int index = 0; index < cursors.size(); index++) {
      Cursor cursor = cursors.get(index);
      int rowCount =
          Math.clamp(
              MAX_OUTPUT_BYTES / 2 / cursors.size() / (cursor.meanRowBytes + 1), 1, windowRowCount);
      cursor.lastRow = Math.min(cursor.row + rowCount, cursor.batch.getRowCount()) - 1;
      if (compareWithBound(cursor, cursor.lastRow, cursors.get(boundIndex)) < 0) {
        boundIndex = index;
      }
    }
    roundRows.clear();
    for (int index = 0; index < cursors.size(); index++) {
      Cursor cursor = cursors.get(index);
      int end = findEnd(cursor, cursors.get(boundIndex), index <= boundIndex);
      if (end > cursor.row) {
        roundRows.appendRange(cursor.batch, cursor.row, end - cursor.row);
        cursor.row = end;
      }
    }
    int[] sortedRows = BatchSorter.sortRows(roundRows, ordering, () -> {});
    output.appendSelected(roundRows, sortedRows, 0, sortedRows.length);
  }

  /** Returns the end of the rows in a window that precede the last row of {@code bound}'s. */
  private int findEnd(Cursor cursor, Cursor bound, boolean includesTies) {
    int low = cursor.row;
    int high = cursor.lastRow + 1;
    // The first row comes first, because runs often do not overlap.
    for (int row = low; low < high; row = (low + high) >>> 1) {
      if (compareWithBound(cursor, row, bound) < (includesTies ? 1 : 0)) {
        low = row + 1;
      } else {
        high = row;
      }
    }
    return low;
  }

  private int compareWithBound(Cursor cursor, int row, Cursor bound) {
    return comparator.compareRows(cursor.batch, row, bound.batch, bound.lastRow);
  }

  private static final class Cursor {
    private final Run run;

    private final RowBatch batch;
    private int row;

    /** The last row of the current window. */
    private int lastRow;

    private long meanRowBytes;

    Cursor(Run run, RowBatch emptyBatch) {
      this.run = run;

      this.batch = emptyBatch;
    }

    /** Returns false at the end of the run. */
    boolean loadRow() {
      for (; row >= batch.getRowCount(); row = 0) {
        if (!run.readBatch(batch)) {
          return false;
        }
        meanRowBytes = batch.getSizeInBytes() / Math.max(1, batch.getRowCount());
      }
      return true;
    }
  }
}
