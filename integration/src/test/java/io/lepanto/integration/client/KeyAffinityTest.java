package io.lepanto.integration.client;

import static io.lepanto.integration.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.RetryPolicy;
import io.lepanto.client.TerminalClient;
import io.lepanto.server.ResourceLimits;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyAffinityTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(50);
  private static final RetryPolicy NEVER_HEDGING = new RetryPolicy(true, TIMEOUT, TIMEOUT, TIMEOUT);

  @Test
  void choosesKeysOfStandbyOnceGatewayIsDeposed(@TempDir Path directory) throws Exception {
    ResourceLimits limits = new ResourceLimits(300, 0, 0, 100).withSuspicionTimeout(1_500);
    try (LocalCluster cluster =
            LocalCluster.startTemporaryCluster(
                directory, ClusterSettings.createOnFreePorts(3, limits));
        TerminalClient client =
            TerminalClient.openClient(cluster.getEndpoints(), 0, NEVER_HEDGING);
        Connection holder = cluster.openConnection(1);
        Statement statement = holder.createStatement()) {
      statement.execute("CREATE TABLE orders (id bigint PRIMARY KEY)");
      long homeKey = chooseLocalKey(client);
      assertThat(queryFragment(client, homeKey)).isZero();

      cluster.pauseNode(0);
      waitUntil(
          () ->
              assertThat(cluster.fetchStatus(1).orElseThrow().replicas())
                  .anyMatch(
                      replica -> replica.fragment() == 0 && replica.role().equals("primary")));
      holder.setAutoCommit(false);
      statement.execute(
          "INSERT INTO orders VALUES (%d)".formatted(homeKey)); // Defers the fail-back.
      cluster.resumeNode(0);

      waitUntil(() -> assertThat(queryFragment(client, chooseLocalKey(client))).isNotZero());
    }
  }

  private static long chooseLocalKey(TerminalClient client) {
    return LongStream.range(0, 100).filter(client.createLocalKeyFilter()).findFirst().orElseThrow();
  }

  private static int queryFragment(TerminalClient client, long key) throws Exception {
    return client.runQuery(
        connection -> {
          try (Statement statement = connection.createStatement();
              ResultSet rows =
                  statement.executeQuery("SELECT lepanto_fragment(%d)".formatted(key))) {
            rows.next();
            return rows.getInt(1);
          }
        });
  }
}
