package io.lepanto.integration.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.server.ResourceLimits;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries while node 2 of five fails. */
class QueryFailoverTest {
  private static final int FAILING_NODE_ID = 2;
  private static final long ROW_COUNT = 400_000;
  private static final Pattern SCANNED_ROWS =
      Pattern.compile("rows scanned: (\\d+) \\(busiest node (\\d+), mean (\\d+)\\)");

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    ResourceLimits limits = new ResourceLimits(400, 0, 0, ResourceLimits.DEFAULT_MAX_CONNECTIONS);
    cluster =
        LocalCluster.startTemporaryCluster(directory, ClusterSettings.createOnFreePorts(5, limits));
    try (Connection connection = cluster.openConnection(0);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE events (id bigint PRIMARY KEY, parent_id bigint)");
      statement.execute(
          "INSERT INTO events SELECT id, id / 2 FROM generate_series(0, %d) AS id"
              .formatted(ROW_COUNT - 1));
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void restoreCluster() throws Exception {
    if (cluster.findProcess(FAILING_NODE_ID).isEmpty()) {
      cluster.startNode(FAILING_NODE_ID);
    }
    cluster.awaitInSync(Duration.ofMinutes(3));
  }

  /** With a fan-out of 1, the failing node is the only path to two others. */
  @ParameterizedTest(name = "relay_fan_out={0}")
  @ValueSource(ints = {16, 1})
  void rerunsAQueryOnItsSnapshotWhenANodeStopsAnswering(int fanOut) throws Exception {
    String join = "SELECT count(*) FROM events c JOIN events p ON p.id = c.parent_id";
    try (Connection reader = cluster.openConnection(0);
        Connection writer = cluster.openConnection(1);
        Statement reads = reader.createStatement();
        Statement writes = writer.createStatement()) {
      reads.execute("SET relay_fan_out = " + fanOut);
      reader.setAutoCommit(false);
      assertThat(queryLong(reads, join)).isEqualTo(ROW_COUNT);
      writes.execute("INSERT INTO events SELECT -id, 0 FROM generate_series(1, 100) AS id");

      cluster.pauseNode(FAILING_NODE_ID);
      assertThat(queryLong(reads, join)).isEqualTo(ROW_COUNT);

      cluster.resumeNode(FAILING_NODE_ID);
      restoreCluster();
      assertThat(writes.executeUpdate("DELETE FROM events WHERE id < 0")).isEqualTo(100);
    }
  }

  @ParameterizedTest(name = "relay_fan_out={0}")
  @ValueSource(ints = {16, 1})
  void endsAResultThatHasStartedWithAnErrorWhenANodeDies(int fanOut) throws Exception {
    try (Connection connection = cluster.openConnection(0);
        Statement statement = connection.createStatement()) {
      statement.execute("SET relay_fan_out = " + fanOut);
      connection.setAutoCommit(false);
      statement.setFetchSize(10);
      // Each node has 80 MB to send, far more than the exchange buffers.
      ResultSet rows = statement.executeQuery("SELECT repeat('x', 1000) || id FROM events");
      assertThat(rows.next()).isTrue();
      cluster.killNodes(FAILING_NODE_ID);
      rows.setFetchSize(10_000);
      assertThatThrownBy(() -> drainRows(rows))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"));
    }
  }

  @Test
  void spreadsTheScansOfADeadNodeOverAllSurvivors() throws Exception {
    cluster.killNodes(FAILING_NODE_ID);
    try (Connection connection = cluster.openConnection(0);
        Statement statement = connection.createStatement()) {
      assertThat(measureImbalance(statement)).isLessThan(1.1);
      statement.execute("SET load_spreading = off");
      assertThat(measureImbalance(statement)).isGreaterThan(1.5);
    }
  }

  /** Returns the rows that the busiest node scans, divided by the mean. */
  private static double measureImbalance(Statement statement) throws SQLException {
    StringBuilder plan = new StringBuilder();
    try (ResultSet rows =
        statement.executeQuery("EXPLAIN ANALYZE SELECT sum(parent_id) FROM events")) {
      while (rows.next()) {
        plan.append(rows.getString(1)).append('\n');
      }
    }
    Matcher counts = SCANNED_ROWS.matcher(plan);
    assertThat(counts.find()).as("%s", plan).isTrue();
    assertThat(Long.parseLong(counts.group(1))).isEqualTo(ROW_COUNT);
    return Double.parseDouble(counts.group(2)) / Double.parseDouble(counts.group(3));
  }

  static long queryLong(Statement statement, String sql) throws SQLException {
    try (ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getLong(1);
    }
  }

  private static void drainRows(ResultSet rows) throws SQLException {
    while (rows.next()) {
      assertThat(rows.getString(1)).startsWith("x");
    }
  }
}
