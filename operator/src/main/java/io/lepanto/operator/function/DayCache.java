package io.lepanto.operator.function;

import io.lepanto.common.memory.AllocationMeter;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * Remembers a function of the date for recent dates, since a column has far fewer days than rows.
 */
final class DayCache {
  /** Eleven years of consecutive dates never evict each other. */
  private static final int SLOT_COUNT = 4096;

  private final LongUnaryOperator function;

  /** For each slot, a date and its result. */
  private final long[] entries = new long[2 * SLOT_COUNT];

  DayCache(LongUnaryOperator function) {
    AllocationMeter.reserveBytes(entries, (long) Long.BYTES * entries.length);
    this.function = function;
    Arrays.fill(entries, Long.MIN_VALUE);
  }

  long getResult(long date) {
    int index = 2 * ((int) date & (SLOT_COUNT - 1));
    if (entries[index] != date) {
      entries[index + 1] = function.applyAsLong(date);
      entries[index] = date;
    }
    return entries[index + 1];
  }
}
