package io.lepanto.integration.client;

import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import io.lepanto.integration.Conditions;
import io.lepanto.integration.SharedServers;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Checks advisory locks and LOCK TABLE between sessions of different nodes. */
@ExtendWith(SharedServers.class)
final class ExplicitLockTest {
  /** Enough keys that each fragment has some. */
  private static final String COUNT_ACQUIRED =
      "SELECT sum(pg_try_advisory_lock(key)::integer) FROM generate_series(1, 40) key";

  @Test
  void advisoryLockHasOneHolderAtATime(LocalCluster cluster) throws Exception {
    AtomicInteger holderCount = new AtomicInteger();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> clients = new ArrayList<>();
      for (int index = 0; index < 12; index++) {
        int nodeId = index % cluster.getNodeCount();
        clients.add(
            executor.submit(
                () -> {
                  try (Connection session = cluster.openConnection(nodeId)) {
                    for (int round = 0; round < 20; round++) {
                      executeSql(session, "BEGIN; SELECT pg_advisory_xact_lock(-1)");
                      assertThat(holderCount.incrementAndGet()).isOne();
                      executeSql(session, "SELECT 1");
                      holderCount.decrementAndGet();
                      executeSql(session, round % 2 == 0 ? "COMMIT" : "ROLLBACK");
                    }
                  }
                  return null;
                }));
      }
      for (Future<?> client : clients) {
        client.get();
      }
    }
  }

  @Test
  void advisoryLockOutlastsFailoverAndEndsWithItsSession(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 3, 512);
        Connection holder = cluster.openConnection(0)) {
      assertThat(queryValue(holder, COUNT_ACQUIRED)).isEqualTo("40");
      try (Connection contender = cluster.openConnection(1)) {
        cluster.killNodes(2);
        cluster.startNode(2);
        cluster.awaitInSync(Duration.ofMinutes(2));
        assertThat(queryValue(contender, COUNT_ACQUIRED)).isEqualTo("0");
        assertFails(
            "55P03",
            () -> executeSql(contender, "SET lock_timeout = 20; SELECT pg_advisory_lock(1)"));

        cluster.killNodes(0);
        assertFails("57P03", () -> queryValue(contender, COUNT_ACQUIRED));
        cluster.startNode(0);
        cluster.awaitInSync(Duration.ofMinutes(2));
        assertThat(queryValue(contender, COUNT_ACQUIRED)).isEqualTo("40");
      }
      try (Connection successor = cluster.openConnection(2)) {
        Conditions.waitUntil(
            () -> assertThat(queryValue(successor, COUNT_ACQUIRED)).isEqualTo("40"));
      }
    }
  }

  @Test
  void tableLockExcludesWritersOrDefinitions(LocalCluster cluster) throws Exception {
    try (Connection holder = cluster.openConnection(0);
        Connection contender = cluster.openConnection(1)) {
      executeSql(contender, "CREATE TABLE locked (id integer PRIMARY KEY)");
      executeSql(holder, "BEGIN; LOCK TABLE locked IN EXCLUSIVE MODE");
      assertFails(
          "55P03",
          () -> executeSql(contender, "SET lock_timeout = 20; INSERT INTO locked VALUES (1)"));
      executeSql(holder, "COMMIT");

      executeSql(holder, "BEGIN; LOCK TABLE locked IN ACCESS SHARE MODE");
      executeSql(contender, "INSERT INTO locked VALUES (1)");
      assertFails("55P03", () -> executeSql(contender, "SET lock_timeout = 20; DROP TABLE locked"));
      executeSql(holder, "COMMIT");
    }
  }

  /** pg_dump locks the tables that it has listed. */
  @Test
  void readOnlyTransactionLocksTableThatWasDroppedAfterItsSnapshot(LocalCluster cluster)
      throws Exception {
    try (Connection reader = cluster.openConnection(0);
        Connection writer = cluster.openConnection(1)) {
      executeSql(writer, "CREATE TABLE listed AS SELECT 7 AS id");
      executeSql(reader, "BEGIN READ ONLY");
      assertThat(queryValue(reader, "SELECT to_regclass('listed')")).isEqualTo("listed");
      executeSql(writer, "DROP TABLE listed");
      executeSql(reader, "LOCK TABLE listed IN ACCESS SHARE MODE");
      assertThat(queryValue(reader, "SELECT id FROM listed")).isEqualTo("7");
    }
  }
}
