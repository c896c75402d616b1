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

/** The paths of functions and percentiles that only large inputs take, against PostgreSQL. */
@ExtendWith(SharedServers.class)
class BatchEvaluationTest {
  private static final String TABLE =
      """
      CREATE TABLE measured (
        id bigint PRIMARY KEY, k integer, v bigint, n numeric(14, 2), ts timestamp, s text);
      INSERT INTO measured
      SELECT i, CASE WHEN i % 4 > 0 THEN nullif(i % 7, 3) ELSE i % 5003 END,
             nullif(i * i % 1000003 - 400000, 1), CASE WHEN i % 9 > 0 THEN i * 7919 % 900001 * 0.01 END,
             timestamp '1999-03-01' + i * 7919 % 60000007 * interval '1 second',
             repeat(' ', (i % 3)::integer) || 'Item ' || i * 31 % 9973
               || CASE WHEN i % 5000 = 0 THEN ',größe' WHEN i % 3 = 0 THEN ',,x y.' ELSE '' END
      FROM generate_series(1::bigint, 90000) AS i
      """;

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
        Jdbc.executeSql(connection, "DROP TABLE measured");
      }
    }
  }

  @BeforeEach
  void resetSettings() throws SQLException {
    for (Connection connection : List.of(lepanto, postgres)) {
      Jdbc.executeSql(connection, "RESET ALL; SET TIME ZONE 'Europe/Berlin'");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          v                                              | ()               | true
          v DESC                                         | k                | true
          n                                              | ROLLUP (k)       | true
          n::float8 / 7                                  | k % 3, 'a' <> s  | true
          v * 15000000000000                             | k                | true
          CASE WHEN id % 2 = 0 THEN 0 ELSE v * v END     | k                | true
          CASE WHEN id = 77 THEN 1e300::float8  ELSE v END | ()              | true
          CASE WHEN id = 77 THEN 0.001 ELSE n END        | ()               | true
          v % 10                                         | k % 3            | false
          v                                              | v                | false
          """)
  void computesPercentilesLikePostgresql(String order, String keys, boolean isQuantized)
      throws SQLException {
    String query =
        """
        SELECT count(*), sum(n), percentile_disc(0) %1$s, percentile_disc(0.25) %1$s,
          percentile_disc(1) %1$s, percentile_cont(0.5) %1$s, percentile_cont(NULL::float8) %1$s,
          percentile_disc(0.9) WITHIN GROUP (ORDER BY v %% 5) FILTER (WHERE id %% 2 = 0)
        FROM measured GROUP BY %2$s
        """
            .formatted("WITHIN GROUP (ORDER BY " + order + ")", keys);
    assertSameRows(query);
    assertThat(readRows(lepanto, "EXPLAIN ANALYZE " + query).toString().contains("quantize "))
        .isEqualTo(isQuantized);
    Jdbc.executeSql(lepanto, "SET query_memory_limit = '1MB'");
    assertSameRows(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        SELECT mode() WITHIN GROUP (ORDER BY v), percentile_disc(0.5) WITHIN GROUP (ORDER BY v),
          (percentile_disc(0.3) WITHIN GROUP (ORDER BY ts))::text,
          percentile_disc(0.7) WITHIN GROUP (ORDER BY n DESC) FROM measured
        """,
        """
        SELECT g, (SELECT percentile_cont(0.4) WITHIN GROUP (ORDER BY v) FROM measured WHERE k = g)
        FROM generate_series(1, 5) AS g
        """,
        "SELECT nullif(k % 9, 2), nullif(left(s, 2), 'It'), n > 9, count(*) FROM measured GROUP BY 1, 2, 3",
        "SELECT k % 5, round(n, -3), count(*) FROM measured GROUP BY CUBE (1, 2)"
      })
  void answersLikePostgresql(String query) throws SQLException {
    assertSameRows(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n / nullif(v, 0), v / (n + 0.01), n / 1000, 0.000001 / (n + 1), n * 1e9 / 0.00007",
        "round(n / 8, 2), floor(-n / 3), ceil(v / 1000.0), trunc(n / 7, 5), round(-n, -2)",
        "mod(v, n + 0.5), div(v, n + 1), n % 7, n - coalesce(nullif(n * (k % 2), 0), 0)",
        "extract(hour FROM ts), date_part('minute', ts), extract(dow FROM ts), date_trunc('hour', ts)",
        "extract(hour FROM ts::timestamptz), date_trunc('month', ts::timestamptz)",
        "v / 3::float8, n::float8 * k, v::float8 - v",
        "sum(n) OVER (PARTITION BY k ORDER BY id ROWS 1 PRECEDING), count(n) OVER (ORDER BY id)",
        "sum(v * 15000000000000) OVER (ORDER BY id), sum(n) OVER (ORDER BY id ROWS CURRENT ROW)",
        "regexp_replace(s, '^.*m ([0-9]+)(,*)', '\\2\\1'), regexp_replace(s, '\\s+|e$', '_', 'g')",
        "concat(s, k, n, ts, v > 0), concat_ws('-', k, s, n), s || v, n || s",
        "lpad(s, 12, 'äb'), rpad(s, k % 20), lpad(v::text, 8, '0'), lpad(s, 30, '')",
        "reverse(s), translate(s, 'Iem,I', 'jö'), translate(s, '123 ', 'ab'), md5(s)",
        "btrim(s, ' .e'), ltrim(s, 'I '), rtrim(s, 'eß'), right(s, 3), left(s, -2), substr(s, k, 4)",
        "upper(left(trim(s), 6)), lower(s), split_part(s, ',', 3), string_to_array(s, ',')",
        "v::text::bigint, n::text::numeric(9, 1), ts::text::date, v::varchar(3), (v > 0)::text"
      })
  void evaluatesBatchesLikePostgresql(String expressions) throws SQLException {
    assertSameRows("SELECT id, %s FROM measured WHERE id <= 30000".formatted(expressions));
  }

  @Test
  void quantizesManyPartitionsWithLargerSample() throws SQLException {
    String query =
        """
        SELECT 'key ' || id % 1801, percentile_disc(0.3) WITHIN GROUP (ORDER BY v * factor)
        FROM measured, generate_series(1, 8) AS factor GROUP BY 1
        """;
    assertSameRows(query);
    assertThat(readRows(lepanto, "EXPLAIN ANALYZE " + query).toString())
        .containsPattern("quantize 1[0-9]{3} ");
  }

  private static void assertSameRows(String query) throws SQLException {
    List<String> expectedRows = readRows(postgres, query);
    List<String> actualRows = readRows(lepanto, query);
    assertThat(actualRows.size()).as(query).isEqualTo(expectedRows.size());
    for (int index = 0; index < actualRows.size(); index++) {
      assertThat(actualRows.get(index)).as(query).isEqualTo(expectedRows.get(index));
    }
  }

  private static List<String> readRows(Connection connection, String query) throws SQLException {
    return QueryRows.fetchRows(connection, query, number -> number).stream().sorted().toList();
  }
}
