package io.lepanto.integration.query;

import io.lepanto.integration.query.QueryGenerator.Query;
import io.lepanto.workload.sql.QueryRows;
import java.math.RoundingMode;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Runs random queries on PostgreSQL and, under every {@link Strategy}, on Lepanto. As a program it
 * takes the JDBC URLs of Lepanto and PostgreSQL, the first seed and the number of queries, and
 * replaces the tables of {@link RandomTables} on both servers.
 */
public final class DifferentialRunner {
  private static final int MAX_REPORTED_ROW_COUNT = 4;

  /** Equal numerics can differ in scale, which changes the last digits of a quotient. */
  private static final int COMPARED_SCALE = 8;

  private final Connection lepanto;
  private final Connection postgres;
  private final Map<Outcome, Integer> outcomeCounts = new EnumMap<>(Outcome.class);

  enum Outcome {
    EQUAL_ROWS,
    EQUAL_WITHOUT_ROWS,
    /** PostgreSQL refused the query or exceeded its timeout. */
    NO_REFERENCE,
    MISMATCH
  }

  /** Loads both databases with the rows of {@code dataSeed}. */
  DifferentialRunner(Connection lepanto, Connection postgres, long dataSeed) throws SQLException {
    this.lepanto = lepanto;
    this.postgres = postgres;
    RandomTables.createTables(lepanto, dataSeed, true);
    RandomTables.createTables(postgres, dataSeed, false);
    try (Statement reference = postgres.createStatement();
        Statement tested = lepanto.createStatement()) {
      reference.execute("SET statement_timeout = '2s'");
      tested.execute("SET statement_timeout = '60s'");
    }
  }

  public static void main(String[] arguments) throws SQLException {
    SeedRange range = SeedRange.parseArguments("DifferentialRunner", arguments);
    try (Connection lepanto = DriverManager.getConnection(arguments[0]);
        Connection postgres = DriverManager.getConnection(arguments[1])) {
      DifferentialRunner runner = new DifferentialRunner(lepanto, postgres, range.firstSeed());
      int mismatchCount = range.printMismatches(runner::findMismatches);
      System.out.println(runner.outcomeCounts);
      System.exit(mismatchCount == 0 ? 0 : 1);
    }
  }

  int countOutcomes(Outcome outcome) {
    return outcomeCounts.getOrDefault(outcome, 0);
  }

  /**
   * Returns a report of the first strategy under which the query of {@code seed} differs, if any.
   */
  List<String> findMismatches(long seed) throws SQLException {
    Query query = QueryGenerator.generateQuery(seed);
    List<String> expected;
    try {
      expected = fetchRows(postgres, query);
    } catch (SQLException _) {
      outcomeCounts.merge(Outcome.NO_REFERENCE, 1, Integer::sum);
      return List.of();
    }
    for (Strategy strategy : Strategy.values()) {
      strategy.applySettings(lepanto);
      String difference = describeDifference(query, expected);
      if (!difference.isEmpty()) {
        outcomeCounts.merge(Outcome.MISMATCH, 1, Integer::sum);
        return List.of(
            "seed=%d, strategy=%s: %s%n%s".formatted(seed, strategy, difference, query.sql()));
      }
    }
    outcomeCounts.merge(
        expected.isEmpty() ? Outcome.EQUAL_WITHOUT_ROWS : Outcome.EQUAL_ROWS, 1, Integer::sum);
    return List.of();
  }

  private String describeDifference(Query query, List<String> expected) {
    List<String> actual;
    try {
      actual = fetchRows(lepanto, query);
    } catch (SQLException error) {
      return error.getSQLState() + " " + error.getMessage().replace('\n', ' ');
    }
    if (actual.equals(expected)) {
      return "";
    }
    int index = 0;
    while (index < Math.min(actual.size(), expected.size())
        && actual.get(index).equals(expected.get(index))) {
      index++;
    }
    return "expected %d rows, got %d; from row %d expected %s, got %s"
        .formatted(
            expected.size(),
            actual.size(),
            index,
            listRows(expected, index),
            listRows(actual, index));
  }

  private static List<String> listRows(List<String> rows, int start) {
    return rows.subList(start, Math.min(rows.size(), start + MAX_REPORTED_ROW_COUNT));
  }

  private static List<String> fetchRows(Connection connection, Query query) throws SQLException {
    List<String> rows =
        new ArrayList<>(
            QueryRows.fetchRows(
                connection,
                query.sql(),
                number -> number.setScale(COMPARED_SCALE, RoundingMode.HALF_UP)));
    if (!query.isOrdered()) {
      Collections.sort(rows);
    }
    return rows;
  }
}
