package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs the blocking parts of statements, each on a virtual thread or on a planner thread. */
final class Worker {
  private static final int PLANNER_COUNT = 4;

  /** Virtual threads wait behind queries, which the first execution of a short write must not. */
  private static final Executor PLANNERS = createPlanners();

  private Worker() {}

  /**
   * Starts {@code task}. The future completes on the event loop. Completing it earlier, as a
   * cancellation does, interrupts the task and discards its result.
   */
  static <T> CompletableFuture<T> startTask(EventLoop eventLoop, Supplier<T> task) {
    return startTask(eventLoop, Thread.ofVirtual().name("statement")::start, task);
  }

  /** Like {@link #startTask}, for the brief planning of a short text. */
  static <T> CompletableFuture<T> startPlanning(EventLoop eventLoop, Supplier<T> task) {
    return startTask(eventLoop, PLANNERS, task);
  }

  static DatabaseException createCancellation() {
    return new DatabaseException(
        SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  private static <T> CompletableFuture<T> startTask(
      EventLoop eventLoop, Executor executor, Supplier<T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    FutureTask<?> run = new FutureTask<>(() -> eventLoop.execute(runTask(task, future)), null);
    executor.execute(run);
    future.whenComplete((_, _) -> run.cancel(true));
    return future;
  }

  /** The queue holds at most one live task for each session. */
  private static Executor createPlanners() {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            PLANNER_COUNT,
            PLANNER_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("planner-", 0).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
    return executor;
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
