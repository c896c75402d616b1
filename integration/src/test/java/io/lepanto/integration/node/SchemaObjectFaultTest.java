package io.lepanto.integration.node;

import static io.lepanto.integration.Conditions.waitUntil;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import java.io.File;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sequences, foreign keys and temporary tables while nodes fail. */
final class SchemaObjectFaultTest {
  private static final int NODE_COUNT = 5;
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(2);
  private static final String ORPHAN_COUNT =
      """
      SELECT count(*) FROM (SELECT parent_id FROM colocated UNION ALL SELECT parent_id FROM indexed
          UNION ALL SELECT parent_id FROM scanned UNION ALL SELECT parent_id FROM restricted) children
      WHERE parent_id NOT IN (SELECT id FROM parents) AND parent_id IS NOT NULL""";
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO parents VALUES (%d) ON CONFLICT DO NOTHING",
          "INSERT INTO parents VALUES (%d), (%<d + 1) ON CONFLICT DO NOTHING",
          "INSERT INTO colocated (parent_id) VALUES (%d)",
          "INSERT INTO indexed (parent_id) VALUES (%d), (%<d + 1)",
          "INSERT INTO scanned (parent_id) SELECT %d FROM generate_series(1, 3)",
          "INSERT INTO restricted (parent_id) VALUES (%d)",
          "UPDATE indexed SET parent_id = %d WHERE parent_id = %<d + 1",
          "DELETE FROM restricted WHERE parent_id IN (%d, %<d + 1, %<d + 2)",
          "UPDATE parents SET id = -nextval('moved_ids') WHERE id = %d",
          "DELETE FROM parents WHERE id = %d",
          "DELETE FROM parents WHERE id < 0 OR id + 0 = %d");

  private static LocalCluster cluster;

  private final AtomicBoolean isStopping = new AtomicBoolean();
  private final AtomicInteger commitCount = new AtomicInteger();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = Clusters.startStableCluster(directory, NODE_COUNT, 384);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void awaitInSync() throws Exception {
    cluster.awaitInSync(SYNC_TIMEOUT);
  }

  @Test
  void leavesNoOrphan() throws Exception {
    try (Connection connection = cluster.openConnection(0);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      executeSql(
          connection,
          """
          CREATE SEQUENCE moved_ids;
          CREATE TABLE parents (id bigint PRIMARY KEY);
          CREATE TABLE colocated (id bigserial, PRIMARY KEY (parent_id, id),
              parent_id bigint REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE);
          CREATE TABLE indexed (id bigserial PRIMARY KEY,
              parent_id bigint REFERENCES parents ON DELETE CASCADE ON UPDATE SET NULL);
          CREATE INDEX ON indexed (parent_id);
          CREATE TABLE scanned (id bigserial PRIMARY KEY,
              parent_id bigint REFERENCES parents ON DELETE SET NULL ON UPDATE CASCADE);
          CREATE TABLE restricted (id bigserial PRIMARY KEY, parent_id bigint REFERENCES parents);
          CREATE INDEX ON restricted (parent_id)""");
      List<Future<Boolean>> writers =
          IntStream.range(0, 6)
              .mapToObj(seed -> executor.submit(() -> writeRows(seed, WRITES)))
              .toList();
      try {
        checkDuringCommits(connection, writers);
        cluster.killNodes(NODE_COUNT - 1);
        checkDuringCommits(connection, writers);
        cluster.startNode(NODE_COUNT - 1);
        cluster.awaitInSync(SYNC_TIMEOUT);
        checkDuringCommits(connection, writers);
      } finally {
        isStopping.set(true);
      }
    }
  }

  @Test
  void addsKeyOnlyIfItHoldsDuringWrites() throws Exception {
    List<String> writes =
        List.of(
            "INSERT INTO late VALUES (%d / 9)",
            "DELETE FROM late WHERE id = 1",
            "DELETE FROM late WHERE id = 1",
            "DELETE FROM late_parents WHERE id = 1",
            "INSERT INTO late_parents VALUES (1) ON CONFLICT DO NOTHING");
    try (Connection connection = cluster.openConnection(0);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      executeSql(
          connection,
          "CREATE TABLE late (id integer NOT NULL) DISTRIBUTED BY (id); CREATE TABLE late_parents (id integer PRIMARY KEY); INSERT INTO late_parents VALUES (0)");
      List<Future<Boolean>> writers =
          IntStream.range(0, 3)
              .mapToObj(seed -> executor.submit(() -> writeRows(seed, writes)))
              .toList();
      try {
        for (int round = 0; round < 20; round++) {
          waitUntil(
              () ->
                  assertThat(
                          trySql(
                              connection,
                              "ALTER TABLE late ADD CONSTRAINT late_key FOREIGN KEY (id) REFERENCES late_parents"))
                      .isTrue());
          assertThat(
                  queryValue(
                      connection, "SELECT count(*) FROM late WHERE id NOT IN (TABLE late_parents)"))
              .isEqualTo("0");
          executeSql(connection, "ALTER TABLE late DROP CONSTRAINT late_key");
        }
      } finally {
        isStopping.set(true);
      }
      for (Future<Boolean> writer : writers) {
        writer.get();
      }
    }
  }

  @Test
  void drawsValuesWhileFragmentIsUnavailableAndAfterRestart() throws Exception {
    // Consecutive sequences have their copies in consecutive fragments.
    List<String> names =
        IntStream.range(0, NODE_COUNT).mapToObj(index -> "sequence_" + index).toList();
    List<String> values = new ArrayList<>();
    try (Connection connection = cluster.openConnection(0)) {
      for (String name : names) {
        executeSql(connection, "CREATE SEQUENCE " + name);
      }
    }
    drawValues(0, names, values);
    cluster.killNodes(0, 1);
    drawValues(3, names, values);
    cluster.killNodes(2, 3, 4);
    cluster.startNodes();
    drawValues(1, names, values);
    assertThat(values).doesNotHaveDuplicates();
  }

  @Test
  void dropsTemporaryTablesAfterDisconnectAndCrash() throws Exception {
    long threshold = countDataBytes() + 2_000_000;
    for (boolean crashes : List.of(false, true)) {
      try (Connection connection = cluster.openConnection(2)) {
        executeSql(connection, "CREATE TEMP TABLE scratch AS SELECT generate_series(1, 1000000)");
        waitUntil(() -> assertThat(countDataBytes()).isGreaterThan(threshold));
        if (crashes) {
          cluster.killNodes(2);
          cluster.startNode(2);
          cluster.awaitInSync(SYNC_TIMEOUT);
        }
      }
      waitUntil(() -> assertThat(countDataBytes()).isLessThan(threshold));
    }
  }

  /** Returns the size of the data files of node 0. */
  private static long countDataBytes() {
    return countDataBytes(cluster.getDataDirectory(0).toFile());
  }

  private static long countDataBytes(File file) {
    File[] children = file.listFiles();
    return children != null
        ? Stream.of(children).mapToLong(SchemaObjectFaultTest::countDataBytes).sum()
        : file.getName().endsWith(".dat") ? file.length() : 0;
  }

  private static void drawValues(int nodeId, List<String> names, List<String> values)
      throws Exception {
    try (Connection connection = cluster.openConnection(nodeId)) {
      for (int round = 0; round < 50; round++) {
        for (String name : names) {
          waitUntil(
              () -> assertThat(trySql(connection, "SELECT nextval('" + name + "')")).isTrue());
          values.add(name + " " + queryValue(connection, "SELECT lastval()"));
        }
      }
    }
  }

  private void checkDuringCommits(Connection connection, List<Future<Boolean>> writers)
      throws Exception {
    int expectedCount = commitCount.get() + 600;
    while (commitCount.get() < expectedCount) {
      assertThat(queryValue(connection, ORPHAN_COUNT)).isEqualTo("0");
      for (Future<Boolean> writer : writers) {
        if (writer.isDone()) {
          writer.get();
        }
      }
    }
  }

  private boolean writeRows(int seed, List<String> writes) throws Exception {
    Random random = new Random(seed);
    try (Connection connection = cluster.openConnection(seed % (NODE_COUNT - 1))) {
      while (!isStopping.get()) {
        if (trySql(
            connection, writes.get(random.nextInt(writes.size())).formatted(random.nextInt(10)))) {
          commitCount.incrementAndGet();
        }
      }
    }
    return true;
  }

  /** Returns whether {@code sql} succeeds. A repeated value of a sequence would cause 23505. */
  private static boolean trySql(Connection connection, String sql) throws SQLException {
    try {
      executeSql(connection, sql);
      return true;
    } catch (SQLException error) {
      if (!Set.of("23503", "40001", "40003", "57P03").contains(error.getSQLState())) {
        throw error;
      }
      return false;
    }
  }
}
