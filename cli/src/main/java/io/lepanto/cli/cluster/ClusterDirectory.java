package io.lepanto.cli.cluster;

import io.lepanto.common.io.FileModes;
import io.lepanto.workload.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The files that the nodes of a local cluster have in common: settings, secret and password. */
public record ClusterDirectory(Path path) {
  private static final Pattern OWN_NAMES =
      Pattern.compile("node-\\d+|secret|password|cluster\\.json|ca\\.(key|crt)");

  public boolean holdsLocalCluster() {
    return Files.exists(getSettingsFile());
  }

  /** Returns the stored settings, or empty if the directory holds no cluster. */
  public Optional<ClusterSettings> readSettings() throws IOException {
    return holdsLocalCluster()
        ? Optional.of(Json.readFile(getSettingsFile(), ClusterSettings.class))
        : Optional.empty();
  }

  /** Stores {@code settings}, and generates the secret and the password unless they exist. */
  void writeSettings(ClusterSettings settings) throws IOException {
    PrivateFiles.generateSecretFile(path.resolve("secret"));
    PrivateFiles.generateSecretFile(getPasswordFile());
    if (settings.usesTls()) {
      new CertificateAuthority(path).createAuthority();
    }
    Json.writeFile(getSettingsFile(), settings);
    FileModes.restrictDirectory(path, OWN_NAMES);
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
}
