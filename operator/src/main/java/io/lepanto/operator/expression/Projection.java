package io.lepanto.operator.expression;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnLoader;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.common.vector.RowView;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Evaluates a list of expressions on batches, as {@link ExpressionEvaluator} does for one. */
public final class Projection implements ColumnLoader {
  private final List<ExpressionEvaluator> evaluators;
  private final RowBatch output;
  private final BufferAllocator buffers;
  private RowBatch input;

  private Projection(List<ExpressionEvaluator> evaluators, BufferAllocator buffers) {
    this.buffers = buffers;
    this.evaluators = evaluators;
    output = new RowBatch(new ColumnVector[evaluators.size()], 0);
    input = output;
  }

  /** Compiles {@code expressions} for batches whose columns are {@code layout}. */
  public static Projection compile(List<Expression> expressions, List<Column> layout) {
    return compileAlternatives(List.of(expressions), layout).getFirst();
  }

  /**
   * Compiles projections that share the vectors of equal constants. A result is valid only until
   * the next call to any of them.
   */
  public static List<Projection> compileAlternatives(
      List<List<Expression>> alternatives, List<Column> layout) {
    ExpressionCompiler compiler = new ExpressionCompiler(layout);
    Map<Expression, ExpressionEvaluator> constants = new HashMap<>();
    Function<Expression, ExpressionEvaluator> factory =
        expression -> ExpressionEvaluator.compile(expression, compiler);
    Function<Expression, ExpressionEvaluator> sharingFactory =
        expression ->
            expression instanceof Expression.Constant
                ? constants.computeIfAbsent(expression, factory)
                : factory.apply(expression);
    return alternatives.stream()
        .map(
            expressions ->
                new Projection(
                    expressions.stream().map(sharingFactory).toList(), compiler.getBuffers()))
        .toList();
  }

  /**
   * Returns a consumer that projects each batch into {@code downstream}, in parts if the results
   * are long. Nothing else may use this projection afterwards.
   */
  public Consumer<RowBatch> createSplittingConsumer(
      List<Representation> inputRepresentations,
      StatementContext context,
      Consumer<RowBatch> downstream) {
    BatchSplitter splitter = new BatchSplitter(buffers);
    RowView part = new RowView(inputRepresentations);
    return batch ->
        splitter.processParts(
            batch.getRowCount(),
            (rows, count) ->
                downstream.accept(
                    project(
                        count == batch.getRowCount() ? batch : part.selectRows(batch, rows, count),
                        context)));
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
