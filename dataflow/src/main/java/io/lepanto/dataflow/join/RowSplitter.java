package io.lepanto.dataflow.join;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.exchange.RowRouter;
import io.lepanto.operator.BatchConsumer;
import java.util.List;

/** Passes each of one driver's rows to the consumer at the index that a router chooses. */
final class RowSplitter implements BatchConsumer {
  private final RowRouter router;
  private final List<BatchConsumer> targets;
  private final RowBatch selectedRows;

  RowSplitter(RowRouter router, List<Representation> representations, List<BatchConsumer> targets) {
    this.router = router;
    this.targets = targets;
    selectedRows = RowBatch.create(representations);
  }

  @Override
  public void accept(RowBatch batch) {
    router.routeRows(batch);
    for (int index = 0; index < targets.size(); index++) {
      int rowCount = targets.get(index).isSatisfied() ? 0 : router.getRowCount(index);
      if (rowCount > 0 && rowCount == batch.getRowCount()) {
        targets.get(index).accept(batch);
      } else if (rowCount > 0) {
        router.copyRows(batch, index, selectedRows);
        targets.get(index).accept(selectedRows);
      }
    }
  }

  @Override
  public void finish() {
    targets.forEach(BatchConsumer::finish);
  }

  @Override
  public boolean isSatisfied() {
    return targets.stream().allMatch(BatchConsumer::isSatisfied);
  }
}
