package io.lepanto.common.table;

/**
 * Maps the hash of a distribution key to its fragment and slice. The upper 32 bits choose the
 * fragment and the next four the slice, which leaves the lower 28 independent for hash tables.
 */
public final class Partitioning {
  /** The number of slices in each fragment. */
  public static final int SLICE_COUNT = 16;

  /** A bit mask with one bit for each slice of a fragment. */
  public static final int ALL_SLICES = (1 << SLICE_COUNT) - 1;

  private Partitioning() {}

  public static int getFragment(long hash, int fragmentCount) {
    return (int) (((hash >>> 32) * fragmentCount) >>> 32);
  }

  public static int getSlice(long hash) {
    return (int) (hash >>> 28) & (SLICE_COUNT - 1);
  }
}
