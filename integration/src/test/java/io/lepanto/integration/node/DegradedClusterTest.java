package io.lepanto.integration.node;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import io.lepanto.server.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks what a node offers its clients when it cannot use its own copies. */
@Timeout(300)
class DegradedClusterTest {
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  void refusesNodeWithWrongSecret() throws Exception {
    try (LocalCluster cluster = startClusterWithTables(3)) {
      cluster.killNodes(2);
      cluster.eraseNodeData(2);
      // A node reads the secret only at its start.
      Files.writeString(
          cluster.getPasswordFile().resolveSibling("secret"), "the secret of another cluster");
      restartNode(cluster, 2);

      assertUnavailable(cluster, 2, "SELECT count(*) FROM items");
      assertUnavailable(cluster, 2, "CREATE TABLE other (id integer)");
      assertThat(cluster.fetchStatus(2).orElseThrow().replicas())
          .noneMatch(NodeStatus.Replica::inSync);
      while (!Files.readString(cluster.getLogFile(2)).contains("secret")) {
        Thread.sleep(50);
      }
      assertThat(queryWhenAvailable(cluster, 0, "SELECT count(*) FROM items")).isEqualTo("100");
    }
  }

  @Test
  void servesOtherFragmentsThroughGatewayWhoseFragmentIsLost() throws Exception {
    try (LocalCluster cluster = startClusterWithTables(7)) {
      String id =
          queryWhenAvailable(
              cluster, 0, "SELECT min(id) FROM items WHERE lepanto_fragment(id) = 3");
      cluster.killNodes(0, 1);
      cluster.eraseNodeData(0);
      restartNode(cluster, 0);

      assertThat(queryWhenAvailable(cluster, 0, "SELECT id FROM items WHERE id = " + id))
          .isEqualTo(id);
      assertThat(queryWhenAvailable(cluster, 0, "SELECT label FROM labels WHERE id = 1"))
          .isEqualTo("one");
      assertThat(
              queryWhenAvailable(
                  cluster, 0, "SELECT rank() OVER (ORDER BY id) FROM items WHERE id = " + id))
          .isEqualTo("1");
      assertThat(
              queryWhenAvailable(
                  cluster, 0, "DELETE FROM items WHERE id = " + id + " RETURNING id"))
          .isEqualTo(id);
      assertUnavailable(cluster, 0, "SELECT count(*) FROM items");
    }
  }

  private LocalCluster startClusterWithTables(int nodeCount) throws Exception {
    LocalCluster cluster = Clusters.startStableCluster(directory, nodeCount, 256);
    cluster.awaitInSync(SYNC_TIMEOUT);
    try (Connection connection = cluster.openConnection(0)) {
      executeSql(
          connection,
          """
          CREATE TABLE items (id bigint PRIMARY KEY);
          CREATE TABLE labels (id bigint PRIMARY KEY, label text) DISTRIBUTED REPLICATED;
          INSERT INTO items SELECT * FROM generate_series(1, 100);
          INSERT INTO labels VALUES (1, 'one')""");
    }
    return cluster;
  }

  /** Starts a dead node, and waits until it accepts sessions. */
  private static void restartNode(LocalCluster cluster, int nodeId) throws Exception {
    cluster.startNode(nodeId);
    while (cluster.fetchStatus(nodeId).filter(NodeStatus::serving).isEmpty()) {
      Thread.sleep(50);
    }
  }

  /** Repeats {@code query} after 57P03, since a failover may be in progress. */
  private static String queryWhenAvailable(LocalCluster cluster, int nodeId, String query)
      throws Exception {
    long deadlineNanos = System.nanoTime() + SYNC_TIMEOUT.toNanos();
    while (true) {
      try (Connection connection = cluster.openConnection(nodeId)) {
        return queryValue(connection, query);
      } catch (SQLException e) {
        if (!e.getSQLState().equals("57P03") || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Thread.sleep(50);
      }
    }
  }

  private static void assertUnavailable(LocalCluster cluster, int nodeId, String sql)
      throws Exception {
    try (Connection connection = cluster.openConnection(nodeId)) {
      assertThatThrownBy(() -> executeSql(connection, sql))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("57P03"));
    }
  }
}
