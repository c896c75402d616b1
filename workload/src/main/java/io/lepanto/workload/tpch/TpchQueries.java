package io.lepanto.workload.tpch;

import io.lepanto.workload.sql.QueryRows;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.duckdb.DuckDBConnection;

/** The 22 TPC-H queries with their validation parameters, read from the generator's jar. */
public final class TpchQueries {
  public static final int QUERY_COUNT = 22;

  /** DuckDB divides in floating point, so its last digits differ. */
  private static final MathContext COMPARED_DIGITS = new MathContext(13);

  /** The parameter of query 11, which the specification divides by the scale factor. */
  private static final String STOCK_FRACTION = "0.0001";

  private TpchQueries() {}

  /** Returns the text of query {@code queryNumber}, counted from 1. */
  public static String getQuery(int queryNumber, double scaleFactor) {
    BigDecimal fraction =
        new BigDecimal(STOCK_FRACTION)
            .divide(BigDecimal.valueOf(Math.max(1, scaleFactor)), new MathContext(4));
    return readStatements(queryNumber).getLast().replace(STOCK_FRACTION, fraction.toPlainString());
  }

  /** Runs a query and returns its rows as text that can be compared between systems. */
  public static List<String> fetchRows(Connection connection, String query) throws SQLException {
    // DuckDB's operator matches the whole text, and this function any part of it.
    String text =
        connection instanceof DuckDBConnection
            ? query.replaceAll("(\\w+) ~ ('[^']*')", "regexp_matches($1, $2)")
            : query;
    return QueryRows.fetchRows(connection, text, number -> number.round(COMPARED_DIGITS));
  }

  /** Returns the statements that precede the queries in their files. */
  static List<String> listViewDefinitions() {
    List<String> definitions = new ArrayList<>();
    for (int queryNumber = 1; queryNumber <= QUERY_COUNT; queryNumber++) {
      List<String> statements = readStatements(queryNumber);
      definitions.addAll(statements.subList(0, statements.size() - 1));
    }
    return definitions;
  }

  private static List<String> readStatements(int queryNumber) {
    try (InputStream input =
        TpchTable.class.getResourceAsStream("queries/q" + queryNumber + ".sql")) {
      if (input == null) {
        throw new IllegalArgumentException(
            "queryNumber=%d is not between 1 and %d".formatted(queryNumber, QUERY_COUNT));
      }
      String text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
      return List.of(text.replaceAll("--.*", "").strip().split(";"));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
