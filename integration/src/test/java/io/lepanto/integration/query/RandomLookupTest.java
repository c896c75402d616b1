package io.lepanto.integration.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.Jdbc;
import io.lepanto.integration.SharedServers;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Compares random small joins, subqueries and ordered ranges over indexed tables with PostgreSQL.
 * {@code -Dlepanto.seedCount} sets the number of statements.
 */
@ExtendWith(SharedServers.class)
class RandomLookupTest {
  private static final Pattern SYMBOL = Pattern.compile("<(\\w+)>");
  private static final List<RandomTables.Table> TABLES =
      List.of(
          new RandomTables.Table("lookup_0", 12, ", PRIMARY KEY (id)", "DISTRIBUTED REPLICATED"),
          new RandomTables.Table("lookup_1", 16, ", PRIMARY KEY (id)", ""),
          new RandomTables.Table("lookup_2", 30, ", PRIMARY KEY (v, id)", ""),
          new RandomTables.Table("lookup_3", 24, ", PRIMARY KEY (v, id)", "DISTRIBUTED BY (id)"));
  private static final String INDEXES =
      """
      CREATE INDEX ON lookup_1 (v, id); CREATE INDEX ON lookup_1 (k) INCLUDE (v);
      CREATE UNIQUE INDEX ON lookup_2 (id); CREATE INDEX ON lookup_2 (v, k); CREATE INDEX ON lookup_0 (v)
      """;

  /** The alternatives of each symbol, separated by "|". */
  private static final Map<String, String> RULES =
      Map.of(
          "table", "lookup_0|lookup_1|lookup_2|lookup_3",
          "column", "id|v|id|v|k",
          "number", "0|1|2|3|5|9",
          "operator", "=|=|=|=|<|>=",
          "direction", "ASC|DESC",
          "join", "JOIN|LEFT JOIN",
          "aggregate", "min|max|sum|count",
          "filter",
              """
              true | a.<column> <operator> <number> | a.<column> IN (<number>, <number>, 7)
              | a.v = <number> AND a.id > <number> | a.<column> = <scalar>""",
          "scalar",
              """
              (SELECT <aggregate>(<column>) FROM <table> WHERE <column> <operator> <number>)::integer
              | (SELECT <column> FROM <table> WHERE id = <number>)
              | (SELECT <column> FROM <table> WHERE v = <number> ORDER BY id <direction> LIMIT 1)""",
          "statement",
              """
              SELECT id, s FROM <table> a WHERE <filter> ORDER BY <column> <direction>, id <direction> LIMIT <number> OFFSET <number>
              | SELECT id, k FROM <table> a WHERE <filter> AND b ORDER BY id <direction> LIMIT <number>
              | SELECT <aggregate>(<column>), max(id) FROM <table> a WHERE <filter>
              | SELECT a.id, b.s, c.id FROM <table> a <join> <table> b ON b.<column> = a.<column>
                <join> <table> c ON c.<column> = b.<column> AND c.id <> a.id WHERE <filter>
              | SELECT a.id, count(c.s) FROM <table> a
                LEFT JOIN (<table> b <join> <table> c ON c.<column> = b.<column>) ON b.<column> = a.<column> + 1 WHERE <filter> GROUP BY 1
              | SELECT a.s, b.id FROM <table> a, <table> b WHERE <filter> AND b.<column> = <number>
              | SELECT id, (SELECT <aggregate>(<column>) FROM <table> WHERE <column> <operator> a.<column>),
                (SELECT sum(id * 2) FROM <table> WHERE <column> = a.<column>) FROM <table> a WHERE <filter>
              | SELECT a.id, x.id, x.s FROM <table> a <join> LATERAL (SELECT * FROM <table> WHERE <column> <operator> a.<column>
                ORDER BY id <direction> LIMIT <number>) x ON true WHERE <filter>
              | SELECT id, EXISTS (SELECT FROM <table> WHERE <column> = a.<column> AND b) FROM <table> a WHERE <filter>
                AND NOT EXISTS (SELECT FROM <table> b JOIN <table> c USING (<column>) WHERE b.<column> = a.<column> AND c.b)
              | SELECT id FROM <table> a WHERE <filter> AND <column> IN (SELECT <column> FROM <table> WHERE <column> <operator> <number>)
              | SELECT x, a.s FROM generate_series(<number>, <number>) x <join> <table> a ON a.<column> = x
              | SELECT DISTINCT ON (a.b) a.id, x FROM (VALUES (<number>), (<number>), (NULL)) t (x) JOIN <table> a ON a.<column> = x ORDER BY a.b, a.id
              | UPDATE <table> a SET k = b.k + <scalar> FROM <table> b WHERE b.id = a.<column> AND <filter> RETURNING a.id, a.k
              | UPDATE <table> a SET k = 7 FROM <table> b WHERE b.<column> = a.<column> RETURNING a.id
              | DELETE FROM <table> a USING <table> b WHERE b.<column> = a.<column> RETURNING a.id
              | DELETE FROM <table> a WHERE <filter> AND EXISTS (SELECT FROM <table> WHERE <column> = a.k) RETURNING id
              | INSERT INTO <table> (id, v, k) SELECT id + 100, <number>, <scalar> FROM <table> a WHERE <filter>
              | INSERT INTO lookup_1 AS t (id, v) SELECT x, 1 FROM unnest(ARRAY[<number>, 11, 200]) x
                ON CONFLICT (id) DO UPDATE SET k = t.v RETURNING id, k
              | INSERT INTO lookup_2 AS t (id, v) VALUES (<number>, 1), (200, 2) ON CONFLICT (id) DO UPDATE SET k = t.v RETURNING id, k""");

  @Test
  void answersLikePostgres(LocalCluster cluster, PostgresServer server) throws Exception {
    try (Connection lepanto = cluster.openConnection(0);
        Connection postgres = server.openConnection()) {
      RandomTables.createTables(lepanto, TABLES, 0, true);
      RandomTables.createTables(postgres, TABLES, 0, false);
      Jdbc.executeSql(lepanto, INDEXES + "; SET table_scan_procedures = aggressive");
      Jdbc.executeSql(postgres, INDEXES);
      int seedCount = Integer.getInteger("lepanto.seedCount", 300);
      int keyedCount = 0;
      List<String> mismatches = new ArrayList<>();
      for (int seed = 0; seed < seedCount; seed++) {
        RandomGenerator random = new SplittableRandom(seed);
        String sql = expandSymbols("<statement>", random);
        // The second statement reads what the first has written.
        List<String> statements =
            List.of("BEGIN", sql, expandSymbols("<statement>", random), "ROLLBACK");
        List<String> expected = runStatements(postgres, statements);
        List<String> actual = runStatements(lepanto, statements);
        if (!actual.equals(expected)) {
          mismatches.add(
              "%nseed=%d, %s: expected %s, got %s".formatted(seed, statements, expected, actual));
        }
        keyedCount +=
            ScenarioRunner.runStatement(lepanto, "EXPLAIN " + sql).contains("without a dataflow")
                ? 1
                : 0;
      }
      assertThat(mismatches).isEmpty();
      assertThat(keyedCount).isGreaterThan(seedCount * 3 / 4);
    }
  }

  private static List<String> runStatements(Connection connection, List<String> statements) {
    return statements.stream().map(sql -> ScenarioRunner.runStatement(connection, sql)).toList();
  }

  private static String expandSymbols(String text, RandomGenerator random) {
    return SYMBOL
        .matcher(text)
        .replaceAll(
            symbol -> {
              String[] alternatives = RULES.get(symbol.group(1)).split("\\|", -1);
              return expandSymbols(
                  alternatives[random.nextInt(alternatives.length)].strip(), random);
            });
  }
}
