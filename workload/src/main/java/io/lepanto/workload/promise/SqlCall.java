package io.lepanto.workload.promise;

import io.lepanto.workload.sql.QueryResult;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A statement with its parameters. A statement without rows yields one row: its update count. */
record SqlCall(String text, List<Object> parameters) {
  /** One row of a result, with the values of {@link QueryResult}. */
  record Row(List<Object> values) {
    long getLong(int column) {
      return values.get(column) instanceof Long value ? value : Long.parseLong(getText(column));
    }

    String getText(int column) {
      return values.get(column).toString();
    }
  }

  SqlCall(String text, Object... parameters) {
    this(text, List.of(parameters));
  }

  /** Sends the calls with one Sync, so that in autocommit mode they form one transaction. */
  static List<List<Row>> executePipeline(Connection connection, List<SqlCall> calls)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(joinTexts(calls))) {
      bindParameters(statement, calls);
      List<List<Row>> results = new ArrayList<>();
      for (boolean hasRows = statement.execute();
          results.size() < calls.size();
          hasRows = statement.getMoreResults()) {
        results.add(
            hasRows
                ? QueryResult.readResult(statement.getResultSet()).rows().stream()
                    .map(Row::new)
                    .toList()
                : List.of(new Row(List.of((long) statement.getUpdateCount()))));
      }
      return results;
    }
  }

  static String joinTexts(List<SqlCall> calls) {
    return calls.stream().map(SqlCall::text).collect(Collectors.joining(";"));
  }

  static void bindParameters(PreparedStatement statement, List<SqlCall> calls) throws SQLException {
    int parameterIndex = 1;
    for (SqlCall call : calls) {
      for (Object parameter : call.parameters) {
        statement.setObject(parameterIndex++, parameter);
      }
    }
  }

  List<Row> fetchRows(Connection connection) throws SQLException {
    return executePipeline(connection, List.of(this)).getFirst();
  }

  /** Returns the first value of each row. */
  List<Long> fetchLongs(Connection connection) throws SQLException {
    return fetchRows(connection).stream().map(row -> row.getLong(0)).toList();
  }

  /** Returns the first value of the first row. */
  long fetchLong(Connection connection) throws SQLException {
    return fetchRows(connection).getFirst().getLong(0);
  }
}
