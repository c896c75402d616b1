package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.ClusterDirectory;
import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.option.ConnectionOptions;
import io.lepanto.cli.option.LimitOptions;
import io.lepanto.client.ClusterEndpoints;
import io.lepanto.server.ResourceLimits;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.DuckDbDatabase;
import io.lepanto.workload.sql.ServerDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that choose the system that a benchmark or a check runs against. */
final class TargetOptions {
  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Start, and afterwards remove, a local cluster.")
  @Nullable Integer nodeCount;

  @Option(
      names = "--dialect",
      paramLabel = "NAME",
      description = "The system at --url: lepanto (default), postgresql, citus or duckdb.")
  Dialect dialect = Dialect.LEPANTO;

  @Option(
      names = "--work-dir",
      paramLabel = "D",
      description = "Where --nodes puts its cluster. Default: TMPDIR, or /tmp.")
  Path workDirectory =
      Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "First client port for --nodes. Default: a free range.")
  @Nullable Integer basePort;

  @Option(
      names = "--statement-timeout-seconds",
      paramLabel = "S",
      description = "Limit on a COPY or a settlement statement. Default: ${DEFAULT-VALUE}.")
  int statementTimeoutSeconds = 900;

  @Option(names = "--tls", description = "Use TLS for --nodes, as a cluster of machines does.")
  boolean usesTls;

  @Mixin ConnectionOptions servers = new ConnectionOptions();
  @Mixin LimitOptions limits = new LimitOptions();

  /** Throws {@link IllegalArgumentException} unless the options name exactly one system. */
  void checkOptions() {
    long targetCount =
        Stream.of(nodeCount, servers.clusterDirectory, servers.url)
            .filter(Objects::nonNull)
            .count();
    if (targetCount > 1 || (targetCount == 0 && dialect != Dialect.DUCKDB)) {
      throw new IllegalArgumentException("give exactly one of --nodes, --dir and --url");
    }
    if (dialect != Dialect.LEPANTO && (nodeCount != null || servers.clusterDirectory != null)) {
      throw new IllegalArgumentException("--dialect applies only to --url");
    }
    if (nodeCount == null
        && (basePort != null
            || usesTls
            || !limits.overrideLimits(ResourceLimits.DEFAULT).equals(ResourceLimits.DEFAULT))) {
      throw new IllegalArgumentException(
          "--base-port, --tls, --memory and the throttles apply only to --nodes");
    }
  }

  boolean isLocalCluster() {
    return nodeCount != null
        || (servers.clusterDirectory != null
            && new ClusterDirectory(servers.clusterDirectory).holdsLocalCluster());
  }

  /** Returns the local cluster, or null for other servers. Closing it removes a temporary one. */
  @Nullable LocalCluster openCluster() throws IOException, InterruptedException {
    if (nodeCount == null) {
      return servers.clusterDirectory == null || !isLocalCluster()
          ? null
          : LocalCluster.openCluster(servers.clusterDirectory);
    }
    ResourceLimits nodeLimits = limits.overrideLimits(ResourceLimits.DEFAULT);
    ClusterSettings settings =
        basePort == null
            ? ClusterSettings.createOnFreePorts(nodeCount, nodeLimits)
            : new ClusterSettings(nodeCount, basePort, nodeLimits);
    System.err.printf("Starting %d nodes%n", nodeCount);
    return LocalCluster.startTemporaryCluster(workDirectory, settings.withTls(usesTls));
  }

  Database openDatabase(@Nullable LocalCluster cluster) throws IOException, SQLException {
    if (dialect == Dialect.DUCKDB) {
      return new DuckDbDatabase(
          Objects.requireNonNullElse(servers.url, DuckDbDatabase.IN_MEMORY_URL));
    }
    return new ServerDatabase(
        dialect, getEndpoints(cluster), Duration.ofSeconds(statementTimeoutSeconds));
  }

  ClusterEndpoints getEndpoints(@Nullable LocalCluster cluster) throws IOException {
    String userName =
        dialect == Dialect.LEPANTO ? LocalCluster.USER_NAME : System.getProperty("user.name");
    return cluster == null ? servers.parseEndpoints(userName) : cluster.getEndpoints();
  }
}
