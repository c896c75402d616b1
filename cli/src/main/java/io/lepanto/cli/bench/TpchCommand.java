package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.DuckDbDatabase;
import io.lepanto.workload.tpch.QuerySuite;
import io.lepanto.workload.tpch.TpchBenchmark;
import io.lepanto.workload.tpch.TpchData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lepanto bench tpch}. It exits with 1 if an answer differs from DuckDB's. */
@Command(
    name = "tpch",
    description = "Load TPC-H, time queries beside DuckDB and compare the answers.",
    sortOptions = false)
final class TpchCommand implements Callable<Integer> {
  @Mixin TargetOptions target = new TargetOptions();
  @Mixin QueryRunOptions runs = new QueryRunOptions(3);

  @Option(
      names = "--scale",
      paramLabel = "SF",
      description = "Scale factor. Default: ${DEFAULT-VALUE}.")
  double scaleFactor = 1;

  @Option(
      names = "--duckdb-file",
      paramLabel = "FILE",
      description = "DuckDB's database, loaded unless it exists. Default: in memory.")
  @Nullable Path duckDbFile;

  @Option(names = "--no-duckdb", description = "Omit DuckDB, and with it the check of answers.")
  boolean omitsDuckDb;

  @Option(
      names = "--suite",
      paramLabel = "NAME",
      description = "The queries: tpch (default), or analyst for ad hoc queries.")
  QuerySuite suite = QuerySuite.TPCH;

  @Option(
      names = "--queries",
      split = ",",
      paramLabel = "N",
      description = "Numbers within the suite. Default: all.")
  List<Integer> queryNumbers = new ArrayList<>();

  @Option(names = "--explain", description = "Print EXPLAIN ANALYZE of each query afterwards.")
  boolean printsPlans;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    target.checkOptions();
    runs.checkOptions();
    if (!(scaleFactor > 0)) {
      throw new IllegalArgumentException("--scale=%s must be positive".formatted(scaleFactor));
    }
    SequencedMap<String, String> queries = suite.selectQueries(queryNumbers, scaleFactor);
    try (LocalCluster cluster = target.openCluster();
        Database tested = target.openDatabase(cluster);
        Database peer = omitsDuckDb ? null : openDuckDb()) {
      if (!runs.skipsLoad) {
        loadTables(tested);
      }
      TpchBenchmark benchmark = new TpchBenchmark(tested, peer, runs.warmUpCount, runs.repeatCount);
      boolean areAnswersEqual = benchmark.runQueries(queries, System.out);
      if (printsPlans) {
        benchmark.explainQueries(queries, System.out);
      }
      return areAnswersEqual ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  /** Opens a file read-only, so that several processes can share it. */
  private Database openDuckDb() throws SQLException, InterruptedException {
    if (duckDbFile == null) {
      Database database = new DuckDbDatabase(DuckDbDatabase.IN_MEMORY_URL);
      loadTables(database);
      return database;
    }
    String url = DuckDbDatabase.IN_MEMORY_URL + duckDbFile;
    if (!Files.exists(duckDbFile)) {
      try (Database database = new DuckDbDatabase(url)) {
        loadTables(database);
      }
    }
    return new DuckDbDatabase(url + ";access_mode=READ_ONLY");
  }

  private void loadTables(Database database) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    new TpchData(scaleFactor).loadTables(database, suite);
    System.err.printf(
        "Loaded %s in %.1f s%n", database.getDialect(), (System.nanoTime() - startNanos) / 1e9);
  }
}
