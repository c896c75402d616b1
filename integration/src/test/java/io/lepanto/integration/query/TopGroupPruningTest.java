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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Aggregations under ORDER BY and LIMIT, on three nodes, against PostgreSQL. */
@ExtendWith(SharedServers.class)
class TopGroupPruningTest {
  private static final String PRUNED = "groups: keep the rows of";
  private static final String NOT_PRUNED = "groups: keep all rows";

  /**
   * A fifth of the rows share 600 keys, one of them NULL, with many equal counts. The other keys
   * have one or two rows each, so most buckets hold several groups.
   */
  private static final String TABLE =
      """
      CREATE TABLE ranked (id bigint PRIMARY KEY, k bigint, v integer, tag integer);
      INSERT INTO ranked
      SELECT i, CASE WHEN i % 5 > 0 THEN i * 7919 % 100003 + 1000
                     ELSE nullif(i / 5 % (1 + i / 5000 % 6 * 120), 3) END,
             i * i % 1009, i % 13
      FROM generate_series(1::bigint, 150000) AS i
      """;

  /** Has 20 rows for each row of the table, with so many keys that pre-aggregation fails. */
  private static final String LARGE_QUERY =
      """
      SELECT %s, sum(v), count(DISTINCT tag) FROM ranked, generate_series(1, 20) AS copy
      GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
      """;

  private static final List<String> SETTINGS =
      List.of(
          "top_group_pruning = on",
          "top_group_pruning = aggressive",
          "relay_fan_out = 1; SET query_memory_limit = '64kB'");

  private static Connection lepanto;
  private static Connection postgres;

  @BeforeAll
  static void createTables(LocalCluster cluster, PostgresServer server) throws Exception {
    lepanto = cluster.openConnection(1);
    postgres = server.openConnection();
    for (Connection connection : List.of(lepanto, postgres)) {
      Jdbc.executeSql(connection, TABLE);
    }
  }

  @AfterAll
  static void dropTables() throws SQLException {
    for (Connection connection : List.of(lepanto, postgres)) {
      try (connection) {
        Jdbc.executeSql(connection, "DROP TABLE ranked");
      }
    }
  }

  @BeforeEach
  void resetSettings() throws SQLException {
    Jdbc.executeSql(lepanto, "RESET ALL");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          count(*)                                                 | DESC            | true
          count(nullif(tag, 1))                                    | DESC            | true
          count(*) FILTER (WHERE nullif(tag, 1) < 9)               | DESC            | true
          count(DISTINCT v)                                        | DESC            | true
          sum(v)                                                   | DESC            | true
          sum(v - 300)                                             | DESC            | true
          sum(CASE WHEN k % 2 = 0 THEN v - 504 ELSE 9 END * (k < 999)::integer) | DESC | false
          sum(-v)                                                  | DESC            | false
          sum(0)                                                   | DESC            | false
          sum(9223372036854775807 - v)                             | DESC            | true
          sum(v * 0.001)                                           | DESC            | true
          sum(CASE WHEN tag < 5 THEN v * 0.5 ELSE v * 0.125 END)   | DESC            | true
          sum(CASE WHEN k < 99 THEN v * 1e400 ELSE v END)          | DESC            | true
          sum(v * 1e400)                                           | DESC            | false
          sum(v * 1e-400)                                          | DESC            | false
          sum(CASE WHEN id = 77 THEN 2000000000 ELSE v END)        | DESC            | true
          sum(CASE WHEN k % 20000 <> 1500 THEN v END)              | DESC            | true
          sum(CASE WHEN k % 1000 <> 700 THEN v END)                | DESC            | true
          sum(v) FILTER (WHERE k % 20000 <> 1500)                  | DESC            | true
          sum(nullif(v * tag, 0))                                  | DESC            | false
          sum(nullif(v * tag, 0))                                  | DESC NULLS LAST | true
          sum(v) FILTER (WHERE k < 4)                              | DESC NULLS LAST | false
          """)
  void ranksGroupsLikePostgresql(String call, String direction, boolean isPruned)
      throws SQLException {
    for (String otherCalls : List.of("min(v)", "count(DISTINCT tag)")) {
      String query =
          "SELECT k, %s, %s FROM ranked GROUP BY k ORDER BY 2 %s, 1 DESC LIMIT 40"
              .formatted(call, otherCalls, direction);
      assertAnswersLikePostgresql(query);
      if (otherCalls.startsWith("min")) {
        assertThat(explainAnalyze(query)).contains(isPruned ? PRUNED : NOT_PRUNED);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, count(*) FROM ranked GROUP BY k ORDER BY 2 DESC, 1 LIMIT 1",
        "SELECT k, count(*) FROM ranked GROUP BY k ORDER BY 2 DESC, 1 LIMIT 5 OFFSET 300",
        "SELECT k, count(*) FROM ranked GROUP BY k ORDER BY 2 DESC, 1 DESC LIMIT 1000",
        "SELECT k, count(*) FROM ranked GROUP BY k ORDER BY 2 DESC, 1 LIMIT 0",
        "SELECT k, count(*) FROM ranked GROUP BY k ORDER BY 2, 1 LIMIT 9",
        "SELECT k, count(*) FROM ranked GROUP BY k ORDER BY -count(*) DESC, 1 LIMIT 9",
        "SELECT k, count(*) FROM ranked GROUP BY k HAVING count(*) < 30 ORDER BY 2 DESC, 1 LIMIT 9",
        "SELECT k, count(*) FROM ranked WHERE v < 0 GROUP BY k ORDER BY 2 DESC, 1 LIMIT 9",
        "SELECT tag, count(*) FROM ranked GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
        "SELECT 'k' || k, tag % 2, sum(v) FROM ranked GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 50",
        "SELECT k, tag, count(*) FROM ranked GROUP BY ROLLUP (k, tag) ORDER BY 3 DESC, 1, 2 LIMIT 50",
        """
        SELECT k, count(*), count(DISTINCT v), count(DISTINCT tag) FROM ranked
        GROUP BY k ORDER BY 2 DESC, 1 LIMIT 30
        """,
        """
        SELECT k, coalesce(sum(v) FILTER (WHERE k < 90000), 9999999) FROM ranked
        GROUP BY k ORDER BY 2 DESC NULLS LAST, 1 LIMIT 30
        """,
        """
        SELECT k, sum(s) FROM (SELECT k, tag, sum(v - 200) AS s FROM ranked GROUP BY 1, 2) AS t
        GROUP BY k ORDER BY 2 DESC, 1 LIMIT 30
        """,
        """
        SELECT k, count(s) FROM (SELECT k, v, sum(tag) AS s FROM ranked GROUP BY 1, 2) AS t
        GROUP BY k ORDER BY 2 DESC, 1 LIMIT 30
        """,
        """
        SELECT n, sum(n) FROM (SELECT k, count(*) AS n FROM ranked GROUP BY 1) AS t
        GROUP BY n ORDER BY 2 DESC, 1 LIMIT 3
        """,
        """
        SELECT k, n, v FROM (SELECT k, count(*) AS n FROM ranked GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 30) t
        JOIN ranked USING (k) WHERE id % 1000 = 5 ORDER BY 1, 2, 3
        """
      })
  void answersOtherShapesLikePostgresql(String query) throws SQLException {
    assertAnswersLikePostgresql(query);
  }

  @Test
  void prunesSkewedGroupsByDefault() throws SQLException {
    String query = LARGE_QUERY.formatted("CASE WHEN k > 999 THEN k * 20 + copy ELSE k END");

    assertThat(explainAnalyze(query)).contains(PRUNED);
    List<String> prunedRows = readRows(lepanto, query);

    Jdbc.executeSql(lepanto, "SET top_group_pruning = off");
    assertThat(explainAnalyze(query)).doesNotContain("groups: keep");
    assertThat(prunedRows).hasSize(10).isEqualTo(readRows(lepanto, query));
  }

  @ParameterizedTest
  @ValueSource(strings = {"id * 20 + copy", "tag + copy"})
  void skipsUniformOrFewGroupsByDefault(String key) throws SQLException {
    assertThat(explainAnalyze(LARGE_QUERY.formatted(key))).doesNotContain("groups: keep");
  }

  /** Leaves the last of {@link #SETTINGS} in force. */
  private static void assertAnswersLikePostgresql(String query) throws SQLException {
    List<String> expectedRows = readRows(postgres, query);
    Jdbc.executeSql(lepanto, "RESET ALL");
    for (String setting : SETTINGS) {
      Jdbc.executeSql(lepanto, "SET " + setting);
      assertThat(readRows(lepanto, query)).as("%s: %s", setting, query).isEqualTo(expectedRows);
    }
  }

  private static String explainAnalyze(String query) throws SQLException {
    return String.join("\n", readRows(lepanto, "EXPLAIN ANALYZE " + query));
  }

  private static List<String> readRows(Connection connection, String query) throws SQLException {
    return QueryRows.fetchRows(connection, query, number -> number);
  }
}
