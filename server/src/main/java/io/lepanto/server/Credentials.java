package io.lepanto.server;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import io.lepanto.rpc.security.TlsContexts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The contents of {@code secret_file} and {@code password_file}. */
record Credentials(byte[] clusterSecret, String password) {
  private static final int MIN_SECRET_LENGTH = 16;
  private static final int CLUSTER_ID_BYTES = 6;

  static Credentials readCredentials(NodeConfiguration configuration) {
    String secret = readFile("secret_file", configuration.secretFile(), MIN_SECRET_LENGTH);
    return new Credentials(
        secret.getBytes(StandardCharsets.UTF_8),
        readFile("password_file", configuration.passwordFile(), 1));
  }

  /** Returns null if {@code tls_directory} is not set. */
  static @Nullable TlsContexts readTlsContexts(NodeConfiguration configuration) {
    Path directory = configuration.tlsDirectory();
    try {
      return directory == null
          ? null
          : new TlsContexts(directory, configuration.getRpcAddress().getHostString());
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot use tls_directory %s: %s".formatted(directory, e.getMessage()), e);
    }
  }

  /** Returns a short name for the cluster, from which its secret cannot be derived. */
  String deriveClusterId() {
    byte[] label = "cluster id".getBytes(StandardCharsets.UTF_8);
    byte[] digest = ScramFunctions.hmac(ScramMechanism.SCRAM_SHA_256, clusterSecret, label);
    return HexFormat.of().formatHex(digest, 0, CLUSTER_ID_BYTES);
  }

  @Override
  public String toString() {
    return "Credentials[hidden]";
  }

  private static String readFile(String settingName, Path file, int minLength) {
    String content;
    try {
      content = Files.readString(file).strip();
    } catch (IOException e) {
      throw new ConfigurationException("cannot read %s %s: %s".formatted(settingName, file, e), e);
    }
    if (content.length() < minLength) {
      throw new ConfigurationException(
          "%s %s must hold at least %d characters, but holds %d"
              .formatted(settingName, file, minLength, content.length()));
    }
    return content;
  }
}
