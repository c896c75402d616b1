package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.Histories.createCommitted;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.promise.IndexWorkload.Pass;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IndexWorkloadTest {
  @Test
  void acceptsOnlyThePassOfTheCode() {
    assertThat(findViolations(new Pass(5, 1))).isEmpty();
    assertThat(findViolations()).containsExactly(Property.SNAPSHOT);
    assertThat(findViolations(new Pass(6, 1))).containsExactly(Property.SNAPSHOT);
    assertThat(findViolations(new Pass(5, 2))).containsExactly(Property.SNAPSHOT);
    assertThat(findViolations(new Pass(5, 1), new Pass(5, 1))).containsExactly(Property.SNAPSHOT);
  }

  private static Set<Property> findViolations(Pass... passes) {
    return Histories.findViolations(
        findings ->
            IndexWorkload.checkReads(
                List.of(createCommitted(2, 3, List.of(5L), List.of(passes))), findings));
  }
}
