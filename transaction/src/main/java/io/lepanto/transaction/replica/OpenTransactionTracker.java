package io.lepanto.transaction.replica;

import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Execute;
import io.lepanto.transaction.protocol.Messages.ProtocolStep;
import io.lepanto.transaction.protocol.Scheduler;
import io.lepanto.transaction.protocol.TransactionErrors;
import io.lepanto.transaction.replica.Participant.Phase;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Tracks the transactions that a change of primary would abort, so that replication can choose when
 * to change it. A keyed batch is not among them, since its gateway repeats it unnoticed.
 */
final class OpenTransactionTracker {
  /** How long a keyed commit shows that the fragment has clients who need a fast failover. */
  private static final Duration KEYED_COMMIT_WINDOW = Duration.ofSeconds(2);

  /** Bridges the gaps between the statements of a load. */
  private static final Duration OPEN_TRANSACTION_WINDOW = Duration.ofSeconds(5);

  /** How long new transactions are held back, at most once in each {@link #DRAIN_INTERVAL}. */
  private static final Duration DRAIN_DURATION = Duration.ofMillis(60);

  private static final Duration DRAIN_INTERVAL = Duration.ofSeconds(1);

  private final Term term;
  private final Scheduler scheduler;
  private final ParticipantTable participants;

  /** Oldest first. */
  private final Map<TransactionId, Long> startNanosById = new LinkedHashMap<>();

  private final Set<TransactionId> longRetryIds = new HashSet<>();
  private boolean hasNewKeyedCommit;
  private long lastKeyedCommitNanos;
  private long lastOpenNanos;
  private long drainStartNanos;

  OpenTransactionTracker(Term term, ParticipantTable participants) {
    this.term = term;
    this.participants = participants;
    scheduler = term.getScheduler();
    lastKeyedCommitNanos = scheduler.getNanos() - KEYED_COMMIT_WINDOW.toNanos();
    lastOpenNanos = scheduler.getNanos() - OPEN_TRANSACTION_WINDOW.toNanos();
    drainStartNanos = scheduler.getNanos() - DRAIN_INTERVAL.toNanos();
  }

  /** Records {@code request}, or refuses it with an error on which its gateway sends it again. */
  void admitRequest(Execute request) {
    boolean isCommit = !(request.step() instanceof ProtocolStep.Continue);
    if (isCommit && request.snapshotTimestamp() == Messages.NO_TIMESTAMP) {
      hasNewKeyedCommit = true;
    } else if (request.isFirst()) {
      if (!isCommit && !scheduler.hasElapsed(drainStartNanos, DRAIN_DURATION)) {
        throw TransactionErrors.createNotPrimary(term.getFragmentId(), term.node().getNodeId());
      }
      startNanosById.put(request.transactionId(), scheduler.getNanos());
      if (request.step() instanceof ProtocolStep.Continue step && step.isLongRetry()) {
        longRetryIds.add(request.transactionId());
      }
    }
  }

  /**
   * Returns whether a failover would abort work and shorten no keyed commit, or abort a long
   * transaction for a second time. In a large cluster some node always stalls, so such a
   * transaction might never commit. Polled regularly.
   */
  boolean needsLongTimeout() {
    if (hasNewKeyedCommit) {
      hasNewKeyedCommit = false;
      lastKeyedCommitNanos = scheduler.getNanos();
    }
    if (hasOpenTransactions()) {
      lastOpenNanos = scheduler.getNanos();
    }
    longRetryIds.retainAll(startNanosById.keySet());
    return !longRetryIds.isEmpty()
        || (!scheduler.hasElapsed(lastOpenNanos, OPEN_TRANSACTION_WINDOW)
            && scheduler.hasElapsed(lastKeyedCommitNanos, KEYED_COMMIT_WINDOW));
  }

  /**
   * Returns whether the term could end now without aborting a transaction. Short transactions may
   * overlap for ever, so while only those are open, new ones are briefly held back.
   */
  boolean prepareHandOver() {
    if (!hasOpenTransactions()) {
      return true;
    }
    long oldestStartNanos = startNanosById.values().iterator().next();
    if (!scheduler.hasElapsed(oldestStartNanos, DRAIN_INTERVAL)
        && scheduler.hasElapsed(drainStartNanos, DRAIN_INTERVAL)) {
      drainStartNanos = scheduler.getNanos();
    }
    return false;
  }

  /** The next primary restores a prepared transaction from the log. */
  private boolean hasOpenTransactions() {
    startNanosById
        .keySet()
        .removeIf(
            id -> {
              Participant participant = participants.findParticipant(id);
              return participant == null || participant.getPhase() == Phase.PREPARED;
            });
    return !startNanosById.isEmpty();
  }
}
