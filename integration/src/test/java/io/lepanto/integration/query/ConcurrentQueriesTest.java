package io.lepanto.integration.query;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs more large queries at once than a node admits, or has the memory for. */
class ConcurrentQueriesTest {
  private static final int NODE_COUNT = 3;
  private static final int ROW_COUNT = 3_000_000;

  /** Both sides are repartitioned, and each row has exactly one partner. */
  private static final String LARGE_QUERY =
      "SELECT count(DISTINCT a.id + b.id * 3000000) FROM numbers a JOIN numbers b ON a.x = b.y";

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = Clusters.startStableCluster(directory, NODE_COUNT, 512);
    try (Connection connection = cluster.openConnection(0)) {
      executeSql(connection, "CREATE TABLE numbers (id bigint PRIMARY KEY, x bigint, y bigint)");
      executeSql(
          connection,
          """
          INSERT INTO numbers SELECT i, i * 7 %% %1$d, i * 11 %% %1$d
          FROM generate_series(0::bigint, %1$d - 1) i
          """
              .formatted(ROW_COUNT));
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void answersTwentyAnalystsExactlyThroughAllNodes() throws Exception {
    List<Callable<String>> analysts =
        IntStream.range(0, 20).<Callable<String>>mapToObj(index -> () -> runQuery(index)).toList();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<String> answer : executor.invokeAll(analysts)) {
        assertThat(answer.get()).isEqualTo(String.valueOf(ROW_COUNT));
      }
    }
  }

  @Test
  void passesOlderQueriesWhoseClientsHaveStoppedReading() throws Exception {
    List<Connection> connections = new ArrayList<>();
    try {
      for (int index = 0; index < 6; index++) {
        Connection connection = cluster.openConnection(index % NODE_COUNT);
        connections.add(connection);
        connection.setAutoCommit(false);
        Statement statement = connection.createStatement();
        statement.setFetchSize(10);
        ResultSet rows = statement.executeQuery("SELECT id, repeat('x', 100) FROM numbers");
        assertThat(rows.next()).isTrue();
      }
      assertThat(runQuery(0)).isEqualTo(String.valueOf(ROW_COUNT));
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  private static String runQuery(int analystIndex) throws Exception {
    try (Connection connection = cluster.openConnection(analystIndex % NODE_COUNT)) {
      executeSql(connection, "SET statement_timeout = '5min'");
      return queryValue(connection, LARGE_QUERY);
    }
  }
}
