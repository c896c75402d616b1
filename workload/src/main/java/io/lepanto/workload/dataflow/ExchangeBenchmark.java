package io.lepanto.workload.dataflow;

import io.lepanto.workload.dataflow.GeneratedRows.Column;
import io.lepanto.workload.dataflow.QueryMeter.Variant;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reproduces incast and measures its cure: the goodput of each receiver when all nodes send to one
 * or to all, against that of a single flow, with shared credit and with a window for each sender.
 */
public record ExchangeBenchmark(QueryMeter meter) {
  private static final String TABLE = "bench_exchange";
  private static final String KEY_TABLE = "bench_exchange_keys";

  /** Wide rows let a link, and not the CPU, be the limit. */
  private static final int PAYLOAD_BYTES = 512;

  private static final int DIGEST_LENGTH = 32;
  private static final double BYTES_PER_MEGABYTE = 1e6;

  /** A pattern of traffic, as the key that a join repartitions on and the rows that take part. */
  private record Traffic(String name, String key, String condition, int receiverCount) {}

  public void loadTables(long megabytesPerNode) throws SQLException {
    long rowCount = (long) (megabytesPerNode * BYTES_PER_MEGABYTE) / PAYLOAD_BYTES;
    GeneratedRows.createTable(
        meter,
        TABLE,
        rowCount * meter.countNodes(),
        List.of(
            new Column("fragment", "lepanto_fragment(seed)"),
            new Column(
                "payload",
                "text",
                "repeat(md5(id::text), %d)".formatted(PAYLOAD_BYTES / DIGEST_LENGTH))));
    meter.executeStatements(
        "DROP TABLE IF EXISTS " + KEY_TABLE,
        "CREATE TABLE %s (key bigint PRIMARY KEY, label text)".formatted(KEY_TABLE),
        "INSERT INTO %s VALUES (1, 'one')".formatted(KEY_TABLE));
  }

  /**
   * Prints one line for each pattern and each of {@code credits}, which are values of a setting.
   */
  public void runBenchmark(List<String> credits, PrintStream output) throws SQLException {
    int nodeCount = meter.countNodes();
    long keyOfNodeZero =
        meter.queryLong(
            "SELECT min(i) FROM generate_series(1, 50000) i WHERE lepanto_fragment(i) = 0");
    String constantKey = "id * 0 + " + keyOfNodeZero;
    String oneShare = "id / %1$d %% %1$d = 0".formatted(nodeCount);
    output.printf(
        "%-10s %-11s %9s %9s %9s %12s %12s %12s%n",
        "traffic",
        "credit",
        "MB/s",
        "worst",
        "of 1 flow",
        "retransmits",
        "receive KiB",
        "send KiB");
    double flowRate =
        measureTraffic(
            new Traffic("one flow", constantKey, "fragment = 1", 1), credits.getFirst(), 0, output);
    for (Traffic traffic :
        List.of(
            new Traffic("all to one", constantKey, oneShare, 1),
            new Traffic("all to all", "id", "true", nodeCount))) {
      for (String credit : credits) {
        measureTraffic(traffic, credit, flowRate, output);
      }
      measureTraffic(traffic, null, flowRate, output);
    }
  }

  /**
   * Prints the median run, and returns its goodput for each receiver in MB/s.
   *
   * @param credit null for a window for each sender
   */
  private double measureTraffic(
      Traffic traffic, @Nullable String credit, double flowRate, PrintStream output)
      throws SQLException {
    // The join needs the payload after the exchange, and a forced repartition cannot avoid that.
    Variant variant =
        new Variant(
            """
            SELECT count(*) FROM (SELECT %s AS key, payload FROM %s WHERE %s) AS sent
            LEFT JOIN %s USING (key) WHERE coalesce(label, payload) <> ''
            """
                .formatted(traffic.key(), TABLE, traffic.condition(), KEY_TABLE),
            "join_distribution = repartition",
            "skew_handling = off",
            credit == null ? "shared_exchange_credit = off" : "exchange_credit = " + credit);
    String creditName = Objects.requireNonNullElse(credit, "each sender");
    List<AnalyzedPlan> runs = new ArrayList<>();
    for (int round = -meter.getWarmUpCount(); round < meter.getRepeatCount(); round++) {
      try {
        AnalyzedPlan run = meter.analyzeVariant(variant);
        if (round >= 0) {
          runs.add(run);
        }
      } catch (SQLException failure) {
        if (credit != null) {
          throw failure;
        }
        // Without the remedy, connections can time out. That is a result too.
        output.printf("%-10s %-11s %s%n", traffic.name(), creditName, failure.getMessage());
        return 0;
      }
    }
    runs.sort(Comparator.comparingDouble(AnalyzedPlan::getExecutionMillis));
    AnalyzedPlan median = runs.get(runs.size() / 2);
    double rate = computeRate(median, traffic);
    output.printf(
        Locale.ROOT,
        "%-10s %-11s %9.2f %9.2f %8.0f%% %12.0f %12.0f %12.0f%n",
        traffic.name(),
        creditName,
        rate,
        computeRate(runs.getLast(), traffic),
        flowRate == 0 ? 100 : 100 * rate / flowRate,
        median.sumTotals("TCP segments retransmitted"),
        median.findPeak("peak receive buffer bytes") / 1024,
        median.findPeak("peak send buffer bytes") / 1024);
    return rate;
  }

  private static double computeRate(AnalyzedPlan run, Traffic traffic) {
    double megabytes = run.sumTotals("bytes exchanged") / BYTES_PER_MEGABYTE;
    return megabytes / traffic.receiverCount() / (run.getExecutionMillis() / 1000);
  }
}
