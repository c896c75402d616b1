package io.lepanto.integration.client;

import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.ConnectionTask;
import io.lepanto.client.FaultyProxy;
import io.lepanto.client.IdempotentTransaction;
import io.lepanto.client.Outcome;
import io.lepanto.client.Outcome.Status;
import io.lepanto.client.PipelinedTransaction;
import io.lepanto.client.RetryPolicy;
import io.lepanto.client.TerminalClient;
import io.lepanto.integration.Conditions;
import io.lepanto.integration.SharedServers;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each status of the terminal client with the data. Its first node is behind a proxy. */
@ExtendWith(SharedServers.class)
final class TerminalOutcomeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(50);
  private static final RetryPolicy NEVER_HEDGING = new RetryPolicy(true, TIMEOUT, TIMEOUT, TIMEOUT);
  private static final RetryPolicy HEDGING =
      new RetryPolicy(true, Duration.ofMillis(20), TIMEOUT, TIMEOUT);
  private static final String INSERT = "INSERT INTO orders VALUES (1, 'note')";
  private static final String DEBIT = "; UPDATE credit SET amount = amount - 1 WHERE id = 1";
  private static final String TOP_UP = "UPDATE credit SET amount = 1 WHERE id = 1";

  private record Pipeline(String sql) implements PipelinedTransaction {
    @Override
    public String getSql() {
      return sql;
    }

    @Override
    public void bindParameters(PreparedStatement statement) {}

    @Override
    public boolean isCommitted(Connection connection) throws SQLException {
      return hasOrder(connection);
    }
  }

  private record Interactive(ConnectionTask<Boolean> task) implements IdempotentTransaction {
    @Override
    public boolean applyChanges(Connection connection) throws SQLException {
      executeSql(connection, INSERT);
      return task.runTask(connection);
    }

    @Override
    public boolean isCommitted(Connection connection) throws SQLException {
      return hasOrder(connection);
    }
  }

  private final Connection observer;
  private final FaultyProxy firstNode;
  private final ClusterEndpoints endpoints;

  TerminalOutcomeTest(LocalCluster cluster) throws Exception {
    observer = cluster.openConnection(2);
    executeSql(
        observer,
        """
        DROP TABLE IF EXISTS orders, credit;
        CREATE TABLE orders (id bigint PRIMARY KEY, note text);
        CREATE TABLE credit (id bigint PRIMARY KEY, amount integer CHECK (amount >= 0));
        INSERT INTO credit VALUES (1, 0)
        """);
    firstNode = new FaultyProxy(cluster.getClientPort(0));
    String url =
        "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/lepanto?user=lepanto&options=--lock_timeout=0";
    endpoints =
        ClusterEndpoints.parseUrl(url.formatted(firstNode.getPort(), cluster.getClientPort(1)))
            .withProperty("password", cluster.readPassword());
  }

  @AfterEach
  void closeConnections() throws Exception {
    firstNode.close();
    observer.close();
  }

  static List<IdempotentTransaction> listPurchases() {
    String update = "; UPDATE orders SET note = 'other' WHERE id = 1";
    return List.of(
        new Pipeline(INSERT + DEBIT),
        new Pipeline(INSERT + DEBIT + " OR amount > 5"),
        new Pipeline(INSERT + " RETURNING note" + DEBIT),
        new Pipeline("BEGIN; " + INSERT + " RETURNING note" + DEBIT + "; COMMIT"),
        new Pipeline("BEGIN; " + INSERT + DEBIT + "; COMMIT"),
        new Pipeline(INSERT + update.repeat(126) + DEBIT),
        new Pipeline(INSERT + update.repeat(300) + DEBIT),
        new Interactive(TerminalOutcomeTest::debitCredit));
  }

  /**
   * pgjdbc divides a text only once it knows the result types, so each purchase runs repeatedly.
   */
  @ParameterizedTest(name = "{index}")
  @MethodSource("listPurchases")
  void appliesAllOfPurchaseOrNothing(IdempotentTransaction purchase) throws Exception {
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      assertRejected("23514", client.runTransaction(purchase));
      assertRejected("23514", client.runTransaction(purchase));
      executeSql(observer, TOP_UP);
      assertThat(client.runTransaction(purchase)).isEqualTo(new Outcome(Status.COMMITTED, null, 1));
      assertThat(hasOrder(observer)).isTrue();
      assertThat(queryValue(observer, "SELECT amount FROM credit")).isEqualTo("0");
    }
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listPurchases")
  void keepsDelayedAttemptFromCommittingAfterRejection(IdempotentTransaction purchase)
      throws Exception {
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, HEDGING)) {
      firstNode.pauseTraffic();
      Outcome outcome = client.runTransaction(purchase);
      executeSql(observer, TOP_UP);
      firstNode.resumeTraffic();
      // The client closes a fenced connection once its attempt has been answered.
      Conditions.waitUntil(() -> assertThat(firstNode.hasClosedConnection()).isTrue());
      assertRejected("23514", outcome);
    }
  }

  @Test
  void resolvesLostRejectionAsRejected() throws Exception {
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      firstNode.loseResponses();
      assertRejected("23514", client.runTransaction(new Pipeline(INSERT + DEBIT)));
    }
  }

  /** No response reaches the client, and it has no other node to retry on. */
  @ParameterizedTest
  @ValueSource(
      strings = {INSERT + DEBIT, "BEGIN; " + INSERT + " RETURNING id" + DEBIT + "; COMMIT"})
  void commitsPipelineInOneRoundTrip(String sql) throws Exception {
    executeSql(observer, TOP_UP);
    ClusterEndpoints oneNode =
        new ClusterEndpoints(endpoints.getNodeUrls().subList(0, 1), endpoints.getProperties());
    try (TerminalClient client = TerminalClient.openClient(oneNode, 0, NEVER_HEDGING)) {
      firstNode.loseResponses();
      assertThat(client.submitTransaction(new Pipeline(sql))).isNotDone();
      assertThat(hasOrder(observer)).isTrue();
    }
  }

  @Test
  void rollsBackTransactionThatReturnsFalseOrIgnoresAnError() throws Exception {
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      assertThat(client.runTransaction(new Interactive(_ -> false)).status())
          .isEqualTo(Status.REJECTED);
      ConnectionTask<Boolean> ignoreError =
          connection -> {
            assertFails("23514", () -> debitCredit(connection));
            return true;
          };
      assertRejected("25P02", client.runTransaction(new Interactive(ignoreError)));
    }
  }

  @Test
  void reportsCommitThatPrecedesAnErrorOfTheApplication() throws Exception {
    ConnectionTask<Boolean> commitAndFail =
        connection -> {
          connection.commit();
          throw new SQLException("cannot convert the result", "22003");
        };
    try (TerminalClient client = TerminalClient.openClient(endpoints, 0, NEVER_HEDGING)) {
      assertThat(client.runTransaction(new Interactive(commitAndFail)).status())
          .isEqualTo(Status.COMMITTED);
    }
  }

  @Test
  void refusesOnlyWritesOfFencedSession() throws Exception {
    executeSql(observer, "SET lepanto.fence_token = 'fenced'");
    executeSql(observer, "CALL lepanto_fence('other'); " + TOP_UP);
    executeSql(observer, "CALL lepanto_fence('fenced')");
    for (String write : List.of(INSERT, "DELETE FROM credit", "DROP TABLE credit")) {
      assertFails("55000", () -> executeSql(observer, write));
    }
    assertFails("22023", () -> executeSql(observer, "CALL lepanto_fence('')"));
    assertThat(queryValue(observer, "SELECT amount FROM credit WHERE id = 1")).isEqualTo("1");
  }

  private void assertRejected(String sqlState, Outcome outcome) throws SQLException {
    assertThat(outcome.status()).as("%s", outcome).isEqualTo(Status.REJECTED);
    assertThat(outcome.error().getSQLState()).isEqualTo(sqlState);
    assertThat(hasOrder(observer)).isFalse();
  }

  private static boolean debitCredit(Connection connection) throws SQLException {
    executeSql(connection, DEBIT);
    return true;
  }

  private static boolean hasOrder(Connection connection) throws SQLException {
    return queryValue(connection, "SELECT count(*) FROM orders WHERE id = 1").equals("1");
  }
}
