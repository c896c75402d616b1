package io.lepanto.integration.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(SharedServers.class)
final class StartupTest {
  private static final int SSL_REQUEST = 80_877_103;
  private static final int GSS_ENCRYPTION_REQUEST = 80_877_104;

  private final LocalCluster cluster;

  StartupTest(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void declinesEncryptionAndAppliesStartupSettings() throws IOException {
    try (WireClient client = new WireClient(cluster.getClientPort(0))) {
      for (int code : List.of(GSS_ENCRYPTION_REQUEST, SSL_REQUEST)) {
        client.sendMessage(new Message(Message.UNTYPED).addInt(code));
        assertThat(client.readByte()).isEqualTo('N');
      }
      client.sendStartup(
          "user", "lepanto",
          "TimeZone", "Europe/Malta",
          "options", "-c statement_timeout=2min --application-name=a\\ b");
      client.authenticate(cluster.readPassword());
      assertThat(client.readUntilReady())
          .contains("S TimeZone Europe/Malta", "S application_name a b", "S client_encoding UTF8");
      assertThat(client.runQuery("SET statement_timeout = 0; RESET ALL; SHOW statement_timeout"))
          .contains("D[2min]");
    }
  }

  @Test
  void negotiatesNewerMinorVersionDown() throws IOException {
    try (WireClient client = new WireClient(cluster.getClientPort(0))) {
      client.sendMessage(
          new Message(Message.UNTYPED)
              .addInt(WireClient.PROTOCOL_VERSION + 2)
              .addText("user\0lepanto\0\0"));
      assertThat(client.readReply()).hasToString("v 0003000000000000");
      client.authenticate(cluster.readPassword());
      assertThat(client.readUntilReady()).endsWith("Z I");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "lepanto, false, database, lepanto, 28P01",
    "someone, true, database, lepanto, 28P01",
    "lepanto, true, database, missing, 3D000",
    "lepanto, true, client_encoding, LATIN1, 0A000",
    "lepanto, true, no_such_setting, 1, 42704",
    "lepanto, true, options, -x, 42601"
  })
  void refusesSession(
      String user, boolean hasPassword, String name, String value, String expectedCode)
      throws IOException {
    try (WireClient client = new WireClient(cluster.getClientPort(0))) {
      client.sendStartup("user", user, name, value);
      client.authenticate(hasPassword ? cluster.readPassword() : "wrong");
      assertThat(client.readUntilClosed()).endsWith("E FATAL " + expectedCode);
    }
  }

  @Test
  void refusesQueryInPlaceOfPassword() throws IOException {
    try (WireClient client = new WireClient(cluster.getClientPort(0))) {
      client.sendStartup("user", "lepanto");
      client.readReply();
      client.sendMessage(Message.createQuery("SELECT 1"));
      assertThat(client.readUntilClosed()).containsExactly("E FATAL 08P01");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "7fffffff, 08P01",
    "00000002, 08P01",
    "0000000800020000, 0A000",
    "000000090003000000, 28000",
    "0000000a000300007573, 08P01"
  })
  void closesConnectionAfterBadStartupPacket(String hex, String expectedCode) throws IOException {
    try (WireClient client = new WireClient(cluster.getClientPort(0))) {
      client.sendBytes(HexFormat.of().parseHex(hex));
      assertThat(client.readUntilClosed()).containsExactly("E FATAL " + expectedCode);
    }
  }

  @ParameterizedTest
  @CsvSource({"5100000003, 08P01", "3f00000004, 08P01", "5102000001, 54000"})
  void closesSessionAfterBadMessageHeader(String hex, String expectedCode) throws IOException {
    try (WireClient client = WireClient.connect(cluster, 0)) {
      client.sendBytes(HexFormat.of().parseHex(hex));
      assertThat(client.readUntilClosed()).containsExactly("E FATAL " + expectedCode);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "health, 200, serving",
    "status, 200, in_sync",
    "metrics, 200, lepanto_replica_epoch{fragment=",
    "other, 404, /health"
  })
  void servesHttpPath(String path, int expectedStatus, String expectedText) throws Exception {
    URI uri = URI.create("http://127.0.0.1:" + cluster.getHttpPort(0) + "/" + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).isEqualTo(expectedStatus);
      assertThat(response.body()).contains(expectedText);
    }
  }
}
