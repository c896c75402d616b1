package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.EventLoop;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Outcome;
import io.lepanto.transaction.protocol.Messages.Resolve;
import io.lepanto.transaction.protocol.PrimaryRouter;
import io.lepanto.transaction.protocol.Scheduler;
import io.lepanto.transaction.protocol.TransactionErrors;
import io.lepanto.transaction.replica.Participant.Phase;
import io.lepanto.transaction.replica.Participant.Wait;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds every wait at a primary by evicting the participants that cause it. An eviction aborts a
 * participant that has not prepared, and otherwise asks its decider or decision register, so it is
 * always safe.
 *
 * <p>Silence is counted in ticks, so that a stall of this node is not taken for the gateway's.
 */
final class Supervisor {
  private static final Duration TICK = Duration.ofMillis(10);
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(10);

  /** How long an older transaction lets a younger, prepared one finish before wounding it. */
  private static final Duration WOUND_DELAY = Duration.ofMillis(30);

  /** How long the readers of a row may queue behind a writer that waits for an earlier reader. */
  private static final Duration CONVOY_TIMEOUT = Duration.ofMillis(50);

  /** How long a tentative lock may delay a request for another while its client is idle. */
  private static final Duration TENTATIVE_IDLE_TIMEOUT = Duration.ofMillis(20);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private static final int PROBE_TICKS = 100;
  private static final int CONTENDED_PROBE_TICKS = 2;
  private static final int CONTENDED_SILENCE_TICKS = 5;

  private final Term term;
  private final Scheduler scheduler;
  private final ParticipantTable participants;
  private final CommitService commits;
  private long tick;
  private EventLoop.@Nullable Timer tickTimer;

  Supervisor(Term term, ParticipantTable participants, CommitService commits) {
    this.term = term;
    this.participants = participants;
    this.commits = commits;
    scheduler = term.getScheduler();
    participants.setEmptyListener(this::cancelTick);
  }

  /**
   * Evicts the short transactions that an earlier primary prepared for a gateway that is already
   * silent. If both were one node, a probe would only repeat the wait that the failover has ended.
   */
  void evictAbandonedParticipants() {
    for (Participant participant : List.copyOf(participants.getParticipants())) {
      if (participant.getPhase() == Phase.PREPARED
          && !getPrepared(participant).usesRegister()
          && isGatewaySilent(participant, CONTENDED_SILENCE_TICKS)) {
        scheduler.execute(() -> evictParticipant(participant, "a silent gateway"));
      }
    }
  }

  /** Starts to tick, if there are participants. Ticks stop when the last one ends. */
  void ensureRunning() {
    if (tickTimer == null && !participants.getParticipants().isEmpty()) {
      tickTimer = scheduler.schedule(TICK, this::runTick);
    }
  }

  /** Learns that the gateway of {@code id} has sent a request for it. */
  void recordContact(TransactionId id) {
    Participant participant = participants.findParticipant(id);
    if (participant != null) {
      participant.contactTick = tick;
    }
    ensureRunning();
  }

  /** Extends the timeouts of a transaction by the time that its gateway has asked for. */
  void recordGracePeriod(TransactionId id, int gracePeriodMillis) {
    Participant participant = participants.findParticipant(id);
    if (participant != null) {
      participant.gracePeriodTicks = (int) (gracePeriodMillis / TICK.toMillis());
    }
  }

  /** Spares the event loop a wake-up after each transaction of a lightly loaded fragment. */
  private void cancelTick() {
    if (tickTimer != null) {
      tickTimer.cancel();
      tickTimer = null;
    }
  }

  private void runTick() {
    tickTimer = null;
    if (++tick % PROBE_TICKS == 0) {
      for (Participant participant : List.copyOf(participants.getParticipants())) {
        if (tick - participant.contactTick >= PROBE_TICKS + participant.gracePeriodTicks) {
          probeGateway(participant);
        }
      }
    }
    for (Participant participant : participants.getParticipants()) {
      if (participant.getPhase() == Phase.PREPARED
          && tick - participant.contactTick > CONTENDED_PROBE_TICKS) {
        checkPrepared(participant);
      }
    }
    for (Participant blocker : participants.listBlockers()) {
      checkGateway(blocker);
      checkWaits(blocker);
    }
    ensureRunning();
  }

  private void checkPrepared(Participant participant) {
    if (participant.isResolving) {
      return;
    }
    if (!term.node().router().canHavePrimary(getPrepared(participant).deciderFragmentId())) {
      scheduler.execute(() -> evictParticipant(participant, "an unavailable decider"));
    } else if (participant.gracePeriodTicks == 0
        && isGatewaySilent(participant, CONTENDED_PROBE_TICKS)) {
      // Probing before anyone waits lets a hedged attempt evict its stalled twin at once. From many
      // fragments, such probes would flood a gateway that waits for the slowest to prepare.
      scheduler.execute(() -> probeGateway(participant));
    }
  }

  private PreparedTransaction getPrepared(Participant participant) {
    return Objects.requireNonNull(term.state().findPrepared(participant.id)).transaction();
  }

  private void checkWaits(Participant blocker) {
    blocker.waits.removeIf(wait -> wait.waiter() != null && wait.waiter().isEnded());
    for (Wait wait : List.copyOf(blocker.waits)) {
      Participant waiter = wait.waiter();
      if (scheduler.hasElapsed(wait.startNanos(), LOCK_TIMEOUT)) {
        blocker.waits.remove(wait);
        wait.ended().completeExceptionally(term.createConflict("a lock timeout"));
      } else if (waiter != null && hasExceededLockTimeout(waiter, wait)) {
        blocker.waits.remove(wait);
        wait.ended()
            .completeExceptionally(
                new DatabaseException(
                    SqlState.LOCK_TIMEOUT, "canceling statement due to lock timeout"));
      } else if (waiter != null
          && waiter.isOlderThan(blocker)
          && scheduler.hasElapsed(
              wait.startNanos(), WOUND_DELAY.plus(TICK.multipliedBy(blocker.gracePeriodTicks)))) {
        evictParticipant(blocker, "a conflict with an older transaction");
      } else if (blocker.isTentative()
          && blocker.operations.isEmpty()
          && scheduler.hasElapsed(blocker.idleSinceNanos, TENTATIVE_IDLE_TIMEOUT)) {
        evictParticipant(blocker, "a read lock that delayed other transactions");
      } else if (waiter != null && isConvoyStalled(blocker, waiter)) {
        evictParticipant(blocker, "a shared lock that delayed other transactions");
      }
    }
  }

  private boolean hasExceededLockTimeout(Participant waiter, Wait wait) {
    int timeoutMillis = waiter.getScope().lockTimeoutMillis();
    long startNanos = waiter.lockRequest == null ? wait.startNanos() : waiter.blockedSinceNanos;
    return timeoutMillis > 0 && scheduler.hasElapsed(startNanos, Duration.ofMillis(timeoutMillis));
  }

  private boolean isConvoyStalled(Participant blocker, Participant waiter) {
    Lock request = waiter.lockRequest;
    if (request == null
        || waiter.waits.isEmpty()
        || !scheduler.hasElapsed(waiter.blockedSinceNanos, CONVOY_TIMEOUT)) {
      return false;
    }
    Lock held = blocker.locks.get(request.span);
    return held != null && held.mode == LockMode.SHARED;
  }

  /** A gateway that keeps sending anything is not silent, however late its answers are. */
  private void checkGateway(Participant blocker) {
    int silenceTicks = CONTENDED_SILENCE_TICKS + blocker.gracePeriodTicks;
    if (blocker.probeTick < 0) {
      if (tick - blocker.contactTick > CONTENDED_PROBE_TICKS + blocker.gracePeriodTicks) {
        probeGateway(blocker);
      }
    } else if (tick - blocker.probeTick > silenceTicks && isGatewaySilent(blocker, silenceTicks)) {
      evictParticipant(blocker, "a silent gateway");
    }
  }

  private boolean isGatewaySilent(Participant participant, int tickCount) {
    return term.node()
        .router()
        .isSilent(participant.id.gatewayNodeId(), TICK.multipliedBy(tickCount));
  }

  private void probeGateway(Participant participant) {
    if (participant.probeTick >= 0 || participant.isResolving) {
      return;
    }
    participant.probeTick = tick;
    int gatewayNodeId = participant.id.gatewayNodeId();
    Messages.Probe probe = new Messages.Probe(participant.id, !participant.waits.isEmpty());
    scheduler.addCallbacks(
        term.node().rpc().sendRequest(gatewayNodeId, Messages.PROBE, probe, PROBE_TIMEOUT),
        result -> onProbed(participant, result.isActive()),
        _ -> onProbed(participant, false));
  }

  private void onProbed(Participant participant, boolean isActive) {
    participant.probeTick = -1;
    if (isActive) {
      recordContact(participant.id);
    } else {
      evictParticipant(participant, "a lost gateway or an idle client");
    }
  }

  private void evictParticipant(Participant participant, String reason) {
    if (participant.isAbortable()) {
      participants.abortParticipant(participant, term.createConflict(reason));
    } else if (participant.getPhase() == Phase.PREPARED && !participant.isResolving) {
      participant.isResolving = true;
      resolveParticipant(participant);
    }
  }

  private void resolveParticipant(Participant participant) {
    if (participant.getPhase() != Phase.PREPARED) {
      return;
    }
    PreparedTransaction prepared = getPrepared(participant);
    Resolve request = new Resolve(prepared.deciderFragmentId(), prepared.commitId());
    scheduler.addCallbacks(
        term.node()
            .router()
            .sendIdempotent(Messages.RESOLVE, request, PrimaryRouter.RESEND_TIMEOUT)
            .exceptionallyCompose(
                failure -> DecisionRegister.requestRecovery(term, prepared, failure)),
        outcome -> onResolved(participant, outcome),
        error -> onDeciderUnavailable(participant, error));
  }

  private void onResolved(Participant participant, Outcome outcome) {
    participant.inDoubtError = null;
    if (participant.getPhase() != Phase.PREPARED) {
      return;
    }
    if (outcome.isCommitted()) {
      commits.commitPrepared(participant.id, outcome.commitTimestamp());
    } else {
      commits.abortTransaction(participant.id);
    }
  }

  private void onDeciderUnavailable(Participant participant, DatabaseException error) {
    if (participant.getPhase() != Phase.PREPARED) {
      return;
    }
    participant.refuseWaiters(TransactionErrors.createInDoubt(participant.id, error));
    scheduler.schedule(PrimaryRouter.OUTAGE_RETRY_DELAY, () -> resolveParticipant(participant));
  }
}
