package io.lepanto.replication;

import io.lepanto.replication.PlacementTracker.Refusal;
import io.lepanto.replication.ReplicaProtocol.Resignation;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Replaces a failed primary by this replica. A verified replica proposes the next epoch at once,
 * and any other repeats a {@link LogRecovery} until one succeeds. Runs on the event loop.
 */
final class Takeover implements LogRecovery.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Takeover.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofMillis(500);

  /** Recoveries that fail for less than this are part of an ordinary restart or failover. */
  private static final Duration REFUSAL_DELAY = Duration.ofSeconds(1);

  /** An operator's consent must not apply to a later situation, in which more would be lost. */
  private static final Duration LOSS_ACCEPTANCE_TIMEOUT = Duration.ofSeconds(10);

  private final ReplicaContext context;
  private final ReplicaState state;
  private final StateMaintenance maintenance;
  private NodeIdentity currentPeer;
  private long nextAttemptNanos;
  private String failureReason = "";
  private long firstFailureNanos;
  private long lossAcceptanceDeadlineNanos;

  /** Whether this epoch's recovery succeeded only because an operator accepted a loss. */
  private boolean hasRecoveredWithLoss;

  Takeover(ReplicaContext context, ReplicaState state, StateMaintenance maintenance) {
    this.context = context;
    this.state = state;
    this.maintenance = maintenance;
    currentPeer = context.self();
    nextAttemptNanos = context.getNanos();
    lossAcceptanceDeadlineNanos = nextAttemptNanos;
  }

  void onNewEpoch() {
    FragmentConfiguration configuration = state.getConfiguration();
    currentPeer =
        configuration.primary().equals(context.self())
            ? configuration.backup()
            : configuration.primary();
    failureReason = "";
    hasRecoveredWithLoss = false;
    nextAttemptNanos = context.getNanos();
    lossAcceptanceDeadlineNanos = nextAttemptNanos;
    context.register().withdrawProposal();
  }

  /** Returns why this replica has been unable to recover the fragment, if it has. */
  Optional<Refusal> findRefusal() {
    return !failureReason.isEmpty() && context.hasElapsed(firstFailureNanos, REFUSAL_DELAY)
        ? Optional.of(new Refusal(context.getFragmentId(), state.getEpoch(), failureReason))
        : Optional.empty();
  }

  /** Lets the next recoveries lose committed entries. Returns false if none has been failing. */
  boolean acceptLoss() {
    if (findRefusal().isEmpty()) {
      return false;
    }
    lossAcceptanceDeadlineNanos = context.getNanos() + LOSS_ACCEPTANCE_TIMEOUT.toNanos();
    return true;
  }

  /** Asks the other copies to take over from this former primary, and gives them time to. */
  void resign() {
    sendResignation(HANDOVER_TIMEOUT);
  }

  /** Takes the next step if the primary has failed. This replica must not be the primary. */
  void review() {
    if (!state.isHolder() || !(state.hasPrimaryFailed() || state.isFenced())) {
      failureReason = "";
      return;
    }
    if (state.getRole() instanceof LogRecovery
        || context.getNanos() - nextAttemptNanos < 0
        || context.register().hasViableProposal(context.detector())) {
      return;
    }
    if (!context.store().hasState()) {
      if (state.getConfiguration().primary().equals(context.self())) {
        sendResignation(RETRY_DELAY);
      } else if (context.isHomeNode() && !state.isMember() && !state.isVerified()) {
        startRecovery(); // It cannot take over, but it finds the reason if no other copy can.
      }
    } else if (!state.isVerified()) {
      startRecovery();
    } else if (context.detector().isHealthy(context.self())) {
      BackupSelector.selectBackup(context, state.getConfiguration(), currentPeer)
          .ifPresent(this::proposeNextEpoch);
    }
  }

  @Override
  public void onEpochFenced() {
    state.fenceEpoch();
    maintenance.cancelRebuild();
  }

  @Override
  public void onLogRecovered(NodeIdentity peer, boolean hasLoss) {
    state.markVerified();
    state.transitionToUnattached();
    currentPeer = peer;
    hasRecoveredWithLoss = hasLoss;
    failureReason = "";
    review();
  }

  @Override
  public void onRecoveryFailed(String reason, Level level) {
    state.transitionToUnattached();
    nextAttemptNanos = context.getNanos() + RETRY_DELAY.toNanos();
    if (failureReason.isEmpty()) {
      firstFailureNanos = context.getNanos();
    }
    if (!reason.equals(failureReason)) {
      LOGGER.atLevel(level).log("Not taking over fragment {}: {}", context.getFragmentId(), reason);
      failureReason = reason;
    }
  }

  private void startRecovery() {
    boolean acceptsLoss = context.getNanos() - lossAcceptanceDeadlineNanos < 0;
    LogRecovery recovery = new LogRecovery(context, state.getConfiguration(), acceptsLoss, this);
    state.transitionToUnattached();
    state.transitionToRecovery(recovery);
    recovery.start();
  }

  private void proposeNextEpoch(NodeIdentity backup) {
    onEpochFenced();
    FragmentConfiguration configuration = state.getConfiguration();
    ReplicaStore store = context.store();
    WriteAheadLog log = store.getLog();
    if (!hasRecoveredWithLoss) {
      store.advanceCommitIndex(configuration.committedPosition().index());
    }
    // Only durable entries were ever acknowledged, so only they can be committed.
    long startIndex = Math.max(log.getDurableIndex(), store.getCommitIndex());
    FragmentConfiguration next =
        configuration.createNextEpoch(
            context.self(),
            backup,
            log.getOutline().getPosition(startIndex),
            store.getCommittedPosition());
    context.register().proposeConfiguration(hasRecoveredWithLoss ? next.withLoss() : next);
  }

  private void sendResignation(Duration nextAttemptDelay) {
    nextAttemptNanos = context.getNanos() + nextAttemptDelay.toNanos();
    Resignation resignation = new Resignation(context.getFragmentId(), state.getEpoch());
    for (int nodeId : state.getConfiguration().getHolderNodeIds()) {
      context.rpc().sendMessage(nodeId, ReplicaProtocol.RESIGN, resignation);
    }
  }
}
