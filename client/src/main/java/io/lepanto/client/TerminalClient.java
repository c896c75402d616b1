package io.lepanto.client;

import io.lepanto.client.Attempt.Response;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs idempotent transactions atomically, and to a definite outcome while nodes fail. It retries
 * and hedges them on two connections to different nodes. Thread-safe: concurrent transactions share
 * those connections.
 */
public final class TerminalClient implements AutoCloseable {
  private final TerminalConnections connections;
  private final Duration transactionTimeout;

  private TerminalClient(TerminalConnections connections, Duration transactionTimeout) {
    this.connections = connections;
    this.transactionTimeout = transactionTimeout;
  }

  /**
   * Connects to node {@code clientIndex} modulo the node count, or to another if that one is down.
   *
   * @throws SQLException if the login is refused or no node accepts a connection
   */
  public static TerminalClient openClient(
      ClusterEndpoints endpoints, int clientIndex, RetryPolicy policy) throws SQLException {
    TerminalConnections connections =
        new TerminalConnections(
            endpoints, Math.floorMod(clientIndex, endpoints.getNodeCount()), policy);
    try {
      connections.openConnections();
    } catch (SQLException error) {
      connections.closeConnections();
      throw error;
    }
    return new TerminalClient(connections, policy.transactionTimeout());
  }

  /**
   * Returns a test for the integer distribution keys whose fragment is at home on the node that
   * will get the next transaction. A client that is free to choose a new key saves a round trip
   * between nodes with one that passes. Any other key is still correct.
   */
  public LongPredicate createLocalKeyFilter() {
    connections.enableRedirects();
    connections.returnToHomeNodeIfDue(System.nanoTime());
    int nodeIndex = connections.getNextNodeIndex();
    return key -> Fragments.computeFragment(key, connections.getNodeCount()) == nodeIndex;
  }

  /** Blocks until the outcome is definite or the policy's transaction timeout has passed. */
  public Outcome runTransaction(IdempotentTransaction transaction) throws InterruptedException {
    return new TransactionCall(connections, transaction, computeDeadlineNanos()).awaitOutcome();
  }

  /**
   * Like {@link #runTransaction}, but blocks only until an attempt is answered or finds its
   * fragment unavailable, and for at most the hedge delay while a rejection is resolved. The rest
   * continues in the background, so later transactions can overtake this one.
   */
  public CompletableFuture<Outcome> submitTransaction(IdempotentTransaction transaction)
      throws InterruptedException {
    TransactionCall call = new TransactionCall(connections, transaction, computeDeadlineNanos());
    Outcome directOutcome = call.awaitDirectOutcome();
    if (directOutcome != null) {
      return CompletableFuture.completedFuture(directOutcome);
    }
    boolean isResolving = call.hasAnswer();
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            outcome.complete(call.awaitOutcome());
          } catch (InterruptedException | RuntimeException failure) {
            outcome.completeExceptionally(failure);
          }
        });
    if (isResolving) {
      awaitResolution(outcome);
    }
    return outcome;
  }

  /**
   * Keeps the caller's next transactions off the one connection that is left. Each could take it
   * between two steps of a resolution, and so make the oldest transaction wait for a failover
   * again.
   */
  private void awaitResolution(CompletableFuture<Outcome> outcome) throws InterruptedException {
    try {
      outcome.get(connections.getHedgeDelayNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The caller learns the outcome from the future.
    }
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
            connections,
            connection -> {
              result.set(query.runTask(connection));
              return true;
            },
            computeDeadlineNanos());
    Response response = read.awaitAnswer();
    if (response != null && response.result()) {
      return Objects.requireNonNull(result.get());
    }
    SQLException error = read.getLastError();
    throw error != null
        ? error
        : new SQLException("no answer within " + transactionTimeout, "08006");
  }

  @Override
  public void close() {
    connections.closeConnections();
  }

  private long computeDeadlineNanos() {
    return System.nanoTime() + transactionTimeout.toNanos();
  }
}
