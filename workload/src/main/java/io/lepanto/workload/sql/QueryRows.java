package io.lepanto.workload.sql;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Reads query results as text that can be compared between engines. */
public final class QueryRows {
  private QueryRows() {}

  /** Returns one string for each row, with numbers normalized by {@code rounding}. */
  public static List<String> fetchRows(
      Connection connection, String sql, UnaryOperator<BigDecimal> rounding) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return readRows(result, rounding);
    }
  }

  /** Like {@link #fetchRows}, for the result of a statement that has run. */
  public static List<String> readRows(ResultSet result, UnaryOperator<BigDecimal> rounding)
      throws SQLException {
    int columnCount = result.getMetaData().getColumnCount();
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      List<String> values = new ArrayList<>();
      for (int column = 1; column <= columnCount; column++) {
        String text = result.getString(column);
        values.add(
            result.getObject(column) instanceof Number
                ? rounding.apply(new BigDecimal(text)).stripTrailingZeros().toPlainString()
                : text);
      }
      rows.add(values.toString());
    }
    return rows;
  }
}
