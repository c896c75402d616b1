package io.lepanto.dataflow.distribution;

import io.lepanto.common.table.Partitioning;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Slices of any fragments.
 *
 * @param sliceIds values of {@code fragmentId * SLICE_COUNT + slice}
 */
public record SliceSet(Set<Integer> sliceIds) {
  public static int getFragmentId(int sliceId) {
    return sliceId / Partitioning.SLICE_COUNT;
  }

  public boolean containsAll(SliceSet other) {
    return sliceIds.containsAll(other.sliceIds);
  }

  /** Returns the non-zero bit masks of the slices, by fragment id. */
  public SortedMap<Integer, Integer> computeMasks() {
    SortedMap<Integer, Integer> masks = new TreeMap<>();
    for (int sliceId : sliceIds) {
      masks.merge(getFragmentId(sliceId), 1 << (sliceId % Partitioning.SLICE_COUNT), Integer::sum);
    }
    return masks;
  }
}
