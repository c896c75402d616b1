package io.lepanto.cli.option;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lepanto.client.ClusterEndpoints;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These tests only parse options, and open no connection. */
final class ConnectionOptionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"db.invalid/db", "127.0.0.1,127.0.0.1.invalid:1/db?password=secret"})
  void refusesRemoteServerWithoutTlsChoice(String address) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseEndpoints(address, null))
        .withMessageContaining("--ca-file")
        .withMessageNotContaining("secret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"localhost/db", "127.0.0.1:1,[::1]:2/db", "db.invalid/db?sslmode=require"})
  void acceptsLoopbackOrExplicitMode(String address) throws IOException {
    assertThat(parseEndpoints(address, null).getProperties()).doesNotContainKey("sslmode");
  }

  @Test
  void verifiesServerWithAuthorityFile() throws IOException {
    assertThat(parseEndpoints("db.invalid/db", "ca.crt").getProperties())
        .containsEntry("sslmode", "verify-full");
  }

  private static ClusterEndpoints parseEndpoints(String address, @Nullable String authorityFile)
      throws IOException {
    ConnectionOptions options = new ConnectionOptions();
    options.url = "jdbc:postgresql://" + address;
    options.authorityFile = authorityFile;
    return options.getEndpoints();
  }
}
