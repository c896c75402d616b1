package io.lepanto.operator.expression;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.Arrays;
import java.util.List;

/** AND or OR. Each operand sees only the rows that the earlier ones have not decided. */
final class JunctionNode extends Node {
  private final Node[] operands;
  private final boolean isConjunction;
  private final LongVector result;
  private final RowSubset pending;
  private final RowSubset decided;
  private int[] unmatchedRows = new int[0];
  private int[] matchedRows = new int[0];

  /** For each row of the batch, 1 once an operand of OR has selected it, and otherwise 0. */
  private byte[] marks = new byte[0];

  JunctionNode(List<Node> operands, boolean isConjunction, BufferAllocator buffers) {
    this.operands = operands.toArray(Node[]::new);
    this.isConjunction = isConjunction;
    result = buffers.allocateLongVector();
    pending = buffers.allocateSubset();
    decided = buffers.allocateSubset();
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
      result.scatter(operand, pending.getPositions());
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
    if (operands.length == 0) {
      return super.selectRows(frame, rows, count, output);
    } else if (!isConjunction) {
      return selectUnion(frame, rows, count, output);
    }
    int selectedCount = operands[0].selectRows(frame, rows, count, output);
    for (int index = 1; index < operands.length && selectedCount > 0; index++) {
      WorkMeter.addWork(selectedCount);
      selectedCount = operands[index].selectRows(frame, output, selectedCount, output);
    }
    return selectedCount;
  }

  private int selectUnion(Frame frame, int[] rows, int count, int[] output) {
    int rowCount = frame.batch().getRowCount();
    if (marks.length < rowCount) {
      AllocationMeter.reserveBytes(this, (1L + 2 * Integer.BYTES) * (rowCount - marks.length));
      marks = new byte[rowCount];
      unmatchedRows = new int[rowCount];
      matchedRows = new int[rowCount];
    }
    Arrays.fill(marks, 0, rowCount, (byte) 0);
    int[] candidates = rows;
    int candidateCount = count;
    for (int index = 0; index < operands.length && candidateCount > 0; index++) {
      WorkMeter.addWork(candidateCount);
      int matchedCount = operands[index].selectRows(frame, candidates, candidateCount, matchedRows);
      for (int position = 0; position < matchedCount; position++) {
        marks[matchedRows[position]] = 1;
      }
      if (matchedCount > 0 && index < operands.length - 1) {
        candidateCount = selectByMark(candidates, candidateCount, 0, unmatchedRows);
        candidates = unmatchedRows;
      }
    }
    return selectByMark(rows, count, 1, output);
  }

  private int selectByMark(int[] rows, int count, int mark, int[] output) {
    int outputCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      output[outputCount] = row;
      outputCount += marks[row] ^ mark ^ 1;
    }
    return outputCount;
  }
}
