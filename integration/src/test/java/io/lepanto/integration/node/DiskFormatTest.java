package io.lepanto.integration.node;

import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static io.lepanto.integration.Jdbc.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the archived data directories of each released format; see docs/disk-format.md. */
class DiskFormatTest {
  private static final int NODE_COUNT = 3;
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(2);
  private static final ResourceLimits LIMITS =
      ResourceLimits.DEFAULT.withMemory(384).withSuspicionTimeout(30_000);

  static List<Path> listArchives() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/disk-format"))) {
      return files.filter(file -> file.toString().endsWith(".zip")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void servesEverythingThatAnArchivedClusterHeld(Path archive, @TempDir Path directory)
      throws Exception {
    extractArchive(archive, directory);
    List<String> checks = List.of(Files.readString(directory.resolve("checks.sql")).split(";\n"));
    LocalCluster cluster =
        LocalCluster.startCluster(directory, ClusterSettings.createOnFreePorts(NODE_COUNT, LIMITS));
    try {
      cluster.awaitInSync(SYNC_TIMEOUT);
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        assertChecksPass(cluster, nodeId, checks);
        // A file that failed to open would have been repaired from the other copy.
        assertThat(Files.readString(cluster.getLogFile(nodeId))).doesNotContain(" ERROR ");
      }
      assertRolesAndConstraintsHold(cluster);
    } finally {
      cluster.stopNodes();
    }
  }

  private static void assertChecksPass(LocalCluster cluster, int nodeId, List<String> checks)
      throws IOException, SQLException {
    try (Connection connection = cluster.openConnection(nodeId)) {
      for (String check : checks) {
        assertThat(queryValue(connection, check)).as(check).isEqualTo("t");
      }
    }
  }

  private static void assertRolesAndConstraintsHold(LocalCluster cluster)
      throws IOException, SQLException {
    String url = "jdbc:postgresql://127.0.0.1:%d/lepanto".formatted(cluster.getClientPort(0));
    try (Connection owner = cluster.openConnection(1);
        Connection reader = DriverManager.getConnection(url, "reader", "fixture")) {
      executeSql(owner, "INSERT INTO typed (id) VALUES (7)");
      assertThat(queryValue(reader, "SELECT * FROM typed_count")).isEqualTo("3010");
      assertFails("42501", () -> executeSql(reader, "SELECT * FROM typed"));
      assertFails("23505", () -> executeSql(owner, "INSERT INTO typed (id) VALUES (9)"));
      assertFails("23505", () -> executeSql(owner, "INSERT INTO wide VALUES ('key 1', 2, 1)"));
      assertFails("23514", () -> executeSql(owner, "INSERT INTO wide VALUES ('key 1', 2, -1)"));
      String lookup = "EXPLAIN SELECT id FROM wide WHERE name = 'key 1' AND label = 1";
      assertThat(queryValue(owner, "SELECT count(*) FROM wide WHERE name = 'key 1' AND label = 1"))
          .isEqualTo("1");
      executeSql(owner, "REINDEX TABLE wide");
      try (Statement statement = owner.createStatement()) {
        assertThat(readRows(statement.executeQuery(lookup), "QUERY PLAN"))
            .contains("Finds rows by index wide_name_label_key");
      }
      assertFails("23505", () -> executeSql(owner, "INSERT INTO wide VALUES ('key 1', 2, 1)"));
    }
  }

  private static void extractArchive(Path archive, Path directory) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> entries = Files.walk(zip.getPath("/"))) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        Path target = directory.resolve(entry.toString().substring(1));
        Files.createDirectories(target.getParent());
        Files.copy(entry, target);
        Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-------"));
      }
    }
  }
}
