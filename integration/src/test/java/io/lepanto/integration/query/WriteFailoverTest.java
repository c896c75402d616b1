package io.lepanto.integration.query;

import static io.lepanto.integration.Conditions.waitUntil;
import static io.lepanto.integration.query.QueryFailoverTest.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.server.ResourceLimits;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fragment 2 fails over while an INSERT ... SELECT waits for locks on every fragment. */
class WriteFailoverTest {
  private static final int NODE_COUNT = 4;

  /** Leaves seconds between the failover of a paused node and the end of its queries. */
  private static final int SUSPICION_TIMEOUT_MILLIS = 1_500;

  private static final String INSERT =
      "INSERT INTO copies SELECT id, factor FROM originals JOIN factors ON parity = id % 2";

  @Test
  void repeatsOnlyTheLostFragmentsWritesWithinTheOpenTransaction(@TempDir Path directory)
      throws Exception {
    ResourceLimits limits =
        new ResourceLimits(400, 0, 0, 100).withSuspicionTimeout(SUSPICION_TIMEOUT_MILLIS);
    try (LocalCluster cluster =
            LocalCluster.startTemporaryCluster(
                directory, ClusterSettings.createOnFreePorts(NODE_COUNT, limits));
        Connection holder = cluster.openConnection(0);
        Connection writer = cluster.openConnection(0);
        Statement holds = holder.createStatement();
        Statement writes = writer.createStatement()) {
      holds.execute(
          """
          CREATE TABLE originals (id int PRIMARY KEY);
          CREATE TABLE copies (id int PRIMARY KEY, factor int);
          CREATE TABLE factors (parity int PRIMARY KEY, factor int) DISTRIBUTED REPLICATED;
          INSERT INTO factors VALUES (0, 1), (1, 2);
          INSERT INTO originals SELECT generate_series(1, 200)
          """);
      holder.setAutoCommit(false);
      holds.execute(INSERT);
      writer.setAutoCommit(false);
      writes.execute("SELECT count(*) FROM factors"); // The gateway can no longer retry by itself.
      FutureTask<Integer> insert = new FutureTask<>(() -> writes.executeUpdate(INSERT));
      Thread.startVirtualThread(insert);
      waitUntil(
          () ->
              assertThat(queryLong(holds, "SELECT count(*) FROM lepanto_locks WHERE NOT granted"))
                  .isEqualTo(NODE_COUNT));

      cluster.pauseNode(2);
      waitUntil(
          () ->
              assertThat(cluster.fetchStatus(3).orElseThrow().replicas())
                  .anyMatch(
                      replica -> replica.fragment() == 2 && replica.role().equals("primary")));
      cluster.resumeNode(2);
      holder.rollback();

      assertThat(insert.get()).isEqualTo(200);
      writer.commit();
      assertThat(queryLong(holds, "SELECT sum(factor) FROM copies")).isEqualTo(300);
    }
  }
}
