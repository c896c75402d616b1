package io.lepanto.workload.promise;

import io.lepanto.workload.promise.Attempt.Status;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Builds operations by hand, and tells which properties a check finds violated. */
final class Histories {
  private Histories() {}

  static <Q, A> Operation<Q, A> createCommitted(
      long startMicros, long endMicros, Q request, A response) {
    return new Operation<>(
        new Attempt("test", 0, startMicros, endMicros, Status.COMMITTED, "", ""),
        request,
        response);
  }

  static <Q, A> Operation<Q, A> createFailed(
      long startMicros, long endMicros, Q request, String sqlState) {
    Status status = sqlState.equals("40003") ? Status.UNKNOWN : Status.NOT_APPLIED;
    return new Operation<>(
        new Attempt("test", 0, startMicros, endMicros, status, sqlState, ""), request, null);
  }

  static Set<Property> findViolations(Consumer<Findings> check) {
    Findings findings = new Findings();
    check.accept(findings);
    return new PromiseReport(findings.getResults(), List.of(), List.of()).getViolations().keySet();
  }
}
