package io.lepanto.workload.tpch;

import io.lepanto.workload.sql.Database;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Times queries on a loaded system and on a loaded peer, one system at a time, and compares their
 * answers.
 *
 * @param peer null to time {@code tested} alone, without a check of its answers
 * @param warmUpCount the untimed runs of each query
 * @param repeatCount the timed runs of each query, whose median is reported
 */
public record TpchBenchmark(
    Database tested, @Nullable Database peer, int warmUpCount, int repeatCount) {

  /** Prints a line for each query and a summary. Returns false if an answer differs. */
  public boolean runQueries(SequencedMap<String, String> queries, PrintStream output)
      throws SQLException, InterruptedException {
    boolean areAnswersEqual = true;
    double logMillisSum = 0;
    double logPeerMillisSum = 0;
    double maxRatio = 0;
    int nameWidth = queries.keySet().stream().mapToInt(String::length).max().orElseThrow();
    for (Map.Entry<String, String> entry : queries.entrySet()) {
      String query = entry.getValue();
      Measurement actual = measureQuery(tested, query);
      logMillisSum += Math.log(actual.millis());
      output.print(entry.getKey() + " ".repeat(nameWidth - entry.getKey().length()));
      output.printf(" %8.0f ms", actual.millis());
      if (peer != null) {
        Measurement expected = measureQuery(peer, query);
        boolean isEqual = actual.sortedRows().equals(expected.sortedRows());
        double ratio = actual.millis() / expected.millis();
        areAnswersEqual &= isEqual;
        logPeerMillisSum += Math.log(expected.millis());
        maxRatio = Math.max(maxRatio, ratio);
        output.printf(
            "  DuckDB %6.0f ms  ratio %5.2f  %s",
            expected.millis(), ratio, isEqual ? "equal" : "ANSWERS DIFFER");
      }
      output.println();
    }
    double meanMillis = Math.exp(logMillisSum / queries.size());
    output.printf("Geometric mean %.1f ms", meanMillis);
    if (peer != null) {
      double peerMeanMillis = Math.exp(logPeerMillisSum / queries.size());
      output.printf(
          ", DuckDB %.1f ms, ratio %.2f, largest ratio %.2f",
          peerMeanMillis, meanMillis / peerMeanMillis, maxRatio);
    }
    output.println();
    return areAnswersEqual;
  }

  /** Prints what EXPLAIN ANALYZE returns for each query on the tested system. */
  public void explainQueries(SequencedMap<String, String> queries, PrintStream output)
      throws SQLException, InterruptedException {
    try (Database.Session session = tested.openSession(0)) {
      for (Map.Entry<String, String> entry : queries.entrySet()) {
        String query = "EXPLAIN ANALYZE " + entry.getValue();
        output.println(entry.getKey());
        for (String row : session.runTask(connection -> TpchQueries.fetchRows(connection, query))) {
          output.println(row.substring(1, row.length() - 1)); // A row is printed as a list.
        }
      }
    }
  }

  private Measurement measureQuery(Database database, String query)
      throws SQLException, InterruptedException {
    List<String> rows = List.of();
    double[] millis = new double[repeatCount];
    try (Database.Session session = database.openSession(0)) {
      for (int runIndex = -warmUpCount; runIndex < repeatCount; runIndex++) {
        long startNanos = System.nanoTime();
        rows = session.runTask(connection -> TpchQueries.fetchRows(connection, query));
        if (runIndex >= 0) {
          millis[runIndex] = (System.nanoTime() - startNanos) / 1e6;
        }
      }
    }
    Arrays.sort(millis);
    return new Measurement(millis[repeatCount / 2], rows.stream().sorted().toList());
  }

  /** The rows are sorted because several queries leave the order of ties open. */
  private record Measurement(double millis, List<String> sortedRows) {}
}
