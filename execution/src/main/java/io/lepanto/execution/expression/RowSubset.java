package io.lepanto.execution.expression;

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
    for (int position = 0; position < rowCount; position++) {
      rows[position] = allRows[position];
      positions[position] = position;
    }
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
    return node.evaluate(frame, rows, count);
  }

  /** Moves the rows whose boolean in {@code condition} is {@code value} to {@code removed}. */
  void removeEqual(LongVector condition, long value, RowSubset removed) {
    long[] values = condition.getValues();
    boolean[] nulls = condition.getNulls();
    removed.reset(count);
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      int removedCount = index - keptCount;
      removed.rows[removedCount] = rows[index];
      removed.positions[removedCount] = positions[index];
      rows[keptCount] = rows[index];
      positions[keptCount] = positions[index];
      keptCount += (int) ((values[index] ^ value) & 1) | (nulls[index] ? 1 : 0);
    }
    removed.count = count - keptCount;
    count = keptCount;
  }

  /** Keeps only the rows that are NULL in {@code vector}. */
  void retainNulls(ColumnVector vector) {
    boolean[] nulls = vector.getNulls();
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      rows[keptCount] = rows[index];
      positions[keptCount] = positions[index];
      keptCount += nulls[index] ? 1 : 0;
    }
    count = keptCount;
  }

  private void reset(int capacity) {
    if (rows.length < capacity) {
      rows = new int[capacity];
      positions = new int[capacity];
    }
    count = 0;
  }
}
