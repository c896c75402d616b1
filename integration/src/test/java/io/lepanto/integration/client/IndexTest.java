package io.lepanto.integration.client;

import static io.lepanto.integration.Conditions.waitUntil;
import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static io.lepanto.integration.Jdbc.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.postgresql.PGConnection;

/** Which statements use an index, and what an online build does beside other sessions. */
@ExtendWith(SharedServers.class)
final class IndexTest {
  private static final int ROW_COUNT = 20_000;
  private static final int NODE_COUNT = 3;

  private final LocalCluster cluster;

  IndexTest(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void runsIndexedStatementsAsProcedures() throws Exception {
    try (Connection connection = cluster.openConnection(0);
        Statement statement = connection.createStatement()) {
      createTable(connection, "planned", 10);
      executeSql(
          connection,
          "CREATE UNIQUE INDEX by_code ON planned (code); CREATE INDEX by_owner ON planned (owner)");
      for (String sql :
          List.of(
              "SELECT * FROM planned WHERE code = 1",
              "SELECT sum(price) FROM planned WHERE owner = 1",
              "SELECT * FROM planned WHERE owner IN (1, 2) ORDER BY price LIMIT 3",
              "UPDATE planned SET code = 2 WHERE code = 1 RETURNING price",
              "DELETE FROM planned WHERE owner = 1",
              "SELECT b.price FROM planned a LEFT JOIN planned b ON b.code = a.owner WHERE a.id = 1",
              "INSERT INTO planned VALUES (1, 1, 1, 1) ON CONFLICT (code) DO NOTHING")) {
        assertThat(readRows(statement.executeQuery("EXPLAIN " + sql), "QUERY PLAN"))
            .as(sql)
            .anyMatch(line -> line.startsWith("Finds rows by index by_"));
      }
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY planned FROM STDIN (FORMAT csv)", new StringReader("11,77,5,42\n"));
      assertThat(queryValue(connection, "SELECT price FROM planned WHERE code = 77"))
          .isEqualTo("42");
    }
  }

  @Test
  void buildsExactIndexesDuringWrites() throws Exception {
    AtomicBoolean isBuilt = new AtomicBoolean();
    try (Connection connection = cluster.openConnection(0);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      createTable(connection, "live", ROW_COUNT);
      List<Future<Integer>> writers =
          IntStream.range(0, NODE_COUNT)
              .mapToObj(nodeId -> executor.submit(() -> writeRows(nodeId, isBuilt)))
              .toList();
      try {
        executeSql(connection, "CREATE UNIQUE INDEX ON live (code)");
        executeSql(connection, "CREATE INDEX ON live (owner) INCLUDE (price)");
      } finally {
        isBuilt.set(true);
      }
      for (Future<Integer> writer : writers) {
        assertThat(writer.get()).isPositive();
      }
      // Covering reads show surplus entries too. Adding 0 makes the query scan the table.
      String query =
          "SELECT count(*) || ' ' || coalesce(sum(id + %s), 0) FROM live WHERE %s IN (%s)";
      for (int first = 0; first < 2 * ROW_COUNT; first += 500) {
        String keys =
            IntStream.range(first, first + 500)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(","));
        assertThat(queryValue(connection, query.formatted("code", "code", keys)))
            .isEqualTo(queryValue(connection, query.formatted("code", "code + 0", keys)));
        assertThat(queryValue(connection, query.formatted("price", "owner", keys)))
            .isEqualTo(queryValue(connection, query.formatted("price", "owner + 0", keys)));
      }
    }
  }

  @Test
  void skipsRowsOutsideKeyRanges() throws Exception {
    int rowCount = 50 * ROW_COUNT;
    try (Connection connection = cluster.openConnection(0);
        Statement statement = connection.createStatement()) {
      createTable(connection, "clustered", rowCount);
      for (String sql :
          List.of(
              "SELECT max(id) FROM clustered",
              "SELECT id FROM clustered JOIN generate_series(1, 1000000, 3001) low ON id BETWEEN low AND low + 9",
              "SELECT * FROM clustered ORDER BY id LIMIT 20",
              "SELECT id FROM clustered JOIN (VALUES (1), (500)) r (low) ON id BETWEEN low AND low + 9")) {
        Matcher scanned =
            Pattern.compile("rows scanned: (\\d+)")
                .matcher(
                    readRows(statement.executeQuery("EXPLAIN ANALYZE " + sql), "QUERY PLAN")
                        .toString());
        assertThat(scanned.find()).as(sql).isTrue();
        assertThat(Integer.parseInt(scanned.group(1))).as(sql).isLessThan(rowCount / 2);
      }
      executeSql(connection, "DELETE FROM clustered WHERE id % 7 = 0");
      executeSql(connection, "UPDATE clustered SET price = 1 WHERE id % 11 = 0");
      String join =
          "SELECT count(*) || ' ' || sum(id * price) FROM clustered JOIN generate_series(-5, 1000000, 3001) low"
              + " ON %1$s BETWEEN low AND low + 9 OR %1$s > low + 20 AND %1$s < low + 23";
      assertThat(queryValue(connection, join.formatted("id")))
          .isEqualTo(queryValue(connection, join.formatted("code").replace("-5,", "-4,")));
    }
  }

  @Test
  void fillsEveryCopyOfReplicatedIndex() throws Exception {
    try (Connection connection = cluster.openConnection(0)) {
      executeSql(
          connection,
          "CREATE TABLE copied AS SELECT n AS id, -n AS code FROM generate_series(1, 3000) n DISTRIBUTED REPLICATED");
      executeSql(connection, "CREATE UNIQUE INDEX ON copied (code)");
    }
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      try (Connection connection = cluster.openConnection(nodeId)) {
        assertThat(queryValue(connection, "SELECT id FROM copied WHERE code = -7")).isEqualTo("7");
      }
    }
  }

  @Test
  void dropsIndexOfCanceledBuild() throws Exception {
    try (Connection builder = cluster.openConnection(0);
        Connection observer = cluster.openConnection(1);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      createTable(builder, "canceled", 30 * ROW_COUNT);
      String query =
          "SELECT count(*) FROM pg_index WHERE indrelid = 'canceled'::regclass AND NOT indisprimary";
      Future<?> build =
          executor.submit(
              () ->
                  assertFails(
                      "57014",
                      () -> executeSql(builder, "CREATE UNIQUE INDEX ON canceled (code)")));
      waitUntil(
          () -> assertThat(queryValue(observer, query + " AND NOT indisvalid")).isEqualTo("1"));
      builder.unwrap(PGConnection.class).cancelQuery();
      build.get();
      assertThat(queryValue(observer, "SELECT id FROM canceled WHERE code = 8")).isEqualTo("7");
      waitUntil(() -> assertThat(queryValue(observer, query)).isEqualTo("0"));
      executeSql(observer, "UPDATE canceled SET code = 8 WHERE id = 1");
    }
  }

  @Test
  void requiresOwnershipAndColumnPrivileges() throws Exception {
    String url = "jdbc:postgresql://127.0.0.1:%d/lepanto".formatted(cluster.getClientPort(0));
    try (Connection owner = cluster.openConnection(0)) {
      createTable(owner, "guarded", 10);
      executeSql(
          owner,
          "CREATE INDEX guarded_code ON guarded (code); CREATE ROLE index_reader LOGIN PASSWORD 'secret'; GRANT SELECT (code, price) ON guarded TO index_reader");
      try (Connection reader = DriverManager.getConnection(url, "index_reader", "secret")) {
        assertThat(queryValue(reader, "SELECT price FROM guarded WHERE code = 3")).isEqualTo("0");
        for (String sql :
            List.of(
                "SELECT id FROM guarded WHERE code = 3",
                "CREATE INDEX ON guarded (price)",
                "DROP INDEX guarded_code",
                "REINDEX TABLE guarded")) {
          assertFails("42501", () -> executeSql(reader, sql));
        }
      }
      executeSql(owner, "DROP TABLE guarded; DROP ROLE index_reader");
    }
  }

  private static void createTable(Connection connection, String name, int rowCount)
      throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE %s (id integer PRIMARY KEY, code integer, owner integer, price integer)"
            .formatted(name));
    executeSql(
        connection,
        "INSERT INTO %s SELECT n, n + 1, n / 2 * 2, 0 FROM generate_series(0, %d) n"
            .formatted(name, rowCount - 1));
  }

  /** Returns the number of committed statements. Only the writer of node 0 runs bulk writes. */
  private int writeRows(int nodeId, AtomicBoolean isBuilt) throws Exception {
    List<String> statements =
        List.of(
            "UPDATE live SET code = id + 1 + " + ROW_COUNT + ", owner = owner + 1 WHERE id = %d",
            "UPDATE live SET price = price + 1 WHERE id = %d",
            "DELETE FROM live WHERE id = %d",
            "INSERT INTO live VALUES (%d, NULL, %<d, 0) ON CONFLICT (id) DO UPDATE SET code = NULL",
            "UPDATE live SET code = id + 1 + (code <= "
                + ROW_COUNT
                + ")::integer * "
                + ROW_COUNT
                + ", owner = id, price = 5 WHERE id BETWEEN %d AND %<d + 2000");
    Random random = new Random(nodeId);
    int commitCount = 0;
    try (Connection connection = cluster.openConnection(nodeId)) {
      while (!isBuilt.get() || commitCount == 0) {
        try {
          executeSql(
              connection,
              statements
                  .get(random.nextInt(statements.size() - Math.min(nodeId, 1)))
                  .formatted(random.nextInt(ROW_COUNT)));
          commitCount++;
        } catch (SQLException error) {
          assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo("40001");
        }
      }
    }
    return commitCount;
  }
}
