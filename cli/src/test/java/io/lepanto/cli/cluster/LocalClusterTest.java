package io.lepanto.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  private static final ResourceLimits LIMITS =
      new ResourceLimits(384, 0, 0, ResourceLimits.DEFAULT_MAX_CONNECTIONS);
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(1);

  private final ClusterSettings settings = ClusterSettings.createOnFreePorts(2, LIMITS);

  @TempDir Path directory;

  @Test
  void controlsNodesThroughTheDirectoryAlone() throws Exception {
    LocalCluster started = LocalCluster.startCluster(directory, settings);
    try {
      LocalCluster cluster = LocalCluster.openCluster(directory);
      String password = cluster.readPassword();
      assertThat(Files.getPosixFilePermissions(cluster.getPasswordFile()))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      assertThatThrownBy(() -> cluster.startNode(1)).hasMessageContaining("already running");
      assertThatThrownBy(() -> cluster.eraseNodeData(1)).hasMessageContaining("running node 1");

      cluster.killNodes(1);
      assertThatThrownBy(() -> cluster.awaitInSync(Duration.ZERO))
          .hasMessageContaining("not in sync");
      cluster.startNode(1);
      cluster.awaitInSync(SYNC_TIMEOUT);

      cluster.pauseNode(0);
      cluster.stopNodes();
      assertThat(cluster.findProcess(0)).isEmpty();
      assertThat(listPaths()).allMatch(LocalClusterTest::isPrivate);
      for (Path path : listPaths()) {
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
      }
      assertThat(LocalCluster.startCluster(directory, settings).readPassword()).isEqualTo(password);
      cluster.killNodes(0, 1);
      assertThat(listPaths()).allMatch(LocalClusterTest::isPrivate);
      ClusterSettings resized = new ClusterSettings(3, settings.basePort(), LIMITS);
      assertThatThrownBy(() -> LocalCluster.startCluster(directory, resized))
          .hasMessageContaining("2 nodes, not 3");
    } finally {
      started.killNodes(0, 1);
    }
  }

  @Test
  void removesTemporaryClusterOnClose() throws Exception {
    ProcessHandle process;
    try (LocalCluster cluster = LocalCluster.startTemporaryCluster(directory, settings)) {
      process = cluster.findProcess(0).orElseThrow();
    }
    assertThat(NodeProcess.isTerminated(process)).isTrue();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void leavesNoNodeRunningWhenPortIsInUse() throws Exception {
    int port = settings.basePort() + 1;
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> LocalCluster.startCluster(directory, settings))
          .hasMessage(
              "node 1 cannot start: cannot listen on 127.0.0.1:%d (listen_address and client_port): port %d is in use",
              port, port);
    }
    assertThat(LocalCluster.openCluster(directory).findProcess(0)).isEmpty();
  }

  @Test
  void ignoresPidThatBelongsToAnotherProgram() throws Exception {
    new ClusterDirectory(directory).writeSettings(settings);
    Process other = new ProcessBuilder("cat").start();
    try {
      Path nodeDirectory = Files.createDirectory(directory.resolve("node-0"));
      Files.writeString(nodeDirectory.resolve("pid"), other.pid() + "\n");
      LocalCluster.openCluster(directory).stopNodes();
      assertThat(other.isAlive()).isTrue();
    } finally {
      other.destroy();
    }
  }

  @Test
  void keepsModeOfDirectoryWithOtherFiles() throws Exception {
    Path otherFile = Files.createFile(directory.resolve("notes"));
    for (Path path : List.of(directory, otherFile)) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    new ClusterDirectory(directory).writeSettings(settings);
    assertThat(listPaths()).filteredOn(path -> !isPrivate(path)).containsOnly(directory, otherFile);
  }

  private List<Path> listPaths() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    }
  }

  private static boolean isPrivate(Path path) {
    try {
      return PosixFilePermissions.toString(Files.getPosixFilePermissions(path)).endsWith("------");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
