package io.lepanto.replication;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.replication.ReplicaProtocol.Append;
import io.lepanto.replication.ReplicaProtocol.AttachOutcome;
import io.lepanto.replication.ReplicaProtocol.AttachRequest;
import io.lepanto.replication.ReplicaProtocol.AttachResponse;
import io.lepanto.replication.ReplicaProtocol.Detachment;
import io.lepanto.replication.ReplicaProtocol.FetchResponse;
import io.lepanto.replication.ReplicaProtocol.ReplicaReport;
import io.lepanto.replication.ReplicaProtocol.Resignation;
import io.lepanto.replication.ReplicaProtocol.Session;
import io.lepanto.replication.ReplicaStatus.Role;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.replication.register.FragmentGroup;
import io.lepanto.storage.wal.LogPosition;
import io.lepanto.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in one fragment, on the event loop. It moves between these roles:
 *
 * <ul>
 *   <li>To {@link Follower}, when the primary of the latest epoch attaches.
 *   <li>To {@link Primary}, when a configuration that it proposed is chosen. It proposes one when
 *       the primary has failed and its own log is <em>verified</em> to have every committed entry.
 *   <li>To {@link LogRecovery}, when the primary has failed and its log is not verified.
 *   <li>To no role, when the epoch changes, or when it fences the epoch.
 * </ul>
 *
 * <p>Fences and verification live in memory only. A restart loses them, but it also ends this
 * replica's membership, so a restarted replica neither acknowledges nor leads on its own word.
 */
final class Replica implements LogRecovery.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
  private static final long NO_EPOCH = -1;
  private static final Duration RECOVERY_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofMillis(500);

  /** After this, a fragment whose fail-back waits for open transactions counts as in sync. */
  private static final Duration FAIL_BACK_PERIOD = Duration.ofSeconds(10);

  private final ReplicaContext context;
  private final ReplicaStore store;
  private final WriteAheadLog log;
  private final NodeIdentity self;
  private final FragmentGroup group;
  private final CheckpointSource checkpointSource;
  private FragmentConfiguration configuration;
  private @Nullable Primary primary;
  private @Nullable Follower follower;
  private @Nullable LogRecovery recovery;
  private @Nullable Rebuild rebuild;
  private Session lastSession;

  /** This replica takes no further part in the epochs up to this one. */
  private long fencedEpoch = NO_EPOCH;

  /** The log has all that was committed up to this epoch, which commits nothing more without it. */
  private long verifiedEpoch = NO_EPOCH;

  private long resignedEpoch = NO_EPOCH;
  private NodeIdentity currentPeer;
  private long nextTakeoverNanos;
  private long epochStartNanos;
  private boolean needsCheckpoint;
  private String lastRecoveryFailure = "";

  Replica(ReplicaContext context) {
    this.context = context;
    store = context.store();
    log = store.getLog();
    self = context.self();
    group = context.group();
    checkpointSource = new CheckpointSource(context);
    configuration = FragmentConfiguration.createInitial(group);
    lastSession = new Session(group.fragmentId(), 0, 0);
    currentPeer = self;
    nextTakeoverNanos = context.getNanos();
  }

  ReplicaStore getStore() {
    return store;
  }

  CheckpointSource getCheckpointSource() {
    return checkpointSource;
  }

  @Nullable Primary getPrimary() {
    return primary;
  }

  boolean isPartner(int peerNodeId) {
    return configuration.hasMemberOnNode(self.nodeId())
        && configuration.hasMemberOnNode(peerNodeId);
  }

  boolean isIdle() {
    return !store.hasState() || store.getDriver().getStateMachine().isIdle();
  }

  /** Returns whether no change of this replica's role is under way, which ticks would advance. */
  boolean isSettled() {
    return primary != null ? primary.isSettled() : follower != null || !isHolder();
  }

  boolean needsLongTimeout() {
    return store.hasState() && store.getDriver().getStateMachine().needsLongTimeout();
  }

  /** Returns whether this node is a member that the other nodes are able to replace. */
  boolean isReplaceableMember() {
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
    boolean isNewEpoch = next.epoch() > configuration.epoch();
    boolean isPrimary = next.primary().equals(self);
    configuration = next;
    if (isNewEpoch) {
      epochStartNanos = context.getNanos();
      context.environment().admission().recordConfigurationChange();
      currentPeer = isPrimary ? next.backup() : next.primary();
      follower = null;
      needsCheckpoint = false;
      cancelRecovery();
      context.register().withdrawProposal();
      if (verifiedEpoch == next.epoch() - 1 && (isPrimary || next.backup().equals(self))) {
        verifiedEpoch = next.epoch();
      }
    }
    if (primary != null && isPrimary) {
      primary.adoptConfiguration(next);
    } else if (primary != null) {
      stepDown("node %d took over".formatted(next.primary().nodeId()));
    } else if (isNewEpoch && isPrimary && isVerified() && store.hasState()) {
      cancelRebuild();
      primary = new Primary(context, next);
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
    if (store.isStateStranded()) {
      stepDown("its log is damaged");
      store.closeState();
    }
    if (primary != null) {
      switch (primary.onTick(store.isStateDamaged())) {
        case CONTINUE -> {}
        case HAND_OVER -> handOver();
        case ABANDON_STATE -> {
          handOver();
          store.closeState();
        }
        case GIVE_UP -> stepDown("no second disk is available");
      }
    }
    if (primary == null) {
      reviewTakeover();
      reviewState();
    }
    checkpointSource.onTick();
    trimLog();
  }

  void onSync() {
    if (primary != null) {
      primary.onLogProgress();
    } else {
      sendAcknowledgement(false);
    }
  }

  void onApplied(long index) {
    if (primary != null) {
      primary.onApplied(index);
    }
  }

  AttachResponse handleAttach(int sourceNodeId, AttachRequest request) {
    Session session = request.session();
    if (session.epoch() != configuration.epoch()
        || session.epoch() <= fencedEpoch
        || session.epoch() < log.getLastPosition().epoch()
        || request.isBackup() != configuration.backup().equals(self)) {
      return new AttachResponse(AttachOutcome.FENCED, 0);
    }
    if (!lastSession.isBefore(session)) {
      return new AttachResponse(AttachOutcome.DEFERRED, 0);
    }
    lastSession = session;
    follower = null;
    cancelRecovery();
    if (!alignLog(request)) {
      boolean isTooOld = needsCheckpoint && store.hasState() && log.getLastPosition().index() > 0;
      return new AttachResponse(isTooOld ? AttachOutcome.STATE_TOO_OLD : AttachOutcome.DEFERRED, 0);
    }
    follower = new Follower(context, session, sourceNodeId, request.isBackup());
    return new AttachResponse(AttachOutcome.ATTACHED, log.getLastPosition().index());
  }

  void handleAppend(int sourceNodeId, Append append) {
    if (follower == null || !follower.handleAppend(append)) {
      context
          .rpc()
          .sendMessage(sourceNodeId, ReplicaProtocol.DETACH, new Detachment(append.session()));
    } else if (append.needsImmediateReply()) {
      sendAcknowledgement(true);
    }
  }

  void handleResignation(long epoch) {
    resignedEpoch = Math.max(resignedEpoch, epoch);
    if (primary == null) {
      reviewTakeover();
    }
  }

  /** Fences and reports, unless this replica sees no reason to end the prober's epoch. */
  ReplicaReport handleProbe(long epoch) {
    boolean isWorkingBackup =
        configuration.backup().equals(self) && fencedEpoch < epoch && !hasPrimaryFailed();
    if (epoch != configuration.epoch() || primary != null || isWorkingBackup) {
      throw new DatabaseException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "fragment %d needs no recovery: epoch=%d, probedEpoch=%d"
              .formatted(group.fragmentId(), configuration.epoch(), epoch));
    }
    if (configuration.hasMemberOnNode(self.nodeId())) {
      fenceEpoch();
    }
    boolean isDamaged = !store.hasState() && !store.isChangingState() && log.hasLostPrefix();
    return new ReplicaReport(self, log.getOutline(), store.hasState(), verifiedEpoch, isDamaged);
  }

  CompletableFuture<FetchResponse> fetchEntries(LogPosition previous) {
    CompletableFuture<FetchResponse> response = new CompletableFuture<>();
    log.readEntries(
        previous.index() + 1,
        ReplicaProtocol.BATCH_BYTES,
        entries -> {
          boolean isContinuation = log.getOutline().containsPosition(previous);
          response.complete(new FetchResponse(isContinuation ? entries : List.of()));
        });
    return response;
  }

  @Override
  public void onEpochFenced() {
    fenceEpoch();
    cancelRebuild();
  }

  @Override
  public void onLogRecovered(NodeIdentity peer) {
    recovery = null;
    verifiedEpoch = configuration.epoch();
    currentPeer = peer;
    lastRecoveryFailure = "";
    reviewTakeover();
  }

  @Override
  public void onRecoveryFailed(String reason) {
    recovery = null;
    nextTakeoverNanos = context.getNanos() + RECOVERY_RETRY_DELAY.toNanos();
    if (!reason.equals(lastRecoveryFailure)) {
      LOGGER.info("Not taking over fragment {}: {}", group.fragmentId(), reason);
      lastRecoveryFailure = reason;
    }
  }

  /** Returns the status, or nothing if this node has no part in the fragment at present. */
  Optional<ReplicaStatus> findStatus() {
    if (!isHomeNode() && !isHolder()) {
      return Optional.empty();
    }
    boolean isPartnerInSync =
        primary != null
            ? primary.isInSync()
            : follower != null && follower.isBackup() && store.hasState() && !hasPrimaryFailed();
    boolean areRolesSettled =
        configuration.primary().nodeId() == group.getNodeId(0)
            || context.hasElapsed(epochStartNanos, FAIL_BACK_PERIOD);
    return Optional.of(
        new ReplicaStatus(
            group.fragmentId(),
            getRole(),
            configuration.epoch(),
            isAtHome() && areRolesSettled && isPartnerInSync && !store.isStateDamaged(),
            log.getLastPosition().index(),
            store.hasState() ? store.getAppliedIndex() : 0,
            rebuild == null ? 0 : rebuild.getCopiedBytes(),
            rebuild == null ? 0 : rebuild.getTotalBytes(),
            log.getBytesAfter(log.getBaseIndex())));
  }

  private Role getRole() {
    if (primary != null) {
      return primary.isServing() ? Role.PRIMARY : Role.RECOVERING;
    }
    if (follower != null && follower.isBackup() && !isHomeNode()) {
      return Role.TEMPORARY_BACKUP;
    }
    if (rebuild != null) {
      return Role.REBUILDING;
    }
    if (follower != null) {
      return follower.isBackup() ? Role.BACKUP : Role.CATCHING_UP;
    }
    return isHomeNode() ? Role.RECOVERING : Role.STANDBY;
  }

  private boolean isHomeNode() {
    return group.isHomeNode(self.nodeId());
  }

  private boolean isHolder() {
    return configuration.hasMemberOnNode(self.nodeId())
        || configuration.formerNodeIds().contains(self.nodeId());
  }

  /** Returns whether both copies are complete and on their home nodes. */
  private boolean isAtHome() {
    return configuration.isBackupComplete()
        && group.isHomeNode(configuration.primary().nodeId())
        && group.isHomeNode(configuration.backup().nodeId());
  }

  private boolean isVerified() {
    return verifiedEpoch == configuration.epoch();
  }

  private boolean hasPrimaryFailed() {
    return configuration.primary().nodeId() == self.nodeId()
        || resignedEpoch >= configuration.epoch()
        || !context.detector().isHealthy(configuration.primary());
  }

  private void fenceEpoch() {
    fencedEpoch = configuration.epoch();
    follower = null;
  }

  private void sendAcknowledgement(boolean isRequested) {
    if (follower != null) {
      if (!isVerified() && follower.isBackup() && follower.hasDurableMarker()) {
        verifiedEpoch = configuration.epoch();
      }
      follower.sendAcknowledgement(isRequested);
    }
  }

  /** Makes the log a prefix of the primary's. Returns false if that takes a checkpoint, or time. */
  private boolean alignLog(AttachRequest request) {
    boolean isFreshTemporaryBackup =
        !isHomeNode()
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
      cancelRebuild();
      verifiedEpoch = NO_EPOCH;
      store.restartLog(request.committedPosition());
    }
    Optional<LogPosition> common = log.getOutline().findCommonPosition(request.primaryLog());
    needsCheckpoint = common.isEmpty();
    if (common.isEmpty()) {
      return false;
    }
    if (common.get().index() < store.getCommitIndex()) {
      LOGGER.error(
          "The primary of fragment {} lacks committed entries: commonPosition={}, commitIndex={}",
          group.fragmentId(),
          common.get(),
          store.getCommitIndex());
      return false;
    }
    log.truncateAfter(common.get().index());
    return true;
  }

  private void stepDown(String reason) {
    Primary formerPrimary = primary;
    if (formerPrimary != null) {
      LOGGER.info("No longer the primary of fragment {}: {}", group.fragmentId(), reason);
      primary = null;
      formerPrimary.close(createRefusal());
    }
  }

  private void handOver() {
    stepDown("handing over to node " + configuration.backup().nodeId());
    sendResignation();
    nextTakeoverNanos = context.getNanos() + HANDOVER_TIMEOUT.toNanos();
  }

  private void sendResignation() {
    for (int nodeId : configuration.getHolderNodeIds()) {
      context
          .rpc()
          .sendMessage(
              nodeId,
              ReplicaProtocol.RESIGN,
              new Resignation(group.fragmentId(), configuration.epoch()));
    }
  }

  private void reviewTakeover() {
    if (recovery != null
        || context.getNanos() - nextTakeoverNanos < 0
        || !isHolder()
        || !(hasPrimaryFailed() || fencedEpoch == configuration.epoch())
        || context.register().hasViableProposal(context.detector())) {
      return;
    }
    if (!store.hasState()) {
      if (configuration.primary().equals(self)) {
        nextTakeoverNanos = context.getNanos() + RECOVERY_RETRY_DELAY.toNanos();
        sendResignation();
      }
    } else if (!isVerified()) {
      recovery = new LogRecovery(context, configuration, this);
      recovery.start();
    } else if (context.detector().isHealthy(self)) {
      BackupSelector.selectBackup(context, configuration, currentPeer)
          .ifPresent(this::proposeTakeover);
    }
  }

  private void proposeTakeover(NodeIdentity backup) {
    onEpochFenced();
    store.advanceCommitIndex(configuration.committedPosition().index());
    // Only durable entries were ever acknowledged, so only they can be committed.
    long startIndex = Math.max(log.getDurableIndex(), store.getCommitIndex());
    context
        .register()
        .proposeConfiguration(
            configuration.createNextEpoch(
                self,
                backup,
                log.getOutline().getPosition(startIndex),
                store.getCommittedPosition()));
  }

  /** Rebuilds state that is missing or damaged, and deletes data that nobody needs. */
  private void reviewState() {
    if (rebuild != null && rebuild.isFinished()) {
      rebuild = null;
    }
    if (store.isStateDamaged() && follower != null && !hasPrimaryFailed()) {
      store.closeState();
    }
    boolean isHistoryDue =
        isHomeNode()
            || log.hasLostPrefix()
            || context.hasElapsed(epochStartNanos, context.options().historyCopyDelay());
    boolean needsState = follower != null && !store.hasState() && isHistoryDue;
    boolean isObsolete =
        !isHomeNode() && !isHolder() && log.getLastPosition().epoch() <= configuration.epoch();
    if (isObsolete || (follower != null && store.hasState())) {
      cancelRebuild();
    }
    if (rebuild != null || store.isChangingState()) {
      return;
    }
    if (isObsolete && log.getLastPosition().index() > 0) {
      verifiedEpoch = NO_EPOCH;
      store.discardData();
    } else if ((needsState || needsCheckpoint)
        && fencedEpoch < configuration.epoch()
        && !hasPrimaryFailed()) {
      needsCheckpoint = false;
      rebuild = new Rebuild(context, configuration.primary().nodeId());
      rebuild.start();
    }
  }

  /** Checkpoints, and frees log that neither a restart nor another replica is expected to need. */
  private void trimLog() {
    long shippedIndex = primary == null ? Long.MAX_VALUE : primary.getShippedIndex();
    log.evictThrough(Math.min(store.getAppliedIndex(), shippedIndex));
    if (!store.hasState()) {
      return;
    }
    StateMachineDriver driver = store.getDriver();
    driver.checkpointIfDue(context.options().checkpointIntervalBytes());
    if (isAtHome()
        || log.getBytesAfter(log.getBaseIndex()) > context.options().retainedLogBytes()) {
      long neededIndex = Math.min(shippedIndex, checkpointSource.getPinnedIndex());
      log.discardThrough(Math.min(driver.getCheckpointIndex(), neededIndex));
    }
  }

  private void cancelRecovery() {
    if (recovery != null) {
      recovery.cancel();
      recovery = null;
    }
  }

  private void cancelRebuild() {
    if (rebuild != null) {
      rebuild.cancel();
    }
  }
}
