package io.lepanto.integration.security;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static io.lepanto.integration.client.ClientProcess.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Jdbc;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real clients against a local cluster with TLS. */
@Timeout(300)
final class TlsTest {
  static final byte[] SSL_REQUEST = HexFormat.of().parseHex("0000000804d2162f");

  private static LocalCluster cluster;
  private static String authorityFile;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    ResourceLimits limits = ResourceLimits.DEFAULT.withMemory(384).withSuspicionTimeout(30_000);
    cluster =
        LocalCluster.startTemporaryCluster(
            directory, ClusterSettings.createOnFreePorts(2, limits).withTls(true));
    authorityFile = cluster.getAccess().findAuthorityFile().orElseThrow().toString();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void servesPsqlWithFullVerification(String version) throws Exception {
    String options =
        "sslmode=verify-full sslrootcert=%s ssl_max_protocol_version=%s"
            .formatted(authorityFile, version);
    assertThat(runCommand(cluster, "psql", "-XAt", options, "-c", "\\conninfo"))
        .contains("protocol: " + version);
  }

  @Test
  void servesNodePostgresWithFullVerification(@TempDir Path directory) throws Exception {
    for (String name : List.of("package.json", "package-lock.json", "client.js")) {
      Files.copy(Path.of("src/test/node", name), directory.resolve(name));
    }
    runCommand(
        cluster,
        "npm",
        "ci",
        "--prefix",
        directory.toString(),
        "--prefer-offline",
        "--no-audit",
        "--no-fund");
    assertThat(
            runCommand(
                cluster,
                "env",
                "PGHOST=localhost",
                "PGSSLMODE=verify-full",
                "NODE_EXTRA_CA_CERTS=" + authorityFile,
                "node",
                directory.resolve("client.js").toString()))
        .isEqualTo("passed\n");
  }

  @Test
  void movesLargeResultsBetweenNodesAndToTheClient() throws Exception {
    try (Connection connection = cluster.openConnection(0)) {
      executeSql(
          connection,
          "CREATE TABLE wide AS SELECT id, repeat(md5(id::text), 30) AS padding FROM generate_series(1, 20000) id");
      assertThat(
              Jdbc.readRows(
                  connection.createStatement().executeQuery("SELECT DISTINCT padding FROM wide"),
                  "padding"))
          .hasSize(20_000);
    }
  }

  @Test
  void acceptsCancelRequestWithoutTls() throws Exception {
    try (Connection connection = cluster.openConnection(0);
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(
              () -> statement.execute("SELECT count(*) FROM generate_series(1, 1000000000000)"))
          .hasMessageContaining("canceling statement due to user request");
      assertThat(queryValue(connection, "SELECT 1")).isEqualTo("1");
    }
  }

  @Test
  void refusesPlaintextSession() {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/lepanto?sslmode=disable"
            .formatted(cluster.getClientPort(0));
    assertThatThrownBy(
            () -> DriverManager.getConnection(url, LocalCluster.USER_NAME, cluster.readPassword()))
        .hasMessageContainingAll("requires TLS", "sslmode=verify-full");
  }

  @Test
  void refusesPlaintextThatFollowsSslRequest() throws Exception {
    byte[] request = Arrays.copyOf(SSL_REQUEST, SSL_REQUEST.length + 8);
    assertThat(exchangeBytes(cluster.getClientPort(0), request))
        .contains("unencrypted data after SSL request");
  }

  @Test
  void refusesPlaintextHttp() throws Exception {
    assertThat(
            exchangeBytes(
                cluster.getHttpPort(0), "GET /health HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(UTF_8)))
        .contains("400 Bad Request", "requires TLS");
  }

  private static String exchangeBytes(int port, byte[] request) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(request);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
