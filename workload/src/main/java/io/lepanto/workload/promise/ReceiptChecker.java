package io.lepanto.workload.promise;

import io.lepanto.workload.promise.Attempt.Status;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks that each register of {@link ReceiptWorkload} always holds its latest write. */
final class ReceiptChecker {
  /** The version of a register that has no rows. */
  static final long EMPTY = 0;

  /** The version of rows that are not exactly those of any one write. */
  static final long CORRUPT = -1;

  /** Replaces the rows of a register with those that {@code version} determines. */
  record Write(int registerId, long version) {}

  private final Map<Integer, List<Operation<Write, Boolean>>> writesByRegister;
  private final Findings findings;

  ReceiptChecker(Collection<Operation<Write, Boolean>> writes, Findings findings) {
    writesByRegister =
        writes.stream().collect(Collectors.groupingBy(write -> write.request().registerId()));
    this.findings = findings;
  }

  /** Checks one committed read, and reports a superseded version as {@code staleProperty}. */
  void checkRead(Attempt read, int registerId, long version, Property staleProperty) {
    List<Operation<Write, Boolean>> writes = writesByRegister.getOrDefault(registerId, List.of());
    String description = "register %d has version %d: %s".formatted(registerId, version, read);
    Attempt source =
        writes.stream()
            .filter(write -> write.request().version() == version)
            .map(Operation::attempt)
            .findAny()
            .orElse(null);
    if (source == null && version != EMPTY) {
      findings.addViolation(Property.INTEGRITY, "no write has these bytes; " + description);
    } else if (source != null && source.status() == Status.NOT_APPLIED) {
      findings.addViolation(Property.NOT_APPLIED, description + ", written by " + source);
    } else {
      writes.stream()
          .filter(write -> write.attempt().isCommittedBefore(read))
          .filter(write -> source == null || source.isCommittedBefore(write.attempt()))
          .findAny()
          .ifPresent(write -> findings.addViolation(staleProperty, description + ", not " + write));
    }
  }
}
