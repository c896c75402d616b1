package io.lepanto.cli;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.ClusterEndpoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a running cluster. */
final class ConnectionOptions {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Use the running local cluster in this directory.")
  @Nullable Path clusterDirectory;

  @Option(
      names = "--url",
      paramLabel = "JDBC_URL",
      description = "Use running servers. List every node: jdbc:postgresql://h0:p0,h1:p1/lepanto")
  @Nullable String url;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Holds the password for --url. Default: PGPASSWORD, then ~/.pgpass.")
  @Nullable Path passwordFile;

  /** Returns the servers of {@code --url}, for {@code defaultUserName} unless PGUSER is set. */
  ClusterEndpoints parseEndpoints(String defaultUserName) throws IOException {
    ClusterEndpoints endpoints =
        ClusterEndpoints.parseUrl(Objects.requireNonNullElse(url, ""))
            .withProperty("user", System.getenv().getOrDefault("PGUSER", defaultUserName));
    String password =
        passwordFile == null ? System.getenv("PGPASSWORD") : Files.readString(passwordFile).strip();
    return password == null ? endpoints : endpoints.withProperty("password", password);
  }

  /** Connects to the first node that serves. Statements have no time limit and return text. */
  Connection openConnection() throws IOException, SQLException {
    if ((clusterDirectory == null) == (url == null)) {
      throw new IllegalArgumentException("give exactly one of --dir and --url");
    }
    ClusterEndpoints endpoints =
        (clusterDirectory == null
                ? parseEndpoints(LocalCluster.USER_NAME)
                : LocalCluster.openCluster(clusterDirectory).getEndpoints())
            .withProperty("preferQueryMode", "simple")
            .withProperty("maxResultBuffer", "25percent");
    for (int nodeIndex = 0; ; nodeIndex++) {
      try {
        return endpoints.openConnection(nodeIndex, CONNECT_TIMEOUT, Duration.ZERO);
      } catch (SQLException failure) {
        if (nodeIndex == endpoints.getNodeCount() - 1) {
          throw failure;
        }
      }
    }
  }
}
