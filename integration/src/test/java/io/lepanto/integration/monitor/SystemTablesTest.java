package io.lepanto.integration.monitor;

import static io.lepanto.integration.Conditions.waitUntil;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.ClusterEndpoints;
import io.lepanto.integration.Clusters;
import io.lepanto.integration.Jdbc;
import io.lepanto.integration.SharedServers;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Reads the monitoring tables and endpoints of healthy and degraded clusters. */
@Timeout(300)
@ExtendWith(SharedServers.class)
class SystemTablesTest {
  private static final String ENDLESS_QUERY =
      "SELECT sum(endless) FROM generate_series(1, 1000000000000000) AS endless";

  @TempDir Path directory;

  @Test
  void showsAndCancelsQueryOfAnotherNode(LocalCluster cluster) throws Exception {
    try (Connection operator = cluster.openConnection(0);
        Connection analyst = cluster.openConnection(2)) {
      String pid = queryValue(analyst, "SELECT pg_backend_pid()");
      CompletableFuture<String> sqlState = startStatement(analyst, ENDLESS_QUERY);
      waitUntil(
          () ->
              assertThat(
                      readRows(
                          operator,
                          "node_id || ' ' || query || plan",
                          "lepanto_queries WHERE pid = " + pid))
                  .singleElement(InstanceOfAssertFactories.STRING)
                  .startsWith("2 " + ENDLESS_QUERY)
                  .contains("Aggregate"));
      assertThat(readRows(operator, "node_id", "lepanto_query_tasks WHERE pid = " + pid))
          .contains("2");

      assertThat(
              readRows(
                  operator,
                  "pg_cancel_backend(pid)",
                  "pg_stat_activity WHERE state = 'active' AND query_start <= clock_timestamp()"
                      + " AND query LIKE 'SELECT sum(endless)%'"))
          .containsExactly("t");

      assertThat(sqlState.get()).isEqualTo("57014");
      assertThat(queryValue(analyst, "SELECT 1")).isEqualTo("1");
      assertThat(queryValue(operator, "SELECT pg_cancel_backend(-5) OR pg_cancel_backend(0)"))
          .isEqualTo("f");
    }
  }

  @Test
  void showsLocksUntilTheirSessionIsTerminated(LocalCluster cluster) throws Exception {
    try (Connection operator = cluster.openConnection(0);
        Connection holder = cluster.openConnection(1)) {
      executeSql(operator, "CREATE TABLE monitored_locks (id bigint PRIMARY KEY)");
      String pid = queryValue(holder, "SELECT pg_backend_pid()");
      executeSql(holder, "BEGIN; INSERT INTO monitored_locks VALUES (7)");
      String locks = "lepanto_locks WHERE table_name = 'monitored_locks' AND target = 'key'";

      assertThat(
              readRows(
                  operator,
                  "concat_ws(' ', mode, granted, gateway_node_id, fragment_id = lepanto_fragment(7))",
                  locks))
          .containsExactly("exclusive t 1 t");
      assertThat(
              readRows(
                  operator,
                  "concat_ws(', ', state, client_addr, wait_event, xact_start < clock_timestamp())",
                  "pg_stat_activity WHERE pid = " + pid))
          .containsExactly("idle in transaction, 127.0.0.1, ClientRead, t");

      assertThat(queryValue(operator, "SELECT pg_terminate_backend(" + pid + ")")).isEqualTo("t");

      assertThat(holder.isValid(0)).isFalse();
      assertThat(readRows(operator, "pid", "pg_stat_activity WHERE pid = " + pid)).isEmpty();
      waitUntil(() -> assertThat(readRows(operator, "mode", locks)).isEmpty());
      assertThat(queryValue(operator, "SELECT count(*) FROM monitored_locks")).isEqualTo("0");
    }
  }

  @Test
  void hidesOtherSessionsFromOrdinaryRole(LocalCluster cluster) throws Exception {
    try (Connection operator = cluster.openConnection(0);
        Connection administrator = cluster.openConnection(1)) {
      String pid = queryValue(administrator, "SELECT pg_backend_pid()");
      String session = "pg_stat_activity WHERE pid = " + pid;
      executeSql(administrator, "CREATE ROLE monitored_clerk LOGIN PASSWORD 'open sesame'");
      assertThat(readRows(operator, "query", session))
          .containsExactly("CREATE ROLE monitored_clerk LOGIN PASSWORD <redacted>");
      CompletableFuture<String> sqlState =
          startStatement(
              administrator, "SELECT sum(n) FROM generate_series(1, 1000000000000000) AS n");
      String query = "lepanto_queries WHERE pid = " + pid;
      waitUntil(() -> assertThat(readRows(operator, "pid", query)).hasSize(1));

      try (Connection clerk =
          DriverManager.getConnection(
              "jdbc:postgresql://127.0.0.1:" + cluster.getClientPort(2) + "/lepanto",
              "monitored_clerk",
              "open sesame")) {
        assertThat(readRows(clerk, "query", session)).containsExactly("<insufficient privilege>");
        assertThat(readRows(clerk, "pid", query)).isEmpty();
        for (String sql :
            List.of(
                "TABLE lepanto_locks",
                "TABLE lepanto_table_sizes",
                "CALL lepanto_list_definitions()",
                "SELECT pg_cancel_backend(" + pid + ")",
                "SELECT pg_terminate_backend(" + pid + ")")) {
          assertThat(startStatement(clerk, sql).get()).as(sql).isEqualTo("42501");
        }
      }
      executeSql(operator, "SELECT pg_terminate_backend(" + pid + "); DROP ROLE monitored_clerk");
      assertThat(sqlState.get()).isEqualTo("57P01");
    }
  }

  @Test
  void listsMoreSessionsThanOneMessageHolds(LocalCluster cluster) throws Exception {
    List<Connection> terminals = new ArrayList<>();
    try (Connection operator = cluster.openConnection(0)) {
      ClusterEndpoints endpoints =
          cluster.getEndpoints().withProperty("ApplicationName", "monitored");
      while (terminals.size() < 510) {
        terminals.add(endpoints.openConnection(1, Duration.ofMinutes(1), Duration.ZERO));
      }

      assertThat(
              readRows(
                  operator,
                  "pid",
                  "pg_stat_activity WHERE application_name = 'monitored' AND xact_start IS NULL"))
          .hasSize(510)
          .doesNotHaveDuplicates();
    } finally {
      for (Connection terminal : terminals) {
        terminal.close();
      }
    }
  }

  @Test
  void measuresSizeAndSkewOfTables(LocalCluster cluster) throws Exception {
    try (Connection operator = cluster.openConnection(0)) {
      executeSql(
          operator,
          """
          CREATE TABLE monitored_even (id bigint PRIMARY KEY, payload text);
          CREATE TABLE monitored_skewed (owner bigint, id bigint, PRIMARY KEY (owner, id));
          INSERT INTO monitored_even SELECT n, n || repeat('x', 1000) FROM generate_series(1, 9000) AS n;
          INSERT INTO monitored_skewed SELECT 1, n FROM generate_series(1, 9000) AS n""");

      waitUntil(
          () ->
              assertThat(
                      readRows(
                          operator,
                          "concat_ws(' ', table_name, row_count, round(skew), byte_count > 9000000)",
                          "lepanto_table_sizes WHERE table_name IN ('monitored_even', 'monitored_skewed')"))
                  .containsExactly("monitored_even 9000 1 t", "monitored_skewed 9000 3 f"));
    }
  }

  @Test
  void describesClusterWithTwoAdjacentNodesDown() throws Exception {
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 5, 256);
        Connection operator = cluster.openConnection(0)) {
      cluster.awaitInSync(Duration.ofMinutes(2));
      assertThat(readRows(operator, "DISTINCT state", "lepanto_fragments"))
          .containsExactly("healthy");
      assertThat(readRows(operator, "role", "lepanto_replicas WHERE is_in_sync")).hasSize(10);
      executeSql(operator, "CREATE TABLE items (id bigint PRIMARY KEY)");
      executeSql(operator, "INSERT INTO items VALUES (1)");
      assertThat(fetchPage(cluster, "/metrics")).contains("lepanto_commit_seconds_count 2\n");

      cluster.killNodes(2);
      waitUntil(
          () ->
              assertThat(
                      readRows(
                          operator, "concat_ws(' ', node_id, state, scan_share)", "lepanto_nodes"))
                  .containsExactly("0 up 1.25", "1 up 1.25", "2 down 0", "3 up 1.25", "4 up 1.25"));

      cluster.killNodes(3);
      waitUntil(
          () ->
              assertThat(readRows(operator, "fragment_id || ' ' || state", "lepanto_fragments"))
                  .containsExactly(
                      "0 healthy", "1 degraded", "2 unavailable", "3 degraded", "4 healthy"));
      assertThat(readRows(operator, "fragment_count", "lepanto_table_sizes")).containsExactly("4");
      assertThat(fetchPage(cluster, "/health")).isEqualTo("serving\n");
      assertThat(fetchPage(cluster, "/metrics"))
          .contains("lepanto_nodes_down 2.0", "lepanto_fragments_unavailable 1.0");

      cluster.killNodes(1, 4);
      assertThat(startStatement(operator, "CREATE TABLE other (id bigint)").get())
          .isEqualTo("57P03");

      try (Connection newcomer = cluster.openConnection(0)) {
        assertThat(readRows(newcomer, "node_id", "lepanto_nodes WHERE state <> 'down'"))
            .containsExactly("0");
      }
    }
  }

  private static List<String> readRows(Connection connection, String expression, String source)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      String sql = "SELECT %s AS value FROM %s".formatted(expression, source);
      return Jdbc.readRows(statement.executeQuery(sql), "value").stream().sorted().toList();
    }
  }

  /** Yields the SQLSTATE with which {@code sql} fails. */
  private static CompletableFuture<String> startStatement(Connection connection, String sql) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            executeSql(connection, sql);
            return "00000";
          } catch (SQLException error) {
            return error.getSQLState();
          }
        },
        Thread::startVirtualThread);
  }

  private static String fetchPage(LocalCluster cluster, String path) throws IOException {
    URI address = URI.create("http://127.0.0.1:" + cluster.getHttpPort(0) + path);
    try (InputStream body = address.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
