package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.RetryPolicy;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.load.Loader;
import io.lepanto.workload.sales.Ledger;
import io.lepanto.workload.sales.Sales;
import io.lepanto.workload.sales.SalesFigures;
import io.lepanto.workload.sales.SalesOptions;
import io.lepanto.workload.sales.SalesTables;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.ServerDatabase;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lepanto bench terminals}. It exits with 1 if a purchase failed. */
@Command(
    name = "terminals",
    description = "Sell through many terminals, and let them all reconnect at once.",
    sortOptions = false)
final class TerminalsCommand implements Callable<Integer> {
  private static final long HISTORY_TICKETS = 1_000_000;

  /** The steady terminals are one part of the sales, and those that reconnect the other. */
  private static final int PART_COUNT = 2;

  private static final int STORM_RATE_DIVISOR = 10;

  @Mixin TargetOptions target = new TargetOptions();

  @Option(
      names = "--terminals",
      paramLabel = "C",
      description =
          "Terminals that reconnect, or 0. They add a tenth to the rate. Default: ${DEFAULT-VALUE}.")
  int terminalCount = 30_000;

  @Option(
      names = "--steady-terminals",
      paramLabel = "C",
      description = "Terminals that stay connected, and are measured. Default: ${DEFAULT-VALUE}.")
  int steadyCount = 2000;

  @Option(names = "--no-standby", description = "One connection for each terminal that reconnects.")
  boolean omitsStandby;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Purchases per second of the steady terminals. Default: ${DEFAULT-VALUE}.")
  int rate = 15_000;

  @Mixin ReceiptOption receipt = new ReceiptOption();
  @Mixin KeyAffinityOption keyAffinity = new KeyAffinityOption();

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "S",
      description = "Unmeasured sales at the start. Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 20;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "Measured sales before and after the reconnection. Default: ${DEFAULT-VALUE}.")
  int phaseSeconds = 5;

  @Option(names = "--each-second", description = "Also print the figures of each second.")
  boolean printsSeconds;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    target.checkOptions();
    DatasetParameters.checkRange("rate", rate, 1, Integer.MAX_VALUE);
    DatasetParameters.checkRange("seconds", phaseSeconds, 1, Integer.MAX_VALUE);
    if (terminalCount != 0) {
      DatasetParameters.checkRange("terminals", terminalCount, 2, Integer.MAX_VALUE);
    }
    DatasetParameters.checkRange("steady-terminals", steadyCount, 1, Integer.MAX_VALUE);
    Dataset dataset =
        new Dataset(
            new DatasetParameters(HISTORY_TICKETS, 1, DatasetParameters.DEFAULT_HOT_SHARE, 0));
    try (LocalCluster cluster = target.openCluster();
        Database database = target.openDatabase(cluster)) {
      if (!(database instanceof ServerDatabase servers)) {
        throw new IllegalArgumentException("--dialect %s takes no sales".formatted(target.dialect));
      }
      Loader.loadDataset(servers, dataset);
      Ledger ledger = runSales(servers, dataset);
      if (!ledger.errors().isEmpty() || ledger.droppedPurchaseCount() > 0) {
        System.err.printf(
            "Requests failed: dropped=%d, errors=%s%n",
            ledger.droppedPurchaseCount(), ledger.errors());
        return ExitCode.SOFTWARE;
      }
      SalesTables.checkTotals(servers, dataset, ledger.sales());
      return ExitCode.OK;
    }
  }

  private SalesOptions createOptions(int partRate, int partTerminalCount, boolean hasStandby) {
    RetryPolicy defaults = RetryPolicy.DEFAULT;
    return new SalesOptions(
        PART_COUNT * partRate,
        PART_COUNT * partTerminalCount,
        receipt.byteCount,
        Duration.ofSeconds(warmUpSeconds),
        new RetryPolicy(
            hasStandby,
            defaults.hedgeDelay(),
            defaults.attemptTimeout(),
            defaults.transactionTimeout()),
        !keyAffinity.isDisabled);
  }

  /** The logins have processes of their own, so that their garbage pauses no measured terminal. */
  private Ledger runSales(ServerDatabase database, Dataset dataset)
      throws SQLException, InterruptedException {
    SalesOptions steadyOptions = createOptions(rate, steadyCount, true);
    System.err.printf("Connecting %d terminals%n", terminalCount + steadyCount);
    try (Sales storm = startStorm(database, dataset);
        Sales steady =
            Sales.startSales(database, dataset, steadyOptions, new Part(0, PART_COUNT))) {
      System.err.printf("Selling at %d purchases/s%n", rate);
      Thread.sleep(steadyOptions.warmUp());
      long startMicros = Timestamps.getCurrentMicros();
      Thread.sleep(Duration.ofSeconds(phaseSeconds));
      long disconnectedMicros = Timestamps.getCurrentMicros();
      storm.reconnectTerminals();
      long reconnectedMicros = Timestamps.getCurrentMicros();
      Thread.sleep(Duration.ofSeconds(phaseSeconds));
      long endMicros = Timestamps.getCurrentMicros();
      // Closing all connections must not delay the last measured purchases.
      Thread.sleep(Duration.ofMillis(500));
      Ledger ledger = steady.stopSales();
      System.out.println(
          "Phase         Seconds  Achieved/s   p50 ms   p99 ms   Max ms  Over 200 ms");
      printPhase("Connected", ledger, startMicros, disconnectedMicros);
      if (terminalCount > 0) {
        printPhase("Reconnecting", ledger, disconnectedMicros, reconnectedMicros);
      }
      printPhase("Afterwards", ledger, reconnectedMicros, endMicros);
      for (long micros = startMicros; printsSeconds && micros < endMicros; micros += 1_000_000) {
        String name = "Second " + (micros - startMicros) / 1_000_000;
        printPhase(name, ledger, micros, Math.min(endMicros, micros + 1_000_000));
      }
      return Ledger.mergeLedgers(List.of(ledger, storm.stopSales()));
    }
  }

  private Sales startStorm(ServerDatabase database, Dataset dataset)
      throws SQLException, InterruptedException {
    if (terminalCount == 0) {
      return Sales.createEmpty();
    }
    SalesOptions options =
        createOptions(Math.ceilDiv(rate, STORM_RATE_DIVISOR), terminalCount, !omitsStandby);
    return Sales.startSales(database, dataset, options, new Part(1, PART_COUNT), true);
  }

  private static void printPhase(String name, Ledger ledger, long startMicros, long endMicros) {
    SalesFigures figures = SalesFigures.measureInterval(List.of(ledger), startMicros, endMicros);
    double seconds = (endMicros - startMicros) / 1e6;
    System.out.printf(
        Locale.ROOT,
        "%-12s %8.1f %11.0f %8.1f %8.1f %8.1f %12d%n",
        name,
        seconds,
        figures.answeredCount() / seconds,
        figures.getLatencyMillis(50),
        figures.getLatencyMillis(99),
        figures.getLatencyMillis(100),
        figures.slowCount());
  }
}
