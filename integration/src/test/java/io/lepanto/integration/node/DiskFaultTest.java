package io.lepanto.integration.node;

import static io.lepanto.integration.Conditions.waitUntil;
import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.cluster.NodeCommandLine;
import io.lepanto.cli.cluster.NodeFiles;
import io.lepanto.cli.cluster.TemporaryNodeMain;
import io.lepanto.client.RetryPolicy;
import io.lepanto.client.TerminalClient;
import io.lepanto.server.NodeStatus;
import io.lepanto.server.ResourceLimits;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails the system calls of one node process, through the library {@code disk-faults.c}. */
@Timeout(300)
class DiskFaultTest {
  private static final int FAULTY_NODE_ID = 1;
  private static final int MEMORY_MEGABYTES = 256;
  private static final int SUSPICION_TIMEOUT_MILLIS = 1_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int BODY_LENGTH = 2_048;

  /** Each fragment's share of these rows is more than the log files that are already allocated. */
  private static final int BATCH_COUNT = 60;

  private static final int BATCH_ROW_COUNT = 100;

  private static final long LARGE_FILE_BYTES = 256 << 10;
  private static final long SMALL_DISK_BYTES = 256 << 20;

  private @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    compileLibrary();
    ResourceLimits limits =
        ResourceLimits.DEFAULT
            .withMemory(MEMORY_MEGABYTES)
            .withSuspicionTimeout(SUSPICION_TIMEOUT_MILLIS);
    cluster =
        LocalCluster.startTemporaryCluster(directory, ClusterSettings.createOnFreePorts(3, limits));
    runStatement("CREATE TABLE IF NOT EXISTS notes (id bigint PRIMARY KEY, body text)");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "stalled"})
  void keepsCommittingDuringADiskFaultAndRecoversAfterIt(String faultName) throws Exception {
    cluster.killNodes(FAULTY_NODE_ID);
    Process process = launchFaultyNode(FAULTY_NODE_ID);
    cluster.awaitInSync(TIMEOUT);

    Path faultFile = Files.createFile(directory.resolve(faultName));
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      insertRows(batch * BATCH_ROW_COUNT);
    }
    // Node 2 has taken over fragment 1, and stands in for the backup of fragment 0.
    waitUntil(
        () ->
            assertThat(cluster.fetchStatus(2).stream().flatMap(node -> node.replicas().stream()))
                .map(DiskFaultTest::describeRole)
                .contains("primary of 1", "temporary_backup of 0"));

    Files.delete(faultFile);
    cluster.awaitInSync(TIMEOUT);
    assertThat(process.isAlive()).isTrue();
    assertRowsSurviveErasure(2, BATCH_COUNT * BATCH_ROW_COUNT);
  }

  @Test
  void failsOnlyTheStatementsThatWouldFillSmallDisks() throws Exception {
    cluster.killNodes(0, 1, 2);
    setCapacity(SMALL_DISK_BYTES);
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      launchFaultyNode(nodeId);
    }
    cluster.awaitInSync(TIMEOUT);
    String rows =
        "SELECT n, repeat(md5(n::text), 64) AS body FROM generate_series(1000, 1000000) AS n";
    try (Connection connection = cluster.openConnection(0)) {
      assertFails("53100", () -> runStatement("INSERT INTO notes " + rows));
      insertRows(0);
      waitUntil(() -> assertThat(NodeFiles.sumDataFileBytes(cluster)).isLessThan(1 << 20));
      assertFails(
          "53100",
          () ->
              runStatement(
                  "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY body) AS r FROM (%s) s) t"
                      .formatted(rows)));
      waitUntil(() -> assertThat(fetchHealth()).isEqualTo("200 serving"));

      setCapacity(1 << 20);
      waitUntil(
          () ->
              assertFails(
                  "53100",
                  () -> executeSql(connection, "UPDATE notes SET body = '' WHERE id = 1")));
      assertThat(fetchHealth()).isEqualTo("503 disk is full");
      runStatement("DELETE FROM notes WHERE id > 0");
      assertThat(queryValue(connection, "SELECT count(*) FROM notes")).isEqualTo("1");
      runStatement("DROP TABLE IF EXISTS notes");
    }
  }

  @Test
  void resumesARebuildAfterARestart() throws Exception {
    // Once the log has lost its first files, an empty node cannot catch up from it.
    List<Path> firstLogFiles =
        listFiles(cluster.getDataDirectory(0).resolve("fragment-0/log"), ".log");
    int rowCount = 0;
    for (; firstLogFiles.stream().anyMatch(Files::exists); rowCount += BATCH_ROW_COUNT) {
      insertRows(rowCount);
    }
    cluster.killNodes(FAULTY_NODE_ID);
    cluster.eraseNodeData(FAULTY_NODE_ID);
    Files.createDirectories(cluster.getDataDirectory(FAULTY_NODE_ID));

    Files.createFile(directory.resolve("rebuild-paused"));
    launchFaultyNode(FAULTY_NODE_ID);
    Path download = cluster.getDataDirectory(FAULTY_NODE_ID).resolve("fragment-0/state-1");
    waitUntil(
        () ->
            assertThat(listFiles(download, ".dat"))
                .anyMatch(file -> file.toFile().length() >= LARGE_FILE_BYTES));
    cluster.killNodes(FAULTY_NODE_ID);
    Files.delete(cluster.getLogFile(FAULTY_NODE_ID));

    cluster.startNode(FAULTY_NODE_ID);
    cluster.awaitInSync(TIMEOUT);
    assertThat(Files.readString(cluster.getLogFile(FAULTY_NODE_ID)))
        .containsPattern("Rebuilding fragment 0 .* copiedBytes=[1-9]\\d{5}");
    assertRowsSurviveErasure(0, rowCount);
  }

  private void setCapacity(long byteCount) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(directory.resolve("small").toFile(), "rw")) {
      file.setLength(byteCount);
    }
  }

  private String fetchHealth() throws IOException, InterruptedException {
    URI address = URI.create("http://127.0.0.1:%d/health".formatted(cluster.getHttpPort(0)));
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(address).build(), HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body().strip();
    }
  }

  private void compileLibrary() throws IOException, InterruptedException {
    Process compiler =
        new ProcessBuilder(
                "gcc", "-shared", "-fPIC", "-o", getLibraryFile().toString(), "-xc", "-", "-ldl")
            .redirectErrorStream(true)
            .start();
    try (InputStream source = getClass().getResourceAsStream("/disk-faults.c");
        OutputStream compilerInput = compiler.getOutputStream()) {
      Objects.requireNonNull(source).transferTo(compilerInput);
    }
    String output = new String(compiler.getInputStream().readAllBytes(), UTF_8);
    assertThat(compiler.waitFor()).as(output).isZero();
  }

  private Path getLibraryFile() {
    return directory.resolve("disk-faults.so");
  }

  /** Starts the node as the cluster would, which finds it again through its pid file. */
  private Process launchFaultyNode(int nodeId) throws IOException {
    Path logFile = cluster.getLogFile(nodeId);
    Path configurationFile = logFile.resolveSibling("node.properties");
    ProcessBuilder builder =
        new ProcessBuilder(
                NodeCommandLine.buildCommand(TemporaryNodeMain.class, configurationFile, 2))
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .redirectErrorStream(true);
    builder.environment().put("LD_PRELOAD", getLibraryFile().toString());
    builder.environment().put("LEPANTO_FAULT_DIRECTORY", directory.toString());
    Process process = builder.start();
    Files.writeString(logFile.resolveSibling("pid"), Long.toString(process.pid()));
    return process;
  }

  /** Erases a neighbour's disk, so that only the faulty node has the fragment that they share. */
  private void assertRowsSurviveErasure(int neighbourNodeId, long rowCount) throws Exception {
    cluster.killNodes(0, 1, 2);
    cluster.eraseNodeData(neighbourNodeId);
    cluster.startNodes();
    cluster.awaitInSync(TIMEOUT);
    String query = "SELECT count(*) || ' ' || sum(length(body)) FROM notes";
    try (TerminalClient client = openClient()) {
      String totals = client.runQuery(connection -> queryValue(connection, query));
      assertThat(totals).isEqualTo(rowCount + " " + rowCount * BODY_LENGTH);
    }
  }

  private void insertRows(int firstId) throws Exception {
    runStatement(
        """
        INSERT INTO notes SELECT n, repeat(md5(n::text), %d) FROM generate_series(%d, %d) AS n
        WHERE NOT EXISTS (SELECT 1 FROM notes WHERE id = %2$d)
        """
            .formatted(BODY_LENGTH / 32, firstId, firstId + BATCH_ROW_COUNT - 1));
  }

  /** Repeats {@code sql}, which must be idempotent, after a failover. */
  private void runStatement(String sql) throws Exception {
    try (TerminalClient client = openClient()) {
      client.runQuery(
          connection -> {
            executeSql(connection, sql);
            return true;
          });
    }
  }

  private TerminalClient openClient() throws IOException, SQLException {
    return TerminalClient.openClient(
        cluster.getEndpoints(), 0, RetryPolicy.createUnhedged(TIMEOUT));
  }

  /** Returns no file for a directory that does not exist yet. */
  private static List<Path> listFiles(Path directory, String suffix) {
    File[] files = directory.toFile().listFiles((_, name) -> name.endsWith(suffix));
    return files == null ? List.of() : Stream.of(files).map(File::toPath).toList();
  }

  private static String describeRole(NodeStatus.Replica replica) {
    return replica.role() + " of " + replica.fragment();
  }
}
