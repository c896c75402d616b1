package io.lepanto.workload.sql;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of a query, with values that compare equal whichever driver read them: integers as
 * {@code Long}, timestamps as {@code LocalDateTime}, bytes as {@code ByteBuffer}, {@link #NULL},
 * and everything else as text.
 */
public record QueryResult(List<String> columnNames, List<List<Object>> rows) {
  /** Stands for SQL's NULL. */
  public static final String NULL = "NULL";

  public static QueryResult readResult(ResultSet resultSet) throws SQLException {
    ResultSetMetaData metadata = resultSet.getMetaData();
    List<String> columnNames = new ArrayList<>();
    boolean[] isTimestamp = new boolean[metadata.getColumnCount()];
    for (int column = 0; column < isTimestamp.length; column++) {
      columnNames.add(metadata.getColumnLabel(column + 1));
      isTimestamp[column] = metadata.getColumnType(column + 1) == Types.TIMESTAMP;
    }
    List<List<Object>> rows = new ArrayList<>();
    while (resultSet.next()) {
      List<Object> row = new ArrayList<>(isTimestamp.length);
      for (int column = 0; column < isTimestamp.length; column++) {
        Object value =
            isTimestamp[column]
                ? resultSet.getObject(column + 1, LocalDateTime.class)
                : resultSet.getObject(column + 1);
        row.add(value == null ? NULL : normalizeValue(value));
      }
      rows.add(row);
    }
    return new QueryResult(columnNames, rows);
  }

  public Answer formatAnswer() {
    return new Answer(columnNames, Answer.formatRows(rows));
  }

  private static Object normalizeValue(Object value) {
    return switch (value) {
      case Byte _, Short _, Integer _, Long _ -> ((Number) value).longValue();
      case BigInteger number -> number.toString();
      case BigDecimal number -> number.toPlainString();
      case byte[] bytes -> ByteBuffer.wrap(bytes);
      case LocalDateTime timestamp -> timestamp;
      default -> value.toString();
    };
  }
}
