package io.lepanto.cli.bench;

import picocli.CommandLine.Option;

/** How the terminals of a benchmark choose purchase ids. See journal/purchase-cost.md. */
final class KeyAffinityOption {
  @Option(
      names = "--no-key-affinity",
      description = "Use purchase ids of any fragment, not only those of the terminal's gateway.")
  boolean isDisabled;
}
