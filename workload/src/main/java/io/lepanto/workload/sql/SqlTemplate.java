package io.lepanto.workload.sql;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * A statement whose {@code :name} parameters have been replaced by JDBC placeholders.
 *
 * @param parameterNames the name of each placeholder, in order
 */
public record SqlTemplate(String text, List<String> parameterNames) {
  public static final Object NULL_BIGINT = new TypedNull(Types.BIGINT);
  public static final Object NULL_BYTES = new TypedNull(Types.BINARY);

  private static final Pattern PARAMETER = Pattern.compile("(?<!:):([a-z_]+)");

  /** A NULL with a type, so that the statement need not be prepared again for another type. */
  private record TypedNull(int jdbcType) {}

  /** Supplies the values of named parameters. */
  @FunctionalInterface
  public interface Parameters {
    Object getValue(String name);
  }

  /** Converts all rows of a query. */
  @FunctionalInterface
  public interface ResultReader<T> {
    T readResult(ResultSet rows) throws SQLException;
  }

  public static SqlTemplate parseStatement(String sql) {
    return new SqlTemplate(
        PARAMETER.matcher(sql).replaceAll("?"),
        PARAMETER.matcher(sql).results().map(match -> match.group(1)).toList());
  }

  /** Binds the placeholders from {@code firstIndex} on, and returns the index after them. */
  public int bindParameters(PreparedStatement statement, int firstIndex, Parameters parameters)
      throws SQLException {
    int index = firstIndex;
    for (String name : parameterNames) {
      Object value = parameters.getValue(name);
      if (value instanceof TypedNull(int jdbcType)) {
        statement.setNull(index++, jdbcType);
      } else {
        statement.setObject(index++, value);
      }
    }
    return index;
  }

  public QueryResult executeQuery(Connection connection, Map<String, ?> values)
      throws SQLException {
    return executeQuery(connection, values, QueryResult::readResult);
  }

  public <T> T executeQuery(Connection connection, Map<String, ?> values, ResultReader<T> reader)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      bindValues(statement, values);
      try (ResultSet rows = statement.executeQuery()) {
        return reader.readResult(rows);
      }
    }
  }

  public boolean hasRows(Connection connection, Map<String, ?> values) throws SQLException {
    return !executeQuery(connection, values).rows().isEmpty();
  }

  /** Returns the number of rows changed. */
  public int executeUpdate(Connection connection, Map<String, ?> values) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      bindValues(statement, values);
      return statement.executeUpdate();
    }
  }

  public void bindValues(PreparedStatement statement, Map<String, ?> values) throws SQLException {
    bindParameters(
        statement,
        1,
        name -> Objects.requireNonNull(values.get(name), () -> "variable has no value: " + name));
  }
}
