package io.lepanto.dataflow.exchange;

import io.lepanto.common.simd.Selections;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;

/** Groups the rows of a batch by their destinations. One instance serves one driver. */
public abstract class RowRouter {
  /** The rows of destination d are {@code rowIndexes[offsets[d], offsets[d + 1])}. */
  private final int[] offsets;

  private int[] rowIndexes = new int[0];
  private int[] destinations = new int[0];

  /** Creates a router whose destinations are in {@code [0, destinationCount)}. */
  protected RowRouter(int destinationCount) {
    offsets = new int[destinationCount + 2];
  }

  /** Stores the destination of each row of {@code batch} in {@code rowDestinations}. */
  protected abstract void assignDestinations(RowBatch batch, int[] rowDestinations);

  /** Returns the columns such that only rows with equal values must keep their order, if any. */
  protected int[] getKeyColumns() {
    return new int[0];
  }

  /** Groups the rows of {@code batch}, keeping their order within each destination. */
  public final void routeRows(RowBatch batch) {
    int rowCount = batch.getRowCount();
    destinations = Batches.ensureLength(destinations, rowCount);
    rowIndexes = Batches.ensureLength(rowIndexes, rowCount + Selections.SLACK_COUNT);
    assignDestinations(batch, destinations);
    Selections.groupIndexes(destinations, rowCount, offsets, rowIndexes);
  }

  public final int[] getRowIndexes() {
    return rowIndexes;
  }

  /** Returns where the rows of {@code destination} start in {@link #getRowIndexes}. */
  public final int getStart(int destination) {
    return offsets[destination];
  }

  public final int getRowCount(int destination) {
    return offsets[destination + 1] - offsets[destination];
  }

  /** Replaces the rows of {@code target} with those of {@code batch} for one destination. */
  public final void copyRows(RowBatch batch, int destination, RowBatch target) {
    target.clear();
    target.appendSelected(batch, rowIndexes, getStart(destination), getRowCount(destination));
  }
}
