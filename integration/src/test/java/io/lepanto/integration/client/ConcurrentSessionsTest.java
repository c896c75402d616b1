package io.lepanto.integration.client;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What sessions on different nodes observe of each other. */
@ExtendWith(SharedServers.class)
final class ConcurrentSessionsTest {
  @FunctionalInterface
  private interface SessionTask {
    void run(Connection connection, int sessionIndex) throws SQLException;
  }

  private final LocalCluster cluster;

  ConcurrentSessionsTest(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void seesAcknowledgedDefinitionThroughAnotherNode() throws Exception {
    try (Connection writer = cluster.openConnection(0);
        Connection reader = cluster.openConnection(1)) {
      for (int round = 0; round < 20; round++) {
        executeSql(
            writer,
            """
            DROP TABLE IF EXISTS redefined CASCADE;
            CREATE TABLE redefined (id integer PRIMARY KEY, round integer DEFAULT %d);
            CREATE VIEW redefined_round AS SELECT %<d
            """
                .formatted(round));
        assertThat(queryValue(reader, "INSERT INTO redefined (id) VALUES (1) RETURNING round"))
            .isEqualTo(queryValue(reader, "SELECT sum(round) FROM redefined"))
            .isEqualTo(queryValue(reader, "SELECT * FROM redefined_round"))
            .isEqualTo(Integer.toString(round));
        executeSql(writer, "DROP VIEW redefined_round");
      }
    }
  }

  @Test
  void hidesUncommittedDefinition() throws Exception {
    try (Connection writer = cluster.openConnection(0);
        Connection reader = cluster.openConnection(0)) {
      String query = "SELECT count(*) FROM uncommitted";
      executeSql(writer, "BEGIN; CREATE TABLE uncommitted (id integer PRIMARY KEY)");
      assertThat(queryValue(writer, query)).isEqualTo("0");
      assertThatThrownBy(() -> queryValue(reader, query)).hasMessageContaining("does not exist");
      executeSql(writer, "COMMIT");
      assertThat(queryValue(reader, query)).isEqualTo("0");
    }
  }

  @Test
  void createsContendedTableOnce() throws Exception {
    runSessions(
        6,
        (connection, sessionIndex) ->
            executeSql(
                connection,
                "CREATE TABLE IF NOT EXISTS contended (id integer PRIMARY KEY);"
                    + "INSERT INTO contended VALUES (%d)".formatted(sessionIndex)));
    assertQueryValue("SELECT count(*) FROM contended", "6");
  }

  @Test
  void retriesConflictingImplicitTransactions() throws Exception {
    runSessions(
        1,
        (connection, _) ->
            executeSql(
                connection,
                "CREATE TABLE counters (id integer PRIMARY KEY, total integer);"
                    + "INSERT INTO counters SELECT id, 0 FROM generate_series(1, 10) id"));
    runSessions(
        3,
        (connection, _) -> {
          for (int round = 0; round < 10; round++) {
            executeSql(connection, "UPDATE counters SET total = total + 1");
          }
        });
    assertQueryValue("SELECT sum(total) FROM counters", "300");
  }

  @Test
  void losesNoWriteWhileTableIsAltered() throws Exception {
    runSessions(1, (connection, _) -> executeSql(connection, "CREATE TABLE altered (id integer)"));
    AtomicInteger lastId = new AtomicInteger();
    runSessions(
        4,
        (connection, sessionIndex) -> {
          for (int round = 0; round < 40; round++) {
            if (sessionIndex > 0) {
              executeSql(
                  connection,
                  "INSERT INTO altered VALUES (%d)".formatted(lastId.incrementAndGet()));
            } else if (round < 5) {
              executeSql(
                  connection,
                  round == 2
                      ? "ALTER TABLE altered ADD PRIMARY KEY (id)"
                      : "ALTER TABLE altered ADD COLUMN extra_" + round + " integer DEFAULT 1");
            }
          }
        });
    assertQueryValue("SELECT sum(extra_4) FROM altered", "120");
  }

  @Test
  void importsSnapshotThroughAnotherNode() throws Exception {
    try (Connection exporter = cluster.openConnection(0);
        Connection importer = cluster.openConnection(2)) {
      executeSql(importer, "CREATE TABLE shared_rows AS SELECT 1 AS id");
      executeSql(exporter, "BEGIN READ ONLY");
      String snapshotId = queryValue(exporter, "SELECT pg_export_snapshot()");
      executeSql(importer, "INSERT INTO shared_rows VALUES (2)");
      executeSql(importer, "BEGIN READ ONLY; SET TRANSACTION SNAPSHOT '" + snapshotId + "'");
      assertThat(queryValue(importer, "SELECT count(*) FROM shared_rows")).isEqualTo("1");
    }
  }

  private void assertQueryValue(String sql, String expected) throws Exception {
    runSessions(1, (connection, _) -> assertThat(queryValue(connection, sql)).isEqualTo(expected));
  }

  private void runSessions(int sessionCount, SessionTask task) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> results = new ArrayList<>();
      for (int index = 0; index < sessionCount; index++) {
        int sessionIndex = index;
        results.add(
            executor.submit(
                () -> {
                  try (Connection connection =
                      cluster.openConnection(sessionIndex % cluster.getNodeCount())) {
                    task.run(connection, sessionIndex);
                  }
                  return sessionIndex;
                }));
      }
      for (Future<Integer> result : results) {
        result.get();
      }
    }
  }
}
