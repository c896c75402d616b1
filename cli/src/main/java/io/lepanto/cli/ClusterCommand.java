package io.lepanto.cli;

import io.lepanto.cli.cluster.ClusterAccess;
import io.lepanto.cli.cluster.ClusterDirectory;
import io.lepanto.cli.cluster.ClusterException;
import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.Deployment;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.option.LimitOptions;
import io.lepanto.server.NodeConfiguration;
import io.lepanto.server.NodeStatus;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lepanto cluster}: the commands that control a local cluster or configure a real one. */
@Command(
    name = "cluster",
    description = "Control a local cluster, or configure and watch a cluster of machines.",
    subcommands = {InitCommand.class, AcceptLossCommand.class})
final class ClusterCommand {
  private static final ClusterSettings DEFAULT_SETTINGS =
      new ClusterSettings(5, 5440, ResourceLimits.DEFAULT);

  @Command(name = "start", description = "Start the nodes, new or on existing data.")
  void startCluster(
      @Mixin DirectoryOption directory,
      @Option(names = "--nodes", paramLabel = "N", description = "Node count. Default: 5.")
          @Nullable Integer nodeCount,
      @Option(
              names = "--base-port",
              paramLabel = "P",
              description = "Node i takes clients on port P + i. Default: 5440.")
          @Nullable Integer basePort,
      @Option(
              names = "--tls",
              negatable = true,
              description = "Use TLS, as a cluster of machines does.")
          @Nullable Boolean usesTls,
      @Mixin LimitOptions limits)
      throws IOException, InterruptedException {
    ClusterSettings stored =
        new ClusterDirectory(directory.path).readSettings().orElse(DEFAULT_SETTINGS);
    LocalCluster cluster =
        LocalCluster.startCluster(
            directory.path,
            new ClusterSettings(
                Objects.requireNonNullElse(nodeCount, stored.nodeCount()),
                Objects.requireNonNullElse(basePort, stored.basePort()),
                limits.overrideLimits(stored.limits()),
                Objects.requireNonNullElse(usesTls, stored.usesTls())));
    System.out.printf(
        "%d nodes serve on ports %d to %d. Connect with:%n"
            + "  PGPASSWORD=$(cat '%s')%s psql -h %s -p %d -U %s%n",
        cluster.getNodeCount(),
        cluster.getClientPort(0),
        cluster.getClientPort(cluster.getNodeCount() - 1),
        cluster.getPasswordFile(),
        cluster
            .getAccess()
            .findAuthorityFile()
            .map(" PGSSLMODE=verify-full PGSSLROOTCERT='%s'"::formatted)
            .orElse(""),
        NodeConfiguration.LOOPBACK_ADDRESS,
        cluster.getClientPort(0),
        LocalCluster.USER_NAME);
    System.out.printf(
        "The console is at %s://%s:%d/%n",
        cluster.getAccess().findAuthorityFile().isPresent() ? "https" : "http",
        NodeConfiguration.LOOPBACK_ADDRESS,
        cluster.getHttpPort(0));
  }

  @Command(name = "stop", description = "Stop every node. The data stays.")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
    directory.openCluster().stopNodes();
  }

  @Command(name = "status", description = "Show each node and its replicas.")
  void printStatus(@Mixin DirectoryOption directory) throws IOException {
    ClusterAccess cluster = ClusterAccess.openDirectory(directory.path);
    boolean isLocal = new ClusterDirectory(directory.path).holdsLocalCluster();
    List<ClusterAccess.Probe> probes = cluster.probeNodes();
    String rowFormat = "%-5s %-8s %-21s %-13s %s%n";
    System.out.printf(rowFormat, "NODE", "PID", "ADDRESS", "STATE", "REPLICAS");
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      Optional<ProcessHandle> process =
          isLocal ? directory.openCluster().findProcess(nodeId) : Optional.empty();
      ClusterAccess.Probe probe = probes.get(nodeId);
      String silentState = process.isPresent() ? "unresponsive" : "down";
      System.out.printf(
          rowFormat,
          nodeId,
          process.map(handle -> Long.toString(handle.pid())).orElse("-"),
          cluster.getClientAddress(nodeId),
          probe
              .status()
              .map(status -> status.serving() ? "serving" : "recovering")
              .orElse(isLocal ? silentState : "unreachable"),
          probe
              .status()
              .map(ClusterCommand::formatReplicas)
              .orElse(isLocal ? "-" : probe.failure()));
    }
    printVersions(probes);
    System.out.printf(
        "%d of %d nodes are in sync.%n",
        probes.stream().filter(ClusterAccess.Probe::isInSync).count(), probes.size());
    probes.stream()
        .flatMap(probe -> probe.status().stream())
        .flatMap(status -> status.replicas().stream())
        .filter(replica -> !replica.refusal().isEmpty())
        .map(
            replica ->
                "Fragment %d is refused: %s.".formatted(replica.fragment(), replica.refusal()))
        .distinct()
        .forEach(System.out::println);
  }

  @Command(name = "start-node", description = "Launch a dead node on whatever data it has.")
  void startNode(
      @Mixin DirectoryOption directory,
      @Option(names = "--node", required = true, paramLabel = "I", description = "The node's id.")
          int nodeId)
      throws IOException, InterruptedException {
    directory.openCluster().startNode(nodeId);
  }

  @Command(name = "wait", description = "Wait until every fragment has both home copies in sync.")
  void awaitInSync(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--timeout",
              paramLabel = "SECONDS",
              defaultValue = "60",
              description = "Fail after this time. Default: 60.")
          int timeoutSeconds)
      throws IOException, InterruptedException {
    ClusterAccess.openDirectory(directory.path).awaitInSync(Duration.ofSeconds(timeoutSeconds));
  }

  @Command(name = "finalize", description = "End an upgrade: write the newest formats, for good.")
  void finalizeUpgrade(@Mixin DirectoryOption directory) throws IOException {
    ClusterAccess cluster = ClusterAccess.openDirectory(directory.path);
    int version = cluster.finalizeUpgrade();
    List<ClusterAccess.Probe> probes = cluster.probeNodes();
    printVersions(probes);
    if (probes.stream()
        .flatMap(probe -> probe.status().stream())
        .anyMatch(status -> status.build().newestClusterVersion() > version)) {
      throw new ClusterException("the upgrade is not final, because some nodes run an older build");
    }
  }

  @Command(name = "renew", description = "Issue new certificates for the nodes of cluster init.")
  void renewCertificates(@Mixin DirectoryOption directory) throws IOException {
    new Deployment(directory.path).renewCertificates();
    System.out.printf(
        "Copy %s/node-I to each machine I. Running nodes reload it.%n", directory.path);
  }

  @Command(name = "replace-host", description = "Move a node of cluster init to another machine.")
  void replaceHost(
      @Mixin DirectoryOption directory,
      @Option(names = "--node", required = true, paramLabel = "I", description = "The node's id.")
          int nodeId,
      @Option(
              names = "--host",
              required = true,
              paramLabel = "HOST",
              description = "The new machine.")
          String host)
      throws IOException {
    new Deployment(directory.path).replaceHost(nodeId, host);
    System.out.printf(
        "Copy %s/node-I to each machine I. Running nodes reload it. Then start node %d on %s.%n",
        directory.path, nodeId, host);
  }

  private static void printVersions(List<ClusterAccess.Probe> probes) {
    probes.stream()
        .flatMap(probe -> probe.status().stream())
        .collect(
            Collectors.groupingBy(
                status ->
                    "%s; version %d is active".formatted(status.build(), status.clusterVersion()),
                LinkedHashMap::new,
                Collectors.mapping(NodeStatus::nodeId, Collectors.toList())))
        .forEach(
            (text, nodeIds) ->
                System.out.printf(
                    "%s run %s.%n",
                    nodeIds.size() == probes.size() ? "All nodes" : "Nodes " + nodeIds, text));
  }

  private static String formatReplicas(NodeStatus status) {
    return String.join(
        "; ", status.replicas().stream().map(ClusterCommand::formatReplica).toList());
  }

  private static String formatReplica(NodeStatus.Replica replica) {
    return "fragment %d %s, epoch %d, %s%s"
        .formatted(
            replica.fragment(),
            replica.role(),
            replica.epoch(),
            replica.inSync() ? "in sync" : "not in sync",
            replica.detail().isEmpty() ? "" : " (" + replica.detail() + ")");
  }

  /** The option that names a cluster. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "The cluster's directory.")
    Path path = Path.of("");

    LocalCluster openCluster() throws IOException {
      return LocalCluster.openCluster(path);
    }
  }
}
