package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.Histories.createCommitted;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.promise.SettlementWorkload.Counts;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SettlementWorkloadTest {
  private static final Counts FIRST_SETTLEMENT = new Counts(5, 0);

  @Test
  void acceptsAuditOnEitherSideOfSettlement() {
    assertThat(findViolations(new Counts(5, 0), FIRST_SETTLEMENT)).isEmpty();
    assertThat(findViolations(new Counts(5, 1), FIRST_SETTLEMENT, new Counts(5, 1))).isEmpty();
  }

  @Test
  void findsPlantedAnomalies() {
    assertThat(findViolations(new Counts(6, 0), FIRST_SETTLEMENT))
        .containsExactly(Property.SERIALIZABILITY);
    assertThat(findViolations(new Counts(4, 1), FIRST_SETTLEMENT))
        .containsExactly(Property.SERIALIZABILITY);
    assertThat(findViolations(new Counts(5, 2), FIRST_SETTLEMENT, FIRST_SETTLEMENT))
        .containsExactly(Property.SERIALIZABILITY);
  }

  private static Set<Property> findViolations(Counts audit, Counts... storedCounts) {
    return Histories.findViolations(
        findings ->
            SettlementWorkload.checkOrder(
                List.of(storedCounts), List.of(createCommitted(2, 3, "", audit)), findings));
  }
}
