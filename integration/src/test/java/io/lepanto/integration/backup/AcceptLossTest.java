package io.lepanto.integration.backup;

import static io.lepanto.integration.Conditions.waitUntil;
import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.cluster.NodeFiles;
import io.lepanto.integration.Clusters;
import io.lepanto.server.OperatorHandler;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedures of docs/operations.md for a refused fragment. */
@Timeout(300)
class AcceptLossTest {
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(2);

  @Test
  void servesWithoutAbsentNodeOnlyOnCommand(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 4, 256)) {
      sellTenTicketsOnFragmentOne(cluster);

      cluster.killNodes(0, 1, 2, 3);
      for (int nodeId : new int[] {0, 1, 3}) {
        cluster.startNode(nodeId);
      }
      waitUntilRefused(cluster, "node 2 must be started");
      assertThat(postAcceptLoss(cluster, "wrong", "1")).isEqualTo(401);
      assertThat(postAcceptLoss(cluster, cluster.readPassword(), "x")).isEqualTo(400);
      acceptLoss(cluster, 4, true).assertFailure("--fragment must be between 0 and 3");
      acceptLoss(cluster, 1, false).assertFailure("node 2 must be started", "--confirm");
      acceptLoss(cluster, 1, true).assertSuccess();
      acceptLoss(cluster, 1, true).assertFailure("no running node is failing to recover");
      waitUntil(() -> acceptLoss(cluster, 2, false).assertFailure("node 2 must be started"));
      acceptLoss(cluster, 2, true).assertSuccess();
      waitUntil(() -> assertThatCode(() -> countTickets(cluster)).doesNotThrowAnyException());
      assertThat(countTickets(cluster)).isEqualTo("10");
      cluster.startNode(2);
      cluster.awaitInSync(SYNC_TIMEOUT);
    }
  }

  @Test
  void refusesDamagedOnlyCopyUntilLossIsAccepted(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 3, 256)) {
      sellTenTicketsOnFragmentOne(cluster);

      cluster.killNodes(1, 2);
      for (Path file : NodeFiles.listFiles(cluster.getDataDirectory(1), ".log")) {
        Files.writeString(
            file, Files.readString(file, ISO_8859_1).replace("buyer 6", "buyer X"), ISO_8859_1);
      }
      cluster.eraseNodeData(2);
      cluster.startNode(1);
      cluster.startNode(2);
      waitUntilRefused(cluster, "node 1 has a damaged log", "node 2 has an empty log");
      acceptLoss(cluster, 1, true).assertSuccess();
      cluster.awaitInSync(SYNC_TIMEOUT);
      assertThat(countTickets(cluster)).isEqualTo("6");
    }
  }

  private static void sellTenTicketsOnFragmentOne(LocalCluster cluster) throws Exception {
    try (Connection connection = cluster.openConnection(0)) {
      executeSql(connection, "CREATE TABLE ticket (id bigint PRIMARY KEY, buyer text)");
      for (int index = 0; index < 10; index++) {
        String id =
            queryValue(
                connection,
                "SELECT k FROM generate_series(1, 200) k WHERE lepanto_fragment(k::bigint) = 1 ORDER BY k LIMIT 1 OFFSET "
                    + index);
        executeSql(connection, "INSERT INTO ticket VALUES (%s, 'buyer %d')".formatted(id, index));
      }
    }
  }

  private static String countTickets(LocalCluster cluster) throws IOException, SQLException {
    try (Connection connection = cluster.openConnection(0)) {
      return queryValue(connection, "SELECT count(*) FROM ticket");
    }
  }

  private static void waitUntilRefused(LocalCluster cluster, String... reasons) throws Exception {
    waitUntil(
        () -> assertThatThrownBy(() -> countTickets(cluster)).hasMessageContainingAll(reasons));
    assertFails("57P03", () -> countTickets(cluster));
  }

  private static CommandResult acceptLoss(
      LocalCluster cluster, int fragmentId, boolean isConfirmed) {
    return CommandResult.runCommand(
        "cluster",
        "accept-loss",
        "--dir",
        cluster.getPasswordFile().resolveSibling("."),
        "--fragment",
        fragmentId,
        "--confirm=" + isConfirmed);
  }

  private static int postAcceptLoss(LocalCluster cluster, String password, String fragment)
      throws IOException {
    URI uri = URI.create(cluster.getAccess().getHttpUrl(1) + "/accept-loss?fragment=" + fragment);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestMethod("POST");
    connection.setRequestProperty("Authorization", OperatorHandler.formatAuthorization(password));
    return connection.getResponseCode();
  }
}
