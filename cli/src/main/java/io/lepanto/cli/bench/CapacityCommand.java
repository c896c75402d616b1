package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.RetryPolicy;
import io.lepanto.workload.Json;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.sales.CapacitySearch;
import io.lepanto.workload.sales.CapacityTrial;
import io.lepanto.workload.sales.SalesOptions;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.ServerDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lepanto bench capacity}. It exits with 1 if a search sustains no rate. */
@Command(
    name = "capacity",
    description = "Find the highest purchase rate whose p99 latency stays under a limit.",
    sortOptions = false)
final class CapacityCommand implements Callable<Integer> {
  private static final Duration WARM_UP = Duration.ofSeconds(2);

  @Mixin TargetOptions target = new TargetOptions();

  @Option(
      names = "--tickets",
      paramLabel = "T",
      description = "Tickets of history, loaded again for each rate. Default: ${DEFAULT-VALUE}.")
  long ticketCount = 1_000_000;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "The first rate to try. Default: ${DEFAULT-VALUE}.")
  int firstRate = 10_000;

  @Option(
      names = "--max-rate",
      paramLabel = "R",
      description = "The highest rate to try. Default: ${DEFAULT-VALUE}.")
  int maxRate = 1_000_000;

  @Option(
      names = "--rates",
      paramLabel = "R",
      split = ",",
      description = "Try these rates in turn instead of searching, for example to overload.")
  List<Integer> fixedRates = new ArrayList<>();

  @Option(
      names = "--connections",
      paramLabel = "C",
      description = "The size of the connection pool. Default: ${DEFAULT-VALUE}.")
  int connectionCount = 256;

  @Mixin ReceiptOption receipt = new ReceiptOption();

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "The measured time at each rate. Default: ${DEFAULT-VALUE}.")
  int trialSeconds = 10;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "S",
      description = "Unmeasured sales at the first rate, at the start. Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 20;

  @Option(
      names = "--p99-ms",
      paramLabel = "MS",
      description = "The latency limit. Default: ${DEFAULT-VALUE}.")
  double limitMillis = 20;

  @Option(
      names = "--server-pid",
      paramLabel = "PID",
      split = ",",
      description = "With --url: local server processes whose CPU time counts, children included.")
  List<Long> serverPids = new ArrayList<>();

  @Option(names = "--json", paramLabel = "FILE", description = "Write the figures to this file.")
  @Nullable Path jsonFile;

  private record Figures(int highestRate, List<CapacityTrial> trials) {}

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    target.checkOptions();
    DatasetParameters.checkRange("seconds", trialSeconds, 1, Integer.MAX_VALUE);
    CapacitySearch search = new CapacitySearch(firstRate, maxRate);
    List<CapacityTrial> trials = new ArrayList<>();
    try (LocalCluster cluster = target.openCluster();
        Database database = target.openDatabase(cluster)) {
      if (!(database instanceof ServerDatabase servers)) {
        throw new IllegalArgumentException("--dialect %s takes no sales".formatted(target.dialect));
      }
      List<ProcessHandle> processes = findServerProcesses(cluster);
      if (warmUpSeconds > 0) {
        runTrial(servers, firstRate, warmUpSeconds, processes);
      }
      System.out.println(
          "  Offered/s  Achieved/s   p50 ms   p99 ms   Max ms  Server CPU us  Refused/s  Refusal p99 ms");
      Iterator<Integer> rates =
          fixedRates.isEmpty()
              ? Stream.generate(search::chooseRate).takeWhile(rate -> rate > 0).iterator()
              : fixedRates.iterator();
      while (rates.hasNext()) {
        int rate = rates.next();
        CapacityTrial trial = runTrial(servers, rate, trialSeconds, processes);
        trials.add(trial);
        search.recordTrial(rate, trial.isSustained(limitMillis));
        System.out.printf(
            Locale.ROOT,
            "%11d %11.0f %8.1f %8.1f %8.1f %14.0f %10.0f %15.1f%n",
            rate,
            trial.achievedRate(),
            trial.p50Millis(),
            trial.p99Millis(),
            trial.maxMillis(),
            trial.cpuMicros(),
            trial.refusedRate(),
            trial.refusalP99Millis());
      }
    }
    System.out.printf(
        "Highest rate with p99 under %s ms: %d purchases/s%n",
        limitMillis, search.getHighestSustainedRate());
    if (jsonFile != null) {
      Json.writeFile(jsonFile, new Figures(search.getHighestSustainedRate(), trials));
    }
    return search.getHighestSustainedRate() > 0 || !fixedRates.isEmpty()
        ? ExitCode.OK
        : ExitCode.SOFTWARE;
  }

  private CapacityTrial runTrial(
      ServerDatabase database, int rate, int seconds, List<ProcessHandle> processes)
      throws SQLException, InterruptedException {
    // Each rate has its own seed, and so new data.
    DatasetParameters parameters =
        new DatasetParameters(ticketCount, rate, DatasetParameters.DEFAULT_HOT_SHARE, 0);
    return CapacityTrial.runTrial(
        database,
        new Dataset(parameters),
        new SalesOptions(rate, connectionCount, receipt.byteCount, WARM_UP, RetryPolicy.DEFAULT),
        Duration.ofSeconds(seconds),
        () -> sumCpuTime(processes));
  }

  private List<ProcessHandle> findServerProcesses(@Nullable LocalCluster cluster)
      throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (long pid : serverPids) {
      processes.add(
          ProcessHandle.of(pid)
              .orElseThrow(() -> new IllegalArgumentException("no process has the pid " + pid)));
    }
    for (int nodeId = 0; cluster != null && nodeId < cluster.getNodeCount(); nodeId++) {
      cluster.findProcess(nodeId).ifPresent(processes::add);
    }
    return processes;
  }

  private static Duration sumCpuTime(List<ProcessHandle> processes) {
    return processes.stream()
        .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .reduce(Duration.ZERO, Duration::plus);
  }
}
