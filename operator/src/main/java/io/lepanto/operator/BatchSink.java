package io.lepanto.operator;

import io.lepanto.common.vector.RowBatch;
import java.util.function.Consumer;

/** The end of a pipeline that has nothing to do when its rows end. */
public record BatchSink(Consumer<RowBatch> action) implements BatchConsumer {
  @Override
  public void accept(RowBatch batch) {
    action.accept(batch);
  }

  @Override
  public void finish() {}
}
