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
 * @param lossEpoch the last epoch that began with a loss that an operator accepted, or 0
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
    boolean isBackupComplete,
    long lossEpoch) {

  public FragmentConfiguration {
    if (startPosition.isBefore(committedPosition) || startPosition.epoch() > epoch) {
      throw new IllegalArgumentException(
          "invalid configuration: epoch=%d, startPosition=%s, committedPosition=%s"
              .formatted(epoch, startPosition, committedPosition));
    }
    formerNodeIds = List.copyOf(formerNodeIds);
  }

  /** Returns epoch 0, in which the home nodes are members but no run of them ever serves. */
  public static FragmentConfiguration createInitial(FragmentGroup group) {
    return createUnknown(group, 0);
  }

  /**
   * Returns a substitute for a configuration that the register has lost. It names no real disk, so
   * it proves no log complete, and any node may hold data.
   */
  public static FragmentConfiguration createUnknown(FragmentGroup group, long epoch) {
    return new FragmentConfiguration(
        group.fragmentId(),
        epoch,
        0,
        new NodeIdentity(group.getNodeId(0), 0, 0),
        new NodeIdentity(group.getNodeId(1), 0, 0),
        epoch == 0 ? List.of() : group.getNodeIds(),
        LogPosition.ORIGIN,
        LogPosition.ORIGIN,
        false,
        0);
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
        false,
        lossEpoch);
  }

  /** Returns this proposal, marked as lacking entries that earlier epochs may have committed. */
  public FragmentConfiguration withLoss() {
    return new FragmentConfiguration(
        fragmentId,
        epoch,
        revision,
        primary,
        backup,
        formerNodeIds,
        startPosition,
        committedPosition,
        isBackupComplete,
        epoch);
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
        isComplete,
        lossEpoch);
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
