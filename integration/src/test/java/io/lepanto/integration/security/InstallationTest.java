package io.lepanto.integration.security;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.cli.cluster.ClusterAccess;
import io.lepanto.client.ClusterEndpoints;
import io.lepanto.rpc.security.Certificates;
import io.lepanto.server.NodeConfiguration;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** What {@code cluster init} writes, and how a node answers an operator's mistakes. */
@Timeout(300)
final class InstallationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long POLL_MILLIS = 50;

  private Path directory;
  private Machines machines;

  @BeforeEach
  void initializeCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    machines = new Machines(directory, 3);
  }

  @AfterEach
  void removeCluster() {
    machines.close();
  }

  @Test
  void keepsSecretsPrivateAndNeverReplacesThem() throws Exception {
    Path cluster = machines.getClusterDirectory();
    for (String name :
        List.of(
            "ca.key",
            "secret",
            "password",
            "node-1/secret",
            "node-1/password",
            "node-1/node.key")) {
      assertThat(Files.getPosixFilePermissions(cluster.resolve(name)))
          .as(name)
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThat(cluster.resolve("node-1/ca.key")).doesNotExist();
    assertThatThrownBy(() -> machines.runClusterCommand("init", "--hosts", "a,b"))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void refusesFilesOfAnotherNodeOrClusterByName() throws Exception {
    Path machine = machines.getMachineDirectory(0);
    copyFiles(machines.getMachineDirectory(1), machine, "node.key");
    assertRefusal(0, "tls_directory", "do not work together");
    copyFiles(machines.getMachineDirectory(1), machine, "node.crt");
    assertRefusal(0, "the certificate is for the hosts [127.0.0.11]");
    machines.copyConfigurations();
    try (Machines other = new Machines(Files.createDirectory(directory.resolve("other")), 3)) {
      copyFiles(other.getMachineDirectory(0), machine, "ca.crt");
      assertRefusal(0, "tls_directory", "do not work together");
      machines.copyConfigurations();
      copyFiles(other.getMachineDirectory(0), machine, "secret");
      assertRefusal(0, "data_directory", "belongs to", "cluster=");
    }
    Files.move(machines.removeDisk(0), machines.getMachineDirectory(1).resolve("data"));
    assertRefusal(1, "data_directory", "node_id=0", "node_id=1");
  }

  @Test
  void refusesPortInUseByName() throws Exception {
    NodeConfiguration node =
        NodeConfiguration.readFile(machines.getMachineDirectory(0).resolve("node.properties"));
    try (var _ =
        new ServerSocket(node.httpPort(), 1, InetAddress.getByName(node.listenAddress()))) {
      assertRefusal(0, "http_port", "port %d is in use".formatted(node.httpPort()));
    }
  }

  @Test
  void excludesNodeWithTheSecretButACertificateOfAnotherAuthority() throws Exception {
    try (Machines other = new Machines(Files.createDirectory(directory.resolve("other")), 3)) {
      Path machine = machines.getMachineDirectory(1);
      copyFiles(other.getMachineDirectory(1), machine, "node.crt", "node.key");
      // It trusts both authorities, so only node 0 has a reason to refuse.
      Files.writeString(
          machine.resolve("ca.crt"),
          Files.readString(other.getMachineDirectory(1).resolve("ca.crt")),
          StandardOpenOption.APPEND);
    }
    machines.startNode(0);
    machines.startNode(1);
    while (!machines.readLog(0).contains("SSLHandshakeException")) {
      Thread.sleep(POLL_MILLIS);
    }
    assertThat(machines.getAccess().probeNodes()).noneMatch(ClusterAccess.Probe::isInSync);
  }

  @Test
  void presentsRenewedCertificateWithoutRestart() throws Exception {
    machines.startCluster();
    try (Connection session =
        machines.getAccess().getEndpoints().openConnection(0, TIMEOUT, TIMEOUT)) {
      machines.runClusterCommand("renew");
      machines.copyConfigurations();
      X509Certificate expected =
          Certificates.readCertificates(machines.getMachineDirectory(0).resolve("node.crt"))
              .getFirst();
      NodeConfiguration node =
          NodeConfiguration.readFile(machines.getMachineDirectory(0).resolve("node.properties"));
      while (!fetchCertificate(node, true).equals(expected)
          || !fetchCertificate(node, false).equals(expected)) {
        Thread.sleep(POLL_MILLIS);
      }
      assertThat(queryValue(session, "SELECT 1")).isEqualTo("1");
    }
    machines.stopNode(1);
    machines.startNode(1);
    machines.awaitInSync();
  }

  @Test
  void finishesOpenTransactionBeforeItStops() throws Exception {
    machines.startCluster();
    ClusterEndpoints endpoints = machines.getAccess().getEndpoints();
    try (Connection busy = endpoints.openConnection(0, TIMEOUT, TIMEOUT);
        Connection idle = endpoints.openConnection(0, TIMEOUT, TIMEOUT);
        Connection observer = endpoints.openConnection(1, TIMEOUT, TIMEOUT)) {
      executeSql(busy, "CREATE TABLE items (id int PRIMARY KEY)");
      executeSql(busy, "BEGIN");
      machines.signalStop(0);
      // This waits for a message, which is the notice of the shutdown.
      assertThatThrownBy(() -> idle.unwrap(PGConnection.class).getNotifications(0))
          .hasMessageContaining("administrator command");
      executeSql(busy, "INSERT INTO items VALUES (1); COMMIT");
      machines.awaitExit(0);
      assertThat(queryValue(observer, "SELECT count(*) FROM items")).isEqualTo("1");
    }
  }

  private void assertRefusal(int nodeId, String... expectedTexts) throws Exception {
    Files.deleteIfExists(machines.getMachineDirectory(nodeId).resolve("log"));
    machines.startNode(nodeId);
    assertThat(machines.awaitExit(nodeId)).isOne();
    assertThat(machines.readLog(nodeId)).contains("cannot start the node").contains(expectedTexts);
  }

  private Certificate fetchCertificate(NodeConfiguration node, boolean isClientPort)
      throws Exception {
    SslContext context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(machines.getClusterDirectory().resolve("ca.crt").toFile())
            .build();
    try (Socket socket =
        new Socket(node.listenAddress(), isClientPort ? node.clientPort() : node.httpPort())) {
      if (isClientPort) {
        socket.getOutputStream().write(TlsTest.SSL_REQUEST);
        assertThat(socket.getInputStream().read()).isEqualTo('S');
      }
      SSLSocketFactory factory = ((JdkSslContext) context).context().getSocketFactory();
      return ((SSLSocket)
              factory.createSocket(socket, node.listenAddress(), socket.getPort(), true))
          .getSession()
          .getPeerCertificates()[0];
    }
  }

  private static void copyFiles(Path source, Path destination, String... names) throws IOException {
    for (String name : names) {
      Files.copy(
          source.resolve(name), destination.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }
  }
}
