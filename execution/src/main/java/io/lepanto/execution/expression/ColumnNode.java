package io.lepanto.execution.expression;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;

/** A column of the batch. */
final class ColumnNode extends Node {
  private final int columnIndex;
  private final ColumnVector selectedValues;

  ColumnNode(int columnIndex, Representation representation) {
    this.columnIndex = columnIndex;
    selectedValues = ColumnVector.create(representation);
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    ColumnVector column = frame.batch().getColumn(columnIndex);
    if (count == column.getSize()) {
      return column;
    }
    selectedValues.gather(column, rows, count);
    return selectedValues;
  }
}
