package io.lepanto.replication;

import io.lepanto.common.table.Partitioning;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Decides which copy reads each slice of a scan. Every slice starts at its fragment's first reader.
 * While a node has more than its share, one slice moves along each link of the shortest chain of
 * fragments that ends at a less loaded node. So a healthy cluster reads only primaries, and after a
 * failure the load is even over each run of live nodes, to within one slice.
 */
public final class SliceAssignment {
  /**
   * Slices that one node reads.
   *
   * @param sliceMask bit i is set for slice i; never 0
   */
  public record Share(int fragmentId, int nodeId, int sliceMask) {}

  /** The slices of one fragment that one node reads, and the copy that reads the rest. */
  private static final class Copy {
    final int fragmentId;
    final int nodeId;
    int sliceCount;
    Copy otherCopy = this;

    Copy(int fragmentId, int nodeId) {
      this.fragmentId = fragmentId;
      this.nodeId = nodeId;
    }
  }

  private final List<Copy> firstCopies = new ArrayList<>();
  private final Map<Integer, List<Copy>> copiesByNodeId = new TreeMap<>();

  private SliceAssignment() {}

  /**
   * Returns shares that cover each slice of {@code fragmentIds} exactly once. The result depends
   * only on the arguments.
   *
   * @param readers gives the one or two nodes that can read a fragment, the preferred one first
   */
  public static List<Share> assignSlices(
      Collection<Integer> fragmentIds, IntFunction<List<Integer>> readers) {
    SliceAssignment assignment = new SliceAssignment();
    fragmentIds.forEach(
        fragmentId -> assignment.addFragment(fragmentId, readers.apply(fragmentId)));
    assignment.balanceLoad();
    return assignment.listShares();
  }

  private void addFragment(int fragmentId, List<Integer> readerNodeIds) {
    Copy first = addCopy(fragmentId, readerNodeIds.getFirst());
    first.sliceCount = Partitioning.SLICE_COUNT;
    firstCopies.add(first);
    if (readerNodeIds.size() > 1) {
      first.otherCopy = addCopy(fragmentId, readerNodeIds.get(1));
      first.otherCopy.otherCopy = first;
    }
  }

  private Copy addCopy(int fragmentId, int nodeId) {
    Copy copy = new Copy(fragmentId, nodeId);
    copiesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(copy);
    return copy;
  }

  private List<Copy> getCopies(int nodeId) {
    return copiesByNodeId.getOrDefault(nodeId, List.of());
  }

  private int getLoad(int nodeId) {
    return getCopies(nodeId).stream().mapToInt(copy -> copy.sliceCount).sum();
  }

  /** A node that reads no more than one fragment's worth is never relieved. */
  private void balanceLoad() {
    boolean hasMoved = true;
    while (hasMoved) {
      hasMoved = false;
      for (int nodeId : copiesByNodeId.keySet()) {
        hasMoved |= getLoad(nodeId) > Partitioning.SLICE_COUNT + 1 && relieveNode(nodeId);
      }
    }
  }

  /** Searches breadth first for a node with at least two slices less, and shifts one towards it. */
  private boolean relieveNode(int overloadedNodeId) {
    int loadLimit = getLoad(overloadedNodeId) - 2;
    Map<Integer, Copy> donorsByNodeId = new TreeMap<>();
    Queue<Copy> donors = new ArrayDeque<>(getCopies(overloadedNodeId));
    while (!donors.isEmpty()) {
      Copy donor = donors.remove();
      int nodeId = donor.otherCopy.nodeId;
      if (donor.sliceCount == 0
          || nodeId == overloadedNodeId
          || donorsByNodeId.putIfAbsent(nodeId, donor) != null) {
        continue;
      }
      if (getLoad(nodeId) <= loadLimit) {
        for (Copy link = donor; link != null; link = donorsByNodeId.get(link.nodeId)) {
          link.sliceCount--;
          link.otherCopy.sliceCount++;
        }
        return true;
      }
      donors.addAll(getCopies(nodeId));
    }
    return false;
  }

  private List<Share> listShares() {
    List<Share> shares = new ArrayList<>();
    for (Copy first : firstCopies) {
      int firstMask = (1 << first.sliceCount) - 1;
      int otherMask = Partitioning.ALL_SLICES & ~firstMask;
      if (firstMask != 0) {
        shares.add(new Share(first.fragmentId, first.nodeId, firstMask));
      }
      if (otherMask != 0) {
        shares.add(new Share(first.fragmentId, first.otherCopy.nodeId, otherMask));
      }
    }
    return shares;
  }
}
