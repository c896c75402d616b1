package io.lepanto.operator.table;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;

/** An arithmetic sequence of longs, which ends before it would pass its bound or overflow. */
final class IntegerSeries implements ValueGenerator {
  private final long stop;
  private final long step;
  private long nextValue;
  private boolean isExhausted;

  /** The {@code step} is not zero. */
  IntegerSeries(long start, long stop, long step) {
    this.stop = stop;
    this.step = step;
    nextValue = start;
    isExhausted = step > 0 ? start > stop : start < stop;
  }

  @Override
  public void appendValues(ColumnVector target, int limit) {
    if (isExhausted) {
      return;
    }
    long remainingSteps =
        step > 0
            ? Long.divideUnsigned(stop - nextValue, step)
            : Long.divideUnsigned(nextValue - stop, -step);
    isExhausted = Long.compareUnsigned(remainingSteps, limit) < 0;
    int count = isExhausted ? (int) remainingSteps + 1 : limit;
    int offset = target.extend(count);
    long[] values = ((LongVector) target).getValues();
    for (int index = 0; index < count; index++) {
      values[offset + index] = nextValue + index * step;
    }
    nextValue += count * step;
  }
}
