package io.lepanto.server;

import io.lepanto.server.pgwire.LoopbackClient;
import io.lepanto.session.SessionManager;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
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

  /** Decides when the warm-up's statements run. */
  @FunctionalInterface
  interface Pacer {
    /** Blocks until the next statement may run, or returns false to end the warm-up. */
    boolean awaitNextStatement();
  }

  private static final int NODE_COUNT = 2;

  /**
   * Queries run on several drivers without spilling, no failover interrupts them, and they both hit
   * and miss the scan cache.
   */
  private static final ResourceLimits NODE_LIMITS =
      ResourceLimits.DEFAULT.withMemory(256).withSuspicionTimeout(30_000).withScanCache(1);

  private static final int ROW_COUNT = 70_000;

  /** Scanning a row again costs a hundredth of loading another. */
  private static final int COPY_COUNT = Runtime.getRuntime().availableProcessors() == 1 ? 5 : 12;

  private static final String ROUND_PREFIX = "RESET ALL; ";

  /** The strategies that only large inputs or slow links would choose, one for each round. */
  private static final List<String> STRATEGIES =
      List.of(
          "SET top_group_pruning = aggressive; SET exchange_credit = '256kB'",
          "SET join_distribution = repartition; SET exchange_credit = '256kB'",
          "SET top_group_pruning = aggressive; SET straggler_avoidance = aggressive");

  private static final List<Column> INTEGER_COLUMNS =
      List.of(
          new Column("sorted", "bigint", "CASE WHEN n % 20 > 0 THEN n * 3 ELSE -n * 1000003 END"),
          new Column("sparse", "bigint", "n * n % 1000003 * 271828183"),
          new Column("dense", "integer", "n * n % 8999"),
          new Column("nullable", "bigint", "CASE WHEN n % 5 > 0 THEN n * 7919 % 60013 * 977 END"),
          new Column("clustered", "smallint", "n / 30000"),
          new Column("skewed", "integer", "CASE WHEN n % 7 > 0 THEN n * 7919 % 999983 ELSE 5 END"),
          new Column("coded", "integer", "n * n % (7 + n / 33000 * 45) * 1000003"),
          new Column("constant", "integer", "1"),
          new Column("runs", "bigint", "n * 3 / 10"),
          new Column(
              "flags", "bigint", "(1::int8 << n::int4 % 61) | (1 << n::int4 % 29) | n % 64"));

  private static final List<Column> OTHER_COLUMNS =
      List.of(
          new Column("pooled", "text", "'value ' || n % 31"),
          new Column("exact", "numeric(12, 2)", "n * n % 99991 * 0.01"),
          new Column("varied", "text", "'a longer value ' || nullif(n % 5003, 0)"),
          new Column("inexact", "double precision", "n % 4001 / 7::float8"),
          new Column("day", "date", "date '2000-01-01' + (n % 3001)::integer"));

  private static final List<Column> COLUMNS = interleaveColumns();

  /** After this many rounds, each template has run on each column. */
  private static final int ROUND_COUNT = COLUMNS.size();

  /** The arguments are a column of any type, an integer column and the main input. */
  private static final List<String> TEMPLATES =
      List.of(
          // Filters, expressions and aggregates without groups.
          "SELECT count(%1$s), min(%1$s), max(%2$s), sum(%2$s) FROM %3$s WHERE clustered = 1",
          "SELECT count(*) FROM %3$s WHERE %2$s BETWEEN 1 AND 5000 AND %1$s IS NOT NULL",
          """
          SELECT sum((%2$s + 1) * 3 - dense / 7), avg(exact * dense), max(%2$s & sparse | 1),
            min(bit_count(%2$s # sparse)) FROM %3$s WHERE %2$s %% 9 > 0 OR dense IN (1, 4)""",
          // Aggregations.
          "SELECT %1$s FROM %3$s GROUP BY 1 HAVING min(%2$s) > count(*) + sum(dense) + 2e18",
          "SELECT %2$s > 99, pooled, count(DISTINCT %1$s), sum(dense) FROM large GROUP BY 1, 2",
          "SELECT %1$s, sum(dense) FROM %3$s GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
          // Joins: replicated, co-located, selective, broadcast, semi and outer.
          """
          SELECT count(a.%1$s) FROM %3$s a JOIN tiny b
            ON b.clustered = a.constant AND a.%2$s < b.%2$s""",
          "SELECT count(a.%1$s), max(b.%2$s) FROM large a JOIN large b USING (sorted)",
          """
          SELECT count(a.%1$s), max(a.%2$s) FROM large a JOIN small b USING (sorted)
          WHERE b.dense < 900 AND a.%2$s IS NOT NULL""",
          "SELECT count(b.pooled) FROM %3$s a JOIN small b USING (%1$s) WHERE b.dense < 9",
          "SELECT max(%2$s) FROM %3$s WHERE %1$s IN (SELECT %1$s FROM small)",
          """
          SELECT sum(total) FROM large LEFT JOIN
            (SELECT %1$s, count(*) AS total FROM large GROUP BY 1) AS t USING (%1$s)""",
          // Set operations, sorts and windows.
          "SELECT %1$s FROM %3$s INTERSECT SELECT %1$s FROM small EXCEPT SELECT %1$s FROM small",
          """
          SELECT %1$s, rank() OVER (PARTITION BY pooled ORDER BY %1$s) FROM small
          WHERE dense < 900 ORDER BY %2$s LIMIT 99""");

  private WarmUpQueries() {}

  /** Returns the number of statements that succeeded. */
  static int runQueries(Path parentDirectory, Pacer pacer) throws IOException {
    int successCount = 0;
    try (ScratchCluster cluster = new ScratchCluster(parentDirectory)) {
      cluster.startNodes(NODE_COUNT, NODE_LIMITS);
      try (LoopbackClient client = cluster.connectClient(0, SessionManager.USER_NAME)) {
        for (String statement : listStatements()) {
          if (!pacer.awaitNextStatement()) {
            break;
          }
          if (statement.startsWith(ROUND_PREFIX)) {
            // One node then reads its disk directly, and the other through the page cache.
            cluster.evictFiles(0);
          }
          successCount += client.runQuery(statement) ? 1 : 0;
        }
      }
    }
    return successCount;
  }

  static List<String> listStatements() {
    List<String> statements = new ArrayList<>(listSetupStatements());
    for (int round = 0; round < ROUND_COUNT; round++) {
      statements.add(ROUND_PREFIX + STRATEGIES.get(round % STRATEGIES.size()));
      statements.addAll(listQueries(round));
    }
    return statements;
  }

  /** Returns statements that leave rows in segments, rows in memtables and deleted rows. */
  private static List<String> listSetupStatements() {
    String definition =
        "(%s, PRIMARY KEY (sorted))".formatted(joinColumns(c -> c.name() + " " + c.type()));
    String rows = "SELECT " + joinColumns(Column::expression) + " FROM generate_series(0::bigint, ";
    return List.of(
        "CREATE TABLE large " + definition,
        "CREATE TABLE small " + definition,
        "CREATE TABLE tiny " + definition + " DISTRIBUTED REPLICATED",
        "INSERT INTO large " + rows + ROW_COUNT + ") AS n",
        "INSERT INTO small " + rows + ROW_COUNT + ", 11) AS n",
        "INSERT INTO tiny " + rows + ROW_COUNT + ", 30001) AS n",
        "CREATE VIEW copies AS "
            + String.join(" UNION ALL ", Collections.nCopies(COPY_COUNT, "SELECT * FROM large")),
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
              INTEGER_COLUMNS.get(index % INTEGER_COLUMNS.size()).name(),
              // The first round runs in uncompiled code.
              roundIndex == 0 ? "large" : "copies"));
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
