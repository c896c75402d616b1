package io.lepanto.cli;

import io.lepanto.cli.cluster.ClusterDirectory;
import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.server.NodeConfiguration;
import io.lepanto.server.NodeStatus;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lepanto cluster}: the commands that control a local cluster. */
@Command(name = "cluster", description = "Control a cluster of nodes on this machine.")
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
                limits.overrideLimits(stored.limits())));
    System.out.printf(
        "%d nodes serve on ports %d to %d. Connect with:%n"
            + "  PGPASSWORD=$(cat '%s') psql -h %s -p %d -U %s%n",
        cluster.getNodeCount(),
        cluster.getClientPort(0),
        cluster.getClientPort(cluster.getNodeCount() - 1),
        cluster.getPasswordFile(),
        NodeConfiguration.LOOPBACK_ADDRESS,
        cluster.getClientPort(0),
        LocalCluster.USER_NAME);
  }

  @Command(name = "stop", description = "Stop every node. The data stays.")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
    directory.openCluster().stopNodes();
  }

  @Command(name = "status", description = "Show each node and its replicas.")
  void printStatus(@Mixin DirectoryOption directory) throws IOException {
    LocalCluster cluster = directory.openCluster();
    String rowFormat = "%-5s %-8s %-6s %-13s %s%n";
    System.out.printf(rowFormat, "NODE", "PID", "PORT", "STATE", "REPLICAS");
    int inSyncCount = 0;
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      Optional<ProcessHandle> process = cluster.findProcess(nodeId);
      Optional<NodeStatus> status = cluster.fetchStatus(nodeId);
      String state =
          status
              .map(known -> known.serving() ? "serving" : "recovering")
              .orElse(process.isPresent() ? "unresponsive" : "down");
      System.out.printf(
          rowFormat,
          nodeId,
          process.map(handle -> Long.toString(handle.pid())).orElse("-"),
          cluster.getClientPort(nodeId),
          state,
          status.map(ClusterCommand::formatReplicas).orElse("-"));
      inSyncCount += status.filter(LocalCluster::isInSync).isPresent() ? 1 : 0;
    }
    System.out.printf("%d of %d nodes are in sync.%n", inSyncCount, cluster.getNodeCount());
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
    directory.openCluster().awaitInSync(Duration.ofSeconds(timeoutSeconds));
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
