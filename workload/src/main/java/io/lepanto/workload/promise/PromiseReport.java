package io.lepanto.workload.promise;

import io.lepanto.workload.check.CheckResult;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The result of a promise check: the violations of each property, and the recorded history. */
public final class PromiseReport {
  private final Map<Property, CheckResult> results;
  private final List<Operation<?, ?>> operations;
  private final List<Stall> stalls;

  /** Slow writes that began within one second, with the longest latency of each fragment. */
  record Stall(long startMicros, Map<Integer, Long> millisByFragment) {}

  PromiseReport(
      Map<Property, CheckResult> results, List<Operation<?, ?>> operations, List<Stall> stalls) {
    this.results = results;
    this.operations = operations;
    this.stalls = stalls;
  }

  /** Returns the results of the properties that were violated. */
  public Map<Property, CheckResult> getViolations() {
    Map<Property, CheckResult> violations = new EnumMap<>(results);
    violations.values().removeIf(CheckResult::isPassed);
    return violations;
  }

  /** Writes each operation as one line, in the order of completion. */
  public void writeHistory(Path file) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      for (Operation<?, ?> operation : operations) {
        writer.write(operation + "\n");
      }
    }
  }

  public String formatReport() {
    StringBuilder text = new StringBuilder("Transactions by outcome or SQLSTATE\n");
    Map<String, Map<String, Long>> counts = new TreeMap<>();
    for (Operation<?, ?> operation : operations) {
      Attempt attempt = operation.attempt();
      counts
          .computeIfAbsent(attempt.kind(), _ -> new TreeMap<>(Comparator.reverseOrder()))
          .merge(attempt.isCommitted() ? "committed" : attempt.sqlState(), 1L, Long::sum);
    }
    counts.forEach((kind, outcomes) -> text.append("  %-30s %s\n".formatted(kind, outcomes)));
    if (!stalls.isEmpty()) {
      text.append("Writes over 200 ms, as fragment=milliseconds\n");
      stalls.forEach(
          stall ->
              text.append(
                  "  %s %s\n"
                      .formatted(Attempt.formatTime(stall.startMicros), stall.millisByFragment)));
    }
    text.append("Properties, over %d transactions\n".formatted(operations.size()));
    for (CheckResult result : results.values()) {
      text.append(
          result.isPassed()
              ? "  ok      %s\n".formatted(result.name())
              : "  FAILED  %s: %d violations\n".formatted(result.name(), result.violationCount()));
      result.examples().forEach(example -> text.append(example.indent(10)));
    }
    return text.toString();
  }
}
