package io.lepanto.replication;

import io.lepanto.replication.ReplicaProtocol.Acknowledgement;
import io.lepanto.replication.ReplicaProtocol.Append;
import io.lepanto.replication.ReplicaProtocol.ShippingSession;
import io.lepanto.storage.wal.LogEntry;
import io.lepanto.storage.wal.WriteAheadLog;

/**
 * The receiving end of one {@link LogShipper} session. While it lasts, the local log is a prefix of
 * the primary's.
 */
final class Follower implements ReplicaRole {
  private final ReplicaContext context;
  private final ReplicaStore store;
  private final WriteAheadLog log;
  private final ShippingSession session;
  private final int primaryNodeId;
  private final boolean isBackup;
  private final long resetCount;
  private long confirmationRound;
  private long acknowledgedIndex;

  Follower(ReplicaContext context, ShippingSession session, int primaryNodeId, boolean isBackup) {
    this.context = context;
    this.session = session;
    this.primaryNodeId = primaryNodeId;
    this.isBackup = isBackup;
    store = context.store();
    log = store.getLog();
    resetCount = store.getResetCount();
  }

  boolean isBackup() {
    return isBackup;
  }

  /**
   * Returns whether the marker of the session's epoch is durable, so that commits may rely on it.
   */
  boolean hasDurableMarker() {
    return log.getOutline().getPosition(log.getDurableIndex()).epoch() == session.epoch();
  }

  /** Returns false if the message does not continue this session. */
  boolean handleAppend(Append append) {
    if (!append.session().equals(session) || resetCount != store.getResetCount()) {
      return false;
    }
    for (LogEntry entry : append.entries()) {
      long expectedIndex = log.getLastPosition().index() + 1;
      if (entry.index() > expectedIndex) {
        return false;
      }
      if (entry.epoch() > session.epoch()) {
        throw context.reportViolation(
            "entry of a later epoch: position=%s, session=%s"
                .formatted(entry.getPosition(), session));
      }
      if (entry.index() == expectedIndex) {
        log.appendEntry(entry);
      }
    }
    confirmationRound = Math.max(confirmationRound, append.confirmationRound());
    store.advanceCommitIndex(Math.min(append.commitIndex(), log.getLastPosition().index()));
    return true;
  }

  /** Acknowledges new durable entries, or in any case if {@code isRequested}. */
  void sendAcknowledgement(boolean isRequested) {
    if (resetCount != store.getResetCount()
        || (!isRequested && acknowledgedIndex == log.getDurableIndex())) {
      return;
    }
    acknowledgedIndex = log.getDurableIndex();
    context
        .rpc()
        .sendMessage(
            primaryNodeId,
            ReplicaProtocol.ACKNOWLEDGE,
            new Acknowledgement(
                session,
                acknowledgedIndex,
                store.getAppliedIndex(),
                confirmationRound,
                store.hasState() && !store.isStateDamaged()));
  }
}
