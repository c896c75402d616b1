package io.lepanto.integration.node;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.cluster.NodeFiles;
import io.lepanto.server.ResourceLimits;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that finds a damaged file before the scrub does continues on the other copy. */
@Timeout(300)
class DamagedScanTest {
  private static final ResourceLimits LIMITS =
      new ResourceLimits(256, 0, 0, 10).withSuspicionTimeout(30_000);
  private static final int ROW_COUNT = 100_000;
  private static final String QUERY = "SELECT sum(length(body)) FROM notes";

  @ParameterizedTest(name = "writesResult={0}")
  @ValueSource(booleans = {false, true})
  void returnsExactResult(boolean writesResult, @TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.startTemporaryCluster(
                directory, ClusterSettings.createOnFreePorts(3, LIMITS));
        Connection connection = cluster.openConnection(2)) {
      executeSql(connection, "CREATE TABLE totals (total bigint PRIMARY KEY)");
      executeSql(connection, "CREATE TABLE notes (id bigint PRIMARY KEY, body text)");
      executeSql(
          connection,
          "INSERT INTO notes SELECT id, md5(id::text) || md5((-id)::text) FROM generate_series(1, %d) AS id"
              .formatted(ROW_COUNT));
      damageDataFile(cluster.getDataDirectory(0).resolve("fragment-0"));

      if (writesResult) {
        executeSql(connection, "INSERT INTO totals " + QUERY);
      }

      assertThat(queryValue(connection, writesResult ? "SELECT total FROM totals" : QUERY))
          .isEqualTo(Integer.toString(64 * ROW_COUNT));
      cluster.awaitInSync(Duration.ofMinutes(2));
      assertThat(Files.readString(cluster.getLogFile(0)))
          .contains("The copy of fragment 0 is damaged");
    }
  }

  private static void damageDataFile(Path fragmentDirectory) throws Exception {
    List<Path> largeFiles = List.of();
    while (largeFiles.isEmpty()) {
      Thread.sleep(20);
      largeFiles =
          NodeFiles.listFiles(fragmentDirectory, ".dat").stream()
              .filter(file -> file.toFile().length() > 1 << 19)
              .toList();
    }
    try (RandomAccessFile file = new RandomAccessFile(largeFiles.getFirst().toFile(), "rw")) {
      file.seek(file.length() / 2);
      file.writeLong(-1);
    }
  }
}
