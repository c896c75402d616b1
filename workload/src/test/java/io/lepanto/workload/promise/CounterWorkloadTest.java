package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.Histories.createCommitted;
import static io.lepanto.workload.promise.Histories.createFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.promise.CounterWorkload.Totals;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CounterWorkloadTest {
  private static final List<Operation<Long, Integer>> INCREMENTS =
      List.of(
          createCommitted(0, 1, 1L, 2),
          createFailed(0, 1, 2L, "40003"),
          createFailed(0, 1, 3L, "40001"));

  @Test
  void acceptsEitherOutcomeOfUnknownIncrement() {
    assertThat(findViolations(new Totals(1, 1, 1), 1L)).isEmpty();
    assertThat(findViolations(new Totals(2, 2, 2), 1L, 2L)).isEmpty();
  }

  @Test
  void findsPlantedAnomalies() {
    assertThat(findViolations(new Totals(2, 1, 1), 1L, 2L)).containsExactly(Property.SNAPSHOT);
    assertThat(findViolations(new Totals(2, 2, 3), 1L, 2L)).containsExactly(Property.SNAPSHOT);
    assertThat(findViolations(new Totals(2, 2, 2), 1L, 3L)).containsExactly(Property.NOT_APPLIED);
    assertThat(findViolations(new Totals(1, 1, 1), 2L)).containsExactly(Property.DURABILITY);
    assertThat(findViolations(new Totals(0, 0, 0), 1L)).containsExactly(Property.REAL_TIME_ORDER);
  }

  private static Set<Property> findViolations(Totals totals, Long... storedIds) {
    return Histories.findViolations(
        findings ->
            CounterWorkload.checkOperations(
                INCREMENTS,
                List.of(createCommitted(2, 3, "", totals)),
                Set.of(storedIds),
                findings));
  }
}
