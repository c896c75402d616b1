package io.lepanto.dataflow.distribution;

import static io.lepanto.common.table.Partitioning.SLICE_COUNT;

import io.lepanto.replication.SliceAssignment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which node owns each slice in one query. The owner scans the slice in every table, unless it lets
 * the other reader steal it.
 *
 * @param nodeIds the sorted nodes that take part, including the gateway
 * @param sliceOwners the node of each slice, indexed by {@code fragmentId * SLICE_COUNT + slice}
 * @param readers the nodes that may read each fragment
 * @param unavailableFragmentIds fragments without a readable copy. The gateway owns their slices
 *     for repartitioning only.
 */
public record WorkAssignment(
    int gatewayNodeId,
    List<Integer> nodeIds,
    int[] sliceOwners,
    List<List<Integer>> readers,
    List<Integer> unavailableFragmentIds) {

  /** Spreads the slices over the nodes that can read each fragment, the preferred one first. */
  public static WorkAssignment assignSlices(int gatewayNodeId, List<List<Integer>> readers) {
    List<Integer> availableIds = new ArrayList<>();
    List<Integer> unavailableIds = new ArrayList<>();
    for (int fragmentId = 0; fragmentId < readers.size(); fragmentId++) {
      (readers.get(fragmentId).isEmpty() ? unavailableIds : availableIds).add(fragmentId);
    }
    int[] sliceOwners = new int[readers.size() * SLICE_COUNT];
    Arrays.fill(sliceOwners, gatewayNodeId);
    TreeSet<Integer> nodeIds = new TreeSet<>(List.of(gatewayNodeId));
    for (SliceAssignment.Share share : SliceAssignment.assignSlices(availableIds, readers::get)) {
      nodeIds.add(share.nodeId());
      for (int slice = 0; slice < SLICE_COUNT; slice++) {
        if ((share.sliceMask() & (1 << slice)) != 0) {
          sliceOwners[share.fragmentId() * SLICE_COUNT + slice] = share.nodeId();
        }
      }
    }
    return new WorkAssignment(
        gatewayNodeId, List.copyOf(nodeIds), sliceOwners, readers, unavailableIds);
  }

  public int getFragmentCount() {
    return sliceOwners.length / SLICE_COUNT;
  }

  /** Returns the slices that {@code nodeId} owns in the available fragments. */
  public SliceSet getSlices(int nodeId) {
    return new SliceSet(
        IntStream.range(0, sliceOwners.length)
            .filter(
                sliceId ->
                    sliceOwners[sliceId] == nodeId
                        && !readers.get(SliceSet.getFragmentId(sliceId)).isEmpty())
            .boxed()
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** Returns the bit mask of the slices of a fragment that {@code nodeId} scans. */
  public int getSliceMask(int fragmentId, int nodeId) {
    int mask = 0;
    for (int slice = 0; slice < SLICE_COUNT; slice++) {
      mask |= sliceOwners[fragmentId * SLICE_COUNT + slice] == nodeId ? 1 << slice : 0;
    }
    return mask != 0 && unavailableFragmentIds.contains(fragmentId) ? 0 : mask;
  }

  /** Returns the fragments of which {@code nodeId} scans at least one slice. */
  public List<Integer> getFragmentIds(int nodeId) {
    List<Integer> fragmentIds = new ArrayList<>();
    for (int fragmentId = 0; fragmentId < getFragmentCount(); fragmentId++) {
      if (getSliceMask(fragmentId, nodeId) != 0) {
        fragmentIds.add(fragmentId);
      }
    }
    return fragmentIds;
  }
}
