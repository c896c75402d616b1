package io.lepanto.server;

import java.util.List;

/**
 * Synthetic tables and queries that make the JVM compile scans, exchanges and operators before a
 * node's first analytic query (journal/hash-operators.md).
 */
final class WarmUpQueries {
  /** Has sorted, random and nullable keys, and more groups than a pre-aggregation keeps. */
  static final String SCHEMA =
      """
      CREATE TABLE labels (id integer PRIMARY KEY, kind text, name text);
      CREATE TABLE events (
          id bigint PRIMARY KEY, day integer, label integer, owner bigint, size integer);
      INSERT INTO labels
      SELECT n, 'kind ' || n % 7, 'label ' || n % 31 FROM generate_series(0, 999) AS n;
      INSERT INTO events
      SELECT n * 3, n / 30000, n * n % 997, CASE WHEN n % 5 > 0 THEN n * n * 7919 % 1000003 END, n % 9
      FROM generate_series(0::bigint, 119999) AS n
      """;

  static final List<String> QUERIES =
      List.of(
          """
          SELECT kind, name, count(*), sum(size), count(DISTINCT owner)
          FROM events JOIN labels ON labels.id = label WHERE day < 2 GROUP BY 1, 2 ORDER BY 1, 2
          """,
          """
          SELECT owner, count(*), sum(size) FROM events WHERE owner IS NOT NULL
          GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10
          """,
          """
          SELECT a.label, sum(b.id), max(b.size) FROM events a JOIN events b USING (id)
          WHERE b.day >= 1 AND a.size + b.label > 20 GROUP BY 1 ORDER BY 2 LIMIT 10
          """,
          """
          SELECT count(*) FROM (
              SELECT owner FROM events WHERE day = 0 EXCEPT SELECT id FROM events WHERE day = 1) AS t
          """,
          """
          SELECT count(*), min(a.id) FROM events a JOIN events b ON a.owner = b.owner
          LEFT JOIN labels ON labels.id = a.label WHERE b.label = 4
          """);

  private WarmUpQueries() {}
}
