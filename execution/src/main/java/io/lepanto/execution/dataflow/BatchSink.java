package io.lepanto.execution.dataflow;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.operator.BatchConsumer;
import java.util.function.Consumer;

/** The end of a pipeline that has nothing to do when its rows end. */
record BatchSink(Consumer<RowBatch> action) implements BatchConsumer {
  @Override
  public void accept(RowBatch batch) {
    action.accept(batch);
  }

  @Override
  public void finish() {}
}
