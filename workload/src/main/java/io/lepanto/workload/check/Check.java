package io.lepanto.workload.check;

import java.util.ArrayList;
import java.util.List;

/** Collects the violations of one property. Thread-safe. */
public final class Check {
  private static final int MAX_EXAMPLE_COUNT = 3;

  private final String name;
  private final List<String> examples = new ArrayList<>();
  private long violationCount;

  public Check(String name) {
    this.name = name;
  }

  public synchronized void addViolation(String description) {
    if (violationCount++ < MAX_EXAMPLE_COUNT) {
      examples.add(description);
    }
  }

  /** Adds a violation at the first row that differs, if there is one. */
  void compareRows(String queryName, List<List<String>> expected, List<List<String>> actual) {
    for (int index = 0; index < Math.max(expected.size(), actual.size()); index++) {
      Object expectedRow = index < expected.size() ? expected.get(index) : "no row";
      Object actualRow = index < actual.size() ? actual.get(index) : "no row";
      if (!expectedRow.equals(actualRow)) {
        addViolation(
            "%s, row %d: expected %s, got %s"
                .formatted(queryName, index + 1, expectedRow, actualRow));
        return;
      }
    }
  }

  public synchronized CheckResult getResult() {
    return new CheckResult(name, violationCount, List.copyOf(examples));
  }
}
