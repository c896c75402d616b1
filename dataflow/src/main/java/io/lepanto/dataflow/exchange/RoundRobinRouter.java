package io.lepanto.dataflow.exchange;

import io.lepanto.common.vector.RowBatch;
import java.util.Collections;
import java.util.List;

/** Deals rows out evenly over nodes. */
final class RoundRobinRouter extends RowRouter {
  private final int[] nodeIds;
  private int nextIndex;

  RoundRobinRouter(List<Integer> nodeIds) {
    super(Collections.max(nodeIds) + 1);
    this.nodeIds = nodeIds.stream().mapToInt(Integer::intValue).toArray();
  }

  @Override
  protected void assignDestinations(RowBatch batch, int[] rowDestinations) {
    for (int row = 0; row < batch.getRowCount(); row++) {
      rowDestinations[row] = nodeIds[nextIndex];
      nextIndex = nextIndex + 1 == nodeIds.length ? 0 : nextIndex + 1;
    }
  }
}
