package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.Histories.createCommitted;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.promise.RankingWorkload.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RankingWorkloadTest {
  private final List<Group> groups = new ArrayList<>(RankingWorkload.computeRanking());

  @Test
  void findsMissingGroup() {
    assertThat(findViolations()).isEmpty();

    groups.removeLast();

    assertThat(findViolations()).containsExactly(Property.SNAPSHOT);
  }

  @Test
  void findsHalfOfMove() {
    Group first = groups.getFirst();
    groups.set(0, new Group(first.groupId(), first.amountSum() + 1, first.rowCount()));

    assertThat(findViolations()).containsExactly(Property.SNAPSHOT);
  }

  private Set<Property> findViolations() {
    return Histories.findViolations(
        findings ->
            RankingWorkload.checkReads(
                List.of(createCommitted(0, 1, List.of(), groups)), findings));
  }
}
