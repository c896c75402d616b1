package io.lepanto.dataflow.join;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;

/** A consumer that needs no rows. */
enum DiscardingConsumer implements BatchConsumer {
  INSTANCE;

  @Override
  public void accept(RowBatch batch) {}

  @Override
  public void finish() {}

  @Override
  public boolean isSatisfied() {
    return true;
  }
}
