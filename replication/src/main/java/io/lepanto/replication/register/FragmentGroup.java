package io.lepanto.replication.register;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The consecutive ring nodes, starting at {@code fragmentId}, that hold a fragment's configuration
 * register and may hold its copies. The first two are its home nodes.
 */
public record FragmentGroup(int fragmentId, int nodeCount) {
  private static final int MAX_SIZE = 5;

  /** Returns the groups that contain {@code nodeId}. */
  public static List<FragmentGroup> listGroupsOfNode(int nodeId, int nodeCount) {
    return IntStream.range(0, Math.min(MAX_SIZE, nodeCount))
        .mapToObj(slot -> new FragmentGroup(Math.floorMod(nodeId - slot, nodeCount), nodeCount))
        .toList();
  }

  public int getSize() {
    return Math.min(MAX_SIZE, nodeCount);
  }

  /** Returns how many disks overlap every majority in two, of which one may be old or empty. */
  public int getRestartQuorumSize() {
    return Math.min(getSize(), getSize() - getSize() / 2 + 1);
  }

  public int getNodeId(int slot) {
    return (fragmentId + slot) % nodeCount;
  }

  /** Returns the distance of a node from the home primary; a lower slot is preferred for a role. */
  public int getSlot(int nodeId) {
    return Math.floorMod(nodeId - fragmentId, nodeCount);
  }

  public List<Integer> getNodeIds() {
    return IntStream.range(0, getSize()).mapToObj(this::getNodeId).toList();
  }

  /** Returns whether most of the group's nodes satisfy {@code condition}. */
  public boolean hasMajority(IntPredicate condition) {
    return IntStream.range(0, getSize()).map(this::getNodeId).filter(condition).count()
        > getSize() / 2;
  }

  public boolean isHomeNode(int nodeId) {
    return getSlot(nodeId) < 2;
  }
}
