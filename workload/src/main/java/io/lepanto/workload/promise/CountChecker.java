package io.lepanto.workload.promise;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Checks reads of the row count of a table that only grows. */
final class CountChecker {
  /** A committed read. */
  record Count(Attempt attempt, long rowCount) {}

  private CountChecker() {}

  /**
   * Requires that each count includes all that was acknowledged or counted before it was sent, and
   * nothing that was sent after its answer.
   *
   * @param inserts the attempts that inserted one row each, according to the final state
   */
  static void checkCounts(List<Attempt> inserts, List<Count> counts, Findings findings) {
    long[] startTimes = inserts.stream().mapToLong(Attempt::startMicros).sorted().toArray();
    long[] commitTimes =
        inserts.stream()
            .filter(Attempt::isCommitted)
            .mapToLong(Attempt::endMicros)
            .sorted()
            .toArray();
    NavigableMap<Long, Long> largestCountsByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    for (Count count :
        counts.stream()
            .sorted(Comparator.comparingLong(read -> read.attempt.endMicros()))
            .toList()) {
      Attempt read = count.attempt;
      long minimum =
          Math.max(
              countValuesBelow(commitTimes, read.startMicros()),
              Objects.requireNonNull(largestCountsByTime.lowerEntry(read.startMicros()))
                  .getValue());
      long maximum = countValuesBelow(startTimes, read.endMicros() + 1);
      if (count.rowCount < minimum || count.rowCount > maximum) {
        findings.addViolation(
            count.rowCount < minimum ? Property.REAL_TIME_ORDER : Property.INTEGRITY,
            "expected %d to %d rows, got %d: %s".formatted(minimum, maximum, count.rowCount, read));
      }
      largestCountsByTime.put(
          read.endMicros(), Math.max(count.rowCount, largestCountsByTime.lastEntry().getValue()));
    }
  }

  private static int countValuesBelow(long[] sortedValues, long limit) {
    int index = Arrays.binarySearch(sortedValues, limit - 1);
    if (index < 0) {
      return -index - 1;
    }
    while (index < sortedValues.length && sortedValues[index] < limit) {
      index++;
    }
    return index;
  }
}
