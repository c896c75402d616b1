package io.lepanto.integration.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * Runs the project's SQL scripts through pgjdbc. A record is one of:
 *
 * <ul>
 *   <li>{@code statement ok}, or {@code statement count N} for the number of rows written;
 *   <li>{@code statement error SQLSTATE}, followed by the constraint's name if there is one;
 *   <li>{@code query}, with one line for each row in order, and values separated by "|";
 *   <li>{@code query rowsort}, whose lines are compared after sorting;
 *   <li>{@code describe}, with one line for the name and type of each result column.
 * </ul>
 */
final class ScriptRunner {
  /** Where a script's tables live, unless they have a DISTRIBUTED clause of their own. */
  enum Placement {
    /** Over all fragments, by hash. */
    DECLUSTERED,
    /** Whole in each fragment, so that a query reads only one. */
    REPLICATED
  }

  private static final int STATEMENT_TIMEOUT_SECONDS = 60;

  private final Connection connection;
  private final Placement placement;

  ScriptRunner(Connection connection, Placement placement) throws SQLException {
    this.connection = connection;
    this.placement = placement;
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TIME ZONE 'UTC'"); // The driver starts in the zone of the JVM.
    }
  }

  /** Returns the scripts of this module, given that it is the working directory. */
  static List<Path> listScripts() throws IOException {
    try (Stream<Path> scripts = Files.list(Path.of("src/test/resources/sql"))) {
      return scripts.sorted().toList();
    }
  }

  /** The record as it would have to be written to pass, and the message of its error, if any. */
  record Outcome(ScriptRecord actual, String errorMessage) {}

  /** Returns a description of each record that does not have its expected outcome. */
  List<String> findMismatches(Path script, String engineName) throws IOException {
    List<String> mismatches = new ArrayList<>();
    for (ScriptRecord expected : ScriptRecord.parseScript(Files.readAllLines(script))) {
      if (expected.appliesTo(engineName)) {
        Outcome outcome = runRecord(expected);
        ScriptRecord actual = outcome.actual();
        if (!actual.equals(expected)) {
          mismatches.add(
              "%s:%d: %s%n  expected: %s %s%n  actual:   %s %s %s%n"
                  .formatted(
                      script.getFileName(),
                      expected.lineNumber(),
                      expected.sql(),
                      String.join(" ", expected.header()),
                      expected.expectedLines(),
                      String.join(" ", actual.header()),
                      actual.expectedLines(),
                      outcome.errorMessage()));
        }
      }
    }
    return mismatches;
  }

  Outcome runRecord(ScriptRecord record) {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(STATEMENT_TIMEOUT_SECONDS);
      statement.setEscapeProcessing(false);
      boolean hasRows = statement.execute(applyPlacement(record.sql()));
      return new Outcome(
          hasRows ? readResult(record, statement) : describeCompletion(record, statement), "");
    } catch (SQLException e) {
      List<String> header =
          new ArrayList<>(List.of("statement", "error", String.valueOf(e.getSQLState())));
      ServerErrorMessage error =
          e instanceof PSQLException failure ? failure.getServerErrorMessage() : null;
      if (error != null && error.getConstraint() != null) {
        header.add(error.getConstraint());
      }
      return new Outcome(record.withOutcome(header, List.of()), String.valueOf(e.getMessage()));
    }
  }

  private String applyPlacement(String sql) {
    boolean isReplicated =
        placement == Placement.REPLICATED
            && sql.startsWith("CREATE TABLE")
            && !sql.contains("DISTRIBUTED");
    return isReplicated ? sql + " DISTRIBUTED REPLICATED" : sql;
  }

  private static ScriptRecord describeCompletion(ScriptRecord record, Statement statement)
      throws SQLException {
    int rowCount = statement.getUpdateCount();
    return record.withOutcome(
        rowCount == 0
            ? List.of("statement", "ok")
            : List.of("statement", "count", Integer.toString(rowCount)),
        List.of());
  }

  private static ScriptRecord readResult(ScriptRecord record, Statement statement)
      throws SQLException {
    try (ResultSet rows = statement.getResultSet()) {
      List<String> lines =
          record.getKind().equals("describe")
              ? describeColumns(rows.getMetaData())
              : readRows(rows);
      if (record.header().contains("rowsort")) {
        Collections.sort(lines);
      }
      return record.withOutcome(
          record.getKind().equals("statement") ? List.of("query") : record.header(), lines);
    }
  }

  private static List<String> describeColumns(ResultSetMetaData columns) throws SQLException {
    List<String> lines = new ArrayList<>();
    for (int column = 1; column <= columns.getColumnCount(); column++) {
      lines.add(columns.getColumnLabel(column) + " " + columns.getColumnTypeName(column));
    }
    return lines;
  }

  private static List<String> readRows(ResultSet rows) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      List<String> values = new ArrayList<>();
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        values.add(formatValue(rows.getString(column)));
      }
      lines.add(String.join("|", values));
    }
    return lines;
  }

  /** Quotes the strings that would otherwise be invisible in a script or break its layout. */
  private static String formatValue(@Nullable String value) {
    if (value == null) {
      return "NULL";
    }
    String line = value.replace("\n", "\\n");
    return line.isEmpty() || !line.strip().equals(line) ? "'" + line + "'" : line;
  }
}
