package io.lepanto.replication;

import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.storage.wal.LogOutline;
import io.lepanto.storage.wal.LogPosition;
import io.lepanto.storage.wal.WriteAheadLog;
import java.util.List;

/**
 * A replica's answer to a probe. A member that answers has fenced the epoch for good.
 *
 * @param detachedRanges readable entries that damage has cut off from {@code log}
 * @param syncedPosition no entry that the replica has acknowledged is after this, unless its disk
 *     was replaced or rolled back
 * @param committedPosition a position that it knows to be committed, even if it has lost the entry
 * @param commitIndex its log cannot be truncated before this
 * @param detachedCheckpointIndex the index of an intact state that its log does not continue, or 0
 * @param hasLostPrefix whether it has lost the start of its data, and has only the end of its log
 */
record ReplicaReport(
    NodeIdentity identity,
    LogOutline log,
    List<LogOutline> detachedRanges,
    LogPosition syncedPosition,
    LogPosition committedPosition,
    long commitIndex,
    long detachedCheckpointIndex,
    boolean hasState,
    boolean hasLostPrefix,
    boolean isVerified) {

  static ReplicaReport describeStore(NodeIdentity self, ReplicaStore store, boolean isVerified) {
    WriteAheadLog log = store.getLog();
    return new ReplicaReport(
        self,
        log.getOutline(),
        log.getDetachedRanges(),
        log.getLastPosition().max(log.getLostPosition()),
        log.getCommittedPosition(),
        store.getCommitIndex(),
        store.getDetachedCheckpointIndex(),
        store.hasState(),
        !store.hasState() && !store.isChangingState() && log.hasLostPrefix(),
        isVerified);
  }

  /** Returns whether the log may once have ended later than it does. */
  boolean hasLostSuffix() {
    return log.getLastPosition().isBefore(syncedPosition);
  }
}
