package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.Histories.createCommitted;
import static io.lepanto.workload.promise.Histories.createFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.promise.Access.Append;
import io.lepanto.workload.promise.Access.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AppendCheckerTest {
  private static final long LIST = 0;
  private static final long OTHER_LIST = 2;
  private static final long SET = 1;

  private final List<Operation<List<Access>, List<Access>>> operations = new ArrayList<>();

  @Test
  void acceptsConcurrentTransactionsInAnyOrder() {
    addCommitted(0, 10, createAppend(LIST, 1), createRead(LIST, 2, 1), createAppend(SET, 1));
    addCommitted(1, 9, createRead(LIST), createAppend(LIST, 2), createRead(SET));
    addCommitted(2, 20, createRead(LIST, 2), createRead(SET));
    assertThat(findViolations(Map.of(LIST, List.of(2, 1), SET, List.of(1)))).isEmpty();
  }

  @Test
  void acceptsUnknownOutcomeThatCommitsLateOrNever() {
    operations.add(
        createFailed(
            0, 1, List.of(createAppend(LIST, 1), new Append(OTHER_LIST, 1, true)), "40003"));
    operations.add(createFailed(0, 1, List.of(createAppend(LIST, 2)), "40003"));
    addCommitted(5, 6, createRead(LIST));
    assertThat(findViolations(Map.of(LIST, List.of(1)))).isEmpty();
  }

  @Test
  void findsWriteCycle() {
    addCommitted(0, 9, createAppend(LIST, 1), createAppend(OTHER_LIST, 1));
    addCommitted(0, 9, createAppend(LIST, 2), createAppend(OTHER_LIST, 2));
    assertThat(findViolations(Map.of(LIST, List.of(1, 2), OTHER_LIST, List.of(2, 1))))
        .containsExactly(Property.SERIALIZABILITY);
  }

  @Test
  void findsWriteSkew() {
    addCommitted(0, 9, createRead(LIST), createAppend(OTHER_LIST, 1));
    addCommitted(0, 9, createRead(OTHER_LIST), createAppend(LIST, 1));
    assertThat(findViolations(Map.of(LIST, List.of(1), OTHER_LIST, List.of(1))))
        .containsExactly(Property.SERIALIZABILITY);
  }

  @Test
  void findsPhantom() {
    addCommitted(0, 9, createRead(SET), createAppend(SET, 1));
    addCommitted(0, 9, createRead(SET), createAppend(SET, 2));
    assertThat(findViolations(Map.of(SET, List.of(1, 2))))
        .containsExactly(Property.SERIALIZABILITY);
  }

  @Test
  void findsIntermediateRead() {
    addCommitted(0, 9, createAppend(LIST, 1), createAppend(LIST, 2));
    addCommitted(0, 9, createRead(LIST, 1));
    assertThat(findViolations(Map.of(LIST, List.of(1, 2))))
        .containsExactly(Property.SERIALIZABILITY);
  }

  @Test
  void findsLongFork() {
    addCommitted(0, 9, createAppend(LIST, 1));
    addCommitted(0, 9, createAppend(OTHER_LIST, 1));
    addCommitted(0, 9, createRead(LIST, 1), createRead(OTHER_LIST));
    addCommitted(0, 9, createRead(LIST), createRead(OTHER_LIST, 1));
    assertThat(findViolations(Map.of(LIST, List.of(1), OTHER_LIST, List.of(1))))
        .containsExactly(Property.SERIALIZABILITY);
  }

  @Test
  void findsReadThatMissesItsOwnAppend() {
    addCommitted(0, 9, createAppend(LIST, 1), createRead(LIST));
    assertThat(findViolations(Map.of(LIST, List.of(1)))).containsExactly(Property.SERIALIZABILITY);
  }

  @Test
  void findsReadOfAbortedAppend() {
    operations.add(createFailed(0, 9, List.of(createAppend(LIST, 1)), "40001"));
    addCommitted(0, 9, createRead(LIST, 1));
    assertThat(findViolations(Map.of())).containsExactly(Property.SERIALIZABILITY);
  }

  @Test
  void findsStaleRead() {
    addCommitted(0, 1, createAppend(LIST, 1));
    addCommitted(0, 2, createRead(SET));
    addCommitted(3, 4, createRead(LIST));
    assertThat(findViolations(Map.of(LIST, List.of(1)))).containsExactly(Property.REAL_TIME_ORDER);
  }

  @Test
  void findsUnacknowledgedAppendThatIsSeenAndThenMissed() {
    operations.add(createFailed(0, 1, List.of(createAppend(SET, 1)), "40003"));
    addCommitted(2, 3, createRead(SET, 1));
    addCommitted(4, 5, createRead(SET));
    assertThat(findViolations(Map.of(SET, List.of(1)))).containsExactly(Property.REAL_TIME_ORDER);
  }

  @Test
  void findsLostAppend() {
    addCommitted(0, 1, createAppend(LIST, 1));
    assertThat(findViolations(Map.of())).containsExactly(Property.DURABILITY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"40001", "57P03"})
  void findsRefusedAppendThatWasApplied(String sqlState) {
    operations.add(createFailed(0, 1, List.of(createAppend(LIST, 1)), sqlState));
    assertThat(findViolations(Map.of(LIST, List.of(1)))).containsExactly(Property.NOT_APPLIED);
  }

  @Test
  void findsPartialCommit() {
    operations.add(
        createFailed(0, 1, List.of(createAppend(LIST, 1), createAppend(SET, 1)), "40003"));
    assertThat(findViolations(Map.of(LIST, List.of(1)))).containsExactly(Property.ATOMICITY);
  }

  @Test
  void findsDuplicateAndInventedElements() {
    addCommitted(0, 1, createAppend(LIST, 1));
    assertThat(findViolations(Map.of(LIST, List.of(1, 1, 7))))
        .containsExactly(Property.ATOMICITY, Property.INTEGRITY);
  }

  private void addCommitted(long startMicros, long endMicros, Access... accesses) {
    List<Access> appends = Stream.of(accesses).filter(Append.class::isInstance).toList();
    operations.add(createCommitted(startMicros, endMicros, appends, List.of(accesses)));
  }

  private Set<Property> findViolations(Map<Long, List<Integer>> finalState) {
    return Histories.findViolations(
        findings -> new AppendChecker(operations, finalState, findings).checkHistory());
  }

  private static Access createAppend(long key, int element) {
    return new Append(key, element, false);
  }

  private static Access createRead(long key, Integer... elements) {
    return new Read(key, List.of(elements));
  }
}
