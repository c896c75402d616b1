package io.lepanto.operator.expression;

import io.lepanto.common.vector.ColumnVector;

/** A column of the batch. */
final class ColumnNode extends Node {
  private final int columnIndex;
  private final ColumnVector selectedValues;

  ColumnNode(int columnIndex, ColumnVector selectedValues) {
    this.columnIndex = columnIndex;
    this.selectedValues = selectedValues;
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    if (count == frame.batch().getRowCount()) {
      return frame.batch().getColumn(columnIndex);
    }
    frame.batch().gatherColumn(columnIndex, rows, count, selectedValues);
    return selectedValues;
  }

  int getColumnIndex() {
    return columnIndex;
  }
}
