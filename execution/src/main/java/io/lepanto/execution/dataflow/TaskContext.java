package io.lepanto.execution.dataflow;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Pacer;
import io.lepanto.execution.memory.MemoryAccount;
import io.lepanto.execution.memory.SpillSpace;
import io.lepanto.execution.operator.OperatorContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * The drivers and resources of one task. Drivers are virtual threads. They are stopped by {@link
 * #abort} and never by an interrupt, which would close any file channel that they are reading.
 */
final class TaskContext implements OperatorContext, AutoCloseable {
  private final Pacer pacer;
  private final QueryQueue.Entry queueEntry;
  private final int driverCount;
  private final MemoryAccount memoryAccount;
  private final SpillSpace spillSpace;
  private final CompletableFuture<DatabaseException> failure = new CompletableFuture<>();

  TaskContext(
      Pacer pacer,
      QueryQueue.Entry queueEntry,
      int driverCount,
      MemoryAccount memoryAccount,
      SpillSpace spillSpace) {
    this.pacer = pacer;
    this.queueEntry = queueEntry;
    this.driverCount = driverCount;
    this.memoryAccount = memoryAccount;
    this.spillSpace = spillSpace;
  }

  /** Makes every driver fail at its next checkpoint or wait. Only the first cause is kept. */
  void abort(Throwable cause) {
    failure.complete(
        cause instanceof StackOverflowError
            ? new DatabaseException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
            : DatabaseException.fromThrowable(cause));
  }

  /** Runs {@code listener} when the task is aborted, or now if it has been. */
  void addAbortListener(Consumer<DatabaseException> listener) {
    failure.thenAccept(listener);
  }

  void throwIfAborted() {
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
      drivers[index - 1] =
          CompletableFuture.runAsync(
              () -> runDriver(body, driverIndex), Thread::startVirtualThread);
    }
    if (count > 0) {
      runDriver(body, 0);
    }
    CompletableFuture.allOf(drivers).join();
    throwIfAborted();
  }

  @Override
  public void checkpoint() {
    throwIfAborted();
    queueEntry.awaitTurn(this::throwIfAborted);
    pacer.pauseIfDue();
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return memoryAccount;
  }

  @Override
  public SpillSpace getSpillSpace() {
    return spillSpace;
  }

  @Override
  public void close() {
    queueEntry.close();
    memoryAccount.close();
    spillSpace.close();
  }

  private void runDriver(IntConsumer body, int driverIndex) {
    try {
      body.accept(driverIndex);
    } catch (RuntimeException | Error cause) {
      abort(cause);
    }
  }
}
