package io.lepanto.replication;

import io.lepanto.storage.wal.WriteAheadLog;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a replica's state when it is missing or damaged, takes its checkpoints, and deletes the
 * data that no recovery needs. Runs on the event loop.
 */
final class StateMaintenance {
  private final ReplicaContext context;
  private final ReplicaState state;
  private final ReplicaStore store;
  private final WriteAheadLog log;
  private @Nullable Rebuild rebuild;

  /** Whether the last attach found that the primary's log does not continue the local one. */
  private boolean needsCheckpoint;

  StateMaintenance(ReplicaContext context, ReplicaState state) {
    this.context = context;
    this.state = state;
    store = context.store();
    log = store.getLog();
  }

  @Nullable Rebuild getRebuild() {
    return rebuild;
  }

  void setNeedsCheckpoint(boolean isNeeded) {
    needsCheckpoint = isNeeded;
  }

  void cancelRebuild() {
    if (rebuild != null) {
      rebuild.cancel();
    }
  }

  /** Deletes the log and the state, unless a rebuild must end first; then call it again later. */
  void discardData() {
    cancelRebuild();
    needsCheckpoint = false;
    if (rebuild == null && !store.isChangingState()) {
      state.transitionToUnattached();
      state.markUnverified();
      store.discardData();
    }
  }

  /** Runs at each tick of a replica that is not the primary. */
  void reviewState() {
    if (rebuild != null && rebuild.isFinished()) {
      rebuild = null;
    }
    boolean isFollower = state.getRole() instanceof Follower;
    if (store.isStateDamaged() && isFollower && !state.hasPrimaryFailed()) {
      store.closeState();
    }
    boolean isHistoryDue =
        context.isHomeNode()
            || log.hasLostPrefix()
            || context.hasElapsed(state.getEpochStartNanos(), context.options().historyCopyDelay());
    boolean needsState = isFollower && !store.hasState() && isHistoryDue;
    boolean isObsolete =
        !context.isHomeNode()
            && !state.isHolder()
            && log.getLastPosition().epoch() <= state.getEpoch();
    if (isObsolete || (isFollower && store.hasState())) {
      cancelRebuild();
    }
    if (rebuild != null || store.isChangingState()) {
      return;
    }
    if (isObsolete && log.getLastPosition().index() > 0) {
      // Damage may hide the later epochs of a log, so the configuration must be a current one.
      if (context.register().isRecovered()) {
        discardData();
      }
    } else if ((needsState || needsCheckpoint) && !state.isFenced() && !state.hasPrimaryFailed()) {
      needsCheckpoint = false;
      rebuild = new Rebuild(context, state.getConfiguration().primary().nodeId());
      rebuild.start();
    }
  }

  /**
   * Checkpoints, and frees log that neither a restart nor another replica is expected to need.
   *
   * @param pinnedIndex the index of the checkpoint that another replica is copying
   */
  void trimLog(long pinnedIndex) {
    boolean isComplete =
        state.isHolder()
            ? state.isMember() && state.isVerified() && !state.isFenced()
            : context.register().isRecovered();
    if (isComplete) {
      log.clearLoss();
    }
    long shippedIndex =
        state.getRole() instanceof PrimaryReplica primary
            ? primary.getShippedIndex()
            : Long.MAX_VALUE;
    log.evictThrough(Math.min(store.getAppliedIndex(), shippedIndex));
    if (!store.hasState()) {
      return;
    }
    StateMachineDriver driver = store.getDriver();
    driver.checkpointIfDue(context.options().checkpointIntervalBytes());
    if (state.hasBothHomeCopies()
        || log.getBytesAfter(log.getBaseIndex()) > context.options().retainedLogBytes()) {
      long neededIndex = Math.min(shippedIndex, pinnedIndex);
      log.discardThrough(Math.min(driver.getCheckpointIndex(), neededIndex));
    }
  }
}
