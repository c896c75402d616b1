package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.Histories.createCommitted;
import static io.lepanto.workload.promise.Histories.createFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.promise.LockingWorkload.Observation;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LockingWorkloadTest {
  private static final Operation<Observation, Boolean> INCREMENT =
      createCommitted(10, 20, new Observation(true, List.of(0L, 0L)), true);

  @Test
  void acceptsEitherVersionDuringIncrement() {
    assertThat(findViolations(createAbortedRead(15, "40001", 0L, 0L))).isEmpty();
    assertThat(findViolations(createAbortedRead(15, "40001", 1L, 1L))).isEmpty();
  }

  @Test
  void findsMixedVersionsInRowsOrErrorOfAbortedTransaction() {
    assertThat(findViolations(createAbortedRead(15, "40001", 0L, 1L)))
        .containsExactly(Property.OPACITY);
    assertThat(findViolations(createAbortedRead(15, "23514", 0L)))
        .containsExactly(Property.OPACITY);
  }

  @Test
  void findsStaleReadOfAbortedTransaction() {
    assertThat(findViolations(createAbortedRead(25, "40001", 0L)))
        .containsExactly(Property.REAL_TIME_ORDER);
  }

  @Test
  void findsLostIncrement() {
    assertThat(findViolations(createCommitted(15, 30, INCREMENT.request(), true)))
        .containsExactly(Property.SERIALIZABILITY);
  }

  private static Operation<Observation, Boolean> createAbortedRead(
      long startMicros, String sqlState, Long... versions) {
    return createFailed(startMicros, 30, new Observation(false, List.of(versions)), sqlState);
  }

  private static Set<Property> findViolations(Operation<Observation, Boolean> operation) {
    return Histories.findViolations(
        findings -> LockingWorkload.checkOperations(List.of(INCREMENT, operation), findings));
  }
}
