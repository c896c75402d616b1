package io.lepanto.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeConfigurationTest {
  private static final String REQUIRED_SETTINGS =
      """
      node_id = 1
      rpc_addresses = alpha:7000, beta:7000
      data_directory = data
      secret_file = secret
      password_file = password
      tls_directory = .
      """;

  @TempDir Path directory;

  @Test
  void readsWhatItWrites() throws IOException {
    NodeConfiguration expected =
        NodeConfiguration.createLocal(
            directory,
            2,
            4,
            6000,
            new ResourceLimits(512, 200, 125, 9, 500, 60, 70, 256, WarmUpScope.TRANSACTIONS));
    expected.writeFile(directory.resolve("node.properties"));
    assertThat(NodeConfiguration.readFile(directory.resolve("node.properties")))
        .isEqualTo(expected);
    assertThat(expected.clientPort()).isEqualTo(6002);
    assertThat(expected.httpPort()).isEqualTo(7002);
  }

  @Test
  void listensOnLoopbackAndResolvesRelativePathsByDefault() throws IOException {
    NodeConfiguration configuration = readSettings(REQUIRED_SETTINGS);
    assertThat(configuration.listenAddress()).isEqualTo("127.0.0.1");
    assertThat(configuration.dataDirectory()).isEqualTo(directory.resolve("data"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "client_prot = 1 | unknown setting client_prot",
        "client_port = five | client_port must be an integer, but is \"five\"",
        "http_port = 70000 | http_port must be between 1 and 65535, but is 70000",
        "node_id = 2 | node_id must be between 0 and 1, but is 2",
        "rpc_addresses = alpha:1 | rpc_addresses must list at least 2 nodes",
        "rpc_addresses = alpha:1,alpha:1 | rpc_addresses lists an address twice",
        "rpc_addresses = alpha,beta | rpc_addresses must list host:port pairs",
        "tls_directory = | rpc_addresses has the host alpha, which is not loopback",
        "memory_mb = -1 | memory_mb must be between 0",
        "exchange_credit_kb = 8 | exchange_credit_kb must be between 16 and 65536, but is 8",
        "warm_up = off | warm_up must be one of none, transactions, all, background, but is \"off\"",
        "secret_file = | required setting secret_file is missing"
      })
  void rejectsInvalidSettingByName(String line, String expectedMessage) {
    assertThatThrownBy(() -> readSettings(REQUIRED_SETTINGS + line))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage);
  }

  private NodeConfiguration readSettings(String text) throws IOException {
    return NodeConfiguration.readFile(
        Files.writeString(directory.resolve("node.properties"), text));
  }
}
