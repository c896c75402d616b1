package io.lepanto.operator.table;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.OperatorContext;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Repeats each row of one driver for each value of a set-returning function of that row. */
final class RowExpander extends ForwardingConsumer {
  private final OperatorContext context;
  private final TableFunctions.ArgumentEvaluator evaluator;
  private final Function<List<@Nullable Object>, ValueGenerator> generators;
  private final ColumnVector values;
  private final int[] inputRows = new int[RowBatch.TARGET_ROW_COUNT];
  private @Nullable RowBatch repeatedRows;

  RowExpander(
      OperatorContext context,
      TableFunctions.ArgumentEvaluator evaluator,
      Function<List<@Nullable Object>, ValueGenerator> generators,
      Representation representation,
      BatchConsumer downstream) {
    super(downstream);
    this.context = context;
    this.evaluator = evaluator;
    this.generators = generators;
    values = ColumnVector.create(representation);
  }

  @Override
  public void accept(RowBatch batch) {
    IntFunction<List<@Nullable Object>> arguments = evaluator.evaluateArguments(batch);
    for (int row = 0; row < batch.getRowCount() && !isSatisfied(); row++) {
      ValueGenerator generator = generators.apply(arguments.apply(row));
      boolean isFull;
      do {
        int start = values.getSize();
        generator.appendValues(values, inputRows.length - start);
        Arrays.fill(inputRows, start, values.getSize(), row);
        isFull = values.getSize() == inputRows.length;
        if (isFull) {
          emitRows(batch);
        }
      } while (isFull && !isSatisfied());
    }
    emitRows(batch);
  }

  private void emitRows(RowBatch batch) {
    if (repeatedRows == null) {
      repeatedRows = RowBatch.create(batch.getRepresentations());
    }
    context.checkpoint();
    repeatedRows.gather(batch, inputRows, values.getSize());
    downstream.accept(Batches.appendColumns(repeatedRows, List.of(values)));
    values.clear();
  }
}
