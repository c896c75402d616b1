package io.lepanto.workload.promise;

import io.lepanto.workload.check.Check;
import io.lepanto.workload.check.CheckResult;
import io.lepanto.workload.promise.Attempt.Status;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Collects the violations of every property. Thread-safe. */
final class Findings {
  private static final int MAX_DESCRIPTION_LENGTH = 4000;

  private final Map<Property, Check> checks = new EnumMap<>(Property.class);

  Findings() {
    for (Property property : Property.values()) {
      checks.put(property, new Check(property.getDescription()));
    }
  }

  void addViolation(Property property, String description) {
    Objects.requireNonNull(checks.get(property))
        .addViolation(
            description.substring(0, Math.min(description.length(), MAX_DESCRIPTION_LENGTH)));
  }

  /** Compares a write's reported outcome with whether the final state holds its effect. */
  void checkOutcome(Operation<?, ?> write, boolean isApplied) {
    if (write.isCommitted() && !isApplied) {
      addViolation(Property.DURABILITY, "missing from the final state: " + write);
    } else if (write.attempt().status() == Status.NOT_APPLIED && isApplied) {
      addViolation(Property.NOT_APPLIED, "present in the final state: " + write);
    }
  }

  /** Judges a read of the rows that violate a valid constraint. */
  void checkNoViolatingRows(Operation<?, List<Long>> read) {
    if (read.isCommitted() && !read.getResponse().isEmpty()) {
      addViolation(Property.CONSTRAINTS, read.toString());
    }
  }

  Map<Property, CheckResult> getResults() {
    Map<Property, CheckResult> results = new EnumMap<>(Property.class);
    checks.forEach((property, check) -> results.put(property, check.getResult()));
    return results;
  }
}
