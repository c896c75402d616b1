package io.lepanto.cli.cluster;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;

/** The files that the nodes of a local cluster have in common: settings, secret and password. */
public record ClusterDirectory(Path path) {
  private static final int SECRET_BYTES = 24;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Gson GSON =
      new GsonBuilder()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .setPrettyPrinting()
          .create();

  /** Returns the stored settings, or empty if the directory holds no cluster. */
  public Optional<ClusterSettings> readSettings() throws IOException {
    if (!Files.exists(getSettingsFile())) {
      return Optional.empty();
    }
    try {
      return Optional.ofNullable(
          GSON.fromJson(Files.readString(getSettingsFile()), ClusterSettings.class));
    } catch (JsonParseException error) {
      throw new IOException("invalid settings in " + getSettingsFile(), error);
    }
  }

  /** Stores {@code settings}, and generates the secret and the password unless they exist. */
  void writeSettings(ClusterSettings settings) throws IOException {
    generateSecretFile(path.resolve("secret"));
    generateSecretFile(getPasswordFile());
    Files.writeString(getSettingsFile(), GSON.toJson(settings) + "\n");
  }

  public Path getPasswordFile() {
    return path.resolve("password");
  }

  Path getNodeDirectory(int nodeId) {
    return path.resolve("node-" + nodeId);
  }

  /** Deletes {@code root} and everything under it, without following symbolic links. */
  static void deleteTree(Path root) throws IOException {
    if (!Files.exists(root)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(file);
      }
    }
  }

  private Path getSettingsFile() {
    return path.resolve("cluster.json");
  }

  private static void generateSecretFile(Path file) throws IOException {
    if (Files.exists(file)) {
      return;
    }
    byte[] secret = new byte[SECRET_BYTES];
    RANDOM.nextBytes(secret);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, HexFormat.of().formatHex(secret) + "\n");
  }
}
