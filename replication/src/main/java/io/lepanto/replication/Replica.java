package io.lepanto.replication;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.replication.ReplicaProtocol.Append;
import io.lepanto.replication.ReplicaProtocol.AttachOutcome;
import io.lepanto.replication.ReplicaProtocol.AttachRequest;
import io.lepanto.replication.ReplicaProtocol.AttachResponse;
import io.lepanto.replication.ReplicaProtocol.Detachment;
import io.lepanto.replication.ReplicaProtocol.FetchRequest;
import io.lepanto.replication.ReplicaProtocol.FetchResponse;
import io.lepanto.replication.ReplicaProtocol.ShippingSession;
import io.lepanto.replication.ReplicaRole.Unattached;
import io.lepanto.replication.ReplicaStatus.Role;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.replication.register.FragmentGroup;
import io.lepanto.storage.wal.LogPosition;
import io.lepanto.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in one fragment, on the event loop. It handles the fragment's messages and ticks
 * according to its {@link ReplicaState}.
 */
final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  /** After this, a fragment whose fail-back waits for open transactions counts as in sync. */
  private static final Duration FAIL_BACK_PERIOD = Duration.ofSeconds(10);

  private final ReplicaContext context;
  private final ReplicaStore store;
  private final WriteAheadLog log;
  private final NodeIdentity self;
  private final FragmentGroup group;
  private final CheckpointSource checkpointSource;
  private final ReplicaState state;
  private final StateMaintenance maintenance;
  private final Takeover takeover;
  private ShippingSession lastSession;

  Replica(ReplicaContext context) {
    this.context = context;
    store = context.store();
    log = store.getLog();
    self = context.self();
    group = context.group();
    checkpointSource = new CheckpointSource(context);
    state = new ReplicaState(context);
    maintenance = new StateMaintenance(context, state);
    takeover = new Takeover(context, state, maintenance);
    lastSession = new ShippingSession(group.fragmentId(), 0, 0);
  }

  ReplicaStore getStore() {
    return store;
  }

  CheckpointSource getCheckpointSource() {
    return checkpointSource;
  }

  @Nullable PrimaryReplica getPrimary() {
    return state.getRole() instanceof PrimaryReplica primary ? primary : null;
  }

  Takeover getTakeover() {
    return takeover;
  }

  boolean isPartner(int peerNodeId) {
    FragmentConfiguration configuration = state.getConfiguration();
    return configuration.hasMemberOnNode(self.nodeId())
        && configuration.hasMemberOnNode(peerNodeId);
  }

  boolean isIdle() {
    return !store.hasState() || store.getDriver().getStateMachine().isIdle();
  }

  /** Returns whether no change of this replica's role is under way, which ticks would advance. */
  boolean isSettled() {
    return switch (state.getRole()) {
      case PrimaryReplica primary -> primary.isSettled();
      case Follower _ -> true;
      case LogRecovery _, Unattached _ -> !state.isHolder();
    };
  }

  boolean needsLongTimeout() {
    return store.hasState() && store.getDriver().getStateMachine().needsLongTimeout();
  }

  /** Returns whether this node is a member that the other nodes are able to replace. */
  boolean isReplaceableMember() {
    FragmentConfiguration configuration = state.getConfiguration();
    boolean isPrimary = configuration.primary().equals(self);
    NodeIdentity partner = isPrimary ? configuration.backup() : configuration.primary();
    return (isPrimary ? configuration.isBackupComplete() : configuration.backup().equals(self))
        && partner.equals(context.detector().findReachableIdentity(partner.nodeId()))
        && BackupSelector.hasSpareNode(context, configuration);
  }

  DatabaseException createRefusal() {
    return new DatabaseException(
        SqlState.CANNOT_CONNECT_NOW,
        "fragment %d is unavailable: node %d is not its primary with a second copy (home nodes %d and %d)"
            .formatted(group.fragmentId(), self.nodeId(), group.getNodeId(0), group.getNodeId(1)));
  }

  /** Adopts a chosen configuration that is later than every earlier one given. */
  void adoptConfiguration(FragmentConfiguration next) {
    boolean isNewEpoch = next.epoch() > state.getEpoch();
    boolean isPrimary = next.primary().equals(self);
    if (!isPrimary) {
      stepDown("node %d took over".formatted(next.primary().nodeId()));
    }
    state.adoptConfiguration(next);
    if (isNewEpoch) {
      context.environment().admission().recordConfigurationChange();
      maintenance.setNeedsCheckpoint(false);
      takeover.onNewEpoch();
    }
    if (state.getRole() instanceof PrimaryReplica primary) {
      primary.adoptConfiguration(next);
    } else if (isNewEpoch && isPrimary && state.isVerified() && store.hasState()) {
      maintenance.cancelRebuild();
      state.transitionToPrimary();
    }
    if (isNewEpoch && isPrimary) {
      LOGGER.info(
          "Primary of fragment {}: epoch={}, backupNodeId={}",
          group.fragmentId(),
          next.epoch(),
          next.backup().nodeId());
    }
  }

  void onTick() {
    if (store.hasLogGap()) {
      stepDown("its log is damaged");
      store.closeState();
    }
    if (state.getRole() instanceof PrimaryReplica primary) {
      switch (primary.onTick(store.isStateDamaged())) {
        case CONTINUE -> {}
        case HAND_OVER -> handOver();
        case ABANDON_STATE -> {
          handOver();
          store.closeState();
        }
        case STEP_DOWN -> stepDown("no second disk is available");
      }
    }
    if (getPrimary() == null) {
      takeover.review();
      maintenance.reviewState();
    }
    checkpointSource.onTick();
    maintenance.trimLog(checkpointSource.getPinnedIndex());
  }

  void onSync() {
    if (state.getRole() instanceof PrimaryReplica primary) {
      primary.onLogProgress();
    } else {
      sendAcknowledgement(false);
    }
  }

  void onApplied(long index) {
    if (state.getRole() instanceof PrimaryReplica primary) {
      primary.onApplied(index);
    }
  }

  AttachResponse handleAttach(int sourceNodeId, AttachRequest request) {
    ShippingSession session = request.session();
    if (session.epoch() != state.getEpoch()
        || state.isFenced()
        || session.epoch() < log.getLastPosition().epoch()
        || request.isBackup() != state.getConfiguration().backup().equals(self)) {
      return new AttachResponse(AttachOutcome.FENCED, 0);
    }
    if (!lastSession.isBefore(session)) {
      return new AttachResponse(AttachOutcome.DEFERRED, 0);
    }
    lastSession = session;
    state.transitionToUnattached();
    AttachOutcome outcome = alignLog(request);
    if (outcome == AttachOutcome.ATTACHED) {
      state.transitionToFollower(new Follower(context, session, sourceNodeId, request.isBackup()));
    }
    return new AttachResponse(outcome, log.getLastPosition().index());
  }

  void handleAppend(int sourceNodeId, Append append) {
    if (!(state.getRole() instanceof Follower follower) || !follower.handleAppend(append)) {
      context
          .rpc()
          .sendMessage(sourceNodeId, ReplicaProtocol.DETACH, new Detachment(append.session()));
    } else if (append.needsImmediateReply()) {
      sendAcknowledgement(true);
    }
  }

  void handleResignation(long epoch) {
    state.recordResignation(epoch);
    if (getPrimary() == null) {
      takeover.review();
    }
  }

  /** Fences and reports, unless this replica sees no reason to end the prober's epoch. */
  ReplicaReport handleProbe(long epoch) {
    FragmentConfiguration configuration = state.getConfiguration();
    boolean isWorkingBackup =
        configuration.backup().equals(self) && !state.isFenced() && !state.hasPrimaryFailed();
    if (epoch != configuration.epoch() || getPrimary() != null || isWorkingBackup) {
      throw new DatabaseException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "fragment %d needs no recovery: epoch=%d, probedEpoch=%d"
              .formatted(group.fragmentId(), configuration.epoch(), epoch));
    }
    if (configuration.hasMemberOnNode(self.nodeId())) {
      state.fenceEpoch();
    }
    return ReplicaReport.describeStore(self, store, state.isVerified());
  }

  CompletableFuture<FetchResponse> fetchEntries(FetchRequest request) {
    CompletableFuture<FetchResponse> response = new CompletableFuture<>();
    log.readRange(
        request.previous(),
        request.last(),
        ReplicaProtocol.BATCH_BYTES,
        entries -> response.complete(new FetchResponse(entries)));
    return response;
  }

  /** Returns the status, or nothing if this node has no part in the fragment at present. */
  Optional<ReplicaStatus> findStatus(Placement placement) {
    if (!context.isHomeNode() && !state.isHolder()) {
      return Optional.empty();
    }
    boolean isPartnerInSync =
        switch (state.getRole()) {
          case PrimaryReplica primary -> primary.isInSync();
          case Follower follower ->
              follower.isBackup() && store.hasState() && !state.hasPrimaryFailed();
          case LogRecovery _, Unattached _ -> false;
        };
    boolean areRolesSettled =
        state.getConfiguration().primary().nodeId() == group.getNodeId(0)
            || context.hasElapsed(state.getEpochStartNanos(), FAIL_BACK_PERIOD);
    Rebuild rebuild = maintenance.getRebuild();
    return Optional.of(
        new ReplicaStatus(
            group.fragmentId(),
            describeRole(),
            state.getEpoch(),
            state.hasBothHomeCopies()
                && areRolesSettled
                && isPartnerInSync
                && !store.isStateDamaged(),
            log.getLastPosition().index(),
            store.hasState() ? store.getAppliedIndex() : 0,
            rebuild == null ? 0 : rebuild.getCopiedBytes(),
            rebuild == null ? 0 : rebuild.getTotalBytes(),
            log.getBytesAfter(log.getBaseIndex()),
            placement.fragments().get(group.fragmentId()).refusalReason()));
  }

  private Role describeRole() {
    return switch (state.getRole()) {
      case PrimaryReplica primary -> primary.isServing() ? Role.PRIMARY : Role.RECOVERING;
      case Follower follower when follower.isBackup() && !context.isHomeNode() ->
          Role.TEMPORARY_BACKUP;
      case ReplicaRole _ when maintenance.getRebuild() != null -> Role.REBUILDING;
      case Follower follower -> follower.isBackup() ? Role.BACKUP : Role.CATCHING_UP;
      case LogRecovery _, Unattached _ -> context.isHomeNode() ? Role.RECOVERING : Role.STANDBY;
    };
  }

  private void sendAcknowledgement(boolean isRequested) {
    if (state.getRole() instanceof Follower follower) {
      if (!state.isVerified() && follower.isBackup() && follower.hasDurableMarker()) {
        state.markVerified();
      }
      follower.sendAcknowledgement(isRequested);
    }
  }

  /** Makes the log a prefix of the primary's, unless that takes a checkpoint, or time. */
  private AttachOutcome alignLog(AttachRequest request) {
    FragmentConfiguration configuration = state.getConfiguration();
    if (mayHoldAbandonedCommits(request)) {
      maintenance.discardData();
      return AttachOutcome.DEFERRED;
    }
    boolean isFreshTemporaryBackup =
        !context.isHomeNode()
            && !configuration.formerNodeIds().contains(self.nodeId())
            && log.getLastPosition().epoch() < configuration.epoch();
    boolean isEmpty = log.getLastPosition().index() == 0;
    // Damage may leave only the end of a log, and that end may never have been committed.
    boolean isAbandonedTail =
        !store.hasState()
            && log.getBaseIndex() >= request.primaryLog().base().index()
            && !request.primaryLog().containsPosition(log.getOutline().base());
    boolean canSkipAhead =
        isFreshTemporaryBackup || (isEmpty && request.committedPosition().index() > 0);
    if (isAbandonedTail || (request.isBackup() && canSkipAhead)) {
      maintenance.cancelRebuild();
      state.markUnverified();
      store.restartLog(request.committedPosition());
    }
    Optional<LogPosition> common = log.getOutline().findCommonPosition(request.primaryLog());
    maintenance.setNeedsCheckpoint(common.isEmpty());
    if (common.isEmpty()) {
      return store.hasState() && !isEmpty ? AttachOutcome.STATE_TOO_OLD : AttachOutcome.DEFERRED;
    }
    if (common.get().index() < store.getCommitIndex()) {
      LOGGER.error(
          "The primary of fragment {} lacks committed entries: commonPosition={}, commitIndex={}",
          group.fragmentId(),
          common.get(),
          store.getCommitIndex());
      return AttachOutcome.DEFERRED;
    }
    store.truncateLog(common.get().index());
    return AttachOutcome.ATTACHED;
  }

  /**
   * Returns whether this copy may count entries as committed that the fragment's history rightly
   * lacks. Either an operator has accepted their loss, or damage has destroyed the segment that
   * superseded them.
   */
  private boolean mayHoldAbandonedCommits(AttachRequest request) {
    LogPosition last = log.getLastPosition();
    LogPosition shared =
        log.getOutline()
            .findCommonPosition(request.primaryLog())
            .orElse(request.committedPosition());
    boolean hasConflict = shared.index() < store.getCommitIndex();
    return last.epoch() < state.getConfiguration().lossEpoch()
        ? hasConflict || store.hasClosedState()
        : hasConflict && store.hasState() && last.isBefore(log.getLostPosition());
  }

  private void stepDown(String reason) {
    if (state.getRole() instanceof PrimaryReplica primary) {
      LOGGER.info("No longer the primary of fragment {}: {}", group.fragmentId(), reason);
      state.transitionToUnattached();
      primary.close(createRefusal());
    }
  }

  private void handOver() {
    stepDown("handing over to node " + state.getConfiguration().backup().nodeId());
    takeover.resign();
  }
}
