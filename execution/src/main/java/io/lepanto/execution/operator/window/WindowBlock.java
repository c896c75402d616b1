package io.lepanto.execution.operator.window;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.operator.Columns;
import io.lepanto.execution.operator.sort.RowComparator;
import io.lepanto.execution.operator.sort.SortColumn;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.WindowCall;
import java.util.Arrays;
import java.util.List;

/** The sorted rows of one or more whole window partitions, with their peer groups and frames. */
final class WindowBlock {
  private final PlanNode.Window node;
  private final List<SortColumn> ordering;
  private final RowBatch rows;

  /** For each row, its partition. */
  private final int[] partitions;

  /** For each partition its first row, and then the row count. */
  private final int[] partitionStarts;

  /** For each row, its group of peers: the rows of its partition that are tied with it. */
  private final int[] peerGroups;

  /** For each peer group its first row, and then the row count. */
  private final int[] peerGroupStarts;

  /**
   * The frame of row i is the rows from {@code starts[i]} up to {@code ends[i]}, which is no less.
   */
  record Frames(int[] starts, int[] ends) {}

  WindowBlock(PlanNode.Window node, RowComparator partitionComparator, RowBatch rows) {
    this.node = node;
    this.rows = rows;
    ordering = SortColumn.resolve(node.input().getOutputs(), node.orderBy());
    int rowCount = rows.getRowCount();
    partitions = new int[rowCount];
    peerGroups = new int[rowCount];
    partitionStarts = new int[rowCount + 1];
    peerGroupStarts = new int[rowCount + 1];
    RowComparator peerComparator = new RowComparator(ordering);
    for (int row = 1; row < rowCount; row++) {
      boolean startsPartition = partitionComparator.compareRows(rows, row - 1, rows, row) != 0;
      boolean startsGroup =
          startsPartition || peerComparator.compareRows(rows, row - 1, rows, row) != 0;
      partitions[row] = partitions[row - 1] + (startsPartition ? 1 : 0);
      peerGroups[row] = peerGroups[row - 1] + (startsGroup ? 1 : 0);
    }
    for (int row = 0; row < rowCount; row++) {
      partitionStarts[partitions[row] + 1] = row + 1;
      peerGroupStarts[peerGroups[row] + 1] = row + 1;
    }
  }

  RowBatch getRows() {
    return rows;
  }

  int findColumnIndex(Column column) {
    return Columns.findIndex(node.input().getOutputs(), column);
  }

  ColumnVector getColumn(Column column) {
    return rows.getColumn(findColumnIndex(column));
  }

  int getPartitionStart(int row) {
    return partitionStarts[partitions[row]];
  }

  int getPartitionEnd(int row) {
    return partitionStarts[partitions[row] + 1];
  }

  int getPartitionSize(int row) {
    return getPartitionEnd(row) - getPartitionStart(row);
  }

  /** Returns the number of peer groups before that of {@code row} in its partition. */
  int countPrecedingGroups(int row) {
    return peerGroups[row] - peerGroups[getPartitionStart(row)];
  }

  int getPeerStart(int row) {
    return peerGroupStarts[peerGroups[row]];
  }

  int getPeerEnd(int row) {
    return peerGroupStarts[peerGroups[row] + 1];
  }

  Frames computeFrames(WindowCall.Frame frame) {
    int[] starts = computeBounds(frame.unit(), frame.start(), 0);
    int[] ends = computeBounds(frame.unit(), frame.end(), 1);
    Arrays.setAll(ends, row -> Math.max(starts[row], ends[row]));
    return new Frames(starts, ends);
  }

  /** The {@code endShift} is 0 for the first row at a bound, and 1 for the first row after it. */
  private int[] computeBounds(WindowCall.FrameUnit unit, WindowCall.Bound bound, int endShift) {
    ColumnVector operand = bound.operand() == null ? null : getColumn(bound.operand());
    int[] bounds = new int[rows.getRowCount()];
    for (int row = 0; row < bounds.length; row++) {
      if (bound.kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING) {
        bounds[row] = getPartitionStart(row);
      } else if (bound.kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING) {
        bounds[row] = getPartitionEnd(row);
      } else if (unit == WindowCall.FrameUnit.RANGE && operand != null) {
        bounds[row] = searchSortKey(operand, row, endShift);
      } else {
        long offset = operand == null ? 0 : readOffset(operand, row, endShift);
        boolean isPreceding = bound.kind() == WindowCall.BoundKind.PRECEDING;
        bounds[row] = moveInPartition(unit, row, (isPreceding ? -offset : offset) + endShift);
      }
    }
    return bounds;
  }

  /** Moves by rows for ROWS and otherwise by peer groups, to a first row or the partition's end. */
  private int moveInPartition(WindowCall.FrameUnit unit, int row, long distance) {
    if (unit == WindowCall.FrameUnit.ROWS) {
      return Math.clamp(row + distance, getPartitionStart(row), getPartitionEnd(row));
    }
    int firstGroup = peerGroups[getPartitionStart(row)];
    int endGroup = peerGroups[getPartitionEnd(row) - 1] + 1;
    return peerGroupStarts[Math.clamp(peerGroups[row] + distance, firstGroup, endGroup)];
  }

  private static long readOffset(ColumnVector operand, int row, int endShift) {
    long offset = ((LongVector) operand).getValues()[row];
    if (operand.isNull(row) || offset < 0) {
      String subject = endShift == 0 ? "frame starting offset" : "frame ending offset";
      throw operand.isNull(row)
          ? new DatabaseException(SqlState.NULL_VALUE_NOT_ALLOWED, subject + " must not be null")
          : new DatabaseException(
              SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, subject + " must not be negative");
    }
    return Math.min(offset, Integer.MAX_VALUE);
  }

  /** The shifted key of a NULL is NULL, so its bounds are those of its peers. */
  private int searchSortKey(ColumnVector shiftedKeys, int row, int endShift) {
    SortColumn key = ordering.getFirst();
    ColumnVector sortKeys = rows.getColumn(key.columnIndex());
    int low = getPartitionStart(row);
    int high = getPartitionEnd(row);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (RowComparator.compareValues(key, sortKeys, middle, shiftedKeys, row) < endShift) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
