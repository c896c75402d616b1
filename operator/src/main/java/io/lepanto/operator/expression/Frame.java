package io.lepanto.operator.expression;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.function.StatementContext;
import java.util.stream.IntStream;

/** The input of one evaluation: a batch, and the statement's context. */
record Frame(RowBatch batch, StatementContext context) {
  private static final RowBatch SINGLE_ROW = new RowBatch(new ColumnVector[0], 1);
  private static final int[] ROW_INDEXES =
      IntStream.range(0, 4 * RowBatch.TARGET_ROW_COUNT).toArray();

  /** Returns a frame of one row without columns. */
  static Frame createSingleRow(StatementContext context) {
    return new Frame(SINGLE_ROW, context);
  }

  /** Returns a read-only selection that starts with every row of the batch. */
  int[] getAllRows() {
    return getIdentity(batch.getRowCount());
  }

  /** Returns a read-only array that starts with the indexes 0 to {@code count - 1}. */
  static int[] getIdentity(int count) {
    return count <= ROW_INDEXES.length ? ROW_INDEXES : IntStream.range(0, count).toArray();
  }
}
