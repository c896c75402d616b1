package io.lepanto.operator;

import io.lepanto.common.vector.RowBatch;
import java.util.concurrent.atomic.AtomicLong;

/** LIMIT and OFFSET. It keeps the order of an ordered input, and stops its input when satisfied. */
public final class Limit {
  /** The row count of a query without LIMIT. */
  public static final long UNLIMITED = Long.MAX_VALUE;

  private Limit() {}

  /** Returns at most {@code count} rows of {@code input}, after skipping {@code offset} rows. */
  public static RowSource limitRows(RowSource input, long offset, long count) {
    long endPosition = addOffset(offset, count);
    AtomicLong position = new AtomicLong();
    return input.addOperator(
        downstream ->
            new ForwardingConsumer(downstream) {
              @Override
              public void accept(RowBatch batch) {
                int rowCount = batch.getRowCount();
                long firstPosition = position.getAndAdd(rowCount);
                int start = Math.clamp(offset - firstPosition, 0, rowCount);
                int end = Math.clamp(endPosition - firstPosition, start, rowCount);
                if (end - start == rowCount) {
                  downstream.accept(batch);
                } else if (end > start) {
                  RowBatch slice = RowBatch.create(batch.getRepresentations());
                  slice.appendRange(batch, start, end - start);
                  downstream.accept(slice);
                }
              }

              @Override
              public boolean isSatisfied() {
                return position.get() >= endPosition || super.isSatisfied();
              }
            });
  }

  /** Returns the number of input rows that a limit needs, saturating at {@link #UNLIMITED}. */
  public static long addOffset(long offset, long count) {
    return count > UNLIMITED - offset ? UNLIMITED : offset + count;
  }
}
