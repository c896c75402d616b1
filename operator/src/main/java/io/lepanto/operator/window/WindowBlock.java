package io.lepanto.operator.window;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Columns;
import io.lepanto.operator.sort.RowComparator;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.WindowCall;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorted rows with their partitions, peer groups and frames. The block computes results for a
 * consecutive range of its rows, the targets.
 *
 * <p>A block holds either whole partitions, or one large partition in which single rows summarize
 * pieces that are not in memory (see {@link Summaries}). So the index of a row in the block differs
 * from its position, which counts every row that a summary stands for.
 */
final class WindowBlock {
  private final PlanNode.Window node;
  private final List<SortColumn> ordering;
  private final RowBatch rows;
  private final int targetStart;
  private final int targetEnd;
  private final @Nullable Summaries summaries;

  /** For each row, its partition. */
  private final int[] partitions;

  /** For each partition its first row, and then the row count. */
  private final int[] partitionStarts;

  /** For each row, its group of peers: the rows of its partition that are tied with it. */
  private final int[] peerGroups;

  /** For each peer group its first row, and then the row count. */
  private final int[] peerGroupStarts;

  private final Numbering positions;
  private final Numbering groupNumbers;

  /**
   * The frame of target i, counted from the first target, is the rows from {@code starts[i]} up to
   * {@code ends[i]}, which is no less.
   */
  record Frames(int[] starts, int[] ends) {}

  /**
   * The rows of a block that each stand for a piece of the partition, and are its first row. A
   * piece is either a part of one peer group or a sequence of whole ones.
   *
   * @param rowIndexes the ascending indexes of these rows; the other arrays are parallel to it
   * @param states for each aggregate call, its state over each piece
   * @param missListener receives the index in {@code rowIndexes} of a piece inside which a frame
   *     ends or a value is read. The results are then meaningless.
   */
  record Summaries(
      int[] rowIndexes,
      int[] rowCounts,
      int[] groupCounts,
      Map<WindowCall, RowBatch> states,
      IntConsumer missListener) {}

  /** Creates a block of whole partitions, all of whose rows are targets. */
  WindowBlock(PlanNode.Window node, RowBatch rows) {
    this(node, rows, 0, rows.getRowCount(), null);
  }

  WindowBlock(
      PlanNode.Window node,
      RowBatch rows,
      int targetStart,
      int targetEnd,
      @Nullable Summaries summaries) {
    this.node = node;
    this.rows = rows;
    this.targetStart = targetStart;
    this.targetEnd = targetEnd;
    this.summaries = summaries;
    ordering = WindowOrder.resolvePeerKeys(node);
    int rowCount = rows.getRowCount();
    partitions = new int[rowCount];
    peerGroups = new int[rowCount];
    partitionStarts = new int[rowCount + 1];
    peerGroupStarts = new int[rowCount + 1];
    if (summaries == null) {
      WindowOrder.resolvePartitionKeys(node)
          .forEach(key -> markChanges(rows.getColumn(key.columnIndex()), partitions));
    }
    ordering.forEach(key -> markChanges(rows.getColumn(key.columnIndex()), peerGroups));
    for (int row = 1; row < rowCount; row++) {
      peerGroups[row] = peerGroups[row - 1] + (peerGroups[row] | partitions[row]);
      partitions[row] += partitions[row - 1];
    }
    for (int row = 0; row < rowCount; row++) {
      partitionStarts[partitions[row] + 1] = row + 1;
      peerGroupStarts[peerGroups[row] + 1] = row + 1;
    }
    if (summaries == null) {
      positions = Numbering.IDENTITY;
      groupNumbers = Numbering.IDENTITY;
    } else {
      int[] summaryGroups =
          Arrays.stream(summaries.rowIndexes()).map(row -> peerGroups[row]).toArray();
      positions = Numbering.createWeighted(rowCount, summaries.rowIndexes(), summaries.rowCounts());
      groupNumbers =
          Numbering.createWeighted(
              peerGroups[rowCount - 1] + 1, summaryGroups, summaries.groupCounts());
    }
  }

  /** Sets {@code flags[row]} to 1 where a value differs from the one before it. */
  private static void markChanges(ColumnVector column, int[] flags) {
    long[] values = column.getComparableLongs();
    if (values == null || column.mayHaveNulls()) {
      for (int row = 1; row < flags.length; row++) {
        flags[row] |= column.isNotDistinct(row - 1, column, row) ? 0 : 1;
      }
    } else {
      for (int row = 1; row < flags.length; row++) {
        flags[row] |= Long.signum(values[row] ^ values[row - 1]) & 1;
      }
    }
  }

  RowBatch getRows() {
    return rows;
  }

  int getTargetStart() {
    return targetStart;
  }

  int getTargetEnd() {
    return targetEnd;
  }

  @Nullable Summaries getSummaries() {
    return summaries;
  }

  ColumnVector getColumn(Column column) {
    return rows.getColumn(Columns.findIndex(node.input().getOutputs(), column));
  }

  int getPartitionStart(int row) {
    return partitionStarts[partitions[row]];
  }

  int getPartitionEnd(int row) {
    return partitionStarts[partitions[row] + 1];
  }

  /** Returns the number of rows that {@code [start, end)} stands for. */
  long countRows(int start, int end) {
    return positions.getNumber(end) - positions.getNumber(start);
  }

  long getPartitionSize(int row) {
    return countRows(getPartitionStart(row), getPartitionEnd(row));
  }

  /** Returns the number of peer groups before that of {@code row} in its partition. */
  long countPrecedingGroups(int row) {
    return groupNumbers.getNumber(peerGroups[row])
        - groupNumbers.getNumber(peerGroups[getPartitionStart(row)]);
  }

  int getPeerStart(int row) {
    return peerGroupStarts[peerGroups[row]];
  }

  int getPeerEnd(int row) {
    return peerGroupStarts[peerGroups[row] + 1];
  }

  /** Returns the row that is {@code distance} positions after {@code row}, or the block's end. */
  int moveByRows(int row, long distance) {
    long position = positions.getNumber(row) + distance;
    int result = positions.findIndex(position, row + distance);
    if (positions.getNumber(result) != position) {
      reportMiss(result);
    }
    return result;
  }

  Frames computeFrames(WindowCall.Frame frame) {
    int[] starts = computeBounds(frame.unit(), frame.start(), 0);
    int[] ends = computeBounds(frame.unit(), frame.end(), 1);
    for (int target = 0; target < ends.length; target++) {
      ends[target] = Math.max(starts[target], ends[target]);
    }
    return new Frames(starts, ends);
  }

  /** The {@code endShift} is 0 for the first row at a bound, and 1 for the first row after it. */
  private int[] computeBounds(WindowCall.FrameUnit unit, WindowCall.Bound bound, int endShift) {
    ColumnVector operand = bound.operand() == null ? null : getColumn(bound.operand());
    int[] bounds = new int[targetEnd - targetStart];
    for (int target = 0; target < bounds.length; target++) {
      int row = targetStart + target;
      if (bound.kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING) {
        bounds[target] = getPartitionStart(row);
      } else if (bound.kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING) {
        bounds[target] = getPartitionEnd(row);
      } else if (unit == WindowCall.FrameUnit.RANGE && operand != null) {
        bounds[target] = searchSortKey(operand, bound.kind(), row, endShift);
      } else {
        long offset = operand == null ? 0 : readOffset(operand, row, endShift);
        boolean isPreceding = bound.kind() == WindowCall.BoundKind.PRECEDING;
        bounds[target] = moveInPartition(unit, row, (isPreceding ? -offset : offset) + endShift);
      }
    }
    return bounds;
  }

  /** Moves by rows for ROWS and otherwise by peer groups, to a first row or the partition's end. */
  private int moveInPartition(WindowCall.FrameUnit unit, int row, long distance) {
    int start = getPartitionStart(row);
    int end = getPartitionEnd(row);
    if (unit == WindowCall.FrameUnit.ROWS) {
      return moveByRows(row, Math.clamp(distance, -countRows(start, row), countRows(row, end)));
    }
    long number =
        Math.clamp(
            groupNumbers.getNumber(peerGroups[row]) + distance,
            groupNumbers.getNumber(peerGroups[start]),
            groupNumbers.getNumber(peerGroups[end - 1] + 1));
    int group = groupNumbers.findIndex(number, peerGroups[row] + distance);
    if (groupNumbers.getNumber(group) != number) {
      reportMiss(peerGroupStarts[group]);
    }
    return peerGroupStarts[group];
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
    return Math.min(offset, Long.MAX_VALUE / 4);
  }

  /** The shifted key of a NULL is NULL, so its bounds are those of its peers. */
  private int searchSortKey(
      ColumnVector shiftedKeys, WindowCall.BoundKind kind, int row, int endShift) {
    SortColumn key = ordering.getFirst();
    ColumnVector sortKeys = rows.getColumn(key.columnIndex());
    int start = getPartitionStart(row);
    int low = start;
    int high = getPartitionEnd(row);
    boolean hasOverflowed = shiftedKeys.isNull(row) && !sortKeys.isNull(row);
    while (low < high) {
      int middle = (low + high) >>> 1;
      boolean isBeforeBound;
      if (hasOverflowed) {
        isBeforeBound =
            sortKeys.isNull(middle) ? key.nullsFirst() : kind == WindowCall.BoundKind.FOLLOWING;
      } else {
        isBeforeBound =
            RowComparator.compareValues(key, sortKeys, middle, shiftedKeys, row) < endShift;
      }
      if (isBeforeBound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (low > start) {
      // If the preceding row summarizes several keys, the bound may be among them.
      int group = peerGroups[low - 1];
      if (groupNumbers.getNumber(group + 1) - groupNumbers.getNumber(group) > 1) {
        reportMiss(low - 1);
      }
    }
    return low;
  }

  private void reportMiss(int row) {
    Summaries present = Objects.requireNonNull(summaries);
    present.missListener().accept(Arrays.binarySearch(present.rowIndexes(), row));
  }
}
