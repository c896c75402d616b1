package io.lepanto.catalog.monitor;

import io.lepanto.common.table.Partitioning;
import io.lepanto.replication.Placement;
import io.lepanto.replication.ReplicaStatus;
import io.lepanto.replication.SliceAssignment;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cluster as one node saw it.
 *
 * @param samplesByNodeId of the nodes that answered
 * @param queries the oldest first
 */
public record ClusterReport(
    Placement placement, Map<Integer, NodeSample> samplesByNodeId, List<QueryStatus> queries) {
  /** The state of a node, worst first. */
  public enum NodeState {
    DOWN,
    /** It sends heartbeats, but did not answer in time. */
    UNRESPONSIVE,
    /** It refuses sessions, or has a home copy that is not yet a member of its fragment. */
    RECOVERING,
    UP
  }

  /** The state of a fragment, worst first. */
  public enum FragmentState {
    /** No live node can serve it. */
    UNAVAILABLE,
    /** A live node that holds it did not answer in time. It may well be serving. */
    UNKNOWN,
    /** It is served, but not by both home copies in their home roles. */
    DEGRADED,
    HEALTHY
  }

  /** Returns the name of a state or role as operators see it. */
  public static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  public NodeState getNodeState(int nodeId) {
    NodeSample sample = samplesByNodeId.get(nodeId);
    if (sample == null) {
      return placement.isNodeLive(nodeId) ? NodeState.UNRESPONSIVE : NodeState.DOWN;
    }
    boolean isRecovering =
        sample.replicas().stream()
            .anyMatch(
                replica ->
                    switch (replica.role()) {
                      case RECOVERING, CATCHING_UP, REBUILDING -> isHome(replica, nodeId);
                      case PRIMARY, BACKUP, TEMPORARY_BACKUP, STANDBY -> false;
                    });
    return isRecovering || !sample.isServing() ? NodeState.RECOVERING : NodeState.UP;
  }

  public FragmentState getFragmentState(int fragmentId) {
    if (!samplesByNodeId.keySet().containsAll(placement.getReaderNodeIds(fragmentId))) {
      return FragmentState.UNKNOWN;
    }
    List<ReplicaStatus> copies =
        placement.getReaderNodeIds(fragmentId).stream()
            .flatMap(nodeId -> Stream.ofNullable(samplesByNodeId.get(nodeId)))
            .flatMap(sample -> sample.replicas().stream())
            .filter(replica -> replica.fragmentId() == fragmentId)
            .toList();
    if (copies.stream().noneMatch(replica -> replica.role() == ReplicaStatus.Role.PRIMARY)) {
      return FragmentState.UNAVAILABLE;
    }
    return copies.stream().filter(ReplicaStatus::isInSync).count() == 2
        ? FragmentState.HEALTHY
        : FragmentState.DEGRADED;
  }

  /** Returns how many fragments' worth of slices each node scans in a query, by node id. */
  public double[] computeScanShares() {
    List<Integer> fragmentIds =
        IntStream.range(0, placement.getNodeCount())
            .filter(fragmentId -> !placement.getReaderNodeIds(fragmentId).isEmpty())
            .boxed()
            .toList();
    double[] shares = new double[placement.getNodeCount()];
    for (SliceAssignment.Share share :
        SliceAssignment.assignSlices(fragmentIds, placement::getReaderNodeIds)) {
      shares[share.nodeId()] +=
          (double) Integer.bitCount(share.sliceMask()) / Partitioning.SLICE_COUNT;
    }
    return shares;
  }

  private boolean isHome(ReplicaStatus replica, int nodeId) {
    return Math.floorMod(nodeId - replica.fragmentId(), placement.getNodeCount()) <= 1;
  }
}
