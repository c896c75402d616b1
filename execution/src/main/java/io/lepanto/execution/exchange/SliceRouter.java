package io.lepanto.execution.exchange;

import io.lepanto.common.table.Partitioning;
import io.lepanto.common.vector.RowBatch;
import java.util.Arrays;

/**
 * Groups the rows of a batch by the destination of the slice that their key hashes to. One instance
 * serves one driver.
 */
public final class SliceRouter {
  private final int[] sliceDestinations;
  private final int[] keyColumns;
  private final int fragmentCount;

  /** The rows of destination d are {@code rowIndexes[offsets[d], offsets[d + 1])}. */
  private final int[] offsets;

  private int[] rowIndexes = new int[0];
  private int[] destinations = new int[0];
  private long[] hashes = new long[0];

  /**
   * Creates a router.
   *
   * @param sliceDestinations for each slice of each fragment, a value below the fragment count
   */
  public SliceRouter(int[] sliceDestinations, int[] keyColumns) {
    this.sliceDestinations = sliceDestinations;
    this.keyColumns = keyColumns;
    this.fragmentCount = sliceDestinations.length / Partitioning.SLICE_COUNT;
    this.offsets = new int[fragmentCount + 2];
  }

  /** Groups the rows of {@code batch}, keeping their order within each destination. */
  public void routeRows(RowBatch batch) {
    int rowCount = batch.getRowCount();
    if (hashes.length < rowCount) {
      hashes = new long[rowCount];
      destinations = new int[rowCount];
      rowIndexes = new int[rowCount];
    }
    batch.computeHashes(keyColumns, hashes);
    Arrays.fill(offsets, 0);
    for (int row = 0; row < rowCount; row++) {
      int fragmentId = Partitioning.getFragment(hashes[row], fragmentCount);
      int slice = Partitioning.getSlice(hashes[row]);
      destinations[row] = sliceDestinations[fragmentId * Partitioning.SLICE_COUNT + slice];
      offsets[destinations[row] + 2]++;
    }
    // A counting sort, shifted by one so that placing the rows leaves each start in its own slot.
    for (int index = 2; index < offsets.length; index++) {
      offsets[index] += offsets[index - 1];
    }
    for (int row = 0; row < rowCount; row++) {
      rowIndexes[offsets[destinations[row] + 1]++] = row;
    }
  }

  public int[] getRowIndexes() {
    return rowIndexes;
  }

  /** Returns where the rows of {@code destination} start in {@link #getRowIndexes}. */
  public int getStart(int destination) {
    return offsets[destination];
  }

  public int getRowCount(int destination) {
    return offsets[destination + 1] - offsets[destination];
  }

  /** Replaces the rows of {@code target} with those of {@code batch} for one destination. */
  public void copyRows(RowBatch batch, int destination, RowBatch target) {
    target.clear();
    target.appendSelected(batch, rowIndexes, getStart(destination), getRowCount(destination));
  }
}
