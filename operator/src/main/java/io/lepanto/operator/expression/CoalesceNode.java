package io.lepanto.operator.expression;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import java.util.List;

/** COALESCE. Each operand sees only the rows in which all earlier ones are NULL. */
final class CoalesceNode extends Node {
  private final List<Node> operands;
  private final ColumnVector result;
  private final RowSubset pending;

  CoalesceNode(List<Node> operands, Representation representation, BufferAllocator buffers) {
    this.operands = operands;
    result = buffers.allocateVector(representation);
    pending = buffers.allocateSubset();
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    ColumnVector first = operands.getFirst().evaluate(frame, rows, count);
    if (!first.mayHaveNulls()) {
      return first;
    }
    result.clear();
    result.appendRange(first, 0, count);
    pending.setRows(rows, count);
    pending.retainNulls(first);
    for (int index = 1; index < operands.size() && !pending.isEmpty(); index++) {
      ColumnVector values = pending.evaluate(operands.get(index), frame);
      result.scatter(values, pending.getPositions());
      pending.retainNulls(values);
    }
    return result;
  }
}
