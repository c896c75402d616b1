package io.lepanto.workload.oracle;

import io.lepanto.workload.data.Combinations;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.PurchaseBatch;

/** The number of tickets of one draw, by the index of their combination. Thread-safe. */
record CombinationCounts(int drawId, long hotNumbers, Counters counts) {
  CombinationCounts(Draws draws, int drawId) {
    this(drawId, draws.getHotNumbers(), new Counters(Combinations.COMBINATION_COUNT));
  }

  void addBatch(PurchaseBatch batch) {
    if (batch.getDrawId() != drawId) {
      return;
    }
    // All threads would contend for the hot combination's counter, so it is updated once.
    int[] indexes = new int[batch.getTicketCount()];
    int otherCount = 0;
    for (int ticket = 0; ticket < indexes.length; ticket++) {
      indexes[otherCount] = Combinations.computeIndex(batch.getNumbers(ticket));
      otherCount += batch.getNumbers(ticket) == hotNumbers ? 0 : 1;
    }
    counts.addValue(Combinations.computeIndex(hotNumbers), indexes.length - otherCount);
    counts.prefetchGroups(indexes, otherCount);
    for (int position = 0; position < otherCount; position++) {
      counts.addValue(indexes[position], 1);
    }
  }

  long getTicketCount(long numbers) {
    return counts.getValue(Combinations.computeIndex(numbers));
  }

  /** Returns the {@code limit} most frequent combinations, with ties in ascending order. */
  long[] selectTopNumbers(int limit) {
    return counts.selectTopGroups(limit).stream().mapToLong(Combinations::computeNumbers).toArray();
  }
}
