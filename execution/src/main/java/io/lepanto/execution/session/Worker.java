package io.lepanto.execution.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the blocking parts of statements, each on a virtual thread. */
final class Worker {
  private Worker() {}

  /**
   * Starts {@code task}. The future completes on the event loop. Completing it earlier, as a
   * cancellation does, interrupts the task and discards its result.
   */
  static <T> CompletableFuture<T> startTask(EventLoop eventLoop, Supplier<T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    Thread thread =
        Thread.ofVirtual().name("statement").start(() -> eventLoop.execute(runTask(task, future)));
    future.whenComplete((_, _) -> thread.interrupt());
    return future;
  }

  static DatabaseException createCancellation() {
    return new DatabaseException(
        SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  /** Returns the action that completes {@code future}. */
  private static <T> Runnable runTask(Supplier<T> task, CompletableFuture<T> future) {
    Throwable failure;
    try {
      T result = task.get();
      return () -> future.complete(result);
    } catch (StackOverflowError _) {
      failure = new DatabaseException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    Throwable cause = failure;
    return () -> future.completeExceptionally(cause);
  }
}
