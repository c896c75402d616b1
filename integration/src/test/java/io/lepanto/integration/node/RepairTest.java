package io.lepanto.integration.node;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.cluster.NodeFiles;
import io.lepanto.server.ResourceLimits;
import io.lepanto.server.WarmUpScope;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Damages files of running nodes that no client reads, and waits for the scrub to repair them. */
@Timeout(300)
class RepairTest {
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(2);
  private static final String CHECKSUM_QUERY =
      "SELECT count(*) || ' ' || sum(length(body)) FROM notes";
  private static final int ROW_COUNT = 100_000;

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    ResourceLimits limits = new ResourceLimits(256, 0, 0, 10, 0, 1, 0, 0, WarmUpScope.ALL);
    cluster =
        LocalCluster.startTemporaryCluster(directory, ClusterSettings.createOnFreePorts(2, limits));
    try (Connection connection = cluster.openConnection(0)) {
      executeSql(connection, "CREATE TABLE notes (id bigint PRIMARY KEY, body text)");
      executeSql(
          connection,
          "INSERT INTO notes SELECT id, md5(id::text) || md5((-id)::text) FROM generate_series(1, %d) AS id"
              .formatted(ROW_COUNT));
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void rebuildsCopyWithDamagedDataFile() throws Exception {
    Path fragment = cluster.getDataDirectory(0).resolve("fragment-0");
    waitUntil(
        () ->
            NodeFiles.listFiles(fragment, ".dat").stream()
                .anyMatch(file -> getSize(file) > 1 << 20));
    Path file =
        NodeFiles.listFiles(fragment, ".dat").stream()
            .max(Comparator.comparingLong(RepairTest::getSize))
            .orElseThrow();
    flipByte(file, getSize(file) / 2);

    waitUntil(() -> !Files.exists(file));
    cluster.awaitInSync(SYNC_TIMEOUT);
    assertThat(Files.readString(cluster.getLogFile(0)))
        .contains("The copy of fragment 0 is damaged");

    Path generationFile = fragment.resolve("current");
    byte[] expectedContent = Files.readAllBytes(generationFile);
    flipByte(generationFile, expectedContent.length - 1);
    waitUntil(() -> Arrays.equals(Files.readAllBytes(generationFile), expectedContent));
    assertDataSurvivesOtherDisk();
  }

  @Test
  void replacesDamagedLog() throws Exception {
    for (Path file :
        NodeFiles.listFiles(cluster.getDataDirectory(0).resolve("fragment-1"), ".log")) {
      flipByte(file, 20);
    }

    waitUntil(() -> Files.readString(cluster.getLogFile(0)).contains("invalid log header"));
    // The first pass may have begun before the last file was damaged.
    for (int pass = 0; pass < 2; pass++) {
      waitForScrubPass();
    }
    assertDataSurvivesOtherDisk();
  }

  @Test
  void rewritesDamagedVotes() throws Exception {
    Path file = cluster.getDataDirectory(0).resolve("acceptors");
    flipByte(file, 30);
    flipByte(file, 4096 + 30);

    for (int pass = 0; pass < 2; pass++) {
      waitForScrubPass();
    }
    assertDataSurvivesOtherDisk();
  }

  /** Restarts both nodes, node 1 on an empty disk, so that only node 0's files have the data. */
  private static void assertDataSurvivesOtherDisk() throws Exception {
    cluster.killNodes(0, 1);
    cluster.eraseNodeData(1);
    cluster.startNodes();
    cluster.awaitInSync(SYNC_TIMEOUT);
    try (Connection connection = cluster.openConnection(1)) {
      assertThat(queryValue(connection, CHECKSUM_QUERY))
          .isEqualTo(ROW_COUNT + " " + 64 * ROW_COUNT);
    }
  }

  private static void waitForScrubPass() throws Exception {
    long passCount = countScrubPasses();
    waitUntil(() -> countScrubPasses() > passCount);
  }

  private static long countScrubPasses() throws IOException {
    return Files.readString(cluster.getLogFile(0))
        .lines()
        .filter(line -> line.contains("Scrub finished"))
        .count();
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  private static long getSize(Path file) {
    return file.toFile().length();
  }

  private static void flipByte(Path path, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(~value);
    }
  }
}
