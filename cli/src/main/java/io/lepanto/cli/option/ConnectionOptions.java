package io.lepanto.cli.option;

import io.lepanto.cli.cluster.ClusterAccess;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.ClusterEndpoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a running cluster. */
public final class ConnectionOptions {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Pattern LOOPBACK_URL =
      Pattern.compile("jdbc:postgresql://(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?/.*");
  private static final Pattern TLS_PARAMETER = Pattern.compile("[?&](sslmode=|ssl=true)");

  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "Use the running cluster of this directory, from cluster start or cluster init.")
  public @Nullable Path clusterDirectory;

  @Option(
      names = "--url",
      paramLabel = "JDBC_URL",
      description = "Use running servers. List every node: jdbc:postgresql://h0:p0,h1:p1/lepanto")
  public @Nullable String url;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Holds the password for --url or --user. Default: PGPASSWORD, then ~/.pgpass.")
  @Nullable Path passwordFile;

  @Option(
      names = "--user",
      paramLabel = "NAME",
      description = "The role. Default: lepanto; for --url, PGUSER first.")
  @Nullable String userName;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description =
          "Require TLS for --url, and verify the servers with this ca.crt. Default: PGSSLROOTCERT.")
  @Nullable String authorityFile = System.getenv("PGSSLROOTCERT");

  /** Returns the servers of {@code --dir} or {@code --url}, with a user and its password. */
  public ClusterEndpoints parseEndpoints(String defaultUserName) throws IOException {
    if (clusterDirectory != null) {
      ClusterAccess cluster = ClusterAccess.openDirectory(clusterDirectory);
      return userName == null
          ? cluster.getEndpoints()
          : addLogin(cluster.getAnonymousEndpoints(), userName);
    }
    ClusterEndpoints endpoints = ClusterEndpoints.parseUrl(Objects.requireNonNullElse(url, ""));
    if (authorityFile != null) {
      endpoints =
          endpoints
              .withProperty("sslmode", "verify-full")
              .withProperty("sslrootcert", authorityFile);
    } else {
      endpoints.getNodeUrls().forEach(ConnectionOptions::checkTlsChoice);
    }
    return addLogin(
        endpoints,
        Objects.requireNonNullElse(
            userName, System.getenv().getOrDefault("PGUSER", defaultUserName)));
  }

  /** By default pgjdbc verifies no server, and falls back to plaintext. */
  private static void checkTlsChoice(String nodeUrl) {
    if (!LOOPBACK_URL.matcher(nodeUrl).matches() && !TLS_PARAMETER.matcher(nodeUrl).find()) {
      // The query string may hold a password.
      throw new IllegalArgumentException(
          ("url=%s is not on loopback: give --ca-file to verify the server, or choose a mode in the"
                  + " URL, such as ?sslmode=require to encrypt without verifying")
              .formatted(nodeUrl.replaceFirst("\\?.*", "")));
    }
  }

  private ClusterEndpoints addLogin(ClusterEndpoints servers, String user) throws IOException {
    ClusterEndpoints endpoints = servers.withProperty("user", user);
    String password =
        passwordFile == null ? System.getenv("PGPASSWORD") : Files.readString(passwordFile).strip();
    return password == null ? endpoints : endpoints.withProperty("password", password);
  }

  /** Returns the nodes of a Lepanto cluster. */
  public ClusterEndpoints getEndpoints() throws IOException {
    if ((clusterDirectory == null) == (url == null)) {
      throw new IllegalArgumentException("give exactly one of --dir and --url");
    }
    return parseEndpoints(LocalCluster.USER_NAME);
  }

  /** Connects to the first node that serves. Statements have no time limit and return text. */
  public Connection openConnection() throws IOException, SQLException {
    ClusterEndpoints endpoints =
        getEndpoints()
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
