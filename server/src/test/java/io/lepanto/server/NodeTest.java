package io.lepanto.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.io.ReservedPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts and stops a cluster of two nodes in this JVM. Each node accepts one session. */
@Timeout(120)
final class NodeTest {
  private static final String PASSWORD = "password";

  private final List<NodeConfiguration> configurations = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  @AutoClose private final ReservedPorts reservedPorts = new ReservedPorts();
  @TempDir Path directory;

  @BeforeEach
  void configureNodes() throws IOException {
    Path secretFile = Files.writeString(directory.resolve("secret"), "sixteen characters");
    Path passwordFile = Files.writeString(directory.resolve("password"), PASSWORD + "\n");
    List<Integer> ports = reservedPorts.reservePorts(6);
    List<InetSocketAddress> rpcAddresses =
        ports.subList(0, 2).stream()
            .map(port -> InetSocketAddress.createUnresolved("127.0.0.1", port))
            .toList();
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      configurations.add(
          new NodeConfiguration(
              nodeId,
              rpcAddresses,
              "127.0.0.1",
              ports.get(2 + nodeId),
              ports.get(4 + nodeId),
              directory.resolve("data-" + nodeId),
              secretFile,
              passwordFile,
              new ResourceLimits(256, 0, 0, 1),
              null));
    }
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(Node::close);
    nodes.clear();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void refusesSessionsBeforeServingAndAboveLimit() throws Exception {
    startNode(0);
    assertSqlState(this::openConnection, "57P03");
    startNode(1);
    awaitServing();
    try (var _ = openConnection()) {
      assertSqlState(this::openConnection, "53300");
    }
  }

  @Test
  void keepsCatalogAndCommittedRowsAcrossRestart() throws Exception {
    startCluster();
    try (Connection connection = openConnection()) {
      connection.createStatement().execute("CREATE TABLE kept AS SELECT 1 AS id");
      connection.createStatement().execute("BEGIN; INSERT INTO kept VALUES (2)");
      stopNodes();
      assertThat(connection.isValid(0)).isFalse();
    }
    startCluster();
    try (Connection connection = openConnection()) {
      connection.createStatement().execute("CREATE TABLE added AS SELECT 10 AS id");
      ResultSet row =
          connection
              .createStatement()
              .executeQuery("SELECT sum(kept.id + added.id) FROM kept, added");
      assertThat(row.next()).isTrue();
      assertThat(row.getInt(1)).isEqualTo(11);
    }
  }

  @Test
  void releasesResourcesAfterFailedStart() throws Exception {
    int clientPort = configurations.getFirst().clientPort();
    try (var _ = new ServerSocket(clientPort, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> startNode(0)).hasMessageContaining("cannot listen for clients");
    }
    startCluster();
  }

  @Test
  void rejectsShortSecret() throws IOException {
    Files.writeString(configurations.getFirst().secretFile(), "short");
    assertThatThrownBy(() -> startNode(0))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageStartingWith("secret_file");
  }

  private void startCluster() throws IOException, InterruptedException {
    startNode(0);
    startNode(1);
    awaitServing();
  }

  private void startNode(int nodeId) throws IOException {
    nodes.add(Node.startNode(configurations.get(nodeId), fatalErrors::add));
  }

  private void awaitServing() throws InterruptedException {
    while (!nodes.stream().allMatch(node -> node.getStatus().serving())) {
      Thread.sleep(10);
    }
  }

  private Connection openConnection() throws SQLException {
    int port = configurations.getFirst().clientPort();
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/lepanto", "lepanto", PASSWORD);
  }

  private static void assertSqlState(ThrowingCallable action, String expectedCode) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(expectedCode));
  }
}
