package io.lepanto.server;

import io.lepanto.server.pgwire.LoopbackClient;
import io.lepanto.session.SessionManager;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The tables and queries with which the {@link WarmUp} runs scans, exchanges and operators. There
 * is one template for each operator and one column for each representation and encoding, and the
 * queries are their cross product, so they favor no workload (journal/first-query.md).
 */
final class WarmUpQueries {
  /** {@code expression} computes the column's value from the row number {@code n}. */
  private record Column(String name, String type, String expression) {}

  private static final int NODE_COUNT = 2;

  /** Queries run on several drivers without spilling, and no failover interrupts them. */
  private static final ResourceLimits NODE_LIMITS =
      ResourceLimits.DEFAULT.withMemory(256).withSuspicionTimeout(30_000);

  private static final int ROW_COUNT = 70_000;

  private static final List<Column> INTEGER_COLUMNS =
      List.of(
          new Column("sorted", "bigint", "CASE WHEN n % 20 > 0 THEN n * 3 ELSE -n * 1000003 END"),
          new Column("sparse", "bigint", "n * n % 1000003 * 271828183"),
          new Column("dense", "integer", "n * n % 8999"),
          new Column("nullable", "bigint", "CASE WHEN n % 5 > 0 THEN n * 7919 % 60013 * 977 END"),
          new Column("clustered", "smallint", "n / 30000"),
          new Column("skewed", "integer", "100000 / (n * n % 1009 + 1) * 100"));

  private static final List<Column> OTHER_COLUMNS =
      List.of(
          new Column("pooled", "text", "'value ' || n % 31"),
          new Column("exact", "numeric(12, 2)", "n * n % 99991 * 0.01"),
          new Column("varied", "text", "'a longer value ' || n % 5003"),
          new Column("inexact", "double precision", "n % 4001 / 7::float8"),
          new Column("day", "date", "date '2000-01-01' + (n % 3001)::integer"));

  private static final List<Column> COLUMNS = interleaveColumns();

  /** After this many rounds, each template has run on each column. */
  private static final int ROUND_COUNT = COLUMNS.size();

  /** Each has a column of any type as argument 1, and an integer column as argument 2. */
  private static final List<String> TEMPLATES =
      List.of(
          // Filters, expressions and aggregates without groups.
          "SELECT count(%1$s), min(%1$s), max(%2$s), sum(%2$s) FROM large WHERE clustered = 1",
          "SELECT count(*) FROM large WHERE %2$s BETWEEN 1 AND 5000 AND %1$s IS NOT NULL",
          """
          SELECT sum((%2$s + 1) * 3 - dense / 7), avg(exact * %2$s), max(%2$s & sparse | 1),
            min(bit_count(%2$s # sparse)) FROM large WHERE %2$s %% 9 > 0 OR dense IN (1, 4)""",
          // Aggregations.
          "SELECT %1$s FROM large GROUP BY 1 HAVING min(%2$s) > count(*) + sum(dense) + 1e18",
          "SELECT count(*) FROM (SELECT DISTINCT %1$s, %2$s FROM large) AS t",
          "SELECT %1$s, sum(%2$s) FROM large GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
          // Joins: replicated, co-located, broadcast, semi and outer.
          "SELECT max(b.%1$s) FROM large a JOIN tiny b USING (clustered) WHERE a.%2$s <> b.%2$s",
          "SELECT max(a.%1$s), max(b.%2$s) FROM large a JOIN large b USING (sorted)",
          "SELECT count(b.pooled) FROM large a JOIN small b USING (%1$s) WHERE b.dense < 9",
          "SELECT max(%2$s) FROM large WHERE %1$s IN (SELECT %1$s FROM small)",
          """
          SELECT sum(total) FROM large LEFT JOIN
            (SELECT %1$s, count(*) AS total FROM large GROUP BY 1) AS t USING (%1$s)""",
          // Set operations, sorts and windows.
          "SELECT %1$s FROM large INTERSECT SELECT %1$s FROM small EXCEPT SELECT %1$s FROM tiny",
          """
          SELECT %1$s, rank() OVER (PARTITION BY pooled ORDER BY %1$s) FROM small
          WHERE dense < 900 ORDER BY %2$s""");

  private WarmUpQueries() {}

  /**
   * Returns the number of queries that succeeded.
   *
   * @param scaleFactor multiplies the row count and the round count
   */
  static int runQueries(Path parentDirectory, int scaleFactor, Duration timeout)
      throws IOException {
    WarmUpTimer timer = new WarmUpTimer();
    int successCount = 0;
    try (ScratchCluster cluster = new ScratchCluster(parentDirectory)) {
      cluster.startNodes(NODE_COUNT, NODE_LIMITS);
      try (LoopbackClient client = cluster.connectClient(0, SessionManager.USER_NAME)) {
        for (String statement : listSetupStatements(scaleFactor * ROW_COUNT)) {
          client.runQuery(statement);
        }
        for (int round = 0;
            round < scaleFactor * ROUND_COUNT && !timer.hasElapsed(timeout);
            round++) {
          for (String query : listQueries(round)) {
            successCount += client.runQuery(query) ? 1 : 0;
          }
        }
      }
    }
    return successCount;
  }

  /** Returns statements that leave rows in segments, rows in memtables and deleted rows. */
  private static List<String> listSetupStatements(int rowCount) {
    String definition =
        "(%s, PRIMARY KEY (sorted))".formatted(joinColumns(c -> c.name() + " " + c.type()));
    String rows = "SELECT " + joinColumns(Column::expression) + " FROM generate_series(0::bigint, ";
    return List.of(
        "CREATE TABLE large " + definition,
        "CREATE TABLE small " + definition,
        "CREATE TABLE tiny " + definition + " DISTRIBUTED REPLICATED",
        "INSERT INTO large " + rows + rowCount + ") AS n",
        "INSERT INTO small " + rows + rowCount + ", 11) AS n",
        "INSERT INTO tiny " + rows + rowCount + ", 30001) AS n",
        "UPDATE large SET dense = 7 WHERE sorted BETWEEN 0 AND 900");
  }

  /** Returns each template once, with other columns than in the previous round. */
  private static List<String> listQueries(int roundIndex) {
    List<String> queries = new ArrayList<>();
    for (String template : TEMPLATES) {
      int index = roundIndex + queries.size();
      queries.add(
          template.formatted(
              COLUMNS.get(index % COLUMNS.size()).name(),
              INTEGER_COLUMNS.get(index % INTEGER_COLUMNS.size()).name()));
    }
    return queries;
  }

  /** Any two successive rounds so give a template an integer column and another one. */
  private static List<Column> interleaveColumns() {
    List<Column> columns = new ArrayList<>(INTEGER_COLUMNS);
    for (int index = 0; index < OTHER_COLUMNS.size(); index++) {
      columns.add(2 * index + 1, OTHER_COLUMNS.get(index));
    }
    return columns;
  }

  private static String joinColumns(Function<Column, String> formatter) {
    return COLUMNS.stream().map(formatter).collect(Collectors.joining(", "));
  }
}
