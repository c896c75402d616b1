package io.lepanto.workload.dataflow;

import io.lepanto.workload.dataflow.GeneratedRows.Column;
import io.lepanto.workload.dataflow.QueryMeter.Variant;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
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

  private static final int MAX_RECOVERY_ATTEMPT_COUNT = 10;
  private static final int DIGEST_LENGTH = 32;
  private static final double BYTES_PER_MEGABYTE = 1e6;

  /**
   * A pattern of traffic, as the key that a join repartitions on and the rows that take part.
   *
   * @param megabytes the payload that reaches one receiver from other nodes. The plan's own count
   *     would include a relayed row twice.
   */
  private record Traffic(String name, String key, String condition, double megabytes) {}

  /** The runs of one pattern with one credit, fastest first. */
  private static final class Series {
    /** A value of {@code exchange_credit}, or null for a window for each sender. */
    final @Nullable String credit;

    final List<AnalyzedPlan> runs = new ArrayList<>();
    @Nullable String failureMessage;

    Series(@Nullable String credit) {
      this.credit = credit;
    }

    AnalyzedPlan getMedianRun() {
      return runs.get(runs.size() / 2);
    }
  }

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
    double shareMegabytes = measurePayload("fragment = 1");
    Traffic oneFlow = new Traffic("one flow", constantKey, "fragment = 1", shareMegabytes);
    List<Series> flows = credits.stream().map(Series::new).toList();
    measureTraffic(oneFlow, flows);
    double flowRate =
        flows.stream()
            .mapToDouble(series -> computeRate(series.getMedianRun(), oneFlow))
            .max()
            .orElseThrow();
    flows.forEach(series -> printSeries(oneFlow, series, flowRate, output));
    List<Traffic> patterns =
        List.of(
            new Traffic(
                "all to one",
                constantKey,
                oneShare,
                measurePayload(oneShare + " AND fragment <> 0")),
            new Traffic("all to all", "id", "true", shareMegabytes * (nodeCount - 1) / nodeCount));
    for (Traffic traffic : patterns) {
      List<Series> allSeries = credits.stream().map(Series::new).toList();
      measureTraffic(traffic, allSeries);
      allSeries.forEach(series -> printSeries(traffic, series, flowRate, output));
    }
    // Last, because it can break connections and fill queues, which would slow the next run.
    for (Traffic traffic : patterns.reversed()) {
      Series unshared = new Series(null);
      measureTraffic(traffic, List.of(unshared));
      printSeries(traffic, unshared, flowRate, output);
      awaitRecovery();
    }
  }

  /** Waits until a repartition of a few rows of every node succeeds again. */
  private void awaitRecovery() throws SQLException {
    Variant probe = createVariant(new Traffic("probe", "id", "id % 100 = 0", 0), "0");
    for (int attempt = 1; ; attempt++) {
      try {
        meter.analyzeVariant(probe);
        return;
      } catch (SQLException failure) {
        if (attempt == MAX_RECOVERY_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  private double measurePayload(String condition) throws SQLException {
    long rowCount = meter.queryLong("SELECT count(*) FROM %s WHERE %s".formatted(TABLE, condition));
    return (double) (rowCount * PAYLOAD_BYTES) / BYTES_PER_MEGABYTE;
  }

  /** Runs {@code allSeries} in turn, so that a drift of the machine affects all alike. */
  private void measureTraffic(Traffic traffic, List<Series> allSeries) throws SQLException {
    for (int round = -meter.getWarmUpCount(); round < meter.getRepeatCount(); round++) {
      for (Series series : allSeries) {
        if (series.failureMessage != null) {
          continue;
        }
        try {
          AnalyzedPlan run = meter.analyzeVariant(createVariant(traffic, series.credit));
          if (round >= 0) {
            series.runs.add(run);
            series.runs.sort(Comparator.comparingDouble(AnalyzedPlan::getExecutionMillis));
          }
        } catch (SQLException failure) {
          if (series.credit != null) {
            throw failure;
          }
          // Without the remedy, connections can time out. That is a result too.
          series.failureMessage = String.valueOf(failure.getMessage());
        }
      }
    }
  }

  private static Variant createVariant(Traffic traffic, @Nullable String credit) {
    // The join needs the payload after the exchange, and a forced repartition cannot avoid that.
    return new Variant(
        """
        SELECT count(*) FROM (SELECT %s AS key, payload FROM %s WHERE %s) AS sent
        LEFT JOIN %s USING (key) WHERE coalesce(label, payload) <> ''
        """
            .formatted(traffic.key(), TABLE, traffic.condition(), KEY_TABLE),
        "join_distribution = repartition",
        "skew_handling = off",
        "straggler_avoidance = off", // The goodput assumes even shares.
        credit == null ? "shared_exchange_credit = off" : "exchange_credit = " + credit);
  }

  /** Prints the median run. {@code flowRate} is the best goodput of one flow, in MB/s. */
  private static void printSeries(
      Traffic traffic, Series series, double flowRate, PrintStream output) {
    String creditName =
        switch (series.credit) {
          case null -> "each sender";
          case "0" -> "adaptive";
          default -> series.credit;
        };
    if (series.failureMessage != null) {
      output.printf("%-10s %-11s %s%n", traffic.name(), creditName, series.failureMessage);
      return;
    }
    AnalyzedPlan median = series.getMedianRun();
    double rate = computeRate(median, traffic);
    output.printf(
        Locale.ROOT,
        "%-10s %-11s %9.2f %9.2f %8.0f%% %12.0f %12.0f %12.0f%n",
        traffic.name(),
        creditName,
        rate,
        computeRate(series.runs.getLast(), traffic),
        100 * rate / flowRate,
        median.sumTotals("TCP segments retransmitted"),
        median.findPeak("peak receive buffer bytes") / 1024,
        median.findPeak("peak send buffer bytes") / 1024);
  }

  private static double computeRate(AnalyzedPlan run, Traffic traffic) {
    return traffic.megabytes() / (run.getExecutionMillis() / 1000);
  }
}
