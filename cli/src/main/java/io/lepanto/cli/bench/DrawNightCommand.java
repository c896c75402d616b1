package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.ClusterAccess;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.RetryPolicy;
import io.lepanto.common.io.InterruptAvoidance;
import io.lepanto.workload.DrawNight;
import io.lepanto.workload.Fault;
import io.lepanto.workload.Json;
import io.lepanto.workload.Phase;
import io.lepanto.workload.ResultPrinter;
import io.lepanto.workload.RunPlan;
import io.lepanto.workload.RunResult;
import io.lepanto.workload.Soak;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.load.LoadOptions;
import io.lepanto.workload.sales.SalesOptions;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.ServerDatabase;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lepanto bench draw-night}. It exits with 1 if a check or a request failed. */
@Command(
    name = "draw-night",
    description = "Load history, sell tickets, settle a draw, report on it and check everything.",
    sortOptions = false)
final class DrawNightCommand implements Callable<Integer> {
  private static final int MIN_NODES_FOR_FAULT = 3;

  @Mixin TargetOptions target = new TargetOptions();
  @Mixin DatasetOptions data = new DatasetOptions();

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Purchases per second; 0 means no sales. Default: ${DEFAULT-VALUE}.")
  int rate = 1000;

  @Option(
      names = "--terminals",
      paramLabel = "C",
      description = "Terminals, each with its own connection. Default: ${DEFAULT-VALUE}.")
  int terminalCount = 64;

  @Mixin ReceiptOption receipt = new ReceiptOption();
  @Mixin KeyAffinityOption keyAffinity = new KeyAffinityOption();

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "S",
      description = "Sales before the draw closes. Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 20;

  @Option(
      names = "--sales-seconds",
      paramLabel = "S",
      description = "Sell for at least this long. Default: until the report has ended.")
  int salesSeconds;

  @Option(
      names = "--hedge-delay-ms",
      paramLabel = "MS",
      description = "Wait before the standby repeats a request. Default: ${DEFAULT-VALUE}.")
  long hedgeDelayMillis = RetryPolicy.DEFAULT.hedgeDelay().toMillis();

  @Option(names = "--no-standby", description = "One connection for each terminal; no hedging.")
  boolean omitsStandby;

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      description =
          "During the report: none (default), kill, pause, slow, or external for your own.")
  NodeFault.Kind faultKind = NodeFault.Kind.NONE;

  @Option(
      names = "--fault-node",
      paramLabel = "I",
      description = "The node that the fault hits. Default: ${DEFAULT-VALUE}.")
  int faultNode = 1;

  @Option(
      names = "--gateway-node",
      paramLabel = "I",
      description = "The node that starts the report. Default: ${DEFAULT-VALUE}.")
  int gatewayNode;

  @Option(
      names = "--report-repeats",
      paramLabel = "N",
      description = "Further timed runs of the report, with warm caches. Default: none.")
  int reportRepeatCount;

  @Option(
      names = "--load-connections",
      paramLabel = "N",
      description = "Parallel COPY connections. Default: two for each node, at least eight.")
  int loadConnectionCount;

  @Option(
      names = "--load-batch-tickets",
      paramLabel = "N",
      description = "Tickets in one COPY transaction. Default: ${DEFAULT-VALUE}.")
  int loadBatchTickets = LoadOptions.DEFAULT_TRANSACTION_TICKETS;

  @Option(
      names = "--bulk-load-tickets",
      paramLabel = "N",
      description = "After the report, load about N tickets into a scratch table during sales.")
  long bulkLoadTickets;

  @Option(
      names = "--soak-seconds",
      paramLabel = "S",
      description = "Afterwards, sell and repeat the report for S seconds, and print what grows.")
  int soakSeconds;

  @Option(
      names = "--soak-interval-seconds",
      paramLabel = "S",
      description = "The time that each line of the soak covers. Default: ${DEFAULT-VALUE}.")
  int soakIntervalSeconds = 60;

  @Option(
      names = "--drop-existing",
      description = "Drop tables with the workload's names even if no earlier run created them.")
  boolean dropsExistingTables;

  @Option(
      names = "--phases",
      split = ",",
      paramLabel = "PHASE",
      description = "Any of create, load, prepare, sell, report, verify (default: all), or expect.")
  Set<Phase> phases = EnumSet.copyOf(Phase.DEFAULT);

  @Option(names = "--parts", paramLabel = "N", description = "Processes that load, sell or expect.")
  int partCount = 1;

  @Option(names = "--part", paramLabel = "I", description = "This process's index among them.")
  int partIndex;

  @Option(
      names = "--run-dir",
      paramLabel = "D",
      description = "Where expect, sell and report leave their files for verify.")
  @Nullable Path runDirectory;

  @Option(names = "--print-rows", paramLabel = "N", description = "Print N rows of each answer.")
  int printedRowCount;

  @Option(names = "--json", paramLabel = "FILE", description = "Write the figures to this file.")
  @Nullable Path jsonFile;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    if (phases.contains(Phase.EXPECT)) {
      DrawNight.summarizeHistory(data.createDataset(), createPlan());
      return ExitCode.OK;
    }
    target.checkOptions();
    if (faultKind == NodeFault.Kind.EXTERNAL) {
      if (target.servers.clusterDirectory == null) {
        throw new IllegalArgumentException("--fault external needs --dir");
      }
    } else if (faultKind != NodeFault.Kind.NONE && !target.isLocalCluster()) {
      throw new IllegalArgumentException("--fault needs a local cluster: --nodes or --dir");
    }
    RunPlan plan = createPlan();
    checkSoakOptions(plan);
    Dataset dataset = data.createDataset();
    if (jsonFile != null) {
      Files.createDirectories(jsonFile.toAbsolutePath().resolveSibling(""));
    }
    try (LocalCluster cluster = target.openCluster();
        Database database = target.openDatabase(cluster)) {
      // A delay of the terminals' threads would be measured as purchase latency.
      InterruptAvoidance.avoidInterruptCpu();
      boolean isSuccessful = false;
      try {
        Optional<RunResult> result =
            new DrawNight(
                    database, dataset, plan, createFault(cluster, dataset.getParameters().seed()))
                .runPhases();
        if (result.isPresent()) {
          reportResult(result.get());
        }
        isSuccessful = result.map(RunResult::isSuccessful).orElse(true);
        if (soakSeconds > 0 && isSuccessful) {
          isSuccessful = false; // An exception prints the nodes' logs too.
          isSuccessful =
              runSoak(cluster, (ServerDatabase) database, dataset, plan, result.orElseThrow());
        }
      } finally {
        if (!isSuccessful && cluster != null) {
          System.err.print(cluster.readLogTails()); // A temporary cluster's logs are about to go.
        }
      }
      return isSuccessful ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private void checkSoakOptions(RunPlan plan) {
    DatasetParameters.checkRange("soak-seconds", soakSeconds, 0, Integer.MAX_VALUE);
    DatasetParameters.checkRange(
        "soak-interval-seconds", soakIntervalSeconds, 1, Integer.MAX_VALUE);
    if (soakSeconds > 0
        && (plan.sales().rate() == 0 || !phases.contains(Phase.VERIFY) || partCount > 1)) {
      throw new IllegalArgumentException(
          "--soak-seconds needs a --rate above 0, the phase verify and one part");
    }
  }

  private boolean runSoak(
      @Nullable LocalCluster cluster,
      ServerDatabase database,
      Dataset dataset,
      RunPlan plan,
      RunResult result)
      throws IOException, SQLException, InterruptedException {
    Soak.MetricSource metrics = cluster == null ? Map::of : cluster.getAccess()::sumMetrics;
    return new Soak(
            database,
            dataset,
            plan,
            metrics,
            new PrintWriter(System.out, false, Charset.defaultCharset()))
        .runSoak(
            result.night(),
            Duration.ofSeconds(soakSeconds),
            Duration.ofSeconds(soakIntervalSeconds));
  }

  private RunPlan createPlan() {
    RetryPolicy retryPolicy =
        new RetryPolicy(
            !omitsStandby,
            Duration.ofMillis(hedgeDelayMillis),
            RetryPolicy.DEFAULT.attemptTimeout(),
            RetryPolicy.DEFAULT.transactionTimeout());
    return new RunPlan(
        phases,
        new Part(partIndex, partCount),
        new LoadOptions(
            loadConnectionCount, loadBatchTickets, dropsExistingTables, bulkLoadTickets),
        new SalesOptions(
            target.dialect == Dialect.DUCKDB ? 0 : rate,
            terminalCount,
            receipt.byteCount,
            Duration.ofSeconds(warmUpSeconds),
            retryPolicy,
            !keyAffinity.isDisabled),
        Duration.ofSeconds(salesSeconds),
        gatewayNode,
        reportRepeatCount,
        runDirectory);
  }

  private @Nullable Fault createFault(@Nullable LocalCluster cluster, long seed)
      throws IOException {
    if (faultKind == NodeFault.Kind.EXTERNAL && target.servers.clusterDirectory != null) {
      ClusterAccess access = ClusterAccess.openDirectory(target.servers.clusterDirectory);
      DatasetParameters.checkRange("fault-node", faultNode, 0, access.getNodeCount() - 1);
      return new ExternalFault(access, faultNode);
    }
    if (faultKind == NodeFault.Kind.NONE || cluster == null) {
      return null;
    }
    if (cluster.getNodeCount() < MIN_NODES_FOR_FAULT) {
      throw new IllegalArgumentException(
          "--fault needs at least %d nodes, but the cluster has %d"
              .formatted(MIN_NODES_FOR_FAULT, cluster.getNodeCount()));
    }
    if (faultKind == NodeFault.Kind.SLOW) {
      return new SlowFault(cluster, seed);
    }
    DatasetParameters.checkRange("fault-node", faultNode, 0, cluster.getNodeCount() - 1);
    return new NodeFault(cluster, faultKind, faultNode);
  }

  private void reportResult(RunResult result) throws IOException {
    ResultPrinter printer =
        new ResultPrinter(new PrintWriter(System.out, false, Charset.defaultCharset()));
    if (printedRowCount > 0) {
      printer.printAnswers(result, printedRowCount);
    }
    printer.printFigures(result);
    if (jsonFile != null) {
      Json.writeFile(jsonFile, result.computeFigures());
    }
  }
}
