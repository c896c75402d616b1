package io.lepanto.server;

import io.lepanto.server.pgwire.LoopbackClient;
import io.lepanto.session.SessionManager;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Synthetic tables and queries that make the JVM compile scans, exchanges and operators before a
 * node's first analytic query (journal/first-query.md).
 */
final class WarmUpQueries {
  /** About what the JVM needs to run and compile the queries, over all its cores. */
  private static final long CPU_MILLIS = 24_000;

  private static final long MIN_DURATION_MILLIS = 8_000;
  private static final long MAX_DURATION_MILLIS = 20_000;
  private static final int MAX_ROUND_COUNT = 20;

  /**
   * Has sorted, dense, sparse and nullable keys, every encoding, and more groups than a
   * pre-aggregation keeps. Compiled code that meets a branch for the first time is discarded, so
   * variety matters more than volume.
   */
  private static final String SCHEMA =
      """
      CREATE TABLE days (day integer PRIMARY KEY, flags bigint) DISTRIBUTED REPLICATED;
      CREATE TABLE labels (id integer PRIMARY KEY, kind text, name text, note text);
      CREATE TABLE events (
        id bigint PRIMARY KEY, day integer, label integer, owner bigint, size integer);
      CREATE TABLE parts (
        id bigint, part smallint, day integer, code bigint, weight integer, price numeric(12, 2),
        state text, PRIMARY KEY (id, part));
      INSERT INTO days SELECT n, 1000003 * n * n FROM generate_series(0::bigint, 3) AS n;
      INSERT INTO labels SELECT n, 'kind ' || n % 7, 'label ' || n % 31, 'the note on ' || n
      FROM generate_series(0, 8999) AS n;
      INSERT INTO events
      SELECT CASE WHEN n % 20 > 0 THEN n * 3 ELSE n * 1000000007 END, n / 120000, n * n % 8999,
        CASE WHEN n % 5 > 1 THEN n * n * 7919 % 60013 * 977 END, n * n % 10007 % 23 * 100
      FROM generate_series(0::bigint, 299999) AS n;
      INSERT INTO parts
      SELECT n / 2 * 3, n % 2, n / 280000,
        CASE WHEN n % 7 > 0 THEN n * n % 1000003 * 271828183 ELSE 5 END,
        1 << (n * n % 1009 % 3 * 4)::integer, n * n % 99991 * 0.01, chr((65 + n * n % 11)::integer)
      FROM generate_series(0::bigint, 399999) AS n
      """;

  /** Adds deleted rows and rows in memtables. */
  private static final String CHANGES =
      """
      UPDATE events SET size = 7 WHERE id < 3000;
      UPDATE days SET flags = flags + 1 WHERE day = 1;
      INSERT INTO parts SELECT n, 2, 1, n, 1, 1, 'A' FROM generate_series(0, 999) AS n
      """;

  private static final List<String> QUERIES =
      List.of(
          """
          SELECT kind, name, count(*), sum(size), count(DISTINCT owner)
          FROM events JOIN labels ON labels.id = label WHERE day = 0 GROUP BY 1, 2 ORDER BY 1, 2
          """,
          """
          SELECT owner, count(*), sum(size) FROM events WHERE day < 3 AND owner IS NOT NULL
          GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10
          """,
          """
          SELECT code, count(DISTINCT owner), max(weight) FROM parts JOIN events USING (id)
          WHERE parts.day = 0 AND events.day < 2 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
          """,
          """
          SELECT count(*) FROM (
            SELECT owner FROM events WHERE day = 0 INTERSECT SELECT owner FROM events WHERE day = 1
            EXCEPT SELECT id FROM labels) AS t
          """,
          """
          SELECT id, part, owner, note, kind FROM parts JOIN days USING (day) JOIN events USING (id)
          LEFT JOIN (SELECT id * 2 AS label, kind, note FROM labels) AS notes USING (label)
          WHERE (code # flags) & 1023 < 4 ORDER BY 5, 3, 1, 2
          """,
          """
          SELECT a.weight, count(*), sum(b.id)
          FROM parts a JOIN parts b ON a.code >> 29 << 9 = b.code >> 29 << 9
          WHERE a.code > 5 AND b.code > 5 AND b.day = 0 GROUP BY 1
          """,
          """
          SELECT least(((id + part) * 7919 + days.day * 104729) % 99991, 85000), count(*), sum(weight)
          FROM parts, days WHERE days.day < 3 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
          """,
          """
          SELECT CASE WHEN id % 5 = 0 THEN code % 101 ELSE code END, sum(weight), count(*)
          FROM parts GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 30
          """,
          """
          SELECT CASE WHEN id % 7 = 0 THEN code % 53 ELSE code END, count(*), count(DISTINCT owner)
          FROM parts JOIN events USING (id) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
          """,
          """
          SELECT state, code <> flags, bit_count(code | flags) > 20, sum(price * (1 - price)),
            avg(weight), min(code & flags)
          FROM parts JOIN days USING (day) WHERE price BETWEEN 100 AND 700 AND state <> 'B'
          GROUP BY 1, 2, 3
          """,
          """
          SELECT a.kind, count(*), sum(size), count(DISTINCT a.name) FROM events
          JOIN labels a ON a.id * 977 = owner JOIN labels b ON b.id = label
          WHERE a.name IN ('label 1', 'label 2') AND b.note LIKE '%on%' GROUP BY 1
          """);

  private WarmUpQueries() {}

  static boolean isHeapSufficient() {
    return Runtime.getRuntime().maxMemory() >> 20 >= NodeMain.MIN_QUERY_WARM_UP_HEAP_MEGABYTES;
  }

  /** Returns the time limit, which the JVM option {@code -Dlepanto.queryWarmUpMillis} overrides. */
  static Duration chooseDuration() {
    long defaultMillis =
        !isHeapSufficient()
            ? 0
            : Math.clamp(
                CPU_MILLIS / Runtime.getRuntime().availableProcessors(),
                MIN_DURATION_MILLIS,
                MAX_DURATION_MILLIS);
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
    WarmUpTimer timer = new WarmUpTimer();
    try (LoopbackClient client = new LoopbackClient(port)) {
      client.logIn(SessionManager.USER_NAME, password);
      boolean hasSucceeded = client.runQuery(SCHEMA) && client.runQuery(CHANGES);
      int roundCount = 0;
      do {
        for (String query : QUERIES) {
          hasSucceeded = hasSucceeded && client.runQuery(query);
        }
      } while (hasSucceeded && ++roundCount < MAX_ROUND_COUNT && !timer.hasElapsed(duration));
    }
  }
}
