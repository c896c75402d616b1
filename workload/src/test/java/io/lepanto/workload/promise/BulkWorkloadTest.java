package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.Histories.createCommitted;
import static io.lepanto.workload.promise.Histories.createFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.promise.BulkWorkload.Batch;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BulkWorkloadTest {
  private static final Batch BATCH = Batch.createWhole(1, 100);
  private static final Operation<Batch, Long> INSERT = createCommitted(0, 1, BATCH, 100L);

  @Test
  void acceptsBatchUntilItIsDeleted() {
    assertThat(
            findViolations(
                INSERT, List.of(createCommitted(12, 13, BATCH, 100L)), Set.of(BATCH), Set.of()))
        .isEmpty();
  }

  @Test
  void findsPartialBatch() {
    assertThat(findViolations(INSERT, List.of(), Set.of(Batch.createWhole(1, 99)), Set.of(BATCH)))
        .contains(Property.SNAPSHOT);
  }

  @Test
  void findsLostBatch() {
    assertThat(
            findViolations(createFailed(0, 1, BATCH, "40003"), List.of(), Set.of(BATCH), Set.of()))
        .containsExactly(Property.DURABILITY);
  }

  @Test
  void findsDeletedBatchThatReturns() {
    assertThat(
            findViolations(
                INSERT, List.of(createCommitted(2, 3, BATCH, 100L)), Set.of(), Set.of(BATCH)))
        .containsExactly(Property.DURABILITY);
  }

  @Test
  void findsRefusedBatchThatWasApplied() {
    assertThat(
            findViolations(createFailed(0, 1, BATCH, "57P03"), List.of(), Set.of(), Set.of(BATCH)))
        .containsExactly(Property.NOT_APPLIED);
  }

  private static Set<Property> findViolations(
      Operation<Batch, Long> insert,
      List<Operation<Batch, Long>> deletes,
      Set<Batch> firstRead,
      Set<Batch> finalRead) {
    List<Operation<String, Set<Batch>>> reads =
        List.of(createCommitted(10, 11, "", firstRead), createCommitted(20, 21, "", finalRead));
    return Histories.findViolations(
        findings -> BulkWorkload.checkOperations(List.of(insert), deletes, reads, findings));
  }
}
