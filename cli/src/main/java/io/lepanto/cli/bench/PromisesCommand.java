package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.cluster.LocalFaultTarget;
import io.lepanto.workload.promise.FaultKind;
import io.lepanto.workload.promise.FaultSchedule;
import io.lepanto.workload.promise.PromiseCheck;
import io.lepanto.workload.promise.PromiseReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lepanto check promises}. It exits with 1 if the history violates a property. */
@Command(
    name = "promises",
    description = "Record transactions while nodes fail, and check them against each promise.",
    sortOptions = false)
final class PromisesCommand implements Callable<Integer> {
  private static final int DEFAULT_SECONDS_WITHOUT_FAULTS = 60;

  @Mixin TargetOptions target = new TargetOptions();

  @Option(
      names = "--seed",
      paramLabel = "K",
      description = "Seed of the faults and the transactions. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all that the node count allows.")
  @Nullable List<FaultKind> faultKinds;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "How often each fault occurs; 0 means never. Default: ${DEFAULT-VALUE}.")
  int roundCount = 1;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "Run for at least this long. Default: until the faults have ended, or 60.")
  @Nullable Integer seconds;

  @Option(
      names = "--burst-clients",
      paramLabel = "N",
      description = "Further sellers, which overload the first node in bursts. Default: none.")
  int burstClientCount;

  @Option(
      names = "--output-dir",
      paramLabel = "D",
      description = "Receives the history, and the logs of local nodes.")
  @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    target.checkOptions();
    if (faultKinds != null && !target.isLocalCluster()) {
      throw new IllegalArgumentException("--faults needs a local cluster: --nodes or --dir");
    }
    if (roundCount < 0 || burstClientCount < 0 || (seconds != null && seconds < 0)) {
      throw new IllegalArgumentException(
          "--rounds, --seconds and --burst-clients must not be negative");
    }
    if (outputDirectory != null) {
      Files.createDirectories(outputDirectory);
    }
    try (LocalCluster cluster = target.openCluster()) {
      FaultSchedule schedule = cluster == null || roundCount == 0 ? null : createSchedule(cluster);
      int defaultSeconds = schedule == null ? DEFAULT_SECONDS_WITHOUT_FAULTS : 0;
      try {
        PromiseReport report =
            new PromiseCheck(
                    target.dialect, target.getEndpoints(cluster), seed, System.out::println)
                .addBurstClients(burstClientCount)
                .runCheck(
                    schedule,
                    Duration.ofSeconds(Objects.requireNonNullElse(seconds, defaultSeconds)));
        System.out.print(report.formatReport());
        if (outputDirectory != null) {
          report.writeHistory(outputDirectory.resolve("history.txt"));
        }
        return report.getViolations().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
      } finally {
        copyLogs(cluster);
      }
    }
  }

  private FaultSchedule createSchedule(LocalCluster cluster) {
    int nodeCount = cluster.getNodeCount();
    List<FaultKind> allowedKinds =
        Stream.of(FaultKind.values()).filter(kind -> kind.getMinNodeCount() <= nodeCount).toList();
    List<FaultKind> kinds = new ArrayList<>(Objects.requireNonNullElse(faultKinds, allowedKinds));
    if (LocalFaultTarget.findClockLibrary().isEmpty() && kinds.remove(FaultKind.CLOCK_JUMPS)) {
      String reason = "fault CLOCK_JUMPS needs libfaketime, which is not installed";
      if (faultKinds != null) {
        throw new IllegalArgumentException(reason);
      }
      System.out.println("Omitted: " + reason);
    }
    for (FaultKind kind : kinds) {
      if (!allowedKinds.contains(kind)) {
        throw new IllegalArgumentException(
            "fault %s needs at least %d nodes, but the cluster has %d"
                .formatted(kind, kind.getMinNodeCount(), nodeCount));
      }
    }
    return new FaultSchedule(new LocalFaultTarget(cluster), kinds, roundCount);
  }

  private void copyLogs(@Nullable LocalCluster cluster) throws IOException {
    if (cluster != null && outputDirectory != null) {
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        Files.copy(
            cluster.getLogFile(nodeId),
            outputDirectory.resolve("node-%d.log".formatted(nodeId)),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }
}
