package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.Histories.createCommitted;
import static io.lepanto.workload.promise.Histories.createFailed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SchemaWorkloadTest {
  private static final List<Operation<Long, Boolean>> WRITES =
      List.of(
          createFailed(0, 1, 1L, "40003"),
          createCommitted(2, 3, 2L, true),
          createCommitted(4, 5, 3L, true),
          createFailed(6, 7, 4L, "40001"),
          createCommitted(4, 6, 5L, true));

  @Test
  void acceptsWriteThatIsConcurrentWithLastWrite() {
    assertThat(findViolations(5L, 5L)).isEmpty();
  }

  @Test
  void acceptsLastWriteOrUnknownWrite() {
    assertThat(findViolations(3L, 3L)).isEmpty();
    assertThat(findViolations(1L, 1L)).isEmpty();
  }

  @Test
  void findsPlantedAnomalies() {
    assertThat(findViolations(2L, 2L)).containsExactly(Property.REAL_TIME_ORDER);
    assertThat(findViolations(4L, 4L)).containsExactly(Property.NOT_APPLIED);
    assertThat(findViolations(2L, 3L)).containsExactly(Property.SNAPSHOT);
    assertThat(findViolations()).containsExactly(Property.SNAPSHOT);
  }

  private static Set<Property> findViolations(Long... versions) {
    return Histories.findViolations(
        findings ->
            SchemaWorkload.checkOperations(
                WRITES, List.of(createCommitted(8, 9, 2L, List.of(versions))), findings));
  }
}
