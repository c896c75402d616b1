package io.lepanto.cli.bench;

import picocli.CommandLine.Option;

/** The options of a benchmark that loads tables and then times each query several times. */
final class QueryRunOptions {
  @Option(names = "--skip-load", description = "Use the tables that an earlier run loaded.")
  boolean skipsLoad;

  @Option(
      names = "--warm-ups",
      paramLabel = "N",
      description = "Untimed runs of each query. Default: ${DEFAULT-VALUE}.")
  int warmUpCount = 2;

  @Option(
      names = "--repeats",
      paramLabel = "N",
      description = "Timed runs of each query; the median counts. Default: ${DEFAULT-VALUE}.")
  int repeatCount;

  QueryRunOptions(int defaultRepeatCount) {
    repeatCount = defaultRepeatCount;
  }

  void checkOptions() {
    if (warmUpCount < 0 || repeatCount < 1) {
      throw new IllegalArgumentException(
          "--warm-ups=%d must not be negative, and --repeats=%d must be positive"
              .formatted(warmUpCount, repeatCount));
    }
  }
}
