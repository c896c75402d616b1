package io.lepanto.workload.dataflow;

import io.lepanto.workload.dataflow.GeneratedRows.Column;
import io.lepanto.workload.dataflow.QueryMeter.Timing;
import io.lepanto.workload.dataflow.QueryMeter.Variant;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Reproduces skew and measures its cure: each operator on a skewed key, with and without skew
 * handling, against the same operator on a uniform key. Joins are forced to repartition, as they do
 * when both sides are large.
 */
public record SkewBenchmark(QueryMeter meter) {
  private static final String FACTS = "bench_skew_facts";
  private static final String KEYS = "bench_skew_keys";
  private static final String REPARTITION = "join_distribution = repartition";
  private static final String UNIFORM_KEY = "uniform_key";

  /** The hot bucket is this many times the size of the others. */
  private static final int HOT_BUCKET_RATIO = 30;

  private static final int ROWS_PER_KEY = 4;
  private static final int HOT_PER_MILLE = 400;

  /** Queries with {@code $key} for the key column. */
  private static final SequencedMap<String, String> OPERATORS = listOperators();

  private static final List<String> SKEWED_KEYS = List.of("bucket_30x", "key_40pct", "null_40pct");
  private static final String BOTH_HOT_JOIN = "both-hot-join";

  private static SequencedMap<String, String> listOperators() {
    SequencedMap<String, String> operators = new LinkedHashMap<>();
    operators.put(
        "join",
        "SELECT count(*), sum(f.amount + k.weight) FROM $facts f JOIN $keys k ON k.key = f.$key");
    operators.put(
        "left-join",
        "SELECT sum(f.amount), sum(k.weight) FROM $facts f LEFT JOIN $keys k ON k.key = f.$key");
    operators.put(
        "full-join",
        "SELECT sum(f.amount), sum(k.weight) FROM $facts f FULL JOIN $keys k ON k.key = f.$key");
    operators.put(
        "both-hot-semi-join",
        """
        SELECT sum(amount) FROM $facts f
        WHERE EXISTS (SELECT 1 FROM $facts g WHERE g.$key = f.$key AND g.amount < 50)
        """);
    operators.put(
        "grouping",
        "SELECT count(*), max(total) FROM (SELECT sum(amount) AS total FROM $facts GROUP BY $key) g");
    operators.put(
        "distinct",
        "SELECT sum(n) FROM (SELECT count(DISTINCT customer) AS n FROM $facts GROUP BY $key) g");
    operators.put(
        "intersect",
        """
        SELECT count(*) FROM (SELECT $key FROM $facts WHERE amount < 50
                              INTERSECT SELECT $key FROM $facts WHERE amount >= 50) s
        """);
    operators.put(
        "window",
        """
        SELECT max(total)
        FROM (SELECT sum(amount) OVER (PARTITION BY $key ORDER BY id) AS total FROM $facts) w
        """);
    return operators;
  }

  public void loadTables(long rowCount) throws SQLException {
    long keyCount = rowCount / ROWS_PER_KEY;
    int otherBucketCount = meter.countNodes() + HOT_BUCKET_RATIO - 1;
    int bucketPerMille = 1000 * (HOT_BUCKET_RATIO - 1) / otherBucketCount;
    String uniform = "%s %% %d".formatted(GeneratedRows.scrambleId(1), keyCount);
    GeneratedRows.createTable(
        meter,
        FACTS,
        rowCount,
        List.of(
            new Column(UNIFORM_KEY, uniform),
            new Column("bucket_30x", mixHotValue(bucketPerMille, "7", uniform)),
            new Column("key_40pct", mixHotValue(HOT_PER_MILLE, "7", uniform)),
            new Column("null_40pct", mixHotValue(HOT_PER_MILLE, "NULL", uniform)),
            new Column("customer", GeneratedRows.scrambleId(3) + " % " + keyCount),
            new Column("amount", GeneratedRows.scrambleId(4) + " % 100")));
    GeneratedRows.createTable(
        meter, KEYS, keyCount, List.of(new Column("key", "id"), new Column("weight", "id % 1000")));
  }

  /** Returns the chosen operator names, or all for none. Throws if one is unknown. */
  public static List<String> selectOperators(List<String> names) {
    return selectNames(
        "--operators",
        names,
        Stream.concat(OPERATORS.keySet().stream(), Stream.of(BOTH_HOT_JOIN)).toList());
  }

  /** Returns the chosen names of skewed keys, or all for none. Throws if one is unknown. */
  public static List<String> selectKeys(List<String> names) {
    return selectNames("--keys", names, SKEWED_KEYS);
  }

  private static List<String> selectNames(String option, List<String> names, List<String> known) {
    if (!known.containsAll(names)) {
      throw new IllegalArgumentException("%s=%s must be among %s".formatted(option, names, known));
    }
    return names.isEmpty() ? known : names;
  }

  /** Prints the times in milliseconds, and the busiest node's share relative to the mean. */
  public void runBenchmark(List<String> operators, List<String> keys, PrintStream output)
      throws SQLException {
    output.printf(
        "%-20s %-11s %8s %8s %6s %8s %6s  %-13s %s%n",
        "operator",
        "key",
        "uniform",
        "handled",
        "ratio",
        "off",
        "ratio",
        "busiest/mean",
        "spilled MB on the busiest node (mean)");
    for (String operator : operators) {
      String template = OPERATORS.get(operator);
      if (template == null) {
        compareBothHotJoin(output);
        continue;
      }
      Variant uniform = new Variant(formatQuery(template, UNIFORM_KEY), REPARTITION);
      for (String key : keys) {
        compareVariants(operator, key, uniform, formatQuery(template, key), output);
      }
    }
  }

  private void compareBothHotJoin(PrintStream output) throws SQLException {
    // No uniform key gives as many pairs, so the reference is a broadcast, which is always even.
    String pairs =
        formatQuery(
            """
            SELECT count(*), sum(f.amount * g.amount) FROM $facts f JOIN $facts g USING ($key)
            WHERE f.id < 200000 AND g.id < 10000
            """,
            "key_40pct");
    compareVariants(
        BOTH_HOT_JOIN,
        "key_40pct",
        new Variant(pairs, "join_distribution = broadcast"),
        pairs,
        output);
  }

  private void compareVariants(
      String operator, String key, Variant reference, String sql, PrintStream output)
      throws SQLException {
    Variant handled = new Variant(sql, REPARTITION);
    Variant unhandled = new Variant(sql, REPARTITION, "skew_handling = off");
    List<Timing> timings = meter.timeVariants(List.of(reference, handled, unhandled));
    QueryMeter.checkEqualAnswers(operator + " on " + key, timings.subList(1, 3));
    AnalyzedPlan handledPlan = meter.analyzeVariant(handled);
    AnalyzedPlan unhandledPlan = meter.analyzeVariant(unhandled);
    double referenceMillis = timings.getFirst().medianMillis();
    output.printf(
        Locale.ROOT,
        "%-20s %-11s %8.0f %8.0f %6.2f %8.0f %6.2f  %4.2f / %-6.2f %s / %s%n",
        operator,
        key,
        referenceMillis,
        timings.get(1).medianMillis(),
        timings.get(1).medianMillis() / referenceMillis,
        timings.get(2).medianMillis(),
        timings.get(2).medianMillis() / referenceMillis,
        handledPlan.computeImbalance("time"),
        unhandledPlan.computeImbalance("time"),
        describeSpill(handledPlan),
        describeSpill(unhandledPlan));
  }

  /** Returns an expression that is {@code hotValue} in so many of 1,000 rows. */
  private static String mixHotValue(int perMille, String hotValue, String otherValue) {
    return "CASE WHEN %s %% 1000 < %d THEN %s ELSE %s END"
        .formatted(GeneratedRows.scrambleId(2), perMille, hotValue, otherValue);
  }

  private static String describeSpill(AnalyzedPlan plan) {
    double megabytes = plan.sumBusiest("bytes spilled") / 1e6;
    return megabytes == 0
        ? "0"
        : String.format(
            Locale.ROOT,
            "%.1f (%.1f)",
            megabytes,
            megabytes / plan.computeImbalance("bytes spilled"));
  }

  private static String formatQuery(String template, String key) {
    return template.replace("$facts", FACTS).replace("$keys", KEYS).replace("$key", key);
  }
}
