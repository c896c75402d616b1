package io.lepanto.integration.monitor;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.lepanto.catalog.monitor.ClusterReport;
import io.lepanto.catalog.monitor.LatencyHistogram;
import io.lepanto.catalog.monitor.NodeSample;
import io.lepanto.catalog.monitor.QueryStatus;
import io.lepanto.catalog.monitor.QueryStatus.TaskStatus;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import io.lepanto.integration.Conditions;
import io.lepanto.integration.SharedServers;
import io.lepanto.replication.FragmentPlacement;
import io.lepanto.replication.Placement;
import io.lepanto.replication.ReplicaStatus;
import io.lepanto.replication.ReplicaStatus.Role;
import io.lepanto.server.console.ConsoleHandler;
import io.lepanto.server.security.LoginService;
import io.lepanto.sql.security.Principal;
import io.lepanto.sql.security.RoleDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Opens the console in Chromium, which leaves screenshots in target/screenshots. */
@Timeout(600)
class ConsoleTest {
  private static final int LARGE_NODE_COUNT = 1000;
  private static final Set<Integer> DOWN_NODE_IDS = Set.of(250, 640);
  private static final int UNRESPONSIVE_NODE_ID = 900;
  private static final String PASSWORD = "password: with a colon";

  @TempDir Path directory;

  @Test
  void followsFailuresOfRealCluster() throws Exception {
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 8, 256);
        Connection seller = cluster.openConnection(1);
        Connection analyst = cluster.openConnection(6);
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.awaitInSync(Duration.ofMinutes(2));
      executeSql(seller, "CREATE TABLE \"<b>name</b>\" (id bigint PRIMARY KEY)");
      clients.submit(() -> insertUntilFailure(seller));
      clients.submit(
          () ->
              queryValue(
                  analyst,
                  """
                  SELECT '<img src=x onerror=alert(1)>', (SELECT count(*) FROM "<b>name</b>"), sum(n)
                  FROM generate_series(1, 1000000000000000) AS n"""));
      List<String> nodePids = new ArrayList<>();
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        nodePids.add(Long.toString(cluster.findProcess(nodeId).orElseThrow().pid()));
      }
      try {
        runBrowser("real", cluster.getHttpPort(0), cluster.readPassword(), nodePids);
      } finally {
        cluster.killNodes(1, 6);
      }
    }
  }

  @Test
  void drawsThousandNodes() throws Exception {
    HttpServer server = startServer();
    try {
      runBrowser("large", server.getAddress().getPort(), PASSWORD, List.of());
    } finally {
      server.stop(0);
    }
  }

  @Test
  @ExtendWith(SharedServers.class)
  void givesStateOnlyToCurrentMembersOfMonitoringRole(LocalCluster cluster) throws Exception {
    int port = cluster.getHttpPort(1);
    String login =
        "Basic "
            + Base64.getEncoder()
                .encodeToString("console_user:a:b".getBytes(StandardCharsets.UTF_8));
    try (Connection connection = cluster.openConnection(0)) {
      for (String authorization :
          List.of("", "Bearer guess", "Basic !", "Basic bGVwYW50bzo=", login)) {
        assertThat(sendRequest(port, "GET", "state", authorization).getResponseCode())
            .isEqualTo(401);
        assertThat(sendRequest(port, "POST", "login", authorization).getResponseCode())
            .isEqualTo(401);
      }
      executeSql(connection, "CREATE ROLE console_user LOGIN PASSWORD 'a:b'");
      assertThat(sendRequest(port, "POST", "login", login).getResponseCode()).isEqualTo(403);

      executeSql(connection, "GRANT pg_monitor TO console_user");
      for (String change :
          List.of("ALTER ROLE console_user PASSWORD 'a:b'", "DROP ROLE console_user")) {
        String bearer;
        try (InputStream token = sendRequest(port, "POST", "login", login).getInputStream()) {
          bearer = "Bearer " + new String(token.readAllBytes(), StandardCharsets.UTF_8).strip();
        }
        assertThat(sendRequest(port, "GET", "state", bearer).getResponseCode()).isEqualTo(200);
        String cancellation = "cancel?" + queryValue(connection, "SELECT pg_backend_pid()");
        assertThat(sendRequest(port, "POST", cancellation, bearer).getResponseCode())
            .isEqualTo(403);
        executeSql(connection, change);
        Conditions.waitUntil(
            () ->
                assertThat(sendRequest(port, "GET", "state", bearer).getResponseCode())
                    .isEqualTo(401));
      }
    }
  }

  private static Void insertUntilFailure(Connection connection)
      throws SQLException, InterruptedException {
    for (long id = 0; ; id++) {
      executeSql(connection, "INSERT INTO \"<b>name</b>\" VALUES (" + id + ")");
      Thread.sleep(5);
    }
  }

  private void runBrowser(String scenario, int port, String password, List<String> nodePids)
      throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "node",
                "src/test/browser/console-test.js",
                scenario,
                "http://127.0.0.1:" + port + "/",
                "target/screenshots"));
    command.addAll(nodePids);
    Path outputFile = directory.resolve("browser.log");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
    builder.environment().put("PGPASSWORD", password);
    Process process = builder.start();
    try {
      process.waitFor();
    } finally {
      process.destroy();
    }
    assertThat(Files.readString(outputFile)).isEqualTo("passed\n");
  }

  private static HttpURLConnection sendRequest(
      int port, String method, String path, String authorization) throws IOException {
    URI address = URI.create("http://127.0.0.1:" + port + "/console/" + path);
    HttpURLConnection connection =
        (HttpURLConnection) address.toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestMethod(method);
    connection.setRequestProperty("Authorization", authorization);
    return connection;
  }

  /** Serves the real console with the reports of an invented cluster. */
  private static HttpServer startServer() throws IOException {
    ConsoleHandler handler =
        new ConsoleHandler(
            0,
            _ -> createLargeReport(new Random()),
            (_, _) -> false,
            new LoginService() {
              @Override
              public Optional<RoleDescriptor> verifyPassword(String userName, String password) {
                return Optional.of(RoleDescriptor.ADMINISTRATOR)
                    .filter(_ -> password.equals(PASSWORD));
              }

              @Override
              public Optional<Principal> findPrincipal(RoleDescriptor loginRole) {
                return Optional.of(Principal.ADMINISTRATOR);
              }
            });
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
    server.start();
    return server;
  }

  private static ClusterReport createLargeReport(Random random) {
    List<FragmentPlacement> fragments = new ArrayList<>();
    Map<Integer, List<ReplicaStatus>> replicas = new TreeMap<>();
    for (int fragmentId = 0; fragmentId < LARGE_NODE_COUNT; fragmentId++) {
      int[] members =
          IntStream.range(fragmentId, fragmentId + 3)
              .map(id -> id % LARGE_NODE_COUNT)
              .filter(id -> !DOWN_NODE_IDS.contains(id))
              .toArray();
      boolean isHealthy = members[1] == (fragmentId + 1) % LARGE_NODE_COUNT;
      fragments.add(new FragmentPlacement(1, members[0], members[1], isHealthy, true));
      Role backupRole = isHealthy ? Role.BACKUP : Role.TEMPORARY_BACKUP;
      replicas
          .computeIfAbsent(members[0], _ -> new ArrayList<>())
          .add(createReplica(fragmentId, Role.PRIMARY, isHealthy));
      replicas
          .computeIfAbsent(members[1], _ -> new ArrayList<>())
          .add(
              createReplica(
                  fragmentId, fragmentId == 640 ? Role.REBUILDING : backupRole, isHealthy));
    }
    Map<Integer, NodeSample> samples = new TreeMap<>();
    List<TaskStatus> tasks = new ArrayList<>();
    replicas.forEach(
        (nodeId, statuses) -> {
          LatencyHistogram latencies = new LatencyHistogram();
          IntStream.range(0, 15)
              .forEach(_ -> latencies.recordDuration((long) (4e6 * random.nextExponential())));
          double cpuUsage = nodeId == 800 ? 1 : random.nextDouble(0.5, 0.6);
          samples.put(
              nodeId,
              new NodeSample(
                  true,
                  60,
                  30,
                  cpuUsage,
                  1,
                  15,
                  latencies.copyCounts(),
                  1 << 27,
                  1 << 24,
                  1L << 40,
                  statuses));
          tasks.add(
              new TaskStatus(
                  nodeId,
                  0.6,
                  random.nextInt(18_000_000, 20_000_000),
                  0,
                  0,
                  nodeId == 800 ? 30 : 1));
        });
    QueryStatus query =
        new QueryStatus(
            1,
            "analyst",
            "SELECT kind, count(*) FROM events GROUP BY kind",
            12_000,
            "Aggregate\n  Scan events",
            tasks);
    Placement placement = new Placement(fragments, List.copyOf(samples.keySet()));
    samples.remove(UNRESPONSIVE_NODE_ID);
    return new ClusterReport(placement, samples, List.of(query));
  }

  private static ReplicaStatus createReplica(int fragmentId, Role role, boolean isInSync) {
    long gigabyte = role == Role.REBUILDING ? 1_000_000_000 : 0;
    return new ReplicaStatus(
        fragmentId, role, 1, isInSync, 0, 0, 60 * gigabyte, 160 * gigabyte, 0, "");
  }
}
