package io.lepanto.dataflow.window;

import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.exchange.RowRouter;
import java.util.function.IntUnaryOperator;

/** Routes each row by a function of the small integer in one of its columns. */
final class ColumnRouter extends RowRouter {
  private final int columnIndex;
  private final IntUnaryOperator destinations;

  ColumnRouter(int destinationCount, int columnIndex, IntUnaryOperator destinations) {
    super(destinationCount);
    this.columnIndex = columnIndex;
    this.destinations = destinations;
  }

  @Override
  protected void assignDestinations(RowBatch batch, int[] rowDestinations) {
    long[] values = ((LongVector) batch.getColumn(columnIndex)).getValues();
    for (int row = 0; row < batch.getRowCount(); row++) {
      rowDestinations[row] = destinations.applyAsInt((int) values[row]);
    }
  }
}
