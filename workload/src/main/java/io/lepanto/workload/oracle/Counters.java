package io.lepanto.workload.oracle;

import java.io.IOException;
import java.lang.ref.Reference;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * One aggregate for each of a dense range of groups. A small range has one stripe of values for
 * each thread, so that threads do not contend for its cache lines. Thread-safe.
 */
final class Counters implements Aggregate {
  private static final int MAX_STRIPED_GROUP_COUNT = 32_768;
  private static final int STRIPE_COUNT = 64;
  private static final int STRIPE_PADDING = 16;

  private final Operator operator;
  private final int groupCount;
  private final int stripeMask;
  private final int stripeLength;
  private final AtomicLongArray values;

  /** How the values of a group are combined. */
  enum Operator {
    SUM,
    BIT_OR,
    BIT_XOR;

    long combineValues(long left, long right) {
      return this == SUM ? left + right : this == BIT_OR ? left | right : left ^ right;
    }
  }

  /** Creates sums. */
  Counters(int groupCount) {
    this(groupCount, Operator.SUM);
  }

  Counters(int groupCount, Operator operator) {
    this.operator = operator;
    this.groupCount = groupCount;
    stripeMask = groupCount <= MAX_STRIPED_GROUP_COUNT ? STRIPE_COUNT - 1 : 0;
    stripeLength = groupCount + STRIPE_PADDING;
    values = new AtomicLongArray((stripeMask + 1) * stripeLength);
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
    int index = ((int) Thread.currentThread().threadId() & stripeMask) * stripeLength + group;
    if (operator == Operator.SUM) {
      values.getAndAdd(index, value);
      return;
    }
    long current;
    do {
      current = values.get(index);
    } while (!values.compareAndSet(index, current, operator.combineValues(current, value)));
  }

  /**
   * Loads the cache lines of {@code groups[0, count)}. The cache misses of these loads overlap,
   * unlike those of atomic updates.
   */
  @SuppressWarnings("ReachabilityFenceUsage") // The fence consumes a value, and guards no resource.
  void prefetchGroups(int[] groups, int count) {
    // The compiler removes even a volatile read if its value is unused.
    Reference.reachabilityFence(getValues(groups, count));
  }

  /** Returns the values of {@code groups[0, count)}, with overlapping cache misses. */
  long[] getValues(int[] groups, int count) {
    long[] groupValues = new long[count];
    for (int index = 0; index < count; index++) {
      groupValues[index] = getValue(groups[index]);
    }
    return groupValues;
  }

  long getValue(int group) {
    long value = values.get(group);
    for (int stripe = 1; stripe <= stripeMask; stripe++) {
      value = operator.combineValues(value, values.get(stripe * stripeLength + group));
    }
    return value;
  }

  IntStream streamNonZeroGroups() {
    return IntStream.range(0, groupCount).filter(group -> getValue(group) != 0);
  }

  List<Integer> selectTopGroups(int limit) {
    return selectTopGroups(groupCount, limit, this::getValue);
  }

  /** Writes each value, but a run of zeros as one zero and the number of the others. */
  @Override
  public void writeState(VarintWriter output) throws IOException {
    for (int group = 0; group < groupCount; ) {
      long value = getValue(group++);
      output.writeValue(value);
      if (value == 0) {
        int runStart = group;
        while (group < groupCount && getValue(group) == 0) {
          group++;
        }
        output.writeValue(group - runStart);
      }
    }
  }

  @Override
  public void mergeState(VarintReader input) throws IOException {
    for (int group = 0; group < groupCount; group++) {
      long value = input.readValue();
      if (value == 0) {
        group += (int) input.readValue();
      } else {
        addValue(group, value);
      }
    }
  }
}
