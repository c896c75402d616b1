package io.lepanto.integration.query;

import io.lepanto.workload.sql.QueryRows;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Runs the statements of a {@link ScenarioGenerator} on PostgreSQL, and on each of Lepanto's
 * execution paths. As a program it takes the same arguments as {@link DifferentialRunner}.
 */
public final class ScenarioRunner {
  private enum ExecutionPath {
    KEYED("true"),
    /** A statement that reads a setting is never keyed. */
    DATAFLOW("current_setting('DateStyle') <> ''");

    private final String condition;

    ExecutionPath(String condition) {
      this.condition = condition;
    }
  }

  private static final String ERROR_PREFIX = "error ";

  private final Connection lepanto;
  private final Connection postgres;
  private int statementCount;
  private int failedStatementCount;
  private int keyedStatementCount;

  ScenarioRunner(Connection lepanto, Connection postgres) {
    this.lepanto = lepanto;
    this.postgres = postgres;
  }

  public static void main(String[] arguments) throws SQLException {
    SeedRange range = SeedRange.parseArguments("ScenarioRunner", arguments);
    try (Connection lepanto = DriverManager.getConnection(arguments[0]);
        Connection postgres = DriverManager.getConnection(arguments[1])) {
      ScenarioRunner runner = new ScenarioRunner(lepanto, postgres);
      int mismatchCount = range.printMismatches(runner::findMismatches);
      System.out.printf(
          "statements=%d, failed=%d, keyed=%d, mismatches=%d%n",
          runner.statementCount,
          runner.failedStatementCount,
          runner.keyedStatementCount,
          mismatchCount);
      System.exit(mismatchCount == 0 ? 0 : 1);
    }
  }

  /** Returns the fraction of the statements that ran as procedures on the keyed path. */
  double getKeyedFraction() {
    return (double) keyedStatementCount / statementCount;
  }

  /** Returns the fraction of the statements that failed on PostgreSQL. */
  double getFailedFraction() {
    return (double) failedStatementCount / statementCount;
  }

  /** Returns a report of the first statement of {@code seed} whose outcome differs, if any. */
  List<String> findMismatches(long seed) throws SQLException {
    ScenarioGenerator scenario = new ScenarioGenerator(seed);
    RandomTables.createTables(postgres, scenario.getTables(), seed, false);
    List<String> expected = new ArrayList<>();
    for (String sql : listStatements(scenario, ExecutionPath.KEYED)) {
      expected.add(runStatement(postgres, sql));
      statementCount++;
      failedStatementCount += expected.getLast().startsWith(ERROR_PREFIX) ? 1 : 0;
    }
    runStatement(lepanto, "SET table_scan_procedures = aggressive");
    for (ExecutionPath path : ExecutionPath.values()) {
      RandomTables.createTables(lepanto, scenario.getTables(), seed, true);
      List<String> statements = listStatements(scenario, path);
      for (int index = 0; index < statements.size(); index++) {
        String sql = statements.get(index);
        String actual = runStatement(lepanto, sql);
        boolean hasPlan =
            scenario.getStatements().get(index).contains(ScenarioGenerator.PATH_MARKER)
                && !actual.startsWith(ERROR_PREFIX);
        if (hasPlan && runStatement(lepanto, "EXPLAIN " + sql).contains("Runs as a procedure")) {
          keyedStatementCount++;
          actual += path == ExecutionPath.KEYED ? "" : " from a procedure";
        }
        if (!actual.equals(expected.get(index))) {
          runStatement(lepanto, "ROLLBACK");
          return List.of(
              "seed=%d, path=%s, statementIndex=%d: expected %s, got %s%n%s"
                  .formatted(seed, path, index, expected.get(index), actual, sql));
        }
      }
    }
    return List.of();
  }

  private static List<String> listStatements(ScenarioGenerator scenario, ExecutionPath path) {
    return scenario.getStatements().stream()
        .map(sql -> sql.replace(ScenarioGenerator.PATH_MARKER, path.condition))
        .toList();
  }

  /** Returns the sorted rows, the row count or the SQLSTATE of {@code sql}. */
  static String runStatement(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return "count " + statement.getUpdateCount();
      }
      return QueryRows.readRows(statement.getResultSet(), UnaryOperator.identity()).stream()
          .sorted()
          .toList()
          .toString();
    } catch (SQLException error) {
      // Which of several violated constraints is reported depends on the order of the rows.
      return ERROR_PREFIX + error.getSQLState().replaceFirst("^23...", "23000");
    }
  }
}
