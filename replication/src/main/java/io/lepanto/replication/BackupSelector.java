package io.lepanto.replication;

import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.FragmentConfiguration;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;

/** Chooses the backup of a new epoch: the reachable node that can acknowledge entries soonest. */
final class BackupSelector {
  private enum Readiness {
    /** Its log is current. */
    CURRENT,
    /** It holds nothing that is needed, so it can start at the commit index. */
    UNUSED,
    /** The same, but it is taking over the fragment of the failed node before it in the ring. */
    UNUSED_BUT_LOADED,
    /** It must first receive the entries that it missed as a temporary backup. */
    FORMER_TEMPORARY,
    /** It may be far behind, or need a rebuild. */
    LAGGING_HOME
  }

  private BackupSelector() {}

  /**
   * Returns the best candidate, if there is any. Of equally ready ones, it stalls least.
   *
   * @param currentPeer a run of a node whose log is known to be about as long as this replica's
   */
  static Optional<NodeIdentity> selectBackup(
      ReplicaContext context, FragmentConfiguration configuration, NodeIdentity currentPeer) {
    return context.group().getNodeIds().stream()
        .map(context.detector()::findReachableIdentity)
        .filter(Objects::nonNull)
        .min(
            Comparator.comparing(
                    (NodeIdentity candidate) ->
                        candidate.equals(currentPeer)
                            ? Readiness.CURRENT
                            : getReadiness(context, configuration, candidate.nodeId()))
                .thenComparingLong(
                    candidate -> context.detector().getUsualStallNanos(candidate.nodeId())));
  }

  /** Returns whether a node that is no member could replace one. */
  static boolean hasSpareNode(ReplicaContext context, FragmentConfiguration configuration) {
    return context.group().getNodeIds().stream()
        .anyMatch(
            nodeId ->
                !configuration.hasMemberOnNode(nodeId)
                    && context.detector().findReachableIdentity(nodeId) != null);
  }

  private static Readiness getReadiness(
      ReplicaContext context, FragmentConfiguration configuration, int nodeId) {
    if (context.group().isHomeNode(nodeId)) {
      return Readiness.LAGGING_HOME;
    }
    if (configuration.getHolderNodeIds().contains(nodeId)) {
      return Readiness.FORMER_TEMPORARY;
    }
    int previousNodeId = Math.floorMod(nodeId - 1, context.group().nodeCount());
    return context.detector().isHealthy(previousNodeId)
        ? Readiness.UNUSED
        : Readiness.UNUSED_BUT_LOADED;
  }
}
