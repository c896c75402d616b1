package io.lepanto.operator.expression;

import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.List;

/** CASE. Each condition and result sees only the rows that reach it. */
final class CaseNode extends Node {
  /** Each condition followed by its result, and then the ELSE result. */
  private final List<Node> operands;

  private final ColumnVector result;
  private final RowSubset pending;
  private final RowSubset matched;

  CaseNode(List<Node> operands, Representation representation, BufferAllocator buffers) {
    this.operands = operands;
    result = buffers.allocateVector(representation);
    pending = buffers.allocateSubset();
    matched = buffers.allocateSubset();
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    if (result instanceof BytesVector) {
      // It is then pooled, and stays so if all branches are.
      result.fill(ByteString.EMPTY, count);
    } else {
      result.reset(count);
    }
    pending.setRows(rows, count);
    for (int index = 0; index < operands.size() - 1 && !pending.isEmpty(); index += 2) {
      pending.removeEqual((LongVector) pending.evaluate(operands.get(index), frame), 1, matched);
      evaluateBranch(operands.get(index + 1), frame, matched);
    }
    evaluateBranch(operands.getLast(), frame, pending);
    return result;
  }

  private void evaluateBranch(Node branch, Frame frame, RowSubset subset) {
    if (!subset.isEmpty()) {
      result.scatter(subset.evaluate(branch, frame), subset.getPositions());
    }
  }
}
