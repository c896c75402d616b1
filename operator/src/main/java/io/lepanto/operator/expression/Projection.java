package io.lepanto.operator.expression;

import io.lepanto.common.vector.ColumnLoader;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import java.util.List;

/** Evaluates a list of expressions on batches, as {@link ExpressionEvaluator} does for one. */
public final class Projection implements ColumnLoader {
  private final List<ExpressionEvaluator> evaluators;
  private final RowBatch output;
  private RowBatch input;

  private Projection(List<ExpressionEvaluator> evaluators) {
    this.evaluators = evaluators;
    output = new RowBatch(new ColumnVector[evaluators.size()], 0);
    input = output;
  }

  /** Compiles {@code expressions} for batches whose columns are {@code layout}. */
  public static Projection compile(List<Expression> expressions, List<Column> layout) {
    return compile(expressions, new ExpressionCompiler(layout));
  }

  /** Like the other overload, but large string results fail with 53200 unless they get memory. */
  public static Projection compile(
      List<Expression> expressions, List<Column> layout, MemoryReservation reservation) {
    return compile(expressions, new ExpressionCompiler(layout, reservation));
  }

  private static Projection compile(List<Expression> expressions, ExpressionCompiler compiler) {
    return new Projection(
        expressions.stream()
            .map(expression -> ExpressionEvaluator.compile(expression, compiler))
            .toList());
  }

  /** Returns a read-only batch that is valid until the next call or until {@code batch} changes. */
  public RowBatch project(RowBatch batch, StatementContext context) {
    input = batch;
    output.deferColumns(this, batch.getRowCount());
    for (int index = 0; index < evaluators.size(); index++) {
      if (evaluators.get(index).getPassedColumn() < 0) {
        output.setColumn(index, evaluators.get(index).evaluate(batch, context));
      }
    }
    return output;
  }

  @Override
  public ColumnVector loadColumn(int columnIndex) {
    return input.getColumn(evaluators.get(columnIndex).getPassedColumn());
  }

  @Override
  public boolean tryGatherColumn(int columnIndex, int[] indexes, int count, ColumnVector target) {
    input.gatherColumn(evaluators.get(columnIndex).getPassedColumn(), indexes, count, target);
    return true;
  }
}
