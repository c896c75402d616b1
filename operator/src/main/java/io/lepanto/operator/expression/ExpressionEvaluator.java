package io.lepanto.operator.expression;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one expression on batches. An instance belongs to one thread and may serve any number
 * of statements.
 *
 * <p>No error arises from a row in which an operand is NULL, or from a row that a CASE, COALESCE,
 * AND or OR does not pass on to the failing operand.
 */
public final class ExpressionEvaluator {
  private final Node root;
  private final ColumnVector emptyResult;

  private ExpressionEvaluator(Node root, Representation representation) {
    this.root = root;
    emptyResult = ColumnVector.create(representation);
  }

  /** Compiles {@code expression} for batches whose columns are {@code layout}. */
  public static ExpressionEvaluator compile(Expression expression, List<Column> layout) {
    return compile(expression, new ExpressionCompiler(layout));
  }

  static ExpressionEvaluator compile(Expression expression, ExpressionCompiler compiler) {
    return new ExpressionEvaluator(
        compiler.compile(expression), expression.type().getRepresentation());
  }

  /** Returns the scalar, or null for NULL, of an expression that has no column reference. */
  public static @Nullable Object evaluateConstant(Expression expression, StatementContext context) {
    return RowEvaluator.compile(expression, List.of()).evaluate(List.of(), context);
  }

  /**
   * Returns one value for each row. The vector is read-only, may be one of {@code batch}, and is
   * valid until the next call or until {@code batch} changes.
   */
  public ColumnVector evaluate(RowBatch batch, StatementContext context) {
    Frame frame = new Frame(batch, context);
    int rowCount = batch.getRowCount();
    return rowCount == 0 ? emptyResult : root.evaluate(frame, frame.getAllRows(), rowCount);
  }

  /** Returns the index of the column that the expression only passes on, or -1. */
  int getPassedColumn() {
    return root instanceof ColumnNode column ? column.getColumnIndex() : -1;
  }
}
