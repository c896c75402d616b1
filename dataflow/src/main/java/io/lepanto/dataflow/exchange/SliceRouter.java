package io.lepanto.dataflow.exchange;

import io.lepanto.common.table.Partitioning;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;

/** Routes each row to the destination of the slice that its key hashes to. */
public final class SliceRouter extends RowRouter {
  private final int[] sliceDestinations;
  private final int[] keyColumns;
  private long[] hashes = new long[0];

  /**
   * Creates a router.
   *
   * @param sliceDestinations for each slice of each fragment, a value below the fragment count
   */
  public SliceRouter(int[] sliceDestinations, int[] keyColumns) {
    super(sliceDestinations.length / Partitioning.SLICE_COUNT);
    this.sliceDestinations = sliceDestinations;
    this.keyColumns = keyColumns;
  }

  /** Returns the element of {@code sliceDestinations} for the slice of a key's {@code hash}. */
  public static int findDestination(int[] sliceDestinations, long hash) {
    return sliceDestinations[
        computeSliceIndex(hash, sliceDestinations.length / Partitioning.SLICE_COUNT)];
  }

  private static int computeSliceIndex(long hash, int fragmentCount) {
    return Partitioning.getFragment(hash, fragmentCount) * Partitioning.SLICE_COUNT
        + Partitioning.getSlice(hash);
  }

  @Override
  protected int[] getKeyColumns() {
    return keyColumns;
  }

  @Override
  protected void assignDestinations(RowBatch batch, int[] rowDestinations) {
    int rowCount = batch.getRowCount();
    hashes = Batches.ensureLength(hashes, rowCount);
    batch.computeHashes(keyColumns, hashes);
    int fragmentCount = sliceDestinations.length / Partitioning.SLICE_COUNT;
    // Without the table lookup, this loop vectorizes.
    for (int row = 0; row < rowCount; row++) {
      rowDestinations[row] = computeSliceIndex(hashes[row], fragmentCount);
    }
    Batches.gatherInts(sliceDestinations, rowDestinations, rowCount, rowDestinations);
  }
}
