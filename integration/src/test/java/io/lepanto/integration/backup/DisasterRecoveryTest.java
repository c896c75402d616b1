package io.lepanto.integration.backup;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static io.lepanto.integration.backup.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import io.lepanto.integration.Jdbc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/backup.md through the loss of both copies of a fragment. */
@Timeout(600)
class DisasterRecoveryTest {
  private static final int HISTORY_ROW_COUNT = 3_000_000;
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  void restoresSnapshotAfterTwoAdjacentDisksAreDestroyed() throws Exception {
    Path backup = directory.resolve("backup");
    Set<Long> idsBeforeBackup;
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 5, 384)) {
      cluster.awaitInSync(SYNC_TIMEOUT);
      try (Connection connection = cluster.openConnection(4)) {
        executeSql(connection, SalesLoad.SCHEMA);
        executeSql(connection, "CREATE TABLE history (id bigint PRIMARY KEY, value bigint)");
        executeSql(
            connection,
            "INSERT INTO history SELECT n, 3 * n FROM generate_series(1, %d) AS n"
                .formatted(HISTORY_ROW_COUNT));
      }
      try (SalesLoad sales = new SalesLoad(cluster, 4)) {
        sales.awaitPurchases(200);
        idsBeforeBackup = sales.getAcknowledgedIds();
        CompletableFuture<CommandResult> result = startCommand(cluster, "backup", backup);
        // Node 0 exports a fragment and holds the snapshot for the command.
        while (!result.isDone() && !hasFile(backup)) {
          Thread.sleep(1);
        }
        cluster.killNodes(0);
        result.get().assertSuccess();
        sales.awaitPurchases(200);

        cluster.killNodes(1);
        cluster.eraseNodeData(0);
        cluster.eraseNodeData(1);
      }
      Path failedBackup = directory.resolve("failed");
      runCommand(cluster, "backup", failedBackup).assertFailure("is down");
      runCommand("verify-backup", failedBackup).assertFailure("holds no complete backup");
    }
    runCommand("verify-backup", backup).assertSuccess();

    try (LocalCluster cluster = Clusters.startStableCluster(directory, 4, 384);
        Connection connection = cluster.openConnection(0)) {
      cluster.awaitInSync(SYNC_TIMEOUT);
      CompletableFuture<CommandResult> result = startCommand(cluster, "restore", backup);
      while (!result.isDone() && countLoadedFiles(connection) < 10) {
        Thread.sleep(10);
      }
      cluster.killNodes(2);
      result.get().assertSuccess();

      long count = HISTORY_ROW_COUNT;
      assertThat(queryValue(connection, "SELECT count(*) || ' ' || sum(value) FROM history"))
          .isEqualTo(count + " " + 3 * count * (count + 1) / 2);
      assertThat(
              queryValue(
                  connection,
                  """
                  SELECT count(*) FROM accounts WHERE spent = (
                      SELECT count(*) FROM purchases
                      WHERE account_id = accounts.id AND length(receipt) = 2000)"""))
          .isEqualTo(Integer.toString(SalesLoad.ACCOUNT_COUNT));
      try (Statement statement = connection.createStatement()) {
        assertThat(Jdbc.readRows(statement.executeQuery("SELECT id FROM purchases"), "id"))
            .map(Long::valueOf)
            .containsAll(idsBeforeBackup);
      }
    }
  }

  private static CompletableFuture<CommandResult> startCommand(
      LocalCluster cluster, String command, Path backup) {
    return CompletableFuture.supplyAsync(
        () -> runCommand(cluster, command, backup), Thread::startVirtualThread);
  }

  private static boolean hasFile(Path path) throws IOException {
    if (!Files.exists(path)) {
      return false;
    }
    try (Stream<Path> files = Files.list(path)) {
      return files.findAny().isPresent();
    }
  }

  private static int countLoadedFiles(Connection connection) {
    try {
      return Integer.parseInt(
          queryValue(connection, "SELECT count(*) FROM lepanto_restore_progress"));
    } catch (SQLException _) {
      return 0; // The table does not exist yet.
    }
  }
}
