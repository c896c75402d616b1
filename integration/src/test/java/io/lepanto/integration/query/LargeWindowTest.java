package io.lepanto.integration.query;

import static io.lepanto.integration.Jdbc.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.SharedServers;
import io.lepanto.workload.sql.QueryRows;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares with PostgreSQL the windows whose partitions span many blocks and several nodes. Half of
 * the rows have one partition key and a quarter have NULL; the sort keys range from unique to
 * constant.
 */
@ExtendWith(SharedServers.class)
class LargeWindowTest {
  private static final String SET_UP =
      """
      CREATE TABLE large_window (id integer PRIMARY KEY, part integer, coarse integer, fine integer,
                                 amount numeric(9, 2), label text);
      INSERT INTO large_window
      SELECT i, CASE WHEN i % 2 = 0 THEN 0 WHEN i % 4 = 1 THEN NULL ELSE i % 499 END,
             CASE WHEN i % 3 = 0 THEN 1 ELSE i % 7 END,
             CASE WHEN i % 11 <> 0 THEN (i::bigint * i) % 30011 END,
             CASE WHEN i % 13 <> 0 THEN (i * 37 % 10007) / 100.0 END, 'label ' || i * 7919 % 5003
      FROM generate_series(1, 90000) i
      """;

  /** Each is a list of calls and the end of a window definition. */
  private static final List<List<String>> CASES =
      List.of(
          List.of("count(*), sum(amount), max(label), count(*) FILTER (WHERE fine > 99)", ""),
          List.of(
              "row_number(), ntile(7), lag(label), lead(amount, 9000, -1)",
              "ORDER BY fine DESC, id"),
          List.of(
              "lag(id, coarse * 3001), first_value(label), nth_value(id, 20000)",
              "ORDER BY label, id"),
          List.of(
              "lag(id, id % 12 * 3001), lead(label, id % 5 * 5003), nth_value(id, id % 3 * 999 + 1)",
              "ORDER BY id RANGE BETWEEN 9000 PRECEDING AND 2 PRECEDING"),
          List.of(
              "rank(), dense_rank(), percent_rank(), cume_dist(), sum(amount)", "ORDER BY coarse"),
          List.of(
              "rank(), dense_rank(), avg(amount), last_value(fine)", "ORDER BY fine NULLS FIRST"),
          List.of(
              "sum(id), first_value(id), last_value(id)",
              "ORDER BY id ROWS BETWEEN 12000 PRECEDING AND 3 FOLLOWING"),
          List.of("sum(id)", "ORDER BY id DESC ROWS BETWEEN 5 FOLLOWING AND UNBOUNDED FOLLOWING"),
          List.of(
              "sum(id), nth_value(fine, 5000), last_value(fine)",
              "ORDER BY fine RANGE BETWEEN 9000 PRECEDING AND 2 PRECEDING"),
          List.of(
              "count(*), first_value(fine)",
              "ORDER BY fine GROUPS BETWEEN 2000 PRECEDING AND 4000 FOLLOWING"),
          List.of("sum(id)", "ORDER BY coarse GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW"));

  private static Connection lepanto;
  private static Connection postgres;

  @BeforeAll
  static void loadDatabases(LocalCluster cluster, PostgresServer server) throws Exception {
    lepanto = cluster.openConnection(2);
    postgres = server.openConnection();
    executeSql(lepanto, SET_UP);
    // Once its rows spill, PostgreSQL needs minutes for a lag whose offset varies.
    executeSql(postgres, "SET work_mem = '256MB';" + SET_UP);
  }

  @AfterAll
  static void closeConnections() throws SQLException {
    lepanto.close();
    postgres.close();
  }

  /** Each query reduces its results to sums of hashes, which depend on the row of each result. */
  static Stream<String> listQueries() {
    return Stream.of("", "PARTITION BY part")
        .flatMap(
            partitioning ->
                CASES.stream()
                    .map(
                        testCase ->
                            """
                            SELECT id %% 16, count(*), sum(ascii(digest) * ascii(right(digest, 1)))
                            FROM (SELECT id, md5(concat_ws('|', id, %s OVER w)) AS digest
                                  FROM large_window WINDOW w AS (%s %s)) results
                            GROUP BY 1 ORDER BY 1
                            """
                                .formatted(
                                    testCase.getFirst().replace("), ", ") OVER w, "),
                                    partitioning,
                                    testCase.getLast())));
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void answersLikePostgres(String query) throws SQLException {
    List<String> expected = QueryRows.fetchRows(postgres, query, number -> number);
    for (Strategy strategy : List.of(Strategy.DEFAULT, Strategy.SPILL)) {
      strategy.applySettings(lepanto);
      assertThat(QueryRows.fetchRows(lepanto, query, number -> number))
          .as("strategy=%s", strategy)
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "row_number() OVER (PARTITION BY part ORDER BY fine DESC, id)",
        "row_number() OVER (PARTITION BY id / 2 ORDER BY label, id)",
        "rank() OVER (PARTITION BY coarse ORDER BY label)",
        "rank() OVER (ORDER BY coarse)"
      })
  void keepsFirstRanksLikePostgres(String rank) throws SQLException {
    String query =
        "SELECT r, count(*), sum(id) FROM (SELECT id, %s AS r FROM large_window) t WHERE r <= 9 GROUP BY r ORDER BY r"
            .formatted(rank);
    answersLikePostgres(query);
  }

  @Test
  void joinsFullyWithoutEquality() throws SQLException {
    String query =
        """
        SELECT count(*), count(a.id), count(b.low), sum(a.id), sum(b.low)
        FROM large_window a
        FULL JOIN (SELECT id / 2 * 4000 AS low FROM large_window WHERE id <= 60) b
          ON a.id BETWEEN b.low AND b.low + 9
        """;
    // PostgreSQL refuses this join. Of the 60 bounds, 1 matches 9 rows, 44 match 10 and 15 none.
    Strategy.DEFAULT.applySettings(lepanto);
    assertThat(QueryRows.fetchRows(lepanto, query, number -> number).getFirst())
        .startsWith("[90235, 90220, 464, ");
  }
}
