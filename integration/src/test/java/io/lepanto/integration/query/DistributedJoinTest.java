package io.lepanto.integration.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.Jdbc;
import io.lepanto.integration.SharedServers;
import io.lepanto.workload.sql.QueryRows;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which joins, groupings and set operations move rows, on three nodes. */
@ExtendWith(SharedServers.class)
class DistributedJoinTest {
  private static final int ROW_COUNT = 240_000;

  /**
   * Columns that join the two tables. Key 7 is hot on the left, key 8 on the right, key 9 on both
   * sides in columns of few rows, and NULL on both sides. Key 5 turns hot only in the last rows.
   */
  private static final String ROWS =
      """
      SELECT i, (i::bigint * 7919) %% %1$d + 10,
             CASE WHEN i %% 5 < 2 THEN %2$d WHEN i %% 80000 < 3 THEN %3$d ELSE i + 10 END,
             CASE WHEN i %% 5 >= 2 THEN i + 10 END,
             CASE WHEN i > %1$d * 0.7 THEN 5 ELSE i + 10 END,
             CASE WHEN i %% 2 = 0 THEN 9 ELSE i + 10 END, i %% 11
      FROM generate_series(%4$d, %1$d + %4$d) AS i
      """;

  private static final List<String> SETTINGS =
      List.of(
          "join_distribution = automatic",
          "join_distribution = broadcast",
          "join_distribution = broadcast_probe",
          "join_distribution = repartition",
          "join_distribution = repartition; SET relay_fan_out = 1; SET query_memory_limit = '1MB'",
          "join_distribution = repartition; SET skew_handling = aggressive",
          "straggler_avoidance = aggressive");

  private static final List<String> JOINS =
      List.of(
          "SELECT count(*), sum(l.id), sum(r.id) FROM skew_left l JOIN skew_right r ON %s",
          "SELECT count(*), sum(l.id), sum(r.id) FROM skew_left l LEFT JOIN skew_right r ON %s",
          "SELECT count(*), sum(l.id), sum(r.id) FROM skew_left l RIGHT JOIN skew_right r ON %s",
          "SELECT count(*), sum(l.id), sum(r.id) FROM skew_left l FULL JOIN skew_right r ON %s",
          "SELECT count(*), sum(id) FROM skew_left l WHERE EXISTS (SELECT 1 FROM skew_right r WHERE %s)",
          "SELECT count(*), sum(id) FROM skew_right r WHERE EXISTS (SELECT 1 FROM skew_left l WHERE %s)",
          "SELECT count(*), sum(id) FROM skew_left l WHERE NOT EXISTS (SELECT 1 FROM skew_right r WHERE %s)",
          "SELECT count(*), sum(id) FROM skew_right r WHERE NOT EXISTS (SELECT 1 FROM skew_left l WHERE %s)");

  private static final Pattern JOIN_ROWS =
      Pattern.compile(
          "Hash Join.*?rows: \\d+ \\(busiest node (\\d+), mean (\\d+)\\)", Pattern.DOTALL);

  private static Connection lepanto;
  private static Connection postgres;

  @BeforeAll
  static void createTables(LocalCluster cluster, PostgresServer server) throws Exception {
    lepanto = cluster.openConnection(2);
    postgres = server.openConnection();
    for (Connection connection : List.of(lepanto, postgres)) {
      createTable(connection, "skew_left", ROWS.formatted(ROW_COUNT, 7, 8, 0));
      createTable(connection, "skew_right", ROWS.formatted(ROW_COUNT / 2, 8, 7, 1000));
    }
    Jdbc.executeSql(postgres, "ANALYZE skew_left, skew_right");
  }

  @AfterAll
  static void dropTables() throws SQLException {
    for (Connection connection : List.of(lepanto, postgres)) {
      try (connection) {
        Jdbc.executeSql(connection, "DROP TABLE skew_left, skew_right");
      }
    }
  }

  @BeforeEach
  void resetSettings() throws SQLException {
    Jdbc.executeSql(lepanto, "RESET ALL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "l.hot = r.hot",
        "l.hot = r.hot AND l.tag < r.tag",
        "l.nullable = r.nullable",
        "l.late = r.id",
        "l.id = r.id AND l.tag > 2",
        "l.id = r.hot AND l.tag <> r.tag",
        "l.hot = r.hot AND l.tag = r.tag"
      })
  void givesEveryJoinTypeTheRowsOfPostgresql(String condition) throws SQLException {
    for (String join : JOINS) {
      assertAnswersLikePostgresql(join.formatted(condition));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), sum(id) FROM skew_left WHERE shared IN (SELECT shared FROM skew_right)",
        "SELECT count(*) FROM skew_left WHERE tag = 1 OR shared IN (SELECT shared FROM skew_right)",
        """
        SELECT count(*), sum(l.id), sum(r.id) FROM skew_left l
        FULL JOIN (SELECT * FROM skew_right WHERE id % 4000 = 0 OR id % 2 = 1) r USING (shared)
        """,
        """
        SELECT count(*), sum(n) FROM (SELECT l.hot, count(*) AS n FROM skew_left l
        LEFT JOIN skew_right r USING (hot) GROUP BY l.hot) AS grouped
        """,
        """
        SELECT count(*), sum(n) FROM (SELECT l.nullable, count(*) AS n FROM skew_left l
        LEFT JOIN skew_right r USING (nullable) GROUP BY l.nullable) AS grouped
        """,
        "SELECT sum((SELECT r.tag FROM skew_right r WHERE r.id = l.late + 1000)) FROM skew_left l",
        """
        SELECT count(*), sum(n), sum(m) FROM
        (SELECT count(DISTINCT uniform / 3) AS n, count(*) AS m FROM skew_left GROUP BY hot / 4) AS g
        """,
        """
        SELECT count(*) FROM (SELECT nullable FROM skew_left INTERSECT SELECT nullable FROM skew_right
        EXCEPT SELECT shared FROM skew_right) AS remainder
        """
      })
  void givesOtherOperatorsTheRowsOfPostgresql(String query) throws SQLException {
    assertAnswersLikePostgresql(query);
  }

  @ParameterizedTest
  @ValueSource(strings = {"l.hot = r.uniform", "l.nullable = r.uniform", "l.late = r.uniform"})
  void evensOutTheLoadOfAHotKey(String condition) throws SQLException {
    String query = "SELECT sum(r.tag) FROM skew_left l LEFT JOIN skew_right r ON " + condition;
    Jdbc.executeSql(lepanto, "SET join_distribution = repartition");

    assertThat(measureJoinImbalance(query)).isLessThan(1.2);
    Jdbc.executeSql(lepanto, "SET skew_handling = off");
    assertThat(measureJoinImbalance(query)).isGreaterThan(1.5);
  }

  /** The optimizer cannot estimate these conditions, so only measured sizes can be right. */
  @ParameterizedTest
  @CsvSource({
    "1, 20, broadcast the build side",
    "1, 1, repartition both sides",
    "1000, 1, broadcast the probe side"
  })
  void choosesTheStrategyFromTheFilteredSizes(int leftDivisor, int rightDivisor, String expected)
      throws SQLException {
    String plan =
        explainAnalyze(
            """
            SELECT sum(l.tag), sum(r.tag) FROM (SELECT * FROM skew_left WHERE id %% %d < 1) l
            LEFT JOIN (SELECT * FROM skew_right WHERE id %% %d < 1) r USING (uniform)
            """
                .formatted(leftDivisor, rightDivisor));

    assertThat(plan).contains(expected);
  }

  @Test
  void keepsRowsOffTheNetworkWithASharedFilter() throws SQLException {
    String query =
        """
        SELECT sum(l.tag + r.tag) FROM skew_left l JOIN skew_right r USING (uniform)
        WHERE r.id % 50 = 0
        """;
    Jdbc.executeSql(lepanto, "SET join_distribution = repartition");
    String filteredPlan = explainAnalyze(query);
    Jdbc.executeSql(lepanto, "SET runtime_filters = off");
    String plainPlan = explainAnalyze(query);

    assertThat(filteredPlan)
        .contains("share a runtime filter")
        .containsPattern("rows removed by runtime filter on uniform#\\d+: 23\\d{4}\\b")
        .containsPattern("rows removed by filter .* % .*: 117600\\b");
    assertThat(sumCounter(filteredPlan, "bytes exchanged"))
        .isLessThan(sumCounter(plainPlan, "bytes exchanged") / 10);
  }

  @Test
  void showsTheCostsOfEachOperator() throws SQLException {
    Jdbc.executeSql(lepanto, "SET query_memory_limit = '256kB'");

    String plan =
        explainAnalyze(
            "SELECT sum(l.tag + r.tag) FROM skew_left l JOIN skew_right r USING (uniform)");

    String join = plan.substring(plan.indexOf("Hash Join"), plan.indexOf("-> Scan"));
    assertThat(join)
        .contains("repartition both sides (build 120001 rows", "bytes exchanged", "bytes spilled")
        .containsPattern("time: [\\d.]+ ms \\(busiest node [\\d.]+, mean [\\d.]+\\)");
    assertThat(plan.replace(join, "")).doesNotContain("bytes spilled");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN", "FULL JOIN"})
  void stealsSlicesWithTheirColocatedJoinsAndAggregates(String joinType) throws SQLException {
    String query =
        """
        SELECT count(*), sum(l.tag), sum(r.total) FROM skew_left l
        %s (SELECT id, sum(tag) AS total FROM skew_right WHERE tag < 3 GROUP BY id) r USING (id)
        """
            .formatted(joinType);
    assertAnswersLikePostgresql(query);

    Jdbc.executeSql(lepanto, "RESET ALL; SET straggler_avoidance = aggressive");
    String plan = explainAnalyze(query);
    assertThat(sumCounter(plan, "rows scanned")).isLessThanOrEqualTo(ROW_COUNT * 3 / 2 + 2);
    assertThat(sumCounter(plan, "slices stolen")).isGreaterThanOrEqualTo(3);
    assertThat(sumCounter(plan, "rows exchanged")).isLessThan(1000); // Only aggregate states.

    Jdbc.executeSql(lepanto, "SET straggler_avoidance = false");
    assertThat(explainAnalyze(query)).doesNotContain("slices stolen");
  }

  @Test
  void joinsMovedPartitionsWithStoredSlices() throws SQLException {
    for (String joinType : List.of("JOIN", "LEFT JOIN", "RIGHT JOIN")) {
      assertAnswersLikePostgresql(
          """
          SELECT count(*), sum(l.tag), sum(r.total) FROM skew_left l
          %s (SELECT uniform, sum(tag) AS total FROM skew_right WHERE tag = 1 GROUP BY 1) r ON r.uniform = l.id
          """
              .formatted(joinType));
    }
  }

  private static void createTable(Connection connection, String name, String rows)
      throws SQLException {
    Jdbc.executeSql(
        connection,
        """
        CREATE TABLE %1$s (id bigint PRIMARY KEY, uniform bigint, hot bigint, nullable bigint,
                           late bigint, shared bigint, tag integer);
        INSERT INTO %1$s %2$s
        """
            .formatted(name, rows));
  }

  private void assertAnswersLikePostgresql(String query) throws SQLException {
    List<String> expectedRows = readRows(postgres, query);
    for (String setting : SETTINGS) {
      Jdbc.executeSql(lepanto, "RESET ALL; SET " + setting);
      assertThat(readRows(lepanto, query)).as("%s; %s", setting, query).isEqualTo(expectedRows);
    }
  }

  /** Returns the rows that the busiest node's join produces, divided by the mean. */
  private static double measureJoinImbalance(String query) throws SQLException {
    String plan = explainAnalyze(query);
    Matcher counts = JOIN_ROWS.matcher(plan);
    assertThat(counts.find()).as("%s", plan).isTrue();
    return Double.parseDouble(counts.group(1)) / Double.parseDouble(counts.group(2));
  }

  private static long sumCounter(String plan, String label) {
    return Pattern.compile(label + ": (\\d+)")
        .matcher(plan)
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }

  private static String explainAnalyze(String query) throws SQLException {
    return String.join("\n", readRows(lepanto, "EXPLAIN ANALYZE " + query));
  }

  private static List<String> readRows(Connection connection, String query) throws SQLException {
    return QueryRows.fetchRows(connection, query, number -> number);
  }
}
