package io.lepanto.cli.backup;

import io.lepanto.session.backup.BackupProcedure;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs the SQL of backup and restore. */
final class Statements {
  private Statements() {}

  /** Returns the rows of {@code sql} as text, or none if it has no result. */
  static List<List<String>> runSql(Connection connection, String sql) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (statement.execute(sql)) {
        ResultSet results = statement.getResultSet();
        while (results.next()) {
          List<String> row = new ArrayList<>();
          for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
            row.add(results.getString(column));
          }
          rows.add(row);
        }
      }
    }
    return rows;
  }

  static List<List<String>> callProcedure(
      Connection connection, BackupProcedure procedure, Object... arguments) throws SQLException {
    String list =
        Stream.of(arguments).map(Statements::quoteLiteral).collect(Collectors.joining(", "));
    return runSql(connection, "CALL %s(%s)".formatted(procedure.getSqlName(), list));
  }

  static String quoteLiteral(Object value) {
    return "'" + value.toString().replace("'", "''") + "'";
  }
}
