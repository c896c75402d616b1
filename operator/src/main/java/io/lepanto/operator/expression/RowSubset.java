package io.lepanto.operator.expression;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.simd.Selections;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;

/** Some of the rows that a node evaluates, each with its position in the node's result. */
final class RowSubset {
  private int[] rows = new int[0];
  private int[] positions = new int[0];
  private int count;

  /** Replaces the content with all of {@code allRows[0, rowCount)}. */
  void setRows(int[] allRows, int rowCount) {
    reset(rowCount);
    System.arraycopy(allRows, 0, rows, 0, rowCount);
    System.arraycopy(Frame.getIdentity(rowCount), 0, positions, 0, rowCount);
    count = rowCount;
  }

  boolean isEmpty() {
    return count == 0;
  }

  int[] getPositions() {
    return positions;
  }

  /** Evaluates {@code node} on this subset, which is not empty. */
  ColumnVector evaluate(Node node, Frame frame) {
    WorkMeter.addWork(count);
    return node.evaluate(frame, rows, count);
  }

  /** Moves the rows whose boolean in {@code condition} is {@code value} to {@code removed}. */
  void removeEqual(LongVector condition, long value, RowSubset removed) {
    long[] values = condition.getValues();
    boolean[] nulls = condition.getNulls();
    removed.reset(count);
    removed.count = Selections.selectRange(values, nulls, count, value, value, rows, removed.rows);
    if (removed.count == 0) {
      return;
    }
    Selections.selectRange(values, nulls, count, value, value, positions, removed.positions);
    if (condition.mayHaveNulls()) {
      int keptCount = 0;
      for (int index = 0; index < count; index++) {
        rows[keptCount] = rows[index];
        positions[keptCount] = positions[index];
        keptCount += (int) ((values[index] ^ value) & 1) | (nulls[index] ? 1 : 0);
      }
    } else {
      Selections.selectRange(values, nulls, count, value + 1, value - 1, rows, rows);
      Selections.selectRange(values, nulls, count, value + 1, value - 1, positions, positions);
    }
    count -= removed.count;
  }

  /** Keeps only the rows that are NULL in {@code vector}. */
  void retainNulls(ColumnVector vector) {
    Selections.selectFlags(vector.getNulls(), count, true, rows, rows);
    count = Selections.selectFlags(vector.getNulls(), count, true, positions, positions);
  }

  private void reset(int capacity) {
    if (rows.length < capacity) {
      AllocationMeter.reserveBytes(this, 2L * Integer.BYTES * (capacity - rows.length));
      rows = new int[capacity];
      positions = new int[capacity];
    }
    count = 0;
  }
}
