package io.lepanto.replication.register;

import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.storage.wal.LogPosition;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Who serves a fragment during one epoch. The members are runs of nodes, so a restart ends a
 * membership, and a promise to refuse an epoch holds whatever disk the node returns with.
 *
 * @param revision counts the changes of {@code isBackupComplete} within the epoch
 * @param formerNodeIds members of earlier epochs whose logs are still the second copy of something
 * @param startPosition a log that reaches it has every entry committed before this epoch
 * @param committedPosition an entry known to be committed before this epoch
 * @param isBackupComplete whether the backup has the state, and not only the end of the log
 */
public record FragmentConfiguration(
    int fragmentId,
    long epoch,
    long revision,
    NodeIdentity primary,
    NodeIdentity backup,
    List<Integer> formerNodeIds,
    LogPosition startPosition,
    LogPosition committedPosition,
    boolean isBackupComplete) {

  public FragmentConfiguration {
    formerNodeIds = List.copyOf(formerNodeIds);
  }

  /** Returns epoch 0, in which the home nodes are members but no run of them ever serves. */
  public static FragmentConfiguration createInitial(FragmentGroup group) {
    return new FragmentConfiguration(
        group.fragmentId(),
        0,
        0,
        new NodeIdentity(group.getNodeId(0), 0, 0),
        new NodeIdentity(group.getNodeId(1), 0, 0),
        List.of(),
        LogPosition.ORIGIN,
        LogPosition.ORIGIN,
        false);
  }

  public FragmentConfiguration createNextEpoch(
      NodeIdentity newPrimary, NodeIdentity newBackup, LogPosition start, LogPosition committed) {
    return new FragmentConfiguration(
        fragmentId,
        epoch + 1,
        0,
        newPrimary,
        newBackup,
        getHolderNodeIds(),
        start,
        committed,
        false);
  }

  /** Returns the next revision. Two complete copies no longer need the former members. */
  public FragmentConfiguration withBackupComplete(boolean isComplete) {
    return new FragmentConfiguration(
        fragmentId,
        epoch,
        revision + 1,
        primary,
        backup,
        isComplete ? List.of() : formerNodeIds,
        startPosition,
        committedPosition,
        isComplete);
  }

  public boolean isBefore(FragmentConfiguration other) {
    return epoch != other.epoch ? epoch < other.epoch : revision < other.revision;
  }

  public boolean hasMemberOnNode(int nodeId) {
    return primary.nodeId() == nodeId || backup.nodeId() == nodeId;
  }

  /** Returns the nodes that must keep their data: the members and the former members. */
  public List<Integer> getHolderNodeIds() {
    SortedSet<Integer> nodeIds = new TreeSet<>(formerNodeIds);
    nodeIds.add(primary.nodeId());
    nodeIds.add(backup.nodeId());
    return List.copyOf(nodeIds);
  }
}
