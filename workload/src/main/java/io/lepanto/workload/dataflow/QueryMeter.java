package io.lepanto.workload.dataflow;

import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.QueryRows;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs queries on one Lepanto connection under given session settings, and measures them. */
public final class QueryMeter {
  private static final double NANOS_PER_MILLISECOND = 1e6;

  /** A query and the assignments, such as {@code runtime_filters = off}, under which it runs. */
  record Variant(String sql, List<String> settings) {
    Variant(String sql, String... settings) {
      this(sql, List.of(settings));
    }
  }

  /** The runs of one variant. */
  record Timing(double medianMillis, double worstMillis, List<String> rows) {}

  private final Connection connection;
  private final int warmUpCount;
  private final int repeatCount;
  private final List<String> commonSettings;

  /** Creates a meter that applies {@code commonSettings} before those of each variant. */
  public QueryMeter(
      Connection connection, int warmUpCount, int repeatCount, List<String> commonSettings) {
    this.connection = connection;
    this.warmUpCount = warmUpCount;
    this.repeatCount = repeatCount;
    this.commonSettings = commonSettings;
  }

  int getRepeatCount() {
    return repeatCount;
  }

  int getWarmUpCount() {
    return warmUpCount;
  }

  void executeStatements(String... statements) throws SQLException {
    Database.executeStatements(connection, List.of(statements));
  }

  long queryLong(String sql) throws SQLException {
    return Long.parseLong(readColumn(sql).getFirst());
  }

  /** Returns the number of nodes, whichever of them the connection's URL lists. */
  int countNodes() throws SQLException {
    return (int) queryLong("SELECT max(lepanto_fragment(i)) + 1 FROM generate_series(1, 50000) i");
  }

  /** Runs the variants in turn, so that a drift of the machine affects all alike. */
  List<Timing> timeVariants(List<Variant> variants) throws SQLException {
    double[][] millis = new double[variants.size()][repeatCount];
    List<List<String>> answers = new ArrayList<>();
    for (int round = -warmUpCount; round < repeatCount; round++) {
      answers.clear();
      for (int index = 0; index < variants.size(); index++) {
        applySettings(variants.get(index));
        long startNanos = System.nanoTime();
        answers.add(QueryRows.fetchRows(connection, variants.get(index).sql(), number -> number));
        millis[index][Math.max(0, round)] =
            (System.nanoTime() - startNanos) / NANOS_PER_MILLISECOND;
      }
    }
    List<Timing> timings = new ArrayList<>();
    for (int index = 0; index < variants.size(); index++) {
      Arrays.sort(millis[index]);
      timings.add(
          new Timing(
              millis[index][repeatCount / 2], millis[index][repeatCount - 1], answers.get(index)));
    }
    return timings;
  }

  AnalyzedPlan analyzeVariant(Variant variant) throws SQLException {
    applySettings(variant);
    return new AnalyzedPlan(String.join("\n", readColumn("EXPLAIN ANALYZE " + variant.sql())));
  }

  /** Throws {@link IllegalStateException} unless all {@code timings} have the same rows. */
  static void checkEqualAnswers(String name, List<Timing> timings) {
    if (timings.stream().map(Timing::rows).distinct().count() > 1) {
      throw new IllegalStateException(
          "the answer depends on the settings: query=%s, answers=%s"
              .formatted(name, timings.stream().map(Timing::rows).toList()));
    }
  }

  private void applySettings(Variant variant) throws SQLException {
    executeStatements(
        Stream.concat(commonSettings.stream(), variant.settings().stream())
            .map(setting -> "; SET " + setting.replaceFirst(" *= *(.*)", " = '$1'"))
            .collect(Collectors.joining("", "RESET ALL", "")));
  }

  private List<String> readColumn(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
