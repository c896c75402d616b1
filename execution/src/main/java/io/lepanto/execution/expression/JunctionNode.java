package io.lepanto.execution.expression;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.Arrays;
import java.util.List;

/** AND or OR. Each operand sees only the rows that the earlier ones have not decided. */
final class JunctionNode extends Node {
  private final Node[] operands;
  private final boolean isConjunction;
  private final LongVector result = new LongVector();
  private final RowSubset pending = new RowSubset();
  private final RowSubset decided = new RowSubset();

  JunctionNode(List<Node> operands, boolean isConjunction) {
    this.operands = operands.toArray(Node[]::new);
    this.isConjunction = isConjunction;
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    long decisiveValue = isConjunction ? 0 : 1;
    result.reset(count);
    Arrays.fill(result.getValues(), 0, count, 1 - decisiveValue);
    pending.setRows(rows, count);
    for (int index = 0; index < operands.length && !pending.isEmpty(); index++) {
      LongVector operand = (LongVector) pending.evaluate(operands[index], frame);
      mergeOperand(operand, decisiveValue);
      pending.removeEqual(operand, decisiveValue, decided);
    }
    return result;
  }

  private void mergeOperand(LongVector operand, long decisiveValue) {
    if (!operand.mayHaveNulls() && !result.mayHaveNulls()) {
      scatter(operand, pending.getPositions(), result);
      return;
    }
    int[] positions = pending.getPositions();
    for (int index = 0; index < operand.getSize(); index++) {
      if (operand.isNull(index) || operand.getValues()[index] == decisiveValue) {
        result.copyValue(positions[index], operand, index);
      }
    }
  }

  @Override
  int selectRows(Frame frame, int[] rows, int count, int[] output) {
    if (!isConjunction || operands.length == 0) {
      return super.selectRows(frame, rows, count, output);
    }
    int selectedCount = operands[0].selectRows(frame, rows, count, output);
    for (int index = 1; index < operands.length && selectedCount > 0; index++) {
      selectedCount = operands[index].selectRows(frame, output, selectedCount, output);
    }
    return selectedCount;
  }
}
