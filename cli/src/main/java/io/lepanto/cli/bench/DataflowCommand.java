package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.workload.dataflow.ExchangeBenchmark;
import io.lepanto.workload.dataflow.FilterBenchmark;
import io.lepanto.workload.dataflow.JoinBenchmark;
import io.lepanto.workload.dataflow.QueryMeter;
import io.lepanto.workload.dataflow.SkewBenchmark;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Dialect;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The benchmarks that reproduce a problem of distributed execution with its remedy switched off,
 * and measure the cure. Each fails if an answer depends on the settings.
 */
abstract class DataflowCommand implements Callable<Integer> {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);

  @Mixin TargetOptions target = new TargetOptions();
  @Mixin QueryRunOptions runs = new QueryRunOptions(5);

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A session setting for all queries, such as relay_fan_out=0. Repeatable.")
  List<String> settings = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    target.checkOptions();
    runs.checkOptions();
    if (target.dialect != Dialect.LEPANTO) {
      throw new IllegalArgumentException(
          "this benchmark needs Lepanto, but --dialect=%s".formatted(target.dialect));
    }
    Duration statementTimeout = Duration.ofSeconds(target.statementTimeoutSeconds);
    try (LocalCluster cluster = target.openCluster();
        Database database = target.openDatabase(cluster);
        Connection connection =
            target.getEndpoints(cluster).openConnection(0, CONNECT_TIMEOUT, statementTimeout)) {
      QueryMeter meter = new QueryMeter(connection, runs.warmUpCount, runs.repeatCount, settings);
      if (!runs.skipsLoad) {
        System.err.println("Loading");
        loadTables(database, meter);
      }
      runBenchmark(meter);
    }
    return ExitCode.OK;
  }

  abstract void loadTables(Database database, QueryMeter meter)
      throws SQLException, InterruptedException;

  abstract void runBenchmark(QueryMeter meter) throws SQLException;

  private static long checkAtLeast(String option, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          "%s=%d must be at least %d".formatted(option, value, minimum));
    }
    return value;
  }

  /** The size of a generated table. */
  static final class RowCountOption {
    private static final long MIN_ROW_COUNT = 1000;

    @Option(
        names = "--rows",
        paramLabel = "R",
        description = "Rows of the larger table. Default: ${DEFAULT-VALUE}.")
    long rowCount = 16_000_000;

    long getRowCount() {
      return checkAtLeast("--rows", rowCount, MIN_ROW_COUNT);
    }
  }

  /** {@code lepanto bench exchange}. */
  @Command(
      name = "exchange",
      description = "Measure goodput and retransmits under incast, with and without shared credit.",
      sortOptions = false)
  static final class ExchangeCommand extends DataflowCommand {
    @Option(
        names = "--megabytes",
        paramLabel = "MB",
        description = "What each node sends. Default: ${DEFAULT-VALUE}.")
    int megabytesPerNode = 32;

    @Option(
        names = "--credits",
        split = ",",
        paramLabel = "SIZE",
        description = "Values of exchange_credit to try; 0 is adaptive. Default: ${DEFAULT-VALUE}.")
    List<String> credits = List.of("0", "1MB");

    @Override
    void loadTables(Database database, QueryMeter meter) throws SQLException {
      new ExchangeBenchmark(meter).loadTables(checkAtLeast("--megabytes", megabytesPerNode, 1));
    }

    @Override
    void runBenchmark(QueryMeter meter) throws SQLException {
      new ExchangeBenchmark(meter).runBenchmark(credits, System.out);
    }
  }

  /** {@code lepanto bench skew}. */
  @Command(
      name = "skew",
      description = "Time joins, groupings and set operations on hot keys against uniform ones.",
      sortOptions = false)
  static final class SkewCommand extends DataflowCommand {
    @Mixin RowCountOption size = new RowCountOption();

    @Option(
        names = "--operators",
        split = ",",
        paramLabel = "NAME",
        description = "The operators to time, as the output names them. Default: all.")
    List<String> operators = List.of();

    @Option(
        names = "--keys",
        split = ",",
        paramLabel = "NAME",
        description = "Any of bucket_30x, key_40pct and null_40pct. Default: all.")
    List<String> keys = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
      operators = SkewBenchmark.selectOperators(operators);
      keys = SkewBenchmark.selectKeys(keys);
      return super.call();
    }

    @Override
    void loadTables(Database database, QueryMeter meter) throws SQLException {
      new SkewBenchmark(meter).loadTables(size.getRowCount());
    }

    @Override
    void runBenchmark(QueryMeter meter) throws SQLException {
      new SkewBenchmark(meter).runBenchmark(operators, keys, System.out);
    }
  }

  /** {@code lepanto bench joins}. */
  @Command(
      name = "joins",
      description = "Sweep a join's build size: the run-time choice against forced plans.",
      sortOptions = false)
  static final class JoinsCommand extends DataflowCommand {
    @Mixin RowCountOption size = new RowCountOption();

    @Override
    void loadTables(Database database, QueryMeter meter) throws SQLException {
      new JoinBenchmark(meter).loadTables(size.getRowCount());
    }

    @Override
    void runBenchmark(QueryMeter meter) throws SQLException {
      new JoinBenchmark(meter).runBenchmark(System.out);
    }
  }

  /** {@code lepanto bench filters}. */
  @Command(
      name = "filters",
      description = "Count what each report query sends, with and without run-time filters.",
      sortOptions = false)
  static final class FiltersCommand extends DataflowCommand {
    @Mixin DatasetOptions dataset = new DatasetOptions();

    @Override
    void loadTables(Database database, QueryMeter meter) throws SQLException, InterruptedException {
      FilterBenchmark.loadTables(database, dataset.createDataset());
    }

    @Override
    void runBenchmark(QueryMeter meter) throws SQLException {
      new FilterBenchmark(meter).runBenchmark(System.out);
    }
  }
}
