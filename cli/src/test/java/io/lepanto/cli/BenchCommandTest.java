package io.lepanto.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.lepanto.client.PostgresServer;
import io.lepanto.workload.Json;
import io.lepanto.workload.data.GeneratedTable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

class BenchCommandTest {
  private static final String DATA_OPTIONS = " --tickets 50000 --seed 5 --history-receipt-bytes 9";

  private static PostgresServer server;
  private static String benchmark;

  @TempDir Path directory;

  @BeforeAll
  static void startServer() throws IOException, InterruptedException {
    server = PostgresServer.startServer();
    benchmark =
        "bench draw-night --dialect postgresql --url "
            + PostgresServer.buildUrl(server.getPort())
            + DATA_OPTIONS;
  }

  @AfterAll
  static void stopServer() throws IOException, InterruptedException {
    server.stopServer();
  }

  @Test
  void writesEveryRequiredKeyForDuckDb() throws IOException {
    Path jsonFile = directory.resolve("new/result.json");
    runCommand("bench draw-night --dialect duckdb --json " + jsonFile + DATA_OPTIONS);
    JsonObject figures = Json.readFile(jsonFile, JsonObject.class);
    assertThat(figures.keySet())
        .contains("seal_seconds", "settlement_seconds", "report_seconds", "result_seconds")
        .contains("offered_rate", "achieved_rate", "purchases_over_200_ms", "failed_purchases")
        .contains("purchase_p50_ms", "purchase_p99_ms", "purchase_p999_ms", "purchase_max_ms");
    assertThat(figures.get("verified").getAsBoolean()).isTrue();
    assertThat(figures.getAsJsonObject("query_seconds").keySet()).hasSize(10);
  }

  @Test
  void findsCapacityAndCountsServerCpuTime() throws IOException {
    Path jsonFile = directory.resolve("capacity.json");
    runCommand(
        ("bench capacity --dialect postgresql --url %s --tickets 50000 --rates 100 --seconds 1"
                + " --warm-up-seconds 0 --connections 4 --server-pid %d --json %s")
            .formatted(
                PostgresServer.buildUrl(server.getPort()),
                ProcessHandle.current().pid(),
                jsonFile));
    JsonObject trial =
        Json.readFile(jsonFile, JsonObject.class).getAsJsonArray("trials").get(0).getAsJsonObject();
    assertThat(trial.get("offered_rate").getAsInt()).isEqualTo(100);
    assertThat(trial.get("refused_rate").getAsDouble()).isZero();
    assertThat(trial.get("cpu_micros").getAsDouble()).isPositive();
  }

  @Test
  void sellsWhileTerminalsReconnect() {
    runCommand(
        "bench terminals --dialect postgresql --terminals 8 --steady-terminals 2 --rate 100"
            + " --warm-up-seconds 0 --seconds 1 --url "
            + PostgresServer.buildUrl(server.getPort()));
  }

  @Test
  void mergesPhasesThatRunSeparately() throws Exception {
    String common = benchmark + " --rate 200 --terminals 8 --run-dir " + directory + " --phases ";
    String load = common + "load --load-batch-tickets 5000 --parts 2 --part ";
    String sell = common + "sell --warm-up-seconds 0 --parts 2 --part ";
    String expect = "bench draw-night --phases expect --run-dir " + directory + DATA_OPTIONS;
    for (int part = 0; part < 3; part++) {
      runCommand(expect + " --parts 3 --part " + part);
    }
    runCommand(common + "create");
    runConcurrently(load + 0, load + 1);
    runCommand(common + "prepare");
    runConcurrently(sell + 0, sell + 1, common + "report --parts 2 --warm-up-seconds 1");
    Path jsonFile = directory.resolve("result.json");
    runCommand(common + "verify --parts 2 --json " + jsonFile);

    JsonObject figures = Json.readFile(jsonFile, JsonObject.class);
    assertThat(figures.get("verified").getAsBoolean()).isTrue();
    assertThat(figures.getAsJsonObject("purchase_results").get("committed").getAsLong())
        .isPositive()
        .isEqualTo(server.queryLong("SELECT count(*) FROM purchases WHERE purchase_id > 50000"));
    // Without the second ledger, its purchases are rows that nobody sold.
    assertThat(LepantoCommand.createCommandLine().execute((common + "verify").split(" "))).isOne();

    Files.delete(directory.resolve("history-1-of-3.summary"));
    StringWriter errors = new StringWriter();
    int exitCode =
        LepantoCommand.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute((common + "verify --parts 2").split(" "));
    assertThat(exitCode).isOne();
    assertThat(errors.toString()).contains("lacks history-1-of-3.summary");
  }

  /** Stubs replace the extension, so this covers the dialect's SQL but not Citus itself. */
  @Test
  void runsCitusStatementsOnPlainPostgresql() throws Exception {
    server.executeSql(
        """
        CREATE FUNCTION create_reference_table(regclass) RETURNS boolean RETURN true;
        CREATE FUNCTION create_distributed_table(regclass, text) RETURNS boolean RETURN true""");
    runCommand(
        benchmark.replace("--dialect postgresql", "--dialect citus")
            + " --rate 300 --terminals 4 --warm-up-seconds 0");
  }

  @Test
  void exportsTheRowsThatItLoads() throws Exception {
    runCommand(benchmark + " --phases create,load");
    runCommand("bench export-csv --output-dir " + directory + DATA_OPTIONS);
    for (GeneratedTable table : GeneratedTable.values()) {
      String name = table.getTableName();
      server.executeSql("DROP TABLE IF EXISTS exported; CREATE TABLE exported (LIKE " + name + ")");
      try (Connection connection = server.openConnection();
          Reader csv = Files.newBufferedReader(directory.resolve(name + ".csv"))) {
        long rowCount =
            connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY exported FROM STDIN (FORMAT csv, HEADER match)", csv);
        assertThat(rowCount)
            .isPositive()
            .isEqualTo(server.queryLong("SELECT count(*) FROM " + name));
      }
      String difference = "SELECT count(*) FROM (TABLE %s EXCEPT TABLE exported) AS missing";
      assertThat(server.queryLong(difference.formatted(name))).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--rate 5 | exactly one of --nodes, --dir and --url",
        "--nodes 1 | node count must be between 2",
        "--nodes 3 --tickets 5 | tickets must be between",
        "--nodes 3 --rate -1 | rate must be between",
        "--nodes 3 --memory lots | 'lots' is not a size",
        "--nodes 3 --dialect citus | --dialect applies only to --url",
        "--nodes 3 --phases report | --run-dir is required",
        "--phases expect | the phase expect needs --run-dir and no other phase",
        "--dialect duckdb --fault kill | --fault needs a local cluster",
        "--url other | does not have the form"
      },
      quoteCharacter = '"')
  void rejectsBadOptionsWithUsageError(String options, String expectedMessage) {
    StringWriter errors = new StringWriter();
    int exitCode =
        LepantoCommand.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(("bench draw-night " + options).split(" "));
    assertThat(exitCode).isEqualTo(2);
    assertThat(errors.toString()).contains(expectedMessage);
  }

  private static void runCommand(String command) {
    assertThat(LepantoCommand.createCommandLine().execute(command.split(" "))).as(command).isZero();
  }

  private static void runConcurrently(String... commands) throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<? extends Future<?>> runs =
          Stream.of(commands).map(command -> executor.submit(() -> runCommand(command))).toList();
      for (Future<?> run : runs) {
        run.get();
      }
    }
  }
}
