package io.lepanto.cli.bench;

import static java.util.Objects.requireNonNull;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.server.NodeConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lepanto demo}: draw night on a temporary cluster, with new data sized to the machine. */
@Command(name = "demo", description = "Run draw night on a small temporary cluster.")
public final class DemoCommand implements Callable<Integer> {
  private static final int MAX_USED_CORES = 16;
  private static final int MEGABYTES_PER_USED_CORE = 1024;
  private static final int MAX_NODE_MEMORY_MEGABYTES = 2048;
  private static final int MIN_NODE_MEMORY_MEGABYTES = 384;
  private static final int TICKETS_PER_CORE = 500_000;
  private static final int RATE_PER_CORE = 125;
  private static final int TERMINALS_PER_CORE = 16;
  private static final int PRINTED_ROW_COUNT = 5;
  private static final int MAX_SEED = 1_000_000;

  @Option(
      names = "--keep-running",
      description = "Keep the cluster and its console running afterwards, until Ctrl-C.")
  boolean keepsRunning;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    long memoryMegabytes = ClusterSettings.getMachineMemoryMegabytes();
    int coreCount =
        Math.clamp(
            Math.min(
                Runtime.getRuntime().availableProcessors(),
                memoryMegabytes / MEGABYTES_PER_USED_CORE),
            1,
            MAX_USED_CORES);
    int nodeCount = coreCount < 8 ? 3 : 5;
    DrawNightCommand benchmark = new DrawNightCommand();
    TargetOptions target = new TargetOptions();
    target.nodeCount = nodeCount;
    target.limits.memoryMegabytes =
        Math.clamp(
            memoryMegabytes / 2 / nodeCount, MIN_NODE_MEMORY_MEGABYTES, MAX_NODE_MEMORY_MEGABYTES);
    benchmark.data.ticketCount = (long) TICKETS_PER_CORE * coreCount;
    benchmark.data.seed = ThreadLocalRandom.current().nextInt(MAX_SEED);
    benchmark.rate = RATE_PER_CORE * coreCount;
    benchmark.terminalCount = TERMINALS_PER_CORE * coreCount;
    benchmark.printedRowCount = PRINTED_ROW_COUNT;
    try (LocalCluster cluster = requireNonNull(target.openCluster())) {
      Path directory = requireNonNull(cluster.getPasswordFile().getParent());
      printConsoleAddress(cluster);
      benchmark.target.servers.clusterDirectory = directory;
      int exitCode = benchmark.call();
      if (keepsRunning) {
        printConsoleAddress(cluster);
        System.out.printf(
            "Run SQL with: lepanto sql --dir %s%nCtrl-C stops the cluster and removes its data.%n",
            directory);
        Thread.currentThread().join();
      }
      return exitCode;
    }
  }

  private static void printConsoleAddress(LocalCluster cluster) {
    System.out.printf(
        "Console: http://%s:%d/ (role %s, password in %s)%n",
        NodeConfiguration.LOOPBACK_ADDRESS,
        cluster.getHttpPort(0),
        LocalCluster.USER_NAME,
        cluster.getPasswordFile());
  }
}
