package io.lepanto.cli;

import io.lepanto.cli.cluster.ClusterAccess;
import io.lepanto.cli.cluster.ClusterException;
import io.lepanto.server.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lepanto cluster accept-loss}. */
@Command(
    name = "accept-loss",
    description = "Serve a refused fragment from what is left, even if that loses commits.")
final class AcceptLossCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @SuppressWarnings("NullAway.Init") // picocli injects it.
  @Spec
  CommandSpec spec;

  @Mixin ClusterCommand.DirectoryOption directory = new ClusterCommand.DirectoryOption();

  @Option(names = "--fragment", required = true, paramLabel = "F", description = "The fragment.")
  int fragmentId;

  @Option(names = "--confirm", description = "Do it. Otherwise only show what may be lost.")
  boolean isConfirmed;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Fail if it does not serve after this time. Default: 60.")
  int timeoutSeconds = 60;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterAccess cluster = ClusterAccess.openDirectory(directory.path);
    if (fragmentId < 0 || fragmentId >= cluster.getNodeCount()) {
      throw new ClusterException(
          "--fragment must be between 0 and %d, but is %d"
              .formatted(cluster.getNodeCount() - 1, fragmentId));
    }
    Map<Integer, NodeStatus.Replica> replicas = probeReplicas(cluster);
    String reason =
        findRefusalReason(replicas)
            .orElseThrow(
                () ->
                    new ClusterException(
                        "no running node is failing to recover fragment " + fragmentId));
    spec.commandLine().getOut().printf("Fragment %d is refused: %s.%n", fragmentId, reason);
    if (!isConfirmed) {
      throw new ClusterException(
          "nothing was changed; add --confirm to lose the missing commits for good");
    }
    for (int nodeId : replicas.keySet()) {
      cluster.acceptLoss(nodeId, fragmentId);
    }
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(timeoutSeconds).toNanos();
    while (replicas.values().stream().noneMatch(replica -> replica.role().equals("primary"))) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new ClusterException(
            "fragment %d does not serve after %d s: %s"
                .formatted(
                    fragmentId,
                    timeoutSeconds,
                    findRefusalReason(replicas).orElse("it is still recovering")));
      }
      Thread.sleep(POLL_INTERVAL);
      replicas = probeReplicas(cluster);
    }
    spec.commandLine().getOut().printf("Fragment %d serves again.%n", fragmentId);
    return ExitCode.OK;
  }

  /** Returns the fragment's replicas on the nodes that answer, by node id. */
  private Map<Integer, NodeStatus.Replica> probeReplicas(ClusterAccess cluster) {
    Map<Integer, NodeStatus.Replica> replicas = new TreeMap<>();
    List<NodeStatus> statuses =
        cluster.probeNodes().stream().flatMap(probe -> probe.status().stream()).toList();
    for (NodeStatus status : statuses) {
      status.replicas().stream()
          .filter(replica -> replica.fragment() == fragmentId)
          .forEach(replica -> replicas.put(status.nodeId(), replica));
    }
    return replicas;
  }

  private static Optional<String> findRefusalReason(Map<Integer, NodeStatus.Replica> replicas) {
    return replicas.values().stream()
        .map(NodeStatus.Replica::refusal)
        .filter(reason -> !reason.isEmpty())
        .findFirst();
  }
}
