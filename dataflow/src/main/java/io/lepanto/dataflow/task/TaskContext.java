package io.lepanto.dataflow.task;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Activity;
import io.lepanto.common.io.AdmissionController;
import io.lepanto.common.io.StatementThreads;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.dataflow.profile.NodeStatistics;
import io.lepanto.dataflow.profile.OperatorProfiler;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.memory.MemoryAccount;
import io.lepanto.operator.memory.SpillSpace;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * The drivers and resources of one task. Drivers are virtual threads. They are stopped by {@link
 * #abort} and never by an interrupt, which would close any file channel that they are reading.
 */
public final class TaskContext implements OperatorContext, AutoCloseable {
  private record BackgroundDriver(CompletableFuture<Void> completion, Runnable stopAction) {}

  private final StatementThreads threads;
  private final QueryQueue.Entry queueEntry;
  private final int driverCount;
  private final MemoryAccount memoryAccount;
  private final SpillDirectories spillDirectories;
  private final OperatorProfiler profiler;
  private final Runnable pauseAction = this::awaitTurn;
  private final Queue<BackgroundDriver> backgroundDrivers = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<DatabaseException> failure = new CompletableFuture<>();

  public TaskContext(
      String threadName,
      AdmissionController admission,
      QueryQueue.Entry queueEntry,
      int driverCount,
      MemoryAccount memoryAccount,
      SpillDirectories spillDirectories,
      OperatorProfiler profiler) {
    threads = new StatementThreads(threadName, admission, this::checkpoint);
    this.queueEntry = queueEntry;
    this.driverCount = driverCount;
    this.memoryAccount = memoryAccount;
    this.spillDirectories = spillDirectories;
    this.profiler = profiler;
    memoryAccount.getHeapAccount().addFailureListener(this::abort);
    addAbortListener(memoryAccount.getHeapAccount()::failStatement);
  }

  /** Makes every driver fail at its next checkpoint or wait. Only the first cause is kept. */
  public void abort(Throwable cause) {
    failure.complete(convertFailure(cause));
  }

  public static DatabaseException convertFailure(Throwable cause) {
    return cause instanceof StackOverflowError
        ? new DatabaseException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
        : DatabaseException.fromThrowable(cause);
  }

  public StatementThreads getThreads() {
    return threads;
  }

  public OperatorProfiler getProfiler() {
    return profiler;
  }

  /** Runs the walk of the plan on this thread, and returns once no driver is left. */
  public void runRootDriver(Runnable body) {
    throwIfAborted();
    profiler.runAsDriver(profiler.getCurrentOperator(), () -> runDriver(body));
    // A background driver may start another before it ends.
    for (BackgroundDriver oldest; (oldest = backgroundDrivers.peek()) != null; ) {
      backgroundDrivers.forEach(driver -> driver.stopAction().run());
      oldest.completion().join();
      backgroundDrivers.remove(oldest);
    }
    throwIfAborted();
  }

  /**
   * Starts a driver that runs beside the walk of the plan. A failure aborts the task, and does not
   * show in the returned future.
   *
   * @param stopAction makes the driver end if the walk ends first
   */
  public CompletableFuture<Void> startBackgroundDriver(Runnable body, Runnable stopAction) {
    backgroundDrivers.removeIf(driver -> driver.completion().isDone());
    CompletableFuture<Void> completion = startDriver(body);
    backgroundDrivers.add(new BackgroundDriver(completion, stopAction));
    return completion;
  }

  /** Blocks until {@code future} has succeeded or failed. Throws only if the task is aborted. */
  void awaitPeer(CompletableFuture<?> future) {
    if (!future.isDone()) {
      profiler.runWait(
          Activity.WAITING_FOR_PEERS,
          CompletableFuture.anyOf(future, failure).handle((_, _) -> true)::join);
    }
    throwIfAborted();
  }

  /** Runs {@code listener} when the task is aborted, or now if it has been. */
  public void addAbortListener(Consumer<DatabaseException> listener) {
    failure.thenAccept(listener);
  }

  public void throwIfAborted() {
    if (failure.isDone()) {
      throw failure.join();
    }
  }

  @Override
  public int getDriverCount() {
    return driverCount;
  }

  @Override
  public void runDrivers(int count, IntConsumer body) {
    CompletableFuture<?>[] drivers = new CompletableFuture<?>[Math.max(0, count - 1)];
    for (int index = 1; index < count; index++) {
      int driverIndex = index;
      drivers[index - 1] = startDriver(() -> body.accept(driverIndex));
    }
    if (count > 0) {
      runDriver(() -> body.accept(0));
    }
    profiler.runWait(CompletableFuture.allOf(drivers)::join);
    throwIfAborted();
  }

  @Override
  public void checkpoint() {
    throwIfAborted();
    profiler.runPause(pauseAction);
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return memoryAccount;
  }

  @Override
  public SpillSpace getSpillSpace() {
    return profiler.getCurrentOperator().getSpillSpace(spillDirectories::createSpace);
  }

  @Override
  public void close() {
    queueEntry.close();
    memoryAccount.close();
    spillDirectories.close();
  }

  private void awaitTurn() {
    if (!queueEntry.tryStartBatch()) {
      profiler.runWait(() -> queueEntry.awaitTurn(this::throwIfAborted));
    }
    StatementThreads.pauseIfDue();
  }

  private CompletableFuture<Void> startDriver(Runnable body) {
    NodeStatistics operator = profiler.getCurrentOperator();
    return CompletableFuture.runAsync(
        () -> profiler.runAsDriver(operator, () -> runDriver(body)), threads);
  }

  private void runDriver(Runnable body) {
    try {
      AllocationMeter.runMetered(memoryAccount.getHeapAccount(), body);
    } catch (RuntimeException | Error cause) {
      abort(cause);
    }
  }
}
