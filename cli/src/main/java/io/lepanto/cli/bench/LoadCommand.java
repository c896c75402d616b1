package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.cluster.NodeFiles;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.load.LoadOptions;
import io.lepanto.workload.load.Loader;
import io.lepanto.workload.load.Progress;
import io.lepanto.workload.sql.Database;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code lepanto bench load}: the speed, processor time and disk space of loading the history. */
@Command(
    name = "load",
    description = "Load the history into a local cluster, and report its cost.",
    sortOptions = false)
final class LoadCommand implements Callable<Integer> {
  /** The nodes have finished compacting once they use less than this share of a core each. */
  private static final double IDLE_CPU_SHARE = 0.1;

  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_IDLE_CHECK_COUNT = 60;

  @Mixin TargetOptions target = new TargetOptions();
  @Mixin DatasetOptions data = new DatasetOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    target.checkOptions();
    Dataset dataset = data.createDataset();
    try (LocalCluster cluster = target.openCluster();
        Database database = target.openDatabase(cluster)) {
      if (cluster == null) {
        throw new IllegalArgumentException("give --nodes or --dir");
      }
      Loader loader = new Loader(database, dataset, LoadOptions.DEFAULT);
      loader.createTables();
      long ticketCount = dataset.getParameters().ticketCount();
      double nodeStartSeconds = sumCpuSeconds(cluster);
      double ownStartSeconds = getCpuSeconds(ProcessHandle.current());
      long startNanos = System.nanoTime();
      try (ProgressBar bar = Progress.startBar("Loading", ticketCount)) {
        loader.loadHistory(Part.WHOLE, bar::stepBy);
      }
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      double ownSeconds = getCpuSeconds(ProcessHandle.current()) - ownStartSeconds;
      double loadSeconds = sumCpuSeconds(cluster) - nodeStartSeconds;
      double totalSeconds = waitUntilIdle(cluster) - nodeStartSeconds;
      System.out.printf(
          "CPU seconds: generator %.1f, nodes %.1f, nodes afterwards %.1f%n"
              + "Segments: %.1f bytes a ticket in each copy%n"
              + "%.2f million tickets for each CPU second of the nodes%n"
              + "%.2f million tickets a second for each of %d cores, in %.1f s%n",
          ownSeconds,
          loadSeconds,
          totalSeconds - loadSeconds,
          NodeFiles.sumDataFileBytes(cluster) / 2.0 / ticketCount,
          ticketCount / totalSeconds / 1e6,
          ticketCount / seconds / Runtime.getRuntime().availableProcessors() / 1e6,
          Runtime.getRuntime().availableProcessors(),
          seconds);
    }
    return ExitCode.OK;
  }

  /** Returns the processor time of the nodes once they are idle, or after the last check. */
  private static double waitUntilIdle(LocalCluster cluster)
      throws IOException, InterruptedException {
    double idleSeconds = IDLE_CPU_SHARE * cluster.getNodeCount() * IDLE_CHECK_INTERVAL.toSeconds();
    double cpuSeconds = sumCpuSeconds(cluster);
    for (int check = 0; check < MAX_IDLE_CHECK_COUNT; check++) {
      Thread.sleep(IDLE_CHECK_INTERVAL);
      double previousSeconds = cpuSeconds;
      cpuSeconds = sumCpuSeconds(cluster);
      if (cpuSeconds - previousSeconds < idleSeconds) {
        break;
      }
    }
    return cpuSeconds;
  }

  private static double sumCpuSeconds(LocalCluster cluster) throws IOException {
    double seconds = 0;
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      seconds += cluster.findProcess(nodeId).map(LoadCommand::getCpuSeconds).orElse(0.0);
    }
    return seconds;
  }

  private static double getCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }
}
