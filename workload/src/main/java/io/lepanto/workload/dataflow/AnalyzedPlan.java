package io.lepanto.workload.dataflow;

import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/** The output of EXPLAIN ANALYZE, with access to its counters by their labels. */
record AnalyzedPlan(String text) {
  private static final Pattern STRATEGY =
      Pattern.compile("(broadcast the \\w+ side|repartition [\\w ]+sides?) \\(");

  /** Returns the total over all operators and nodes. */
  double sumTotals(String label) {
    return findNumbers(label + ": ([\\d.]+)").sum();
  }

  /** Returns the sum, over all operators, of the value of the busiest node. */
  double sumBusiest(String label) {
    return findBusiest(label).sum();
  }

  /** Returns the largest value of any node in any operator. */
  double findPeak(String label) {
    return findBusiest(label).max().orElse(0);
  }

  /** Returns the busiest nodes' sum divided by that of the means, or 0 without the counter. */
  double computeImbalance(String label) {
    double mean = findNumbers(label + ": .*mean ([\\d.]+)").sum();
    return mean == 0 ? 0 : sumBusiest(label) / mean;
  }

  double getExecutionMillis() {
    return sumTotals("Execution Time");
  }

  /** Returns how the topmost join that moved rows did so. */
  String getJoinStrategy() {
    return STRATEGY.matcher(text).results().map(match -> match.group(1)).findFirst().orElse("none");
  }

  /** Returns whether the plan mentions {@code first} before {@code second}. */
  boolean isBefore(String first, String second) {
    return text.indexOf(first) < text.indexOf(second);
  }

  private DoubleStream findBusiest(String label) {
    return findNumbers(label + ": .*busiest node ([\\d.]+)");
  }

  private DoubleStream findNumbers(String pattern) {
    return Pattern.compile("^ *" + pattern, Pattern.MULTILINE)
        .matcher(text)
        .results()
        .mapToDouble(match -> Double.parseDouble(match.group(1)));
  }
}
