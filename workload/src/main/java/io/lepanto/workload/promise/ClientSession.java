package io.lepanto.workload.promise;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.ConnectionTask;
import io.lepanto.client.ErrorClass;
import io.lepanto.client.Outcome;
import io.lepanto.client.PipelinedTransaction;
import io.lepanto.client.RetryPolicy;
import io.lepanto.client.TerminalClient;
import io.lepanto.workload.promise.Attempt.Status;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * One client's connections. It sends each transaction once, records the result in the history, and
 * moves to a random node after a failure. Not thread-safe.
 */
final class ClientSession implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration FAILURE_DELAY = Duration.ofMillis(50);

  private final ClusterEndpoints endpoints;
  private final History history;
  private final Random random;
  private final Duration responseTimeout;
  private final Map<Integer, Connection> connections = new HashMap<>();
  private int nodeIndex;
  private boolean mayHaveCommitted;
  private @Nullable TerminalClient terminal;
  private @Nullable ClientSession nestedSession;

  ClientSession(
      ClusterEndpoints endpoints, History history, Random random, Duration responseTimeout) {
    this.endpoints = endpoints;
    this.history = history;
    this.random = random;
    this.responseTimeout = responseTimeout;
    selectRandomNode();
  }

  Random getRandom() {
    return random;
  }

  long createId() {
    return history.createId();
  }

  /** Sleeps until the next multiple of {@code period}, so that clients send at the same moment. */
  void waitForNextPeriod(Duration period) throws InterruptedException {
    Thread.sleep(period.toMillis() - history.getMicros() / 1000 % period.toMillis());
  }

  /** Returns the session for transactions that run while one of this session is open. */
  ClientSession getNestedSession() {
    if (nestedSession == null) {
      nestedSession = new ClientSession(endpoints, history, random, responseTimeout);
    }
    return nestedSession;
  }

  void selectNode(int index) {
    nodeIndex = index;
  }

  void selectRandomNode() {
    nodeIndex = random.nextInt(endpoints.getNodeCount());
  }

  /** Runs a task that makes one round trip in autocommit mode. */
  <Q, A> Operation<Q, A> runImplicit(String kind, Q request, ConnectionTask<A> task)
      throws InterruptedException {
    return runAttempt(
        kind,
        request,
        connection -> {
          mayHaveCommitted = true;
          return task.runTask(connection);
        });
  }

  /** The statements of a transaction block, between which other transactions may run. */
  @FunctionalInterface
  interface Block<A> {
    A runStatements(Connection connection) throws SQLException, InterruptedException;
  }

  /** Runs a task between BEGIN and COMMIT. Any error before the COMMIT means not applied. */
  <Q, A> Operation<Q, A> runBlock(String kind, Q request, Block<A> task)
      throws InterruptedException {
    return runAttempt(
        kind,
        request,
        connection -> {
          connection.setAutoCommit(false);
          A response = task.runStatements(connection);
          mayHaveCommitted = true;
          connection.commit();
          connection.setAutoCommit(true);
          return response;
        });
  }

  /** Runs a read-only task in a transaction of its own on a random node. Records nothing. */
  <A> A readOnRandomNode(ConnectionTask<A> task) throws SQLException {
    try (Connection connection =
        endpoints.openConnection(
            random.nextInt(endpoints.getNodeCount()), CONNECT_TIMEOUT, responseTimeout)) {
      connection.setAutoCommit(false);
      return task.runTask(connection);
    }
  }

  /** Runs a transaction through the terminal client, which retries and hedges it. */
  <Q> Operation<Q, Boolean> runHedged(
      String kind, Q request, List<SqlCall> calls, SqlCall commitQuery)
      throws InterruptedException {
    long startMicros = history.getMicros();
    Outcome outcome;
    try {
      if (terminal == null) {
        terminal = TerminalClient.openClient(endpoints, nodeIndex, RetryPolicy.DEFAULT);
      }
      outcome = terminal.runTransaction(new HedgedPipeline(calls, commitQuery));
    } catch (SQLException error) {
      selectRandomNode();
      Thread.sleep(FAILURE_DELAY);
      outcome = new Outcome(Outcome.Status.UNAVAILABLE, error, 0);
    }
    Status status =
        switch (outcome.status()) {
          case COMMITTED -> Status.COMMITTED;
          case REJECTED, UNAVAILABLE -> Status.NOT_APPLIED;
          case UNKNOWN -> Status.UNKNOWN;
        };
    Attempt attempt = finishAttempt(kind, startMicros, status, outcome.error());
    return history.addOperation(attempt, request, attempt.isCommitted() ? true : null);
  }

  /** Closes the open connections. Later operations open new ones. */
  void closeConnections() {
    List.copyOf(connections.keySet()).forEach(this::closeConnection);
  }

  @Override
  public void close() {
    closeConnections();
    if (terminal != null) {
      terminal.close();
    }
    if (nestedSession != null) {
      nestedSession.close();
    }
  }

  private <Q, A> Operation<Q, A> runAttempt(String kind, Q request, Block<A> task)
      throws InterruptedException {
    mayHaveCommitted = false;
    long startMicros = history.getMicros();
    try {
      Connection connection = connections.get(nodeIndex);
      if (connection == null) {
        connection = endpoints.openConnection(nodeIndex, CONNECT_TIMEOUT, responseTimeout);
        connections.put(nodeIndex, connection);
        startMicros = history.getMicros();
      }
      A response = task.runStatements(connection);
      return history.addOperation(
          finishAttempt(kind, startMicros, Status.COMMITTED, null), request, response);
    } catch (SQLException error) {
      ErrorClass errorClass = ErrorClass.classifyError(error);
      // Unlike PostgreSQL, Lepanto sends 57P01 only if nothing was applied.
      boolean isUnknown =
          mayHaveCommitted
              && errorClass == ErrorClass.OUTCOME_UNKNOWN
              && !"57P01".equals(error.getSQLState());
      Attempt attempt =
          finishAttempt(kind, startMicros, isUnknown ? Status.UNKNOWN : Status.NOT_APPLIED, error);
      resetConnection();
      if (errorClass == ErrorClass.OUTCOME_UNKNOWN || errorClass == ErrorClass.UNAVAILABLE) {
        selectRandomNode();
        Thread.sleep(FAILURE_DELAY);
      }
      return history.addOperation(attempt, request, null);
    }
  }

  private Attempt finishAttempt(
      String kind, long startMicros, Status status, @Nullable SQLException error) {
    String sqlState = error == null ? "" : Objects.requireNonNullElse(error.getSQLState(), "none");
    String message = error == null ? "" : String.valueOf(error.getMessage());
    if (error != null && error.getCause() instanceof IOException cause) {
      message = cause.toString();
    }
    return new Attempt(
        kind, nodeIndex, startMicros, history.getMicros(), status, sqlState, message);
  }

  /** Ends a failed transaction block, and discards the connection if it is broken. */
  private void resetConnection() {
    Connection connection = connections.get(nodeIndex);
    try {
      if (connection != null && !connection.getAutoCommit()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    } catch (SQLException _) {
      closeConnection(nodeIndex);
    }
  }

  private void closeConnection(int index) {
    try {
      Objects.requireNonNull(connections.remove(index)).abort(Runnable::run);
    } catch (SQLException error) {
      throw new IllegalStateException(
          "aborting the connection to node %d failed".formatted(index), error);
    }
  }

  private record HedgedPipeline(List<SqlCall> calls, SqlCall commitQuery)
      implements PipelinedTransaction {
    @Override
    public String getSql() {
      return SqlCall.joinTexts(calls);
    }

    @Override
    public void bindParameters(PreparedStatement statement) throws SQLException {
      SqlCall.bindParameters(statement, calls);
    }

    @Override
    public boolean isCommitted(Connection connection) throws SQLException {
      return !commitQuery.fetchRows(connection).isEmpty();
    }
  }
}
