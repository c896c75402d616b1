package io.lepanto.client;

import io.lepanto.client.Attempt.Response;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A terminal's connection and its standby, which move to other nodes as theirs fail. Thread-safe.
 */
final class TerminalConnections {
  /** Keeps logins out of the failover that closed the connection. */
  private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(500);

  private static final int MAX_PENDING_LOGINS = 4;

  /** Spreads the logins of all terminals that lost the same node. */
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofSeconds(3);

  /** The mean time after which a connection that has moved tries its home node again. */
  static final Duration RETURN_DELAY = Duration.ofMinutes(2);

  /** The mean time for which the standby goes first after the other node has asked for that. */
  private static final Duration REDIRECT_DURATION = Duration.ofSeconds(40);

  private final ClusterEndpoints endpoints;
  private final int homeNodeIndex;
  private volatile long nextReturnNanos = System.nanoTime();
  private volatile long redirectEndNanos = System.nanoTime();
  private final List<ConnectionSlot> slots = new ArrayList<>(2);
  private final AtomicBoolean isReconnecting = new AtomicBoolean();
  private final Semaphore loginPermits = new Semaphore(MAX_PENDING_LOGINS);

  /** By the message of a refusal, the lock of the one call that keeps retrying after it. */
  private final Map<String, ReentrantLock> retryLocks = new ConcurrentHashMap<>();

  /** A moving average of the time to an answer. Losing a concurrent update is harmless. */
  private volatile long smoothedLatencyNanos;

  private volatile long lastLatencyNanos;
  private volatile boolean followsRedirects;
  private final Duration minHedgeDelay;

  TerminalConnections(ClusterEndpoints endpoints, int nodeIndex, RetryPolicy policy) {
    int nodeCount = endpoints.getNodeCount();
    boolean hasStandby = policy.hasStandby() && nodeCount > 1;
    this.endpoints = hasStandby ? endpoints.withProgressMessages() : endpoints;
    homeNodeIndex = nodeIndex;
    minHedgeDelay = policy.hedgeDelay();
    slots.add(new ConnectionSlot(this.endpoints, nodeIndex, policy.attemptTimeout()));
    if (hasStandby) {
      int standbyIndex = ConnectionSlot.chooseOtherNode(nodeCount, nodeIndex, nodeIndex);
      slots.add(new ConnectionSlot(this.endpoints, standbyIndex, policy.attemptTimeout()));
    }
  }

  void openConnections() throws SQLException {
    for (ConnectionSlot slot : slots) {
      connectSlot(slot);
    }
  }

  void closeConnections() {
    slots.forEach(ConnectionSlot::closeSlot);
  }

  boolean isClosed() {
    return slots.getFirst().isClosed();
  }

  int getSlotCount() {
    return slots.size();
  }

  int getSlotIndex(ConnectionSlot slot) {
    return slots.indexOf(slot);
  }

  int getNodeCount() {
    return endpoints.getNodeCount();
  }

  /** Only a client whose keys follow its gateway obeys a redirect. */
  void enableRedirects() {
    followsRedirects = true;
  }

  /** Returns the index of the slot on which a new call starts. */
  int getPreferredSlotIndex() {
    return followsRedirects && System.nanoTime() - redirectEndNanos < 0 ? slots.size() - 1 : 0;
  }

  /** Returns the node of the slot that {@link #acquireSlot} would choose for a new call. */
  int getNextNodeIndex() {
    int firstIndex = getPreferredSlotIndex();
    for (int step = 0; step < slots.size(); step++) {
      ConnectionSlot slot = slots.get((firstIndex + step) % slots.size());
      if (slot.isConnected() && !slot.isAcquired()) {
        return slot.getNodeIndex();
      }
    }
    return slots.getFirst().getNodeIndex();
  }

  /** Without this, a node that has once failed would get no local keys, and so no new rows. */
  void returnToHomeNodeIfDue(long nowNanos) {
    if (slots.getFirst().getNodeIndex() != homeNodeIndex && nowNanos - nextReturnNanos >= 0) {
      postponeReturn();
      Thread.startVirtualThread(this::returnToHomeNode);
    }
  }

  /** One slow answer shows a stall and no overload, so it must not delay the next hedge. */
  void recordLatency(long latencyNanos) {
    long repeatedNanos = Math.min(latencyNanos, lastLatencyNanos);
    lastLatencyNanos = latencyNanos;
    long averageNanos = smoothedLatencyNanos;
    smoothedLatencyNanos = averageNanos + (repeatedNanos - averageNanos) / 4;
  }

  /**
   * Waits until no other call retries after {@code refusalMessage}, so that the load of retries
   * does not grow with the number of refused transactions. Returns the action that ends this call's
   * turn, or null at the timeout.
   */
  @Nullable Runnable acquireRetryLock(String refusalMessage, long timeoutNanos)
      throws InterruptedException {
    ReentrantLock lock = retryLocks.computeIfAbsent(refusalMessage, _ -> new ReentrantLock(true));
    if (!lock.tryLock(timeoutNanos, TimeUnit.NANOSECONDS)) {
      return null;
    }
    return () -> {
      if (!lock.hasQueuedThreads()) {
        retryLocks.remove(refusalMessage, lock);
      }
      lock.unlock();
    };
  }

  /**
   * While all answers are slow the cluster is overloaded. Hedging each of them would then more than
   * double the load, and keep the cluster overloaded after the cause has gone.
   */
  long getHedgeDelayNanos() {
    return Math.max(minHedgeDelay.toNanos(), 3 * smoothedLatencyNanos);
  }

  /** Returns an idle slot, a connected one if possible, searching from {@code firstIndex}. */
  @Nullable ConnectionSlot acquireSlot(int firstIndex) {
    for (int step = 0; step < 2 * slots.size(); step++) {
      ConnectionSlot slot = slots.get((firstIndex + step) % slots.size());
      if ((step >= slots.size() || slot.isConnected()) && slot.tryAcquire()) {
        return slot;
      }
    }
    return null;
  }

  /** Runs {@code task} on the attempt's slot, and releases that. */
  Response runAttempt(Attempt attempt, ConnectionTask<Boolean> task) {
    ConnectionSlot slot = attempt.getSlot();
    try {
      Response response = runTask(attempt, task);
      if (slot.takeRedirect()) {
        redirectEndNanos =
            System.nanoTime()
                + (slot.equals(slots.getFirst()) ? drawDelayNanos(REDIRECT_DURATION) : 0);
      }
      boolean isOnlyRoute =
          response.errorClass() == ErrorClass.UNAVAILABLE
              && slots.size() == 1
              && !ErrorClass.isOverload(response.error());
      if (response.errorClass() == ErrorClass.OUTCOME_UNKNOWN
          || !attempt.tryFinish()
          || !slot.isConnected()
          || isOnlyRoute) {
        replaceConnection(slot);
      }
      return response;
    } finally {
      slot.releaseSlot();
    }
  }

  /** Replaces the standby's connection in the background, but only if the login succeeds. */
  void moveStandby(int nodeIndex) {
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

  private static Response runTask(Attempt attempt, ConnectionTask<Boolean> task) {
    boolean isSent = false;
    try {
      Connection connection = attempt.getSlot().getOrOpenConnection();
      isSent = attempt.tryStart();
      return new Response(isSent && task.runTask(connection), null, ErrorClass.REJECTION);
    } catch (SQLException error) {
      ErrorClass errorClass = ErrorClass.classifyError(error);
      boolean isFailedLogin = !isSent && errorClass == ErrorClass.OUTCOME_UNKNOWN;
      return new Response(false, error, isFailedLogin ? ErrorClass.UNAVAILABLE : errorClass);
    } catch (RuntimeException error) {
      // The task may have left the connection in the middle of a transaction.
      return new Response(false, new SQLException(error), ErrorClass.OUTCOME_UNKNOWN);
    }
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
    postponeReturn();
    slot.moveToOtherNode(otherSlot.getNodeIndex());
  }

  private void postponeReturn() {
    nextReturnNanos = System.nanoTime() + drawDelayNanos(RETURN_DELAY);
  }

  private static long drawDelayNanos(Duration mean) {
    return mean.toNanos() / 2 + ThreadLocalRandom.current().nextLong(mean.toNanos());
  }

  private void returnToHomeNode() {
    int previousNodeIndex = slots.getFirst().getNodeIndex();
    slots.getFirst().switchToNode(homeNodeIndex);
    if (slots.size() > 1 && slots.getLast().getNodeIndex() == slots.getFirst().getNodeIndex()) {
      slots.getLast().switchToNode(previousNodeIndex);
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
          runAttempt(new Attempt(slot), _ -> true);
        }
      }
      isReconnecting.set(false);
    } while (slots.stream().anyMatch(TerminalConnections::needsConnection)
        && isReconnecting.compareAndSet(false, true));
  }

  private static boolean needsConnection(ConnectionSlot slot) {
    return !slot.isConnected() && !slot.isClosed();
  }
}
