package io.lepanto.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.client.Outcome.Status;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

class TerminalClientTest extends ProxiedServerTest {
  private static final Duration LONG_TIME = Duration.ofSeconds(50);
  private static final Duration SHORT_TIME = Duration.ofMillis(20);
  private static final RetryPolicy NEVER_HEDGING =
      new RetryPolicy(true, LONG_TIME, LONG_TIME, LONG_TIME);
  private static final RetryPolicy HEDGING =
      new RetryPolicy(true, SHORT_TIME, LONG_TIME, LONG_TIME);
  private static final RetryPolicy SHORT_DEADLINE =
      new RetryPolicy(true, LONG_TIME, LONG_TIME, Duration.ofMillis(300));
  private static final String VALID_INSERT = "INSERT INTO orders VALUES (1, 5)";
  private static final String INVALID_INSERT = "INSERT INTO orders VALUES (1, -5)";

  /**
   * Runs and commits the statement that {@code statements} gives for each attempt, counted from 1.
   */
  private static final class Order implements IdempotentTransaction {
    final CountDownLatch twoAttemptsEnded = new CountDownLatch(2);
    private final IntFunction<String> statements;
    private final AtomicInteger attemptCount = new AtomicInteger();

    Order(IntFunction<String> statements) {
      this.statements = statements;
    }

    @Override
    public boolean applyChanges(Connection connection) throws SQLException {
      try (Statement statement = connection.createStatement()) {
        connection.setAutoCommit(true);
        return statement.executeUpdate(statements.apply(attemptCount.incrementAndGet())) > 0;
      } finally {
        twoAttemptsEnded.countDown();
      }
    }

    @Override
    public boolean isCommitted(Connection connection) throws SQLException {
      return PostgresServer.queryLong(connection, "SELECT count(*) FROM orders WHERE id = 1") == 1;
    }
  }

  @Test
  void retriesDenselyThroughAFailoverAndSparselyThroughAnOutage() {
    long millisecondNanos = Duration.ofMillis(1).toNanos();
    assertThat(HedgedCall.computeBackoffLimitNanos(10, 100 * millisecondNanos))
        .isEqualTo(20 * millisecondNanos);
    assertThat(HedgedCall.computeBackoffLimitNanos(50, 2_000 * millisecondNanos))
        .isEqualTo(500 * millisecondNanos);
    assertThat(HedgedCall.computeBackoffLimitNanos(70, 25_000 * millisecondNanos))
        .isEqualTo(4_000 * millisecondNanos);
  }

  @Test
  void commitsWithOneAttemptOnHealthyNodes() throws Exception {
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      assertThat(client.runTransaction(new Order(_ -> VALID_INSERT)))
          .isEqualTo(new Outcome(Status.COMMITTED, null, 1));
    }
  }

  @Test
  void choosesKeysOfStandbyWhileFirstNodeIsPaused() throws Exception {
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, HEDGING)) {
      assertThat(listLocalFragments(client)).containsExactly(0);
      firstNode.pauseTraffic();
      client.runTransaction(new Order(_ -> VALID_INSERT));
      assertThat(listLocalFragments(client)).hasSize(1).doesNotContain(0);
    }
  }

  @Test
  void returnsToHomeNodeAfterFailure() throws Exception {
    TerminalConnections connections =
        new TerminalConnections(endpoints, 0, RetryPolicy.createUnhedged(LONG_TIME));
    try {
      connections.openConnections();
      connections.runAttempt(
          new Attempt(connections.acquireSlot(0)),
          _ -> {
            throw new SQLException("connection failed", "08006");
          });
      assertThat(connections.getNextNodeIndex()).isNotZero();
      connections.returnToHomeNodeIfDue(
          System.nanoTime() + 2 * TerminalConnections.RETURN_DELAY.toNanos());
      while (connections.getNextNodeIndex() != 0) {
        Thread.sleep(SHORT_TIME);
      }
    } finally {
      connections.closeConnections();
    }
  }

  private int[] listLocalFragments(TerminalClient client) {
    return LongStream.range(0, 100)
        .filter(client.createLocalKeyFilter())
        .mapToInt(key -> Fragments.computeFragment(key, endpoints.getNodeCount()))
        .distinct()
        .toArray();
  }

  @Test
  void retriesOnTheSameConnectionAfterOverload() throws Exception {
    SQLException refusal =
        new PSQLException(
            new ServerErrorMessage("SERROR\0C57P03\0Many text\0RRefuseFragmentOverload\0"));
    AtomicInteger attemptCount = new AtomicInteger();
    ConnectionTask<Long> readPid =
        connection -> PostgresServer.queryLong(connection, "SELECT pg_backend_pid()");
    try (TerminalClient client =
        TerminalClient.openClient(endpoints, 0, RetryPolicy.createUnhedged(LONG_TIME))) {
      long expectedPid = client.runQuery(readPid);
      long actualPid =
          client.runQuery(
              connection -> {
                if (attemptCount.incrementAndGet() < 3) {
                  throw refusal;
                }
                return readPid.runTask(connection);
              });
      assertThat(attemptCount).hasValue(3);
      assertThat(actualPid).isEqualTo(expectedPid);
    }
  }

  @Test
  void reportsDuplicateKeyAsRejectionWhenNoAttemptIsInDoubt() throws Exception {
    server.executeSql(VALID_INSERT);
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      Outcome outcome = client.runTransaction(new Order(_ -> VALID_INSERT));
      assertThat(outcome.status()).isEqualTo(Status.REJECTED);
      assertThat(outcome.error().getSQLState()).isEqualTo("23505");
    }
  }

  @Test
  void hedgesPastPausedNodeAndCommitsOnce() throws Exception {
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, HEDGING)) {
      firstNode.pauseTraffic();
      Order order = new Order(_ -> VALID_INSERT);
      assertThat(client.runTransaction(order).status()).isEqualTo(Status.COMMITTED);
      Outcome nextOutcome =
          client.runTransaction(new Order(_ -> "INSERT INTO orders VALUES (2, 5)"));
      assertThat(nextOutcome).isEqualTo(new Outcome(Status.COMMITTED, null, 1));
      firstNode.resumeTraffic();
      order.twoAttemptsEnded.await();
      assertThat(server.queryLong("SELECT count(*) FROM orders")).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {VALID_INSERT, INVALID_INSERT, "DELETE FROM orders WHERE false"})
  void resolvesLostAcknowledgementAsCommitted(String retriedStatement) throws Exception {
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      firstNode.loseResponses();
      Order order = new Order(attempt -> attempt == 1 ? VALID_INSERT : retriedStatement);
      assertThat(client.runTransaction(order).status()).isEqualTo(Status.COMMITTED);
      assertThat(server.queryLong("SELECT count(*) FROM orders")).isEqualTo(1);
    }
  }

  @Test
  void reportsUnknownAfterLostAttemptIfServerHasNoFence() throws Exception {
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      firstNode.loseResponses();

      Outcome outcome = client.runTransaction(new Order(_ -> INVALID_INSERT));

      assertThat(outcome.status()).isEqualTo(Status.UNKNOWN);
    }
  }

  @Test
  void reportsUnknownWhenOneNodeFailsWhileAnAttemptIsPending() throws Exception {
    RetryPolicy policy = new RetryPolicy(true, SHORT_TIME, LONG_TIME, Duration.ofSeconds(1));
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, policy)) {
      firstNode.pauseTraffic();

      Outcome outcome = client.runTransaction(new Order(_ -> raiseError("53200")));

      assertThat(outcome.status()).isEqualTo(Status.UNKNOWN);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"40001", "40P01", "57P03", "40003"})
  void retriesAfterRetryableError(String sqlState) throws Exception {
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      Order order = new Order(attempt -> attempt <= 3 ? raiseError(sqlState) : VALID_INSERT);
      assertThat(client.runTransaction(order)).isEqualTo(new Outcome(Status.COMMITTED, null, 4));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, COMMITTED", "2, REJECTED"})
  void takesOutcomeFromLateAnswerWhileReadIsBlocked(int firstOrderId, Status expectedStatus)
      throws Exception {
    server.executeSql("INSERT INTO orders VALUES (2, 5)");
    Order order =
        new Order(
            attempt ->
                "INSERT INTO orders VALUES (%d, 5)".formatted(attempt == 1 ? firstOrderId : 2));
    CompletableFuture<Boolean> readResult = new CompletableFuture<>();
    IdempotentTransaction transaction =
        new IdempotentTransaction() {
          @Override
          public boolean applyChanges(Connection connection) throws SQLException {
            return order.applyChanges(connection);
          }

          @Override
          public boolean isCommitted(Connection connection) {
            firstNode.resumeTraffic();
            return readResult.join();
          }
        };
    RetryPolicy policy = new RetryPolicy(true, Duration.ofMillis(500), LONG_TIME, LONG_TIME);
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, policy)) {
      firstNode.pauseTraffic();
      assertThat(client.runTransaction(transaction).status()).isEqualTo(expectedStatus);
    } finally {
      readResult.complete(false);
    }
  }

  @Test
  void raisesHedgeDelayOnlyAfterConsecutiveSlowAnswers() {
    TerminalConnections connections = new TerminalConnections(endpoints, 0, HEDGING);
    connections.recordLatency(Duration.ofMillis(400).toNanos());
    assertThat(connections.getHedgeDelayNanos()).isEqualTo(SHORT_TIME.toNanos());
    connections.recordLatency(Duration.ofMillis(400).toNanos());
    assertThat(connections.getHedgeDelayNanos()).isEqualTo(Duration.ofMillis(300).toNanos());
  }

  @Test
  void commitsLaterTransactionWhileRefusedOneIsRetried() throws Exception {
    AtomicBoolean isAvailable = new AtomicBoolean();
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      List<CompletableFuture<Outcome>> refused = new ArrayList<>();
      for (String insert : List.of(VALID_INSERT, "INSERT INTO orders VALUES (2, 5)")) {
        refused.add(
            client.submitTransaction(
                new Order(_ -> isAvailable.get() ? insert : raiseError("57P03"))));
      }

      assertThat(client.submitTransaction(new Order(_ -> "INSERT INTO orders VALUES (3, 5)")))
          .isCompletedWithValue(new Outcome(Status.COMMITTED, null, 1));
      assertThat(refused).noneMatch(CompletableFuture::isDone);

      isAvailable.set(true);
      assertThat(refused).allMatch(outcome -> outcome.join().status() == Status.COMMITTED);
    }
  }

  @Test
  void replacesConnectionWhenBothNodesKeepRefusing() throws Exception {
    Set<Connection> usedConnections = ConcurrentHashMap.newKeySet();
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      boolean isServed =
          client.runQuery(
              connection -> {
                usedConnections.add(connection);
                if (usedConnections.size() <= 2) {
                  throw new SQLException("the node is cut off", "57P03");
                }
                return true;
              });
      assertThat(isServed).isTrue();
    }
  }

  @Test
  void triesHomeNodesOfRefusedFragmentFirst() {
    NodeFinder finder = new NodeFinder(8);
    SQLException refusal =
        new SQLException("fragment 7 is unavailable: node 7 is down, node 0 is down", "57P03");

    assertThat(finder.chooseNode(refusal, 0)).hasValue(7);
    assertThat(finder.chooseNode(refusal, Duration.ofMillis(90).toNanos())).isEmpty();
    assertThat(finder.chooseNode(refusal, Duration.ofMillis(100).toNanos())).hasValue(0);
    assertThat(finder.chooseNode(refusal, Duration.ofMillis(240).toNanos())).isEmpty();
    assertThat(finder.chooseNode(refusal, Duration.ofMillis(250).toNanos())).hasValue(7);
  }

  @Test
  void avoidsHomeNodesThatAreUpButDoNotServe() {
    NodeFinder finder = new NodeFinder(8);
    SQLException bothUp =
        new SQLException("fragment 7 is unavailable: node 7 is up, node 0 is up", "57P03");
    SQLException oneUp =
        new SQLException("fragment 7 is unavailable: node 7 is up, node 0 is down", "57P03");

    assertThat(finder.chooseNode(bothUp, 0)).isEmpty();
    assertThat(finder.chooseNode(oneUp, Duration.ofMillis(100).toNanos())).hasValue(0);
    assertThat(finder.chooseNode(oneUp, Duration.ofMillis(250).toNanos())).hasValue(0);
  }

  @Test
  void reportsUnknownWhenEveryNodeIsSilent() throws Exception {
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, SHORT_DEADLINE)) {
      firstNode.pauseTraffic();
      secondNode.pauseTraffic();
      assertThat(client.runTransaction(new Order(_ -> VALID_INSERT)).status())
          .isEqualTo(Status.UNKNOWN);
    }
  }

  @Test
  void connectsElsewhereWhenItsNodeIsDown() throws Exception {
    firstNode.close();
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      long value = client.runQuery(connection -> PostgresServer.queryLong(connection, "SELECT 7"));
      assertThat(value).isEqualTo(7);
    }
  }

  @Test
  void failsToOpenWhenEveryNodeIsDown() throws Exception {
    firstNode.close();
    secondNode.close();
    assertThatThrownBy(() -> TerminalClient.openClient(endpoints, 0, HEDGING))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("08001"));
  }

  @Test
  void omitsPasswordFromUrlError() {
    assertThatThrownBy(() -> ClusterEndpoints.parseUrl("jdbc:other://host/db?password=hidden"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("jdbc:other://host/db")
        .hasMessageNotContaining("hidden");
  }

  private static String raiseError(String sqlState) {
    return "DO $$ BEGIN RAISE SQLSTATE '%s'; END $$".formatted(sqlState);
  }
}
