package io.lepanto.workload.oracle;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** One aggregate for each of a dense range of groups. Thread-safe. */
final class Counters {
  private final AtomicLongArray values;

  Counters(int groupCount) {
    values = new AtomicLongArray(groupCount);
  }

  /** Returns up to {@code limit} groups with a positive score: highest first, then by index. */
  static List<Integer> selectTopGroups(int groupCount, int limit, IntToLongFunction score) {
    Comparator<Integer> ranking =
        Comparator.<Integer>comparingLong(group -> -score.applyAsLong(group))
            .thenComparing(Comparator.naturalOrder());
    PriorityQueue<Integer> best = new PriorityQueue<>(ranking.reversed());
    long threshold = 0;
    for (int group = 0; group < groupCount; group++) {
      if (score.applyAsLong(group) > threshold) {
        best.add(group);
        if (best.size() > limit) {
          best.remove();
          threshold = score.applyAsLong(best.element());
        }
      }
    }
    return best.stream().sorted(ranking).toList();
  }

  void addValue(int group, long value) {
    values.getAndAdd(group, value);
  }

  void setBits(int group, long bits) {
    values.getAndAccumulate(group, bits, (current, added) -> current | added);
  }

  void toggleBits(int group, long bits) {
    values.getAndAccumulate(group, bits, (current, added) -> current ^ added);
  }

  long getValue(int group) {
    return values.get(group);
  }

  IntStream streamNonZeroGroups() {
    return IntStream.range(0, values.length()).filter(group -> values.get(group) != 0);
  }

  List<Integer> selectTopGroups(int limit) {
    return selectTopGroups(values.length(), limit, values::get);
  }
}
