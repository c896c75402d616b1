package io.lepanto.client;

import io.lepanto.client.Outcome.Status;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs idempotent transactions to a definite outcome while nodes fail.
 *
 * <p>An attempt that fails with a retryable error is repeated. One whose node is silent for the
 * hedge delay is repeated on the standby connection, and the first answer counts. If an attempt is
 * rejected while another one is unanswered or has an unknown outcome, the other may have committed,
 * so the client reads the outcome before it reports the rejection.
 *
 * <p>One thread at a time may run transactions. Any thread may close the client.
 */
public final class TerminalClient implements AutoCloseable {
  private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int OUTAGE_BACKOFF_DIVISOR = 4;
  private static final long MAX_OUTAGE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long FIRST_OVERLOAD_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(16);
  private static final int MAX_DOUBLINGS = 6;
  private static final long BUSY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Keeps logins out of the failover that closed the connection. */
  private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(500);

  private static final int MAX_PENDING_LOGINS = 4;

  /** Spreads the logins of all terminals that lost the same node. */
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofSeconds(3);

  private final ClusterEndpoints endpoints;
  private final RetryPolicy policy;
  private final List<ConnectionSlot> slots = new ArrayList<>(2);
  private final AtomicBoolean isReconnecting = new AtomicBoolean();
  private final Semaphore loginPermits = new Semaphore(MAX_PENDING_LOGINS);

  /** A moving average of the time to an answer. */
  private long smoothedLatencyNanos;

  private TerminalClient(ClusterEndpoints endpoints, int nodeIndex, RetryPolicy policy) {
    int nodeCount = endpoints.getNodeCount();
    boolean hasStandby = policy.hasStandby() && nodeCount > 1;
    this.endpoints = hasStandby ? endpoints.withProgressMessages() : endpoints;
    this.policy = policy;
    slots.add(new ConnectionSlot(this.endpoints, nodeIndex, policy.attemptTimeout()));
    if (hasStandby) {
      int standbyIndex = ConnectionSlot.chooseOtherNode(nodeCount, nodeIndex, nodeIndex);
      slots.add(new ConnectionSlot(this.endpoints, standbyIndex, policy.attemptTimeout()));
    }
  }

  /**
   * Connects to node {@code clientIndex} modulo the node count, or to another if that one is down.
   *
   * @throws SQLException if the login is refused or no node accepts a connection
   */
  public static TerminalClient openClient(
      ClusterEndpoints endpoints, int clientIndex, RetryPolicy policy) throws SQLException {
    TerminalClient client =
        new TerminalClient(endpoints, Math.floorMod(clientIndex, endpoints.getNodeCount()), policy);
    try {
      for (ConnectionSlot slot : client.slots) {
        client.connectSlot(slot);
      }
    } catch (SQLException error) {
      client.close();
      throw error;
    }
    return client;
  }

  /** Blocks until the outcome is definite or the policy's transaction timeout has passed. */
  public Outcome runTransaction(IdempotentTransaction transaction) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + policy.transactionTimeout().toNanos();
    HedgedCall write = new HedgedCall(transaction::applyChanges, deadlineNanos);
    Response response = write.awaitAnswer();
    if (response == null) {
      Status status = write.isInDoubt() ? Status.UNKNOWN : Status.UNAVAILABLE;
      return new Outcome(status, write.lastError, write.attemptCount);
    }
    if (response.result()) {
      return new Outcome(Status.COMMITTED, null, write.attemptCount);
    }
    if (!write.isInDoubt()) {
      return new Outcome(Status.REJECTED, response.error(), write.attemptCount);
    }
    HedgedCall read = new HedgedCall(transaction::isCommitted, deadlineNanos);
    Response resolution = read.awaitAnswer();
    int attemptCount = write.attemptCount + read.attemptCount;
    if (resolution == null || resolution.error() != null) {
      return new Outcome(Status.UNKNOWN, read.lastError, attemptCount);
    }
    if (resolution.result()) {
      return new Outcome(Status.COMMITTED, null, attemptCount);
    }
    Status status = response.bindsOtherAttempts() ? Status.REJECTED : Status.UNKNOWN;
    return new Outcome(status, response.error(), attemptCount);
  }

  /**
   * Runs a task that changes nothing, with the same retries and hedging, and returns its result.
   *
   * @throws SQLException if it is rejected, or if the policy's transaction timeout passes
   */
  public <T> T runQuery(ConnectionTask<T> query) throws SQLException, InterruptedException {
    AtomicReference<@Nullable T> result = new AtomicReference<>();
    HedgedCall read =
        new HedgedCall(
            connection -> {
              result.set(query.runTask(connection));
              return true;
            },
            System.nanoTime() + policy.transactionTimeout().toNanos());
    Response response = read.awaitAnswer();
    if (response != null && response.result()) {
      return Objects.requireNonNull(result.get());
    }
    throw read.lastError != null
        ? read.lastError
        : new SQLException("no answer within " + policy.transactionTimeout(), "08006");
  }

  @Override
  public void close() {
    slots.forEach(ConnectionSlot::closeSlot);
  }

  /**
   * While all answers are slow the cluster is overloaded. Hedging each of them would then more than
   * double the load, and keep the cluster overloaded after the cause has gone.
   */
  private long getHedgeDelayNanos() {
    return Math.max(policy.hedgeDelay().toNanos(), 3 * smoothedLatencyNanos);
  }

  private void connectSlot(ConnectionSlot slot) throws SQLException {
    // Nodes are chosen at random, so this allows several attempts for each.
    int remainingAttempts = 4 * endpoints.getNodeCount();
    while (true) {
      try {
        slot.getOrOpenConnection();
        return;
      } catch (SQLException error) {
        if (ErrorClass.classifyError(error) == ErrorClass.REJECTION || --remainingAttempts == 0) {
          throw error;
        }
        moveSlot(slot);
      }
    }
  }

  private void moveSlot(ConnectionSlot slot) {
    ConnectionSlot otherSlot = slot.equals(slots.getFirst()) ? slots.getLast() : slots.getFirst();
    slot.moveToOtherNode(otherSlot.getNodeIndex());
  }

  /** Returns an idle slot, a connected one if possible, searching from {@code firstIndex}. */
  private @Nullable ConnectionSlot acquireSlot(int firstIndex) {
    for (int step = 0; step < 2 * slots.size(); step++) {
      ConnectionSlot slot = slots.get((firstIndex + step) % slots.size());
      if ((step >= slots.size() || slot.isConnected()) && slot.tryAcquire()) {
        return slot;
      }
    }
    return null;
  }

  private Response runAttempt(ConnectionSlot slot, ConnectionTask<Boolean> task) {
    boolean isSent = false;
    try {
      Connection connection = slot.getOrOpenConnection();
      isSent = true;
      return new Response(task.runTask(connection), null, ErrorClass.REJECTION);
    } catch (SQLException error) {
      ErrorClass errorClass = ErrorClass.classifyError(error);
      if (!isSent && errorClass == ErrorClass.OUTCOME_UNKNOWN) {
        errorClass = ErrorClass.UNAVAILABLE;
      }
      boolean isOnlyRoute =
          errorClass == ErrorClass.UNAVAILABLE
              && slots.size() == 1
              && !ErrorClass.isOverload(error);
      if (!isSent || isOnlyRoute || errorClass == ErrorClass.OUTCOME_UNKNOWN) {
        replaceConnection(slot);
      }
      return new Response(false, error, errorClass);
    } catch (RuntimeException error) {
      // The task may have left the connection in the middle of a transaction.
      replaceConnection(slot);
      return new Response(false, new SQLException(error), ErrorClass.OUTCOME_UNKNOWN);
    } finally {
      slot.releaseSlot();
    }
  }

  private void replaceConnection(ConnectionSlot slot) {
    moveSlot(slot);
    // A single slot reconnects with the next attempt. A spare one would never be chosen again.
    if (slots.size() > 1 && isReconnecting.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::reconnectSlots);
    }
  }

  private void reconnectSlots() {
    do {
      try {
        Thread.sleep(
            ThreadLocalRandom.current()
                .nextLong(MIN_RECONNECT_DELAY.toMillis(), MAX_RECONNECT_DELAY.toMillis()));
      } catch (InterruptedException _) {
        return;
      }
      for (ConnectionSlot slot : slots) {
        if (needsConnection(slot) && slot.tryAcquire()) {
          runAttempt(slot, _ -> true);
        }
      }
      isReconnecting.set(false);
    } while (slots.stream().anyMatch(TerminalClient::needsConnection)
        && isReconnecting.compareAndSet(false, true));
  }

  /** Replaces the standby's connection in the background, but only if the login succeeds. */
  private void moveStandby(int nodeIndex) {
    if (loginPermits.tryAcquire()) {
      Thread.startVirtualThread(
          () -> {
            try {
              slots.getLast().switchToNode(nodeIndex);
            } finally {
              loginPermits.release();
            }
          });
    }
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

  private static boolean needsConnection(ConnectionSlot slot) {
    return !slot.isConnected() && !slot.isClosed();
  }

  /** The end of one attempt. {@code errorClass} is meaningful only if there is an error. */
  private record Response(boolean result, @Nullable SQLException error, ErrorClass errorClass) {
    boolean isAnswer() {
      return error == null || errorClass == ErrorClass.REJECTION;
    }

    /** Whether the data caused this rejection, rather than one node's state, such as its memory. */
    boolean bindsOtherAttempts() {
      return error == null || error.getSQLState().matches("2[23]...");
    }
  }

  private record EndedAttempt(ConnectionSlot slot, Response response) {}

  /** The attempts of one task, each on a virtual thread so that a silent one can be abandoned. */
  private final class HedgedCall {
    private final ConnectionTask<Boolean> task;
    private final long deadlineNanos;
    private final BlockingQueue<EndedAttempt> endedAttempts = new LinkedBlockingQueue<>();
    private final List<ConnectionSlot> pendingSlots = new ArrayList<>(2);
    private int attemptCount;
    private int firstSlotIndex;
    private boolean hasUnknownOutcome;
    private @Nullable SQLException lastError;
    private final long startNanos = System.nanoTime();
    private int refusalCount;
    private int overloadCount;
    private @Nullable NodeFinder nodeFinder;

    HedgedCall(ConnectionTask<Boolean> task, long deadlineNanos) {
      this.task = task;
      this.deadlineNanos = deadlineNanos;
    }

    /** Whether an attempt other than the answered one may have committed. */
    boolean isInDoubt() {
      return hasUnknownOutcome || !pendingSlots.isEmpty();
    }

    /** Returns the first result or rejection, or null at the deadline or once closed. */
    @Nullable Response awaitAnswer() throws InterruptedException {
      long startNanos = System.nanoTime();
      long nextAttemptNanos = startNanos;
      while (!slots.getFirst().isClosed()) {
        long nowNanos = System.nanoTime();
        if (nowNanos - deadlineNanos >= 0) {
          break;
        }
        nextAttemptNanos = deferUntilSilence(nextAttemptNanos);
        if (nowNanos - nextAttemptNanos >= 0) {
          boolean isStarted = startAttempt();
          nextAttemptNanos = nowNanos + (isStarted ? getHedgeDelayNanos() : BUSY_POLL_NANOS);
        }
        long waitNanos = deadlineNanos - nowNanos;
        if (pendingSlots.size() < slots.size()) {
          waitNanos = Math.min(waitNanos, nextAttemptNanos - nowNanos);
        }
        EndedAttempt attempt = endedAttempts.poll(waitNanos, TimeUnit.NANOSECONDS);
        if (attempt == null) {
          continue;
        }
        pendingSlots.remove(attempt.slot());
        Response response = attempt.response();
        lastError = response.error();
        if (response.isAnswer()) {
          smoothedLatencyNanos += (System.nanoTime() - startNanos - smoothedLatencyNanos) / 4;
          return response;
        }
        hasUnknownOutcome |= response.errorClass() == ErrorClass.OUTCOME_UNKNOWN;
        if (ErrorClass.isOverload(lastError)) {
          if (ErrorClass.isNodeOverload(lastError)) {
            firstSlotIndex++;
          }
          nextAttemptNanos = System.nanoTime() + chooseOverloadBackoffNanos();
          continue;
        }
        if (response.errorClass() != ErrorClass.CONFLICT) {
          firstSlotIndex++;
        }
        if (response.errorClass() == ErrorClass.UNAVAILABLE && lastError != null) {
          handleRefusal(lastError);
        }
        nextAttemptNanos = System.nanoTime() + chooseBackoffNanos();
      }
      return null;
    }

    /**
     * Returns {@code attemptNanos}, or the later time at which every pending attempt has been
     * silent for the hedge delay. A node that still sends is waiting for a failover or a backlog,
     * which another attempt would only prolong.
     */
    private long deferUntilSilence(long attemptNanos) {
      long delayNanos = 0;
      for (ConnectionSlot slot : pendingSlots) {
        delayNanos =
            Math.max(delayNanos, slot.getLastActivityNanos() + getHedgeDelayNanos() - attemptNanos);
      }
      return attemptNanos + delayNanos;
    }

    /** Both nodes may be cut off from a fragment that other nodes can reach. */
    private void handleRefusal(SQLException refusal) {
      if (slots.size() == 1 || ++refusalCount < slots.size()) {
        return;
      }
      if (nodeFinder == null) {
        nodeFinder = new NodeFinder(endpoints.getNodeCount());
      }
      nodeFinder
          .chooseNode(refusal, System.nanoTime() - startNanos)
          .ifPresent(TerminalClient.this::moveStandby);
    }

    private boolean startAttempt() {
      ConnectionSlot slot = acquireSlot(firstSlotIndex);
      if (slot == null) {
        return false;
      }
      attemptCount++;
      pendingSlots.add(slot);
      slot.recordActivity();
      Thread.startVirtualThread(
          () -> endedAttempts.add(new EndedAttempt(slot, runAttempt(slot, task))));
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
}
