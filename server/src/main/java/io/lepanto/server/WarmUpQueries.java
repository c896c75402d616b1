package io.lepanto.server;

import io.lepanto.server.pgwire.LoopbackClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Synthetic tables and queries that make the JVM compile scans, exchanges and operators before a
 * node's first analytic query (journal/hash-operators.md).
 */
final class WarmUpQueries {
  private static final long DEFAULT_DURATION_MILLIS = 6000;
  private static final int MAX_ROUND_COUNT = 30;

  /** A smaller heap suggests a test cluster, for which a quick start matters more. */
  private static final long MIN_HEAP_BYTES = 1100 << 20;

  /** Has sorted, random and nullable keys, and more groups than a pre-aggregation keeps. */
  private static final String SCHEMA =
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

  private static final List<String> QUERIES =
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

  /** Returns the time limit, which the JVM option {@code -Dlepanto.queryWarmUpMillis} overrides. */
  static Duration chooseDuration() {
    long defaultMillis =
        Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES ? 0 : DEFAULT_DURATION_MILLIS;
    return Duration.ofMillis(Long.getLong("lepanto.queryWarmUpMillis", defaultMillis));
  }

  /**
   * Unless {@code duration} is zero, runs rounds of the queries on a scratch node until it ends. A
   * failed query only ends this phase, since the warm-up of commits matters more.
   */
  static void runQueries(int port, String password, Duration duration) throws IOException {
    if (duration.isZero()) {
      return;
    }
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    try (LoopbackClient client = new LoopbackClient(port)) {
      client.logIn(password);
      boolean hasSucceeded = client.runQuery(SCHEMA);
      int roundCount = 0;
      do {
        for (String query : QUERIES) {
          hasSucceeded = hasSucceeded && client.runQuery(query);
        }
      } while (hasSucceeded
          && ++roundCount < MAX_ROUND_COUNT
          && System.nanoTime() - deadlineNanos < 0);
    }
  }
}
