package io.lepanto.client;

import io.lepanto.client.Attempt.Response;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one task, each on a virtual thread so that a silent one can be abandoned. An
 * attempt that fails with a retryable error is repeated. One whose node is silent for the hedge
 * delay is repeated on the standby connection, and the first answer counts.
 */
final class HedgedCall {
  private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int OUTAGE_BACKOFF_DIVISOR = 4;
  private static final long MAX_OUTAGE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long FIRST_OVERLOAD_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(16);
  private static final int MAX_DOUBLINGS = 6;
  private static final long BUSY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private record EndedAttempt(HedgedCall call, Attempt attempt, Response response) {}

  private final TerminalConnections connections;
  private final ConnectionTask<Boolean> task;
  private final long deadlineNanos;
  private final long startNanos = System.nanoTime();

  /** Shared with the calls of {@link #createResolvingCall}. */
  private final BlockingQueue<EndedAttempt> endedAttempts;

  private final BooleanSupplier isObsolete;
  private final List<Response> answers = new ArrayList<>(1);
  private final List<Attempt> pendingAttempts = new ArrayList<>(2);

  /** The attempts that ended with an unknown outcome. */
  private final List<Attempt> lostAttempts = new ArrayList<>();

  private long nextAttemptNanos = startNanos;
  private int attemptCount;
  private int firstSlotIndex;
  private int refusalCount;
  private int overloadCount;
  private String refusalMessage = "";
  private @Nullable Response answer;
  private @Nullable SQLException lastError;
  private @Nullable NodeFinder nodeFinder;

  HedgedCall(TerminalConnections connections, ConnectionTask<Boolean> task, long deadlineNanos) {
    this(connections, task, deadlineNanos, new LinkedBlockingQueue<>(), () -> false);
    firstSlotIndex = connections.getPreferredSlotIndex();
  }

  private HedgedCall(
      TerminalConnections connections,
      ConnectionTask<Boolean> task,
      long deadlineNanos,
      BlockingQueue<EndedAttempt> endedAttempts,
      BooleanSupplier isObsolete) {
    this.connections = connections;
    this.endedAttempts = endedAttempts;
    this.isObsolete = isObsolete;
    this.task = task;
    this.deadlineNanos = deadlineNanos;
  }

  /**
   * Grows linearly, so that the retries stay dense through a failover of about 100 ms. In a longer
   * outage it follows {@code refusedNanos}, or the waiting terminals would overload the other
   * nodes.
   */
  static long computeBackoffLimitNanos(int attemptCount, long refusedNanos) {
    return refusedNanos < OUTAGE_NANOS
        ? Math.min(MAX_BACKOFF_NANOS, 2 * FIRST_BACKOFF_NANOS * attemptCount)
        : Math.min(MAX_OUTAGE_BACKOFF_NANOS, refusedNanos / OUTAGE_BACKOFF_DIVISOR);
  }

  /**
   * Returns a call that starts on the connection that has answered this one. While it waits, this
   * call's pending attempts can end, and it gives up as soon as {@code isResolved}.
   */
  HedgedCall createResolvingCall(
      ConnectionTask<Boolean> resolvingTask, BooleanSupplier isResolved) {
    HedgedCall call =
        new HedgedCall(connections, resolvingTask, deadlineNanos, endedAttempts, isResolved);
    call.firstSlotIndex = firstSlotIndex;
    return call;
  }

  /** Returns the results and rejections so far, in the order of their arrival. */
  List<Response> getAnswers() {
    return answers;
  }

  int getAttemptCount() {
    return attemptCount;
  }

  @Nullable SQLException getLastError() {
    return lastError;
  }

  /** Returns whether an attempt other than the answered one may have committed, or may still. */
  boolean isInDoubt() {
    return !lostAttempts.isEmpty() || !pendingAttempts.isEmpty();
  }

  /** Like {@link #awaitAnswer}, but also returns null once a node or fragment is unavailable. */
  @Nullable Response awaitAnswerOrRefusal() throws InterruptedException {
    while (needsAnswer() && refusalCount == 0) {
      runStep();
    }
    return answer;
  }

  /** Returns the first result or rejection, or null at the deadline or once closed. */
  @Nullable Response awaitAnswer() throws InterruptedException {
    awaitAnswerOrRefusal();
    Runnable unlock =
        needsAnswer() ? connections.acquireRetryLock(refusalMessage, getRemainingNanos()) : null;
    if (unlock != null) {
      try {
        while (needsAnswer()) {
          runStep();
        }
      } finally {
        unlock.run();
      }
    }
    return answer;
  }

  /** Gives up the connections of the attempts that may still commit, and returns their tokens. */
  List<String> abandonAttempts() {
    return Stream.concat(lostAttempts.stream(), pendingAttempts.stream())
        .map(Attempt::abandonConnection)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Waits for the pending attempts, and returns whether every attempt has a known outcome. */
  boolean awaitAllOutcomes() throws InterruptedException {
    while (lostAttempts.isEmpty() && !pendingAttempts.isEmpty() && getRemainingNanos() > 0) {
      pollResponse(getRemainingNanos());
    }
    return !isInDoubt();
  }

  /** Waits for the pending attempts until their nodes have been silent for the hedge delay. */
  void awaitActiveAttempts() throws InterruptedException {
    while (lostAttempts.isEmpty() && !pendingAttempts.isEmpty()) {
      long waitNanos =
          Math.min(
              getSilenceNanos(pendingAttempts.getFirst()) - System.nanoTime(), getRemainingNanos());
      if (waitNanos <= 0) {
        return;
      }
      pollResponse(waitNanos);
    }
  }

  private long getSilenceNanos(Attempt attempt) {
    return attempt.getSlot().getLastActivityNanos() + connections.getHedgeDelayNanos();
  }

  private long getRemainingNanos() {
    return deadlineNanos - System.nanoTime();
  }

  private boolean needsAnswer() {
    return answer == null
        && !isObsolete.getAsBoolean()
        && !connections.isClosed()
        && getRemainingNanos() > 0;
  }

  /** Starts an attempt if one is due, and waits until one ends or the next is due. */
  private void runStep() throws InterruptedException {
    long nowNanos = System.nanoTime();
    deferUntilSilence();
    if (nowNanos - nextAttemptNanos >= 0) {
      nextAttemptNanos =
          nowNanos + (startAttempt() ? connections.getHedgeDelayNanos() : BUSY_POLL_NANOS);
    }
    long waitNanos = deadlineNanos - nowNanos;
    if (pendingAttempts.size() < connections.getSlotCount()) {
      waitNanos = Math.min(waitNanos, nextAttemptNanos - nowNanos);
    }
    Response response = pollResponse(waitNanos);
    if (response == null) {
      return;
    }
    lastError = response.error();
    if (!response.isAnswer()) {
      scheduleRetry(response.errorClass(), Objects.requireNonNull(lastError));
      return;
    }
    answer = response;
    if (refusalCount == 0) {
      connections.recordLatency(System.nanoTime() - startNanos);
    }
  }

  private @Nullable Response pollResponse(long timeoutNanos) throws InterruptedException {
    EndedAttempt ended = endedAttempts.poll(timeoutNanos, TimeUnit.NANOSECONDS);
    if (ended == null) {
      return null;
    }
    ended.call().recordResponse(ended.attempt(), ended.response());
    return equals(ended.call()) ? ended.response() : null;
  }

  private void recordResponse(Attempt attempt, Response response) {
    pendingAttempts.remove(attempt);
    if (response.isAnswer()) {
      answers.add(response);
      firstSlotIndex = connections.getSlotIndex(attempt.getSlot());
    } else if (response.errorClass() == ErrorClass.OUTCOME_UNKNOWN) {
      lostAttempts.add(attempt);
    }
  }

  private void scheduleRetry(ErrorClass errorClass, SQLException error) {
    if (ErrorClass.isOverload(error)) {
      if (ErrorClass.isNodeOverload(error)) {
        firstSlotIndex++;
      }
      nextAttemptNanos = System.nanoTime() + chooseOverloadBackoffNanos();
      return;
    }
    if (errorClass != ErrorClass.CONFLICT) {
      firstSlotIndex++;
    }
    if (errorClass == ErrorClass.UNAVAILABLE) {
      handleRefusal(error);
    }
    nextAttemptNanos = System.nanoTime() + chooseBackoffNanos();
  }

  /**
   * Delays the next attempt until every pending one has been silent for the hedge delay. A node
   * that still sends is waiting for a failover or a backlog, which another attempt would only
   * prolong.
   */
  private void deferUntilSilence() {
    for (Attempt attempt : pendingAttempts) {
      nextAttemptNanos += Math.max(0, getSilenceNanos(attempt) - nextAttemptNanos);
    }
  }

  /** Both nodes may be cut off from a fragment that other nodes can reach. */
  private void handleRefusal(SQLException refusal) {
    refusalMessage = String.valueOf(refusal.getMessage());
    if (++refusalCount < connections.getSlotCount() || connections.getSlotCount() == 1) {
      return;
    }
    if (nodeFinder == null) {
      nodeFinder = new NodeFinder(connections.getNodeCount());
    }
    nodeFinder
        .chooseNode(refusal, System.nanoTime() - startNanos)
        .ifPresent(connections::moveStandby);
  }

  private boolean startAttempt() {
    ConnectionSlot slot = connections.acquireSlot(firstSlotIndex);
    if (slot == null) {
      return false;
    }
    Attempt attempt = new Attempt(slot);
    attemptCount++;
    pendingAttempts.add(attempt);
    slot.recordActivity();
    Thread.startVirtualThread(
        () ->
            endedAttempts.add(
                new EndedAttempt(this, attempt, connections.runAttempt(attempt, task))));
    return true;
  }

  /** Doubles, since every refused attempt takes CPU time from the admitted ones. */
  private long chooseOverloadBackoffNanos() {
    long limitNanos = FIRST_OVERLOAD_BACKOFF_NANOS << Math.min(overloadCount++, MAX_DOUBLINGS);
    return ThreadLocalRandom.current().nextLong(limitNanos / 2, limitNanos);
  }

  private long chooseBackoffNanos() {
    long refusedNanos = nodeFinder == null ? 0 : System.nanoTime() - startNanos;
    return ThreadLocalRandom.current()
        .nextLong(computeBackoffLimitNanos(attemptCount, refusedNanos));
  }
}
