package io.lepanto.workload.dataflow;

import io.lepanto.workload.dataflow.GeneratedRows.Column;
import io.lepanto.workload.dataflow.QueryMeter.Timing;
import io.lepanto.workload.dataflow.QueryMeter.Variant;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Sweeps the size of one side of a join, and times the run-time choice against a forced broadcast
 * and a forced repartition. Every row of the other side has a partner, so no filter helps.
 */
public record JoinBenchmark(QueryMeter meter) {
  private static final String PROBE = "bench_join_probe";
  private static final String BUILD = "bench_join_build";
  private static final int SMALLEST_BUILD_ROW_COUNT = 250;
  private static final int SIZE_FACTOR = 4;

  /** A forced broadcast is skipped above this many rows over all nodes, for each probe row. */
  private static final int MAX_BROADCAST_AMPLIFICATION = 5;

  /** True for every row, but each conjunct is estimated to keep 3%. */
  private static final String OPAQUE_CONDITION = "amount * 2 >= 0 AND amount * 3 >= 0";

  /** What the optimizer believes, through a condition on one side. */
  private enum Statistics {
    RIGHT("true", "true"),
    BUILD_1000X_TOO_SMALL("true", OPAQUE_CONDITION),
    PROBE_1000X_TOO_SMALL(OPAQUE_CONDITION, "true");

    private final String probeCondition;
    private final String buildCondition;

    Statistics(String probeCondition, String buildCondition) {
      this.probeCondition = probeCondition;
      this.buildCondition = buildCondition;
    }
  }

  public void loadTables(long rowCount) throws SQLException {
    Column amount = new Column("amount", GeneratedRows.scrambleId(2) + " % 100");
    GeneratedRows.createTable(
        meter, PROBE, rowCount, List.of(new Column("key", GeneratedRows.scrambleId(1)), amount));
    GeneratedRows.createTable(meter, BUILD, rowCount / 2, List.of(amount));
  }

  /** Prints the times in milliseconds. */
  public void runBenchmark(PrintStream output) throws SQLException {
    long probeRowCount = meter.queryLong("SELECT count(*) FROM " + PROBE);
    long broadcastLimit = MAX_BROADCAST_AMPLIFICATION * probeRowCount / meter.countNodes();
    output.printf(
        "%-22s %10s %10s %10s %12s %8s  %s%n",
        "statistics", "build rows", "automatic", "broadcast", "repartition", "to best", "choice");
    for (Statistics statistics : Statistics.values()) {
      for (long rowCount = SMALLEST_BUILD_ROW_COUNT;
          rowCount <= probeRowCount / 2;
          rowCount *= SIZE_FACTOR) {
        compareStrategies(statistics, rowCount, rowCount <= broadcastLimit, output);
      }
    }
  }

  private void compareStrategies(
      Statistics statistics, long buildRowCount, boolean triesBroadcast, PrintStream output)
      throws SQLException {
    String sql = formatQuery(statistics, buildRowCount);
    Variant automatic = new Variant(sql);
    List<Variant> variants = new ArrayList<>(List.of(automatic));
    variants.add(new Variant(sql, "join_distribution = repartition"));
    if (triesBroadcast) {
      // A wrong estimate can make the smaller side the plan's probe side.
      boolean isReversed =
          meter.analyzeVariant(automatic).isBefore("Scan " + BUILD, "Scan " + PROBE);
      variants.add(
          new Variant(sql, "join_distribution = broadcast" + (isReversed ? "_probe" : "")));
    }
    List<Timing> timings = meter.timeVariants(variants);
    QueryMeter.checkEqualAnswers(statistics + " with " + buildRowCount + " build rows", timings);
    double bestMillis = Math.min(timings.get(1).medianMillis(), timings.getLast().medianMillis());
    output.printf(
        Locale.ROOT,
        "%-22s %10d %10.1f %10s %12.1f %8.2f  %s%n",
        statistics.name().toLowerCase(Locale.ROOT).replace('_', ' '),
        buildRowCount,
        timings.getFirst().medianMillis(),
        triesBroadcast ? String.format(Locale.ROOT, "%.1f", timings.getLast().medianMillis()) : "-",
        timings.get(1).medianMillis(),
        timings.getFirst().medianMillis() / bestMillis,
        meter.analyzeVariant(automatic).getJoinStrategy());
  }

  private static String formatQuery(Statistics statistics, long buildRowCount) {
    return """
        SELECT count(*), sum(p.amount + b.amount)
        FROM (SELECT key %% %1$d * 1009 AS key, amount FROM %2$s WHERE %3$s) p
        JOIN (SELECT id * 1009 AS key, amount FROM %4$s WHERE id < %1$d AND %5$s) b USING (key)
        """
        .formatted(
            buildRowCount, PROBE, statistics.probeCondition, BUILD, statistics.buildCondition);
  }
}
