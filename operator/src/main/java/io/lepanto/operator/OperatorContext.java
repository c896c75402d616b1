package io.lepanto.operator;

import io.lepanto.operator.memory.MemoryAccount;
import io.lepanto.operator.memory.SpillSpace;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** The threads, memory and disk space of one query on one node. Thread-safe. */
public interface OperatorContext {
  /** Returns the number of drivers that should run at once. */
  int getDriverCount();

  /**
   * Calls {@code body} concurrently with each index in {@code [0, count)}, waits until all calls
   * have ended, and throws the first failure. Calls may nest.
   */
  void runDrivers(int count, IntConsumer body);

  /**
   * Throws if the query was cancelled or has failed, and may yield or throttle the caller. Every
   * loop that produces batches calls it once for each batch.
   */
  void checkpoint();

  MemoryAccount getMemoryAccount();

  SpillSpace getSpillSpace();

  /** Runs {@code task} for each index in {@code [0, taskCount)} on at most all drivers. */
  default void runTasks(int taskCount, IntConsumer task) {
    AtomicInteger nextTaskIndex = new AtomicInteger();
    IntConsumer body =
        _ -> {
          for (int index; (index = nextTaskIndex.getAndIncrement()) < taskCount; ) {
            checkpoint();
            task.accept(index);
          }
        };
    if (taskCount <= 1 || getDriverCount() == 1) {
      body.accept(0);
    } else {
      runDrivers(Math.min(taskCount, getDriverCount()), body);
    }
  }
}
