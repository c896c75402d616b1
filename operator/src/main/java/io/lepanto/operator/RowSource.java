package io.lepanto.operator;

import io.lepanto.common.vector.RowBatch;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Rows that can be produced once, unless an implementation promises more. */
@FunctionalInterface
public interface RowSource {
  /** A source without rows. */
  RowSource EMPTY = _ -> {};

  /** Returns an ordered, replayable source of {@code rows}, in batches of the usual size. */
  static RowSource of(RowBatch rows) {
    return consumers -> {
      BatchConsumer consumer = consumers.get();
      RowBatch slice = RowBatch.create(rows.getRepresentations());
      int rowCount = rows.getRowCount();
      for (int start = 0;
          start < rowCount && !consumer.isSatisfied();
          start += slice.getRowCount()) {
        slice.clear();
        slice.appendRange(rows, start, Math.min(RowBatch.TARGET_ROW_COUNT, rowCount - start));
        consumer.accept(slice);
      }
      consumer.finish();
    };
  }

  /**
   * Pushes all rows into consumers and finishes them; returns or throws when all drivers have
   * ended.
   *
   * <p>Each driver takes its own consumer from {@code consumers}, which must be thread-safe. A
   * source with several phases may take new consumers in each, and one without rows may take none.
   * An ordered source takes at most one.
   */
  void produce(Supplier<BatchConsumer> consumers);

  /** Returns this source with a streaming operator in front of each of its consumers. */
  default RowSource addOperator(UnaryOperator<BatchConsumer> operatorFactory) {
    return consumers -> produce(() -> operatorFactory.apply(consumers.get()));
  }
}
