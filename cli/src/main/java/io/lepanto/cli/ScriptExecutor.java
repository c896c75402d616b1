package io.lepanto.cli;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Parser;
import org.postgresql.core.TransactionState;

/** Sends statements one by one. Rows go to the output, and counts and notices to the messages. */
record ScriptExecutor(
    Connection connection, Format format, PrintWriter output, PrintWriter messages) {
  /** How rows are printed. NULL is empty in both, and in CSV an empty string is quoted. */
  enum Format {
    TABLE,
    CSV
  }

  /** Matches a statement, with its first word after any comments in group 1. */
  private static final Pattern FIRST_WORD =
      Pattern.compile("(?s)(?:\\s++|--[^\\n]*+|/\\*.*?\\*/)*+(\\w*).*");

  void executeScript(String script) throws IOException, SQLException {
    String text = script.startsWith("\ufeff") ? script.substring(1) : script;
    for (NativeQuery query : Parser.parseJdbcSql(text, true, false, true, false, false)) {
      Matcher word = FIRST_WORD.matcher(query.nativeSql);
      String keyword = word.matches() ? word.group(1).toUpperCase(Locale.ROOT) : "";
      if (keyword.equals("COPY")) {
        copyOut(query.nativeSql);
      } else {
        executeStatement(query.nativeSql, keyword);
      }
      output.flush();
    }
  }

  void warnOfOpenTransaction() throws SQLException {
    if (!connection.isClosed()
        && connection.unwrap(BaseConnection.class).getTransactionState() != TransactionState.IDLE) {
      messages.println("WARNING: the open transaction is rolled back");
    }
  }

  private void copyOut(String sql) throws IOException, SQLException {
    if (!sql.toUpperCase(Locale.ROOT).contains("STDOUT")) {
      throw new SQLException(
          "this command runs only COPY TO STDOUT; load files with lepanto import", "0A000");
    }
    messages.println(
        "COPY " + connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, System.out));
    System.out.flush();
  }

  private void executeStatement(String sql, String keyword) throws IOException, SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      boolean hasRows = statement.execute(sql);
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        messages.println("NOTICE: " + notice.getMessage());
      }
      if (hasRows) {
        printRows(readRows(statement.getResultSet()));
      } else if (List.of("INSERT", "UPDATE", "DELETE", "WITH").contains(keyword)) {
        messages.println(keyword + " " + statement.getLargeUpdateCount());
      } else if (!keyword.isEmpty()) {
        messages.println(keyword);
      }
    }
  }

  /** Returns the column names, followed by the rows. */
  private static List<List<String>> readRows(ResultSet result) throws SQLException {
    ResultSetMetaData columns = result.getMetaData();
    List<List<String>> rows = new ArrayList<>();
    do {
      List<String> row = new ArrayList<>();
      for (int column = 1; column <= columns.getColumnCount(); column++) {
        row.add(rows.isEmpty() ? columns.getColumnLabel(column) : result.getString(column));
      }
      rows.add(row);
    } while (result.next());
    return rows;
  }

  private void printRows(List<List<String>> rows) throws IOException {
    if (format == Format.CSV) {
      CsvWriter writer =
          CsvWriter.builder()
              .lineDelimiter(LineDelimiter.LF)
              .quoteStrategy(QuoteStrategies.EMPTY)
              .build(output);
      rows.forEach(writer::writeRecord);
      writer.flush();
      return;
    }
    rows.forEach(row -> row.replaceAll(value -> Objects.requireNonNullElse(value, "")));
    int[] widths = new int[rows.getFirst().size()];
    Arrays.setAll(
        widths,
        column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow());
    int rowCount = rows.size() - 1;
    rows.add(1, IntStream.of(widths).mapToObj("-"::repeat).toList());
    for (List<String> row : rows) {
      StringJoiner line = new StringJoiner(" | ");
      for (int column = 0; column < widths.length; column++) {
        line.add(row.get(column) + " ".repeat(widths[column] - row.get(column).length()));
      }
      output.println(line.toString().stripTrailing());
    }
    output.println("(" + rowCount + (rowCount == 1 ? " row)" : " rows)"));
  }
}
