package io.lepanto.workload.script;

import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.QueryRows;
import io.lepanto.workload.sql.ServerDatabase;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Loads a schema, settles a draw and reports on it during sales, and then checks all answers. */
public final class ScriptedNight {
  private static final Pattern TABLE_DEFINITION = Pattern.compile("CREATE TABLE (\\w+)");
  private static final Pattern DISTRIBUTION = Pattern.compile(" DISTRIBUTED .*");
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final long LATENCY_LIMIT_MILLIS = 200;
  private static final int MAX_SETTLEMENT_ATTEMPTS = 20;

  /**
   * The sales and the length of each phase.
   *
   * @param rate transactions a second
   * @param warmUp the unmeasured sales, whose rate rises during the first three quarters
   * @param phase the time of sales alone, and the time for which the report is repeated
   */
  public record Options(int rate, int connectionCount, Duration warmUp, Duration phase) {}

  private record Phase(String name, long startNanos, long endNanos) {}

  private final ServerDatabase database;
  private final NightFiles files;
  private final PrintStream output;
  private final List<Phase> phases = new ArrayList<>();
  private final Map<String, Set<List<String>>> answersByQuery = new LinkedHashMap<>();

  public ScriptedNight(ServerDatabase database, NightFiles files, PrintStream output) {
    this.database = database;
    this.files = files;
    this.output = output;
  }

  /** Prints the figures of one night. Returns false if an answer is wrong. */
  public boolean runNight(Options options) throws IOException, SQLException, InterruptedException {
    try (Connection connection = openConnection(0)) {
      loadSchema(connection);
      List<TransactionScript> scripts =
          TransactionScript.loadScripts(files.readStatements("sales.sql"), connection);
      List<TransactionRecord> records;
      Duration ramp = options.warmUp.multipliedBy(3).dividedBy(4);
      try (ScriptedSales sales = new ScriptedSales(scripts, options.rate, ramp)) {
        for (int index = 0; index < options.connectionCount; index++) {
          sales.startClient(openConnection(index));
        }
        Thread.sleep(options.warmUp);
        runPhases(connection, options.phase);
        records = sales.finishSales();
      }
      phases.forEach(phase -> printLatencies(phase, records));
      Map<String, List<TransactionRecord>> recordsByScript =
          records.stream().collect(Collectors.groupingBy(TransactionRecord::scriptName));
      recordsByScript.forEach(this::printScriptFigures);
      List<String> errors = findErrors(connection, recordsByScript);
      errors.forEach(output::println);
      output.println(errors.isEmpty() ? "All answers are exact" : "ANSWERS DIFFER");
      return errors.isEmpty();
    }
  }

  private Connection openConnection(int index) throws SQLException {
    return database
        .getEndpoints()
        .openConnection(index % database.getNodeCount(), CONNECT_TIMEOUT, Duration.ZERO);
  }

  private List<String> readTableNames() throws IOException {
    return files.readStatements("schema.sql").stream()
        .map(TABLE_DEFINITION::matcher)
        .filter(Matcher::lookingAt)
        .map(definition -> definition.group(1))
        .toList();
  }

  private void loadSchema(Connection connection) throws IOException, SQLException {
    List<String> statements = new ArrayList<>(files.readStatements("schema.sql"));
    statements.addFirst("DROP TABLE IF EXISTS " + String.join(", ", readTableNames()) + " CASCADE");
    if (database.getDialect() != Dialect.LEPANTO) {
      statements.replaceAll(statement -> DISTRIBUTION.matcher(statement).replaceFirst(""));
      statements.addAll(List.of("VACUUM ANALYZE", "CHECKPOINT"));
    }
    long startNanos = System.nanoTime();
    Database.executeStatements(connection, statements);
    output.printf("Load: %.1f s%n", getSecondsSince(startNanos));
  }

  private void runPhases(Connection connection, Duration length)
      throws IOException, SQLException, InterruptedException {
    long salesNanos = System.nanoTime();
    Thread.sleep(length);
    long settlementNanos = System.nanoTime();
    List<String> times = new ArrayList<>();
    for (String statement : files.readStatements("settlement.sql")) {
      times.add(runSettlementStatement(connection, statement));
    }
    output.println("Settlement, s: " + String.join(", ", times));
    long reportNanos = System.nanoTime();
    output.println("Report, s: " + runReport(connection));
    output.printf("Result time: %.2f s%n", getSecondsSince(settlementNanos));
    while (System.nanoTime() - reportNanos < length.toNanos()) {
      runReport(connection);
    }
    phases.add(new Phase("Sales alone", salesNanos, settlementNanos));
    phases.add(new Phase("Settlement", settlementNanos, reportNanos));
    phases.add(new Phase("Reports", reportNanos, System.nanoTime()));
  }

  /** Returns the statement's time and retries. The checks find a statement that never committed. */
  private static String runSettlementStatement(Connection connection, String statement)
      throws SQLException {
    long startNanos = System.nanoTime();
    for (int retryCount = 0; retryCount < MAX_SETTLEMENT_ATTEMPTS; retryCount++) {
      try {
        Database.executeStatements(connection, List.of(statement));
        return "%.2f".formatted(getSecondsSince(startNanos))
            + (retryCount == 0 ? "" : " (%d retries)".formatted(retryCount));
      } catch (SQLException error) {
        if (!ScriptedSales.isConflict(error)) {
          throw error;
        }
      }
    }
    return "%.2f (NEVER COMMITTED)".formatted(getSecondsSince(startNanos));
  }

  /** Records the answers, and returns the time of each query. */
  private String runReport(Connection connection) throws IOException, SQLException {
    List<String> times = new ArrayList<>();
    Database.executeStatements(
        connection, List.of(database.getDialect().getBeginReportStatement()));
    for (String query : files.readStatements("report.sql")) {
      long startNanos = System.nanoTime();
      answersByQuery.computeIfAbsent(query, _ -> new HashSet<>()).add(fetchRows(connection, query));
      times.add("%.2f".formatted(getSecondsSince(startNanos)));
    }
    Database.executeStatements(connection, List.of("COMMIT"));
    return String.join(", ", times);
  }

  private void printScriptFigures(String name, List<TransactionRecord> records) {
    Phase night = new Phase(name, phases.getFirst().startNanos, phases.getLast().endNanos);
    printLatencies(night, records);
    List<List<Long>> stepNanos =
        records.stream()
            .filter(record -> record.isCommitted() && record.startNanos() >= night.startNanos)
            .map(TransactionRecord::stepNanos)
            .toList();
    if (!stepNanos.isEmpty() && stepNanos.getFirst().size() > 1) {
      output.println(
          IntStream.range(0, stepNanos.getFirst().size())
              .mapToDouble(
                  step ->
                      stepNanos.stream()
                          .mapToLong(nanos -> nanos.get(step))
                          .average()
                          .orElseThrow())
              .mapToObj(nanos -> "%.1f".formatted(nanos / 1e6))
              .collect(Collectors.joining(", ", "  Mean of each step, ms: ", "")));
    }
  }

  /** Latency counts for the phase in which a transaction was due, and the rate where it ended. */
  private void printLatencies(Phase phase, List<TransactionRecord> records) {
    List<Double> millis = new ArrayList<>();
    int endedCount = 0;
    int retryCount = 0;
    for (TransactionRecord record : records) {
      if (record.startNanos() >= phase.startNanos && record.startNanos() < phase.endNanos) {
        millis.add((record.endNanos() - record.startNanos()) / 1e6);
        retryCount += record.retryCount();
      }
      if (record.endNanos() >= phase.startNanos && record.endNanos() < phase.endNanos) {
        endedCount++;
      }
    }
    if (millis.isEmpty()) {
      return;
    }
    millis.sort(null);
    output.printf(
        "%-12s %5.0f/s, p50 %5.1f, p99 %6.1f, max %6.1f ms, %d of %d over %d ms, %d retries%n",
        phase.name,
        endedCount * 1e9 / (phase.endNanos - phase.startNanos),
        millis.get(millis.size() / 2),
        millis.get((int) (millis.size() * 0.99)),
        millis.getLast(),
        millis.stream().filter(latency -> latency > LATENCY_LIMIT_MILLIS).count(),
        millis.size(),
        LATENCY_LIMIT_MILLIS,
        retryCount);
  }

  private List<String> findErrors(
      Connection connection, Map<String, List<TransactionRecord>> recordsByScript)
      throws IOException, SQLException {
    List<String> errors = new ArrayList<>();
    try (NightOracle oracle = new NightOracle()) {
      for (String tableName : readTableNames()) {
        oracle.copyTable(connection, tableName);
      }
      for (Map.Entry<String, List<TransactionRecord>> entry : recordsByScript.entrySet()) {
        oracle.addRecords(entry.getKey(), entry.getValue());
      }
      for (Map.Entry<String, Set<List<String>>> entry : answersByQuery.entrySet()) {
        List<String> expected = fetchRows(oracle.getConnection(), entry.getKey());
        if (!entry.getValue().equals(Set.of(expected))) {
          errors.add(
              "Wrong answer: query=%s, expected=%.500s, actual=%.500s"
                  .formatted(entry.getKey(), expected, entry.getValue()));
        }
      }
      for (String check : files.readStatements("checks.sql")) {
        List<String> violations = fetchRows(oracle.getConnection(), check);
        if (!violations.isEmpty()) {
          errors.add(
              "Failed check: query=%s, rowCount=%d, rows=%.300s"
                  .formatted(check, violations.size(), violations));
        }
      }
    }
    return errors;
  }

  private static List<String> fetchRows(Connection connection, String query) throws SQLException {
    return QueryRows.fetchRows(connection, query, UnaryOperator.identity());
  }

  private static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
