package io.lepanto.execution.operator;

import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Rows that can be produced once, unless an implementation promises more. */
@FunctionalInterface
public interface RowSource {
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
