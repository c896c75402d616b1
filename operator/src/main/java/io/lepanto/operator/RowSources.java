package io.lepanto.operator;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Factories of row sources. */
public final class RowSources {
  private RowSources() {}

  /**
   * Returns a source whose drivers share {@code taskCount} tasks.
   *
   * @param driverFactory given a driver's consumer, returns the function that runs a task by index
   */
  public static RowSource createParallel(
      OperatorContext context, int taskCount, Function<BatchConsumer, IntConsumer> driverFactory) {
    return consumers -> {
      AtomicInteger nextTaskIndex = new AtomicInteger();
      IntConsumer body =
          _ -> {
            BatchConsumer consumer = consumers.get();
            IntConsumer task = driverFactory.apply(consumer);
            int taskIndex;
            while (!consumer.isSatisfied()
                && (taskIndex = nextTaskIndex.getAndIncrement()) < taskCount) {
              context.checkpoint();
              task.accept(taskIndex);
            }
            consumer.finish();
          };
      int driverCount = Math.min(taskCount, context.getDriverCount());
      if (driverCount == 1) {
        body.accept(0);
      } else if (driverCount > 1) {
        context.runDrivers(driverCount, body);
      }
    };
  }
}
