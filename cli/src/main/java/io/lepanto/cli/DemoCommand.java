package io.lepanto.cli;

import io.lepanto.cli.cluster.ClusterSettings;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;

/** {@code lepanto demo}: draw night on a temporary cluster, with new data sized to the machine. */
@Command(name = "demo", description = "Run draw night on a small temporary cluster.")
final class DemoCommand implements Callable<Integer> {
  private static final int MAX_USED_CORES = 16;
  private static final int MEGABYTES_PER_USED_CORE = 1024;
  private static final int MAX_NODE_MEMORY_MEGABYTES = 2048;
  private static final int MIN_NODE_MEMORY_MEGABYTES = 384;
  private static final int TICKETS_PER_CORE = 500_000;
  private static final int RATE_PER_CORE = 125;
  private static final int TERMINALS_PER_CORE = 16;
  private static final int PRINTED_ROW_COUNT = 5;
  private static final int MAX_SEED = 1_000_000;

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
    benchmark.target.nodeCount = nodeCount;
    benchmark.target.limits.memoryMegabytes =
        Math.clamp(
            memoryMegabytes / 2 / nodeCount, MIN_NODE_MEMORY_MEGABYTES, MAX_NODE_MEMORY_MEGABYTES);
    benchmark.data.ticketCount = (long) TICKETS_PER_CORE * coreCount;
    benchmark.data.seed = ThreadLocalRandom.current().nextInt(MAX_SEED);
    benchmark.rate = RATE_PER_CORE * coreCount;
    benchmark.terminalCount = TERMINALS_PER_CORE * coreCount;
    benchmark.printedRowCount = PRINTED_ROW_COUNT;
    return benchmark.call();
  }
}
