package io.lepanto.common.io;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs blocking work for event-loop code. Unlike a future's callback, a callback here runs as a
 * task of the event loop, so an exception in it stops the node and cannot go unnoticed.
 */
public record BlockingTasks(Executor executor, Executor eventLoop) {
  /** Returns the runner of writes on which commits wait. */
  public static BlockingTasks createForLog(NodeEnvironment environment) {
    return new BlockingTasks(environment.logExecutor(), environment.eventLoop());
  }

  public static BlockingTasks createForBackground(NodeEnvironment environment) {
    return new BlockingTasks(environment.backgroundExecutor(), environment.eventLoop());
  }

  /** Runs {@code work} on the executor, and then one of the callbacks on the event loop. */
  public <T> void submitTask(
      Supplier<T> work, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
    executor.execute(
        () -> {
          T result;
          try {
            result = work.get();
          } catch (RuntimeException failure) {
            eventLoop.execute(() -> onFailure.accept(failure));
            return;
          }
          eventLoop.execute(() -> onSuccess.accept(result));
        });
  }

  /** Like {@link #submitTask}, for work that has no result. */
  public void submitAction(
      Runnable work, Runnable onSuccess, Consumer<RuntimeException> onFailure) {
    submitTask(
        () -> {
          work.run();
          return true;
        },
        _ -> onSuccess.run(),
        onFailure);
  }
}
