package io.lepanto.transaction.gateway;

import io.lepanto.transaction.TransactionId;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The transactions and commits that a gateway is working on. Confined to the event loop, except for
 * {@link #createTransactionId}. Nothing here is durable: a restart is a new incarnation.
 */
final class GatewayState {
  private record CommitWait(long lastSequence, CompletableFuture<Boolean> finished) {}

  private final int nodeId;
  private final long incarnation;
  private final AtomicLong lastTransactionSequence = new AtomicLong();
  private final Set<TransactionId> activeTransactionIds = new HashSet<>();
  private final Set<TransactionId> preemptibleTransactionIds = new HashSet<>();
  private final SequencedSet<Long> openCommitSequences = new LinkedHashSet<>();
  private final Queue<CommitWait> commitWaits = new ArrayDeque<>();
  private final FanOutPolicy fanOutPolicy;
  private long lastCommitSequence;

  GatewayState(int nodeId, long incarnation, FanOutPolicy fanOutPolicy) {
    this.fanOutPolicy = fanOutPolicy;
    this.nodeId = nodeId;
    this.incarnation = incarnation;
  }

  FanOutPolicy getFanOutPolicy() {
    return fanOutPolicy;
  }

  TransactionId createTransactionId() {
    return new TransactionId(nodeId, incarnation, lastTransactionSequence.incrementAndGet());
  }

  /** Makes probes of {@code id} succeed, so that its participants keep their state. */
  void activateTransaction(TransactionId id) {
    activeTransactionIds.add(id);
  }

  void deactivateTransaction(TransactionId id) {
    activeTransactionIds.remove(id);
    preemptibleTransactionIds.remove(id);
  }

  /** Makes the probes of {@code id} fail at participants for which others wait. */
  void allowPreemption(TransactionId id) {
    preemptibleTransactionIds.add(id);
  }

  boolean keepsLocks(TransactionId id, boolean hasWaiters) {
    return activeTransactionIds.contains(id)
        && !(hasWaiters && preemptibleTransactionIds.contains(id));
  }

  /** Returns a commit sequence whose outcome deciders keep until {@link #finishCommit}. */
  long startCommit(TransactionId id) {
    activateTransaction(id);
    preemptibleTransactionIds.remove(id);
    openCommitSequences.add(++lastCommitSequence);
    return lastCommitSequence;
  }

  void finishCommit(TransactionId id, long commitSequence) {
    deactivateTransaction(id);
    openCommitSequences.remove(commitSequence);
    completeCommitWaits();
  }

  /** Completes once the commits that are open now have finished. */
  CompletableFuture<Boolean> awaitOpenCommits() {
    CommitWait wait = new CommitWait(lastCommitSequence, new CompletableFuture<>());
    commitWaits.add(wait);
    completeCommitWaits();
    return wait.finished();
  }

  private void completeCommitWaits() {
    while (!commitWaits.isEmpty()
        && (openCommitSequences.isEmpty()
            || getWatermark() > commitWaits.element().lastSequence())) {
      commitWaits.remove().finished().complete(true);
    }
  }

  /** Returns the lowest open commit sequence, of which there must be one. */
  long getWatermark() {
    return openCommitSequences.getFirst();
  }
}
