package io.lepanto.dataflow.task;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.OperatorContext;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/**
 * Lends consumers to the drivers of successive sources, and finishes each only once. A partial
 * aggregate so keeps its groups from round to round, and an exchange its pages. Thread-safe.
 */
final class ConsumerPool {
  private final Supplier<BatchConsumer> factory;
  private final Deque<BatchConsumer> idleConsumers = new ConcurrentLinkedDeque<>();

  ConsumerPool(Supplier<BatchConsumer> factory) {
    this.factory = factory;
  }

  /** Returns a consumer whose {@code finish} returns it to the pool. */
  BatchConsumer borrowConsumer() {
    return new ForwardingConsumer(Objects.requireNonNullElseGet(idleConsumers.poll(), factory)) {
      @Override
      public void accept(RowBatch batch) {
        downstream.accept(batch);
      }

      @Override
      public void finish() {
        idleConsumers.push(downstream);
      }
    };
  }

  /** Returns whether further rows would be discarded. No consumer may be on loan. */
  boolean isSatisfied() {
    return !idleConsumers.isEmpty() && idleConsumers.stream().allMatch(BatchConsumer::isSatisfied);
  }

  void finishConsumers(OperatorContext context) {
    List<BatchConsumer> consumers = List.copyOf(idleConsumers);
    context.runDrivers(consumers.size(), index -> consumers.get(index).finish());
  }
}
