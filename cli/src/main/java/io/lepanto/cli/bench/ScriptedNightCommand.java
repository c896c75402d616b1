package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.workload.script.NightFiles;
import io.lepanto.workload.script.ScriptedNight;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.ServerDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lepanto bench scripted-night}. It exits with 1 if an answer is wrong. */
@Command(
    name = "scripted-night",
    description =
        "Run a draw night that a directory of SQL files defines. It replaces their tables.",
    sortOptions = false)
final class ScriptedNightCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIRECTORY", description = "Such as benchmarks/nights/raffle.")
  Path directory = Path.of("");

  @Mixin TargetOptions target = new TargetOptions();

  @Option(
      names = "--scale",
      paramLabel = "N",
      description = "Purchases in the history. Default: ${DEFAULT-VALUE}.")
  long scale = 1_000_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Transactions a second. Default: ${DEFAULT-VALUE}.")
  int rate = 500;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Size of the clients' pool. Default: ${DEFAULT-VALUE}.")
  int connectionCount = 48;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "S",
      description = "Unmeasured sales. Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 20;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description =
          "Time of sales alone, and again of repeated reports. Default: ${DEFAULT-VALUE}.")
  int phaseSeconds = 10;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    target.checkOptions();
    if (scale <= 0 || rate <= 0 || connectionCount <= 0 || phaseSeconds <= 0 || warmUpSeconds < 0) {
      throw new IllegalArgumentException(
          "--scale, --rate, --connections and --seconds must be positive, and --warm-up-seconds at least 0");
    }
    try (LocalCluster cluster = target.openCluster();
        Database database = target.openDatabase(cluster)) {
      if (!(database instanceof ServerDatabase servers)) {
        throw new IllegalArgumentException("--dialect=duckdb cannot run sales");
      }
      ScriptedNight.Options options =
          new ScriptedNight.Options(
              rate,
              connectionCount,
              Duration.ofSeconds(warmUpSeconds),
              Duration.ofSeconds(phaseSeconds));
      return new ScriptedNight(servers, new NightFiles(directory, scale), System.out)
              .runNight(options)
          ? ExitCode.OK
          : ExitCode.SOFTWARE;
    }
  }
}
