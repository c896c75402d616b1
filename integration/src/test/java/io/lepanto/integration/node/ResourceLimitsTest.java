package io.lepanto.integration.node;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the memory, disk and network limits on two nodes, each of which stores every row. */
class ResourceLimitsTest {
  private static final int PAYLOAD_BYTES = 128;

  @TempDir Path directory;

  @Test
  void storesAndQueriesMoreDataThanMemory() throws Exception {
    int memoryMegabytes = 160;
    int rowCount = 2_000_000;
    assertThat((long) rowCount * PAYLOAD_BYTES).isGreaterThan((long) memoryMegabytes << 20);
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 2, memoryMegabytes);
        Connection connection = cluster.openConnection(0)) {
      loadTable(connection, rowCount);
      String expectedCount = Integer.toString(rowCount);
      assertSpills(cluster, "SELECT count(DISTINCT payload) FROM wide", expectedCount);
      assertSpills(
          cluster,
          "SELECT count(*) FROM wide a JOIN wide b USING (payload) WHERE a.id + b.id = 2 * a.id",
          expectedCount);
      assertSpills(
          cluster,
          "SELECT payload FROM wide ORDER BY payload OFFSET " + (rowCount - 1),
          queryValue(connection, "SELECT max(payload) FROM wide"));
    }
  }

  /** Every query handles several times the heap, in rows that share or compute long strings. */
  @Test
  void answersOrRefusesQueriesWithHugeRows() throws Exception {
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 2, 256);
        Connection connection = cluster.openConnection(0)) {
      executeSql(connection, "CREATE TABLE numbers (n integer PRIMARY KEY)");
      executeSql(connection, "INSERT INTO numbers SELECT generate_series(1, 6000)");
      executeSql(connection, "CREATE TABLE texts (id integer PRIMARY KEY, body text)");
      executeSql(connection, "INSERT INTO texts VALUES (1, repeat('x', 100000))");
      String wideRows = "(SELECT n, body FROM numbers, texts ORDER BY n DESC %s) AS t";
      for (String clause : List.of("OFFSET 1000", "LIMIT 5000")) {
        String query = "SELECT sum(length(body)) FROM " + wideRows.formatted(clause);
        assertThat(queryValue(connection, query)).as(query).isEqualTo("500000000");
      }
      assertThat(
              queryValue(
                  connection,
                  "SELECT count(*) FROM (SELECT DISTINCT n, body FROM numbers, texts) AS t"))
          .isEqualTo("6000");
      assertThat(queryValue(connection, "SELECT sum(length(repeat(n::text, 40000))) FROM numbers"))
          .isEqualTo("915720000");
      assertThat(
              queryValue(
                  connection, "SELECT sum(n) FROM numbers WHERE repeat(n::text, 40000) LIKE '%0'"))
          .isEqualTo("1803000");
      for (String query :
          List.of(
              "SELECT max(cardinality(string_to_array(repeat(body, 100), NULL))) FROM texts",
              "SELECT count(*) FROM texts WHERE upper(repeat(body, 600)) LIKE '%0'",
              "SELECT length(string_agg(body, n::text)) FROM numbers, texts",
              "SELECT cardinality(array_agg(n * m)) FROM numbers, generate_series(1, 6000) m")) {
        assertThatThrownBy(() -> queryValue(connection, query))
            .as(query)
            .isInstanceOfSatisfying(
                SQLException.class,
                error ->
                    assertThat(error.getSQLState()).as("%s: %s", query, error).isEqualTo("53200"));
      }
      assertAnswersWideExpressions(connection);
      // Each text has a cached plan of its own, which must not keep the value that it has read.
      executeSql(connection, "INSERT INTO texts VALUES (2, repeat('x', 900000))");
      for (int position = 1; position <= 400; position++) {
        String query = "SELECT substr(body, %d, 1) FROM texts WHERE id = 2";
        assertThat(queryValue(connection, query.formatted(position))).isEqualTo("x");
        query = "SELECT body = repeat('x', 300000 + %d) FROM texts WHERE id = 1";
        assertThat(queryValue(connection, query.formatted(position))).isEqualTo("f");
      }
    }
  }

  /** With a vector for each operand, each of these would need more than the heap. */
  private static void assertAnswersWideExpressions(Connection connection) throws SQLException {
    Map<String, String> expectedValues =
        Map.of(
            "sum(CASE n " + repeatItem(4000, " ", "WHEN # THEN n + #") + " ELSE 1 END)",
            "16006000",
            "max(CASE " + repeatItem(4000, " ", "WHEN n::text = '#' THEN 'a#' || n") + " END)",
            "a999999",
            "count(*) FILTER (WHERE " + repeatItem(4000, " OR ", "(n + 1 = 2 * # AND n > 9)") + ")",
            "2995",
            "sum(coalesce(" + repeatItem(4000, ", ", "CASE WHEN n <= # THEN # END") + "))",
            "8002000",
            repeatItem(100, " + ", "count(DISTINCT n % #)"),
            "5050");
    for (Map.Entry<String, String> entry : expectedValues.entrySet()) {
      assertThat(queryValue(connection, "SELECT " + entry.getKey() + " FROM numbers"))
          .isEqualTo(entry.getValue());
    }
  }

  /** Joins copies of {@code item} in which # is each number from 1 to {@code count}. */
  private static String repeatItem(int count, String separator, String item) {
    return ExpensiveStatements.joinItems(
        count, separator, number -> item.replace("#", Integer.toString(number)));
  }

  /** A transfer above the burst size is delayed, however slowly the transfers follow each other. */
  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1"})
  void delaysOnlyThrottledTransfers(int diskLimit, int networkLimit) throws Exception {
    int rowCount = 20_000;
    try (LocalCluster cluster =
            Clusters.startStableCluster(
                directory, 2, new ResourceLimits(256, diskLimit, networkLimit, 10));
        Connection connection = cluster.openConnection(0)) {
      loadTable(connection, rowCount);
      for (String resource : new String[] {"disk", "network_sent", "network_received"}) {
        // Hexadecimal digits cannot be compressed to less than half.
        assertThat(sumCounter(cluster, resource + "_bytes"))
            .as(resource)
            .isGreaterThan(rowCount * PAYLOAD_BYTES / 2.0);
        assertThat(sumCounter(cluster, resource + "_throttled_seconds") > 0)
            .as(resource + " is throttled")
            .isEqualTo((resource.equals("disk") ? diskLimit : networkLimit) > 0);
      }
    }
  }

  private static void loadTable(Connection connection, int rowCount) throws SQLException {
    executeSql(connection, "CREATE TABLE wide (id integer PRIMARY KEY, payload text)");
    executeSql(
        connection,
        """
        INSERT INTO wide SELECT n, md5(n || 'a') || md5(n || 'b') || md5(n || 'c') || md5(n || 'd')
        FROM generate_series(1, %d) n"""
            .formatted(rowCount));
  }

  private static void assertSpills(LocalCluster cluster, String query, String expectedValue)
      throws Exception {
    double previousBytes = sumCounter(cluster, "spilled_bytes");
    try (Connection connection = cluster.openConnection(1)) {
      assertThat(queryValue(connection, query)).as(query).isEqualTo(expectedValue);
    }
    assertThat(sumCounter(cluster, "spilled_bytes")).as(query).isGreaterThan(previousBytes);
  }

  private static double sumCounter(LocalCluster cluster, String name) throws IOException {
    String prefix = "lepanto_" + name + "_total ";
    double sum = 0;
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      URI uri = URI.create("http://127.0.0.1:%d/metrics".formatted(cluster.getHttpPort(nodeId)));
      try (InputStream body = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
        sum +=
            new String(body.readAllBytes(), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow();
      }
    }
    return sum;
  }
}
