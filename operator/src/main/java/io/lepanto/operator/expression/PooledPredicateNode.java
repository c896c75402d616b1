package io.lepanto.operator.expression;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.StringPool;
import io.lepanto.operator.function.StatementContext;
import org.jspecify.annotations.Nullable;

/**
 * A predicate on one string column. While the column is pooled, it evaluates the predicate once for
 * each distinct string, and looks up the outcome for all later rows.
 */
final class PooledPredicateNode extends Node {
  /** A smaller batch does not pay for the table of outcomes. */
  private static final int MIN_ROW_COUNT = 256;

  private final Node predicate;
  private final int columnIndex;
  private final LongVector result = new LongVector();

  /** For each code of the pool, the predicate's value plus one, or zero if it is not known. */
  private byte[] outcomes = new byte[0];

  private int[] unknownPositions = new int[0];
  private int[] unknownRows = new int[0];
  private @Nullable StringPool cachedPool;
  private @Nullable StatementContext cachedContext;

  PooledPredicateNode(Node predicate, int columnIndex) {
    this.predicate = predicate;
    this.columnIndex = columnIndex;
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    BytesVector column = findPooledColumn(frame);
    if (column == null) {
      return predicate.evaluate(frame, rows, count);
    }
    result.reset(count);
    long[] values = result.getValues();
    int[] starts = column.getStarts();
    for (int index = 0; index < count; index++) {
      values[index] = outcomes[StringPool.getCode(starts[rows[index]])] - 1L;
    }
    if (ArrayKernels.findMinimum(values, count) < 0) {
      evaluateUnknown(frame, starts, rows, count);
    }
    return result;
  }

  @Override
  int selectRows(Frame frame, int[] rows, int count, int[] output) {
    return findPooledColumn(frame) == null
        ? predicate.selectRows(frame, rows, count, output)
        : super.selectRows(frame, rows, count, output);
  }

  /** Returns the column, and prepares the outcomes for it, if it is pooled and has no NULL. */
  @SuppressWarnings("ReferenceEquality") // Comparing contents would cost more than it saves.
  private @Nullable BytesVector findPooledColumn(Frame frame) {
    if (frame.batch().getRowCount() < MIN_ROW_COUNT && cachedPool == null) {
      return null;
    }
    BytesVector column = (BytesVector) frame.batch().getColumn(columnIndex);
    StringPool pool = column.getPool();
    if (pool == null || column.mayHaveNulls()) {
      return null;
    }
    if (pool != cachedPool || frame.context() != cachedContext) {
      AllocationMeter.reserveBytes(this, StringPool.CODE_LIMIT - outcomes.length);
      outcomes = new byte[StringPool.CODE_LIMIT];
      cachedPool = pool;
      cachedContext = frame.context();
    }
    return column;
  }

  private void evaluateUnknown(Frame frame, int[] starts, int[] rows, int count) {
    if (unknownRows.length < count) {
      AllocationMeter.reserveBytes(this, 2L * Integer.BYTES * (count - unknownRows.length));
      unknownRows = new int[count];
      unknownPositions = new int[count];
    }
    int unknownCount = 0;
    for (int index = 0; index < count; index++) {
      if (result.getValues()[index] < 0) {
        unknownRows[unknownCount] = rows[index];
        unknownPositions[unknownCount++] = index;
      }
    }
    LongVector evaluated = (LongVector) predicate.evaluate(frame, unknownRows, unknownCount);
    for (int index = 0; index < unknownCount; index++) {
      if (!evaluated.isNull(index)) {
        int code = StringPool.getCode(starts[unknownRows[index]]);
        outcomes[code] = (byte) (evaluated.getValues()[index] + 1);
      }
    }
    result.scatter(evaluated, unknownPositions);
  }
}
