package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.Histories.createCommitted;
import static io.lepanto.workload.promise.Histories.createFailed;
import static io.lepanto.workload.promise.Histories.findViolations;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.promise.SavepointWorkload.Steps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Plants anomalies in the histories of sequences, constraints, savepoints and joins. */
class FeatureWorkloadsTest {
  @Test
  void findsRepeatedValueOfAbortedTransaction() {
    assertThat(checkDrawAfterAbort(3L, 4L)).isEmpty();
    assertThat(checkDrawAfterAbort(2L, 3L)).containsExactly(Property.UNIQUE_VALUES);
    assertThat(checkDrawAfterAbort(3L, 3L)).containsExactly(Property.UNIQUE_VALUES);
  }

  @Test
  void findsRowThatViolatesConstraint() {
    assertThat(checkAudit(createCommitted(0, 1, "", List.of()))).isEmpty();
    assertThat(checkAudit(createFailed(0, 1, "", "57P03"))).isEmpty();
    assertThat(checkAudit(createCommitted(0, 1, "", List.of(7L))))
        .containsExactly(Property.CONSTRAINTS);
  }

  @Test
  void acceptsOnlyWritesOutsideSavepoint() {
    Steps steps = new Steps(7, List.of(List.of(1L, 2L)));
    Operation<Steps, ?> write = createCommitted(0, 1, steps, true);
    assertThat(checkSteps(write, 1L, 2L)).isEmpty();
    assertThat(checkSteps(write)).containsExactly(Property.DURABILITY);
    assertThat(checkSteps(write, 2L)).containsExactly(Property.ATOMICITY);
    assertThat(checkSteps(write, 1L, 2L, -3L)).containsExactly(Property.ATOMICITY);
    assertThat(checkSteps(createFailed(0, 1, steps, "40001"), 1L, 2L))
        .containsExactly(Property.NOT_APPLIED);
    assertThat(checkSteps(createFailed(0, 1, new Steps(7, List.of(List.of(-5L, 2L))), "40001")))
        .containsExactly(Property.OPACITY);
  }

  @Test
  void acceptsOnlyJoinOfOneCurrentVersion() {
    assertThat(checkJoin(5, 6L, 6L)).isEmpty();
    assertThat(checkJoin(5, 5L, 6L)).containsExactly(Property.SNAPSHOT);
    assertThat(checkJoin(5, 4L, 4L)).containsExactly(Property.REAL_TIME_ORDER);
  }

  private static Set<Property> checkDrawAfterAbort(Long... values) {
    List<Operation<List<Long>, ?>> draws =
        List.of(
            createFailed(0, 1, List.of(1L, 2L), "40001"),
            createCommitted(2, 3, List.of(values), true));
    return findViolations(findings -> SequenceWorkload.checkDraws(draws, findings));
  }

  private static Set<Property> checkAudit(Operation<String, List<Long>> audit) {
    return findViolations(findings -> findings.checkNoViolatingRows(audit));
  }

  private static Set<Property> checkSteps(Operation<Steps, ?> write, Long... storedAmounts) {
    Map<Long, List<Long>> state =
        storedAmounts.length == 0 ? Map.of() : Map.of(7L, List.of(storedAmounts));
    return findViolations(
        findings -> SavepointWorkload.checkWrites(List.of(write), state, findings));
  }

  private static Set<Property> checkJoin(long acknowledgedCount, Object... versions) {
    Operation<Long, SqlCall.Row> read =
        createCommitted(0, 1, acknowledgedCount, new SqlCall.Row(List.of(versions)));
    return findViolations(findings -> JoinWorkload.checkReads(List.of(read), findings));
  }
}
