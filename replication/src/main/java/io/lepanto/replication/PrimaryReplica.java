package io.lepanto.replication;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.Clock;
import io.lepanto.replication.ReplicaProtocol.Acknowledgement;
import io.lepanto.replication.membership.FailureDetector;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.replication.register.FragmentGroup;
import io.lepanto.storage.wal.LogEntry;
import io.lepanto.storage.wal.LogPosition;
import io.lepanto.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's term as primary, which spans one epoch for each backup that it has.
 *
 * <p>Each epoch starts with a marker entry. An entry is committed when it and that marker are
 * durable here and on the backup, and the state machine serves once the first marker is applied. To
 * replace the backup, the primary stops committing and proposes the next epoch; appends continue
 * meanwhile. A missing home copy first follows as a learner, on which no commit waits.
 */
final class PrimaryReplica implements ReplicaRole {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrimaryReplica.class);

  /** What the replica must do after a tick. */
  enum TickAction {
    CONTINUE,
    /** Step down, so that the backup takes over. */
    HAND_OVER,
    /** Step down and drop the damaged state, so that a former member recovers without it. */
    ABANDON_STATE,
    /** Step down, so that requests are refused until a second disk is found. */
    STEP_DOWN
  }

  private final ReplicaContext context;
  private final ReplicaStore store;
  private final WriteAheadLog log;
  private final StateMachine stateMachine;
  private final PendingOperations pending = new PendingOperations();
  private final StallTimer commitTimer;
  private final StallTimer confirmationTimer;
  private final StallTimer applyTimer;
  private final StallTimer backupApplyTimer;
  private FragmentConfiguration configuration;
  private LogShipper backup;
  private @Nullable LogShipper learner;
  private long markerIndex;
  private long sessionCount;
  private long confirmationRound;
  private long confirmedRound;
  private boolean isServing;

  /** Whether this epoch commits nothing more, because the next one has been proposed. */
  private boolean isFenced;

  private boolean isFlushScheduled;

  /** The commit index two ticks ago. A follower that has applied it has caught up. */
  private long recentCommitIndex;

  private long lastTickCommitIndex;

  PrimaryReplica(ReplicaContext context, FragmentConfiguration configuration) {
    this.context = context;
    this.configuration = configuration;
    store = context.store();
    log = store.getLog();
    stateMachine = store.getDriver().getStateMachine();
    Clock clock = context.environment().clock();
    Duration timeout = context.options().suspicionTimeout();
    commitTimer = new StallTimer(clock, timeout);
    confirmationTimer = new StallTimer(clock, timeout);
    applyTimer = new StallTimer(clock, timeout);
    backupApplyTimer = new StallTimer(clock, timeout);
    backup = startEpoch();
  }

  boolean isServing() {
    return isServing;
  }

  boolean isInSync() {
    return isServing
        && !isFenced
        && backup.isStreaming()
        && context.detector().isHealthy(configuration.backup());
  }

  /** Returns whether no role is changing, and no large entries fill the backup's connection. */
  boolean isSettled() {
    return isInSync()
        && learner == null
        && !isHandOverPlanned()
        && getPendingBytes() < ReplicaProtocol.BATCH_BYTES;
  }

  long getPendingBytes() {
    return pending.getPendingBytes();
  }

  /** Returns the index up to which no follower needs entries from this log. */
  long getShippedIndex() {
    return Math.min(
        backup.getShippedIndex(), learner == null ? Long.MAX_VALUE : learner.getShippedIndex());
  }

  /** Continues the term in a later revision or epoch that has this replica as its primary. */
  void adoptConfiguration(FragmentConfiguration newConfiguration) {
    boolean isNewEpoch = newConfiguration.epoch() != configuration.epoch();
    configuration = newConfiguration;
    if (isNewEpoch) {
      closeShippers();
      backup = startEpoch();
    }
  }

  CompletableFuture<Long> appendEntry(byte[] payload) {
    if (!isServing) {
      throw context.reportViolation("append before the first commit: markerIndex=" + markerIndex);
    }
    long index = appendToLog(payload);
    if (learner != null) {
      learner.recordAppendedBytes(payload.length);
    }
    return pending.addAppend(index, payload.length);
  }

  CompletableFuture<Void> confirmEpoch() {
    backup.requestReply(++confirmationRound);
    scheduleFlush();
    return pending.addConfirmation(confirmationRound);
  }

  void announceCommitIndex() {
    forEachShipper(shipper -> shipper.sendCommitIndex(store.getCommitIndex()));
  }

  void handleAcknowledgement(Acknowledgement acknowledgement) {
    forEachShipper(shipper -> shipper.handleAcknowledgement(acknowledgement));
    log.expediteCompletion();
    advanceCommitIndex();
    // Once the next epoch is proposed, it may be chosen and end without this backup's knowledge.
    if (!isFenced) {
      confirmedRound = Math.max(confirmedRound, backup.getProgress().confirmationRound());
      pending.completeConfirmations(confirmedRound);
    }
  }

  void forEachShipper(Consumer<LogShipper> action) {
    action.accept(backup);
    if (learner != null) {
      action.accept(learner);
    }
  }

  /** Ships the group whose local write has just started, and commits what has been synced. */
  void onLogProgress() {
    forEachShipper(LogShipper::sendEntries);
    advanceCommitIndex();
  }

  private void advanceCommitIndex() {
    long index = Math.min(log.getDurableIndex(), backup.getProgress().durableIndex());
    if (isFenced || index < markerIndex || index <= store.getCommitIndex()) {
      return;
    }
    store.advanceCommitIndex(index);
  }

  void onApplied(long index) {
    if (!isServing && index >= markerIndex) {
      isServing = true;
      stateMachine.onBecomePrimary(configuration.epoch());
      LOGGER.info("Serving fragment {}: epoch={}", context.getFragmentId(), configuration.epoch());
    }
    pending.completeAppends(index);
  }

  TickAction onTick(boolean isStateDamaged) {
    long commitIndex = store.getCommitIndex();
    commitTimer.recordSample(commitIndex, isServing ? log.getLastPosition().index() : 0);
    confirmationTimer.recordSample(confirmedRound, confirmationRound);
    applyTimer.recordSample(store.getAppliedIndex(), commitIndex);
    backupApplyTimer.recordSample(backup.getProgress().appliedIndex(), commitIndex);
    if (commitTimer.isStalled() || confirmationTimer.isStalled()) {
      return TickAction.STEP_DOWN;
    }
    TickAction action = reviewMembers(isStateDamaged);
    long overdueCommitIndex = recentCommitIndex;
    recentCommitIndex = lastTickCommitIndex;
    lastTickCommitIndex = commitIndex;
    if (!configuration.isBackupComplete()
        || mustHandOver(isStateDamaged)
        || isHandOverPlanned()
        || learner != null) {
      forEachShipper(shipper -> shipper.requestReply(confirmationRound));
    }
    forEachShipper(LogShipper::onTick);
    // A commit index travels with the next append, unless none follows within two ticks.
    forEachShipper(shipper -> shipper.sendCommitIndex(overdueCommitIndex));
    return action;
  }

  /** Ends the term. Entries already appended still go to the backup, which may commit them. */
  void close(DatabaseException refusal) {
    backup.sendEntriesThrough(log.getLastPosition().index());
    backup.sendCommitIndex(store.getCommitIndex());
    closeShippers();

    context.register().withdrawProposal();
    if (isServing) {
      isServing = false;
      stateMachine.onStepDown();
    }
    pending.failAll(context.getFragmentId(), refusal);
  }

  private LogShipper startEpoch() {
    isFenced = false;
    markerIndex = appendToLog(new byte[0]);
    recentCommitIndex = markerIndex;
    lastTickCommitIndex = markerIndex;
    LogShipper shipper = createShipper(configuration.backup());
    shipper.requestReply(confirmationRound);
    shipper.onTick();
    return shipper;
  }

  private LogShipper createShipper(NodeIdentity follower) {
    return new LogShipper(context, configuration, follower, () -> ++sessionCount);
  }

  private long appendToLog(byte[] payload) {
    long index = log.getLastPosition().index() + 1;
    log.appendPacedEntry(new LogEntry(configuration.epoch(), index, payload));
    return index;
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      context
          .environment()
          .eventLoop()
          .execute(
              () -> {
                isFlushScheduled = false;
                forEachShipper(LogShipper::sendEntries);
              });
    }
  }

  private void closeShippers() {
    forEachShipper(LogShipper::close);
    learner = null;
  }

  private TickAction reviewMembers(boolean isStateDamaged) {
    FailureDetector detector = context.detector();
    if (!detector.isHealthy(context.self())) {
      return TickAction.CONTINUE;
    }
    if (isFenced
        || backup.isFenced()
        || !detector.isHealthy(configuration.backup())
        || detector.isLeaving(configuration.backup().nodeId())) {
      Optional<NodeIdentity> replacement =
          BackupSelector.selectBackup(context, configuration, configuration.backup());
      if (replacement.isEmpty() || !context.group().hasMajority(detector::isLive)) {
        return detector.isLive(configuration.backup().nodeId())
            ? TickAction.CONTINUE
            : TickAction.STEP_DOWN;
      }
      if (!isFenced || !context.register().hasViableProposal(detector)) {
        proposeBackup(replacement.get());
      }
      return TickAction.CONTINUE;
    }
    boolean isBackupComplete = hasCaughtUp(backup);
    if (isBackupComplete
        && (mustHandOver(isStateDamaged)
            || (isHandOverPlanned() && stateMachine.prepareHandOver()))) {
      return TickAction.HAND_OVER;
    }
    boolean isBackupUnusable = !backup.getProgress().hasState() || backupApplyTimer.isStalled();
    if (configuration.isBackupComplete() ? isBackupUnusable : isBackupComplete) {
      context.register().proposeConfiguration(configuration.withBackupComplete(isBackupComplete));
    }
    reviewLearner();
    return isStateDamaged && (canRecoverAlone(backup) || canRecoverAlone(learner))
        ? TickAction.ABANDON_STATE
        : TickAction.CONTINUE;
  }

  /** Returns whether the follower has an old state that former members' logs may continue. */
  private boolean canRecoverAlone(@Nullable LogShipper shipper) {
    return shipper != null
        && shipper.isStateTooOld()
        && configuration.formerNodeIds().contains(shipper.getFollower().nodeId());
  }

  /** Returns whether the backup must become the primary as soon as it is able to. */
  private boolean mustHandOver(boolean isStateDamaged) {
    return isStateDamaged || applyTimer.isStalled();
  }

  /** Returns whether the backup should become the primary at a moment when that aborts nothing. */
  private boolean isHandOverPlanned() {
    FragmentGroup group = context.group();
    int nodeId = context.self().nodeId();
    int backupNodeId = configuration.backup().nodeId();
    boolean isCloserToHome =
        group.isHomeNode(backupNodeId) && group.getSlot(backupNodeId) < group.getSlot(nodeId);
    return (isCloserToHome && context.detector().isStableAsPrimary(backupNodeId))
        || (context.detector().isLeaving(nodeId)
            && BackupSelector.hasSpareNode(context, configuration));
  }

  private boolean hasCaughtUp(LogShipper shipper) {
    Acknowledgement progress = shipper.getProgress();
    return shipper.isStreaming()
        && progress.hasState()
        && progress.appliedIndex() >= Math.max(markerIndex, recentCommitIndex);
  }

  /** Brings a returning home node up to date, and then makes it the backup. */
  private void reviewLearner() {
    FailureDetector detector = context.detector();
    if (learner != null && (learner.isFenced() || !detector.isHealthy(learner.getFollower()))) {
      learner.close();
      learner = null;
    }
    FragmentGroup group = context.group();
    if (learner == null && !group.isHomeNode(configuration.backup().nodeId())) {
      learner =
          group.getNodeIds().stream()
              .filter(nodeId -> group.isHomeNode(nodeId) && detector.isStableAsBackup(nodeId))
              .findFirst()
              .map(detector::findReachableIdentity)
              .map(this::createShipper)
              .orElse(null);
    }
    if (learner != null && hasCaughtUp(learner)) {
      proposeBackup(learner.getFollower());
    }
  }

  private void proposeBackup(NodeIdentity newBackup) {
    isFenced = true;
    LogPosition committed = store.getCommittedPosition();
    // Before this term's first commit, entries of earlier primaries may be committed unknown to it.
    LogPosition start =
        committed.isBefore(configuration.startPosition())
            ? configuration.startPosition()
            : committed;
    context
        .register()
        .proposeConfiguration(
            configuration.createNextEpoch(context.self(), newBackup, start, committed));
  }
}
