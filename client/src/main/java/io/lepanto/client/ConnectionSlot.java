package io.lepanto.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * One of a terminal's connections, which moves to another node when its own fails. Only the thread
 * that has acquired the slot may open, use or discard the connection.
 */
final class ConnectionSlot {
  private static final Duration MAX_CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration ACQUIRE_POLL_INTERVAL = Duration.ofMillis(1);

  private final ClusterEndpoints endpoints;
  private final Duration attemptTimeout;
  private final AtomicBoolean isAcquired = new AtomicBoolean();
  private volatile int nodeIndex;
  private volatile @Nullable Connection connection;
  private volatile String fenceToken = "";
  private volatile boolean isClosed;
  private volatile long lastActivityNanos;
  private @Nullable String lastRedirectCount;

  ConnectionSlot(ClusterEndpoints endpoints, int nodeIndex, Duration attemptTimeout) {
    this.endpoints = endpoints;
    this.nodeIndex = nodeIndex;
    this.attemptTimeout = attemptTimeout;
  }

  /**
   * Returns a random node other than the two given, so that the terminals of a failed node spread
   * over all the others. If there is none, returns any node but {@code failedIndex}, or that one.
   */
  static int chooseOtherNode(int nodeCount, int failedIndex, int occupiedIndex) {
    if (nodeCount <= 2) {
      return (failedIndex + 1) % nodeCount;
    }
    while (true) {
      int candidateIndex = ThreadLocalRandom.current().nextInt(nodeCount);
      if (candidateIndex != failedIndex && candidateIndex != occupiedIndex) {
        return candidateIndex;
      }
    }
  }

  boolean tryAcquire() {
    return isAcquired.compareAndSet(false, true);
  }

  boolean isAcquired() {
    return isAcquired.get();
  }

  /** Returns whether the node has asked, since the last call, that another one be preferred. */
  boolean takeRedirect() {
    String count =
        connection instanceof PGConnection driver
            ? driver.getParameterStatus("lepanto.redirect_count")
            : null;
    boolean isRedirected = count != null && !count.equals(lastRedirectCount);
    lastRedirectCount = count;
    return isRedirected;
  }

  void recordActivity() {
    lastActivityNanos = System.nanoTime();
  }

  /** Returns when the last attempt started or, if that is later, when bytes last arrived. */
  long getLastActivityNanos() {
    return lastActivityNanos;
  }

  void releaseSlot() {
    isAcquired.set(false);
  }

  int getNodeIndex() {
    return nodeIndex;
  }

  /** Returns the token by which another connection can fence the current one. */
  String getFenceToken() {
    return fenceToken;
  }

  boolean isConnected() {
    return connection != null;
  }

  boolean isClosed() {
    return isClosed;
  }

  Connection getOrOpenConnection() throws SQLException {
    Connection current = connection;
    if (current == null) {
      String token = UUID.randomUUID().toString();
      current = openConnection(nodeIndex, token);
      adoptConnection(current, token);
    }
    return current;
  }

  /**
   * Logs in to another node, and then waits until the slot is idle to replace its connection. If
   * either fails, the slot stays as it is. The caller must not have acquired the slot.
   */
  void switchToNode(int newNodeIndex) {
    String token = UUID.randomUUID().toString();
    Connection newConnection;
    try {
      newConnection = openConnection(newNodeIndex, token);
    } catch (SQLException _) {
      return;
    }
    long deadlineNanos = System.nanoTime() + attemptTimeout.toNanos();
    while (!tryAcquire()) {
      if (isClosed || System.nanoTime() - deadlineNanos > 0) {
        Connections.abortConnection(newConnection);
        return;
      }
      LockSupport.parkNanos(ACQUIRE_POLL_INTERVAL.toNanos());
    }
    Connections.abortConnection(connection);
    nodeIndex = newNodeIndex;
    adoptConnection(newConnection, token);
    releaseSlot();
  }

  /** Discards the connection. The next one avoids this node and {@code occupiedIndex}. */
  void moveToOtherNode(int occupiedIndex) {
    Connections.abortConnection(connection);
    connection = null;
    nodeIndex = chooseOtherNode(endpoints.getNodeCount(), nodeIndex, occupiedIndex);
  }

  /** May be called by any thread. Fails the attempt in progress, if there is one. */
  void closeSlot() {
    isClosed = true;
    Connection current = connection;
    if (current != null && tryAcquire()) {
      try {
        current.close();
        return;
      } catch (SQLException _) {
        // The orderly shutdown failed, so the socket is closed below.
      }
    }
    Connections.abortConnection(current);
  }

  private Connection openConnection(int targetIndex, String token) throws SQLException {
    Duration connectTimeout =
        attemptTimeout.compareTo(MAX_CONNECT_TIMEOUT) < 0 ? attemptTimeout : MAX_CONNECT_TIMEOUT;
    return ScopedValue.where(MonitoredSocketFactory.READ_LISTENER, this::recordActivity)
        .call(
            () ->
                endpoints.openConnection(
                    targetIndex, connectTimeout, attemptTimeout, "lepanto.fence_token=" + token));
  }

  private void adoptConnection(Connection newConnection, String token) {
    fenceToken = token;
    connection = newConnection;
    if (isClosed) {
      Connections.abortConnection(newConnection);
    }
  }
}
