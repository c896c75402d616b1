package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.StatementThreads;
import io.lepanto.common.io.WorkMeter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/** Runs the blocking parts of statements, each on {@link StatementThreads} of its own. */
final class Worker {
  private Worker() {}

  /**
   * Starts {@code task}. The future completes on the event loop. Completing it earlier, as a
   * cancellation does, interrupts the task and discards its result.
   */
  static <T> CompletableFuture<T> startTask(NodeEnvironment environment, Supplier<T> task) {
    return startTask(environment, task, () -> {});
  }

  /** Also runs {@code exitListener} on the task's thread once that has ended, even if cancelled. */
  static <T> CompletableFuture<T> startTask(
      NodeEnvironment environment, Supplier<T> task, Runnable exitListener) {
    CompletableFuture<T> future = new CompletableFuture<>();
    FutureTask<?> run =
        new FutureTask<>(() -> environment.eventLoop().execute(runTask(task, future)), null);
    new StatementThreads("statement", environment.admission(), Worker::runCheckpoint)
        .execute(
            () -> {
              run.run();
              exitListener.run();
            });
    future.whenComplete((_, _) -> run.cancel(true));
    return future;
  }

  /** Runs {@code task}, which has no side effect, on the event loop unless it is too much work. */
  static <T> CompletableFuture<T> runInlineOrStart(NodeEnvironment environment, Supplier<T> task) {
    try (var _ = WorkMeter.openBudget(WorkMeter.EVENT_LOOP_BUDGET_UNITS)) {
      return CompletableFuture.completedFuture(task.get());
    } catch (WorkMeter.BudgetExceededException _) {
      return startTask(environment, task);
    }
  }

  static DatabaseException createCancellation() {
    return new DatabaseException(
        SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  private static void runCheckpoint() {
    if (Thread.currentThread().isInterrupted()) {
      throw createCancellation();
    }
    StatementThreads.pauseIfDue();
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
