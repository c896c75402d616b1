package io.lepanto.workload.check;

import java.util.List;

/** The result of one check, with descriptions of its first few violations. */
public record CheckResult(String name, long violationCount, List<String> examples) {
  public boolean isPassed() {
    return violationCount == 0;
  }
}
