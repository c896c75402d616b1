package io.lepanto.replication;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.replication.register.FragmentGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * An immutable view of where fragments are and which nodes are live. There are as many fragments as
 * nodes, and the home nodes of fragment i are i and i + 1.
 *
 * @param fragments indexed by fragment id
 * @param liveNodeIds sorted. A node leaves at once when its connection closes, and after about half
 *     a second of silence, which is long after its fragments have failed over.
 * @param unresponsiveNodeIds the nodes that have been silent for over half a second, and are live
 *     only because the timeout is raised. Running queries wait for them, but requests do not.
 */
public record Placement(
    List<FragmentPlacement> fragments,
    List<Integer> liveNodeIds,
    List<Integer> unresponsiveNodeIds) {
  public Placement {
    fragments = List.copyOf(fragments);
    liveNodeIds = List.copyOf(liveNodeIds);
    unresponsiveNodeIds = List.copyOf(unresponsiveNodeIds);
  }

  /** Creates a view in which every live node is responsive. */
  public Placement(List<FragmentPlacement> fragments, List<Integer> liveNodeIds) {
    this(fragments, liveNodeIds, List.of());
  }

  public int getNodeCount() {
    return fragments.size();
  }

  public boolean isNodeLive(int nodeId) {
    return Collections.binarySearch(liveNodeIds, nodeId) >= 0;
  }

  public boolean isNodeResponsive(int nodeId) {
    return isNodeLive(nodeId) && !unresponsiveNodeIds.contains(nodeId);
  }

  /** Returns the latest known primary. During a failover it is a node that has just failed. */
  public int getPrimaryNodeId(int fragmentId) {
    return fragments.get(fragmentId).primaryNodeId();
  }

  /**
   * Returns the live nodes that can serve snapshot reads of the fragment, the primary first. If
   * there is none, no failover can help, and a request should be refused without waiting.
   */
  public List<Integer> getReaderNodeIds(int fragmentId) {
    FragmentPlacement fragment = fragments.get(fragmentId);
    List<Integer> readerNodeIds = new ArrayList<>(2);
    if (!fragment.canHavePrimary()) {
      return readerNodeIds;
    }
    if (isNodeLive(fragment.primaryNodeId())) {
      readerNodeIds.add(fragment.primaryNodeId());
    }
    if (fragment.isBackupComplete() && isNodeLive(fragment.backupNodeId())) {
      readerNodeIds.add(fragment.backupNodeId());
    }
    return readerNodeIds;
  }

  /** Returns whether the node is live, and the primary or complete backup of any fragment. */
  public boolean isReader(int nodeId) {
    return isNodeLive(nodeId)
        && FragmentGroup.listGroupsOfNode(nodeId, getNodeCount()).stream()
            .map(group -> fragments.get(group.fragmentId()))
            .anyMatch(
                fragment ->
                    fragment.primaryNodeId() == nodeId
                        || (fragment.isBackupComplete() && fragment.backupNodeId() == nodeId));
  }

  /** Returns the 57P03 error that names the fragment, its home nodes and any known reason. */
  public DatabaseException createUnavailableError(int fragmentId) {
    int nextNodeId = (fragmentId + 1) % getNodeCount();
    String reason = fragments.get(fragmentId).refusalReason();
    return new DatabaseException(
        SqlState.CANNOT_CONNECT_NOW,
        "fragment %d is unavailable: node %d is %s, node %d is %s%s"
            .formatted(
                fragmentId,
                fragmentId,
                describeNode(fragmentId),
                nextNodeId,
                describeNode(nextNodeId),
                reason.isEmpty() ? "" : "; " + reason));
  }

  private String describeNode(int nodeId) {
    return isNodeResponsive(nodeId) ? "up" : "down";
  }
}
