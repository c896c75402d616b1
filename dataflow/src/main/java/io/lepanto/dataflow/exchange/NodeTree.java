package io.lepanto.dataflow.exchange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One node's position in the tree along which a query's plan, reports, sums and results travel. The
 * gateway is the root, so with a fan-out of 16 it has 16 peers and 1,000 nodes need three levels.
 *
 * @param nodeIds all nodes of the query, sorted
 * @param parentId {@link #NO_PARENT} on the root
 * @param fanOut the most children that any node has
 */
public record NodeTree(
    List<Integer> nodeIds, int localNodeId, int parentId, List<Integer> childIds, int fanOut) {
  public static final int NO_PARENT = -1;

  /** The fan-out at which the root is the parent of every other node. */
  public static final int UNLIMITED_FAN_OUT = 0;

  /** Numbers the nodes around the ring from {@code rootId}, and fills the levels in that order. */
  public static NodeTree create(List<Integer> nodeIds, int rootId, int localNodeId, int fanOut) {
    int nodeCount = nodeIds.size();
    int childLimit = fanOut == UNLIMITED_FAN_OUT ? nodeCount : Math.min(fanOut, nodeCount);
    int rootIndex = Collections.binarySearch(nodeIds, rootId);
    int rank = Math.floorMod(Collections.binarySearch(nodeIds, localNodeId) - rootIndex, nodeCount);
    IntFunction<Integer> findNode = otherRank -> nodeIds.get((rootIndex + otherRank) % nodeCount);
    int firstChildRank = rank * childLimit + 1;
    return new NodeTree(
        nodeIds,
        localNodeId,
        rank == 0 ? NO_PARENT : findNode.apply((rank - 1) / childLimit),
        IntStream.range(firstChildRank, Math.min(firstChildRank + childLimit, nodeCount))
            .mapToObj(findNode)
            .toList(),
        childLimit);
  }

  public boolean isRoot() {
    return parentId == NO_PARENT;
  }

  public boolean containsNode(int nodeId) {
    return Collections.binarySearch(nodeIds, nodeId) >= 0;
  }

  /** Returns all nodes, starting after this one, so that senders begin at different receivers. */
  List<Integer> listStaggeredNodes() {
    List<Integer> staggeredIds = new ArrayList<>(nodeIds);
    Collections.rotate(staggeredIds, -1 - Collections.binarySearch(nodeIds, localNodeId));
    return staggeredIds;
  }
}
