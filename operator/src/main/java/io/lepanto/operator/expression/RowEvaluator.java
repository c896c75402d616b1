package io.lepanto.operator.expression;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.function.Casts;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one expression on single rows of scalars. A column, constant or parameter is passed on
 * without a copy, and anything else runs on vectors of one value. An instance belongs to one
 * thread.
 */
@FunctionalInterface
public interface RowEvaluator {
  /** Returns the scalar, or null for NULL, of the expression in {@code row}. */
  @Nullable Object evaluate(List<@Nullable Object> row, StatementContext context);

  /** Returns whether a boolean expression is true in {@code row}. */
  default boolean isTrue(List<@Nullable Object> row, StatementContext context) {
    return evaluate(row, context) instanceof Long value && value == 1;
  }

  /** Compiles {@code expression} for rows whose columns are {@code layout}. */
  static RowEvaluator compile(Expression expression, List<Column> layout) {
    Expression operation = Casts.removeIdentityCasts(expression);
    if (operation instanceof Expression.Constant constant) {
      return (_, _) -> constant.value();
    } else if (operation instanceof Expression.Parameter parameter) {
      return (_, context) -> context.getParameter(parameter.index());
    }
    ExpressionCompiler compiler = new ExpressionCompiler(layout);
    Node root = compiler.compile(expression);
    int[] usedColumns = compiler.getUsedColumns();
    if (root instanceof ScalarNode scalar) {
      return releaseLargeBuffers(compiler.getBuffers(), (_, context) -> scalar.getValue(context));
    } else if (root instanceof ColumnNode) {
      int columnIndex = usedColumns[0];
      return (row, _) -> row.get(columnIndex);
    }
    RowBatch batch = new RowBatch(new ColumnVector[layout.size()], 1);
    for (int index : usedColumns) {
      batch.setColumn(
          index,
          compiler.getBuffers().allocateVector(layout.get(index).type().getRepresentation()));
    }
    return releaseLargeBuffers(
        compiler.getBuffers(),
        (row, context) -> {
          for (int index : usedColumns) {
            if (row.get(index) instanceof ByteString bytes) {
              WorkMeter.addWork(bytes.getLength() / Long.BYTES);
            }
            batch.getColumn(index).fill(row.get(index), 1);
          }
          Frame frame = new Frame(batch, context);
          return root.evaluate(frame, frame.getAllRows(), 1).getValue(0);
        });
  }

  /** Thousands of evaluators stay in the caches of plans, so none may keep a large buffer. */
  private static RowEvaluator releaseLargeBuffers(BufferAllocator buffers, RowEvaluator evaluator) {
    Runnable[] releaseActions = buffers.listReleaseActions();
    if (releaseActions.length == 0) {
      return evaluator;
    }
    return (List<@Nullable Object> row, StatementContext context) -> {
      try {
        return evaluator.evaluate(row, context);
      } finally {
        for (Runnable action : releaseActions) {
          action.run();
        }
      }
    };
  }
}
