package io.lepanto.transaction.protocol;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.EventLoop;
import io.lepanto.common.io.NodeEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Continues protocol work on a node's event loop. Thread-safe. */
public final class Scheduler {
  private final NodeEnvironment environment;
  private final EventLoop eventLoop;

  public Scheduler(NodeEnvironment environment) {
    this.environment = environment;
    eventLoop = environment.eventLoop();
  }

  public long getNanos() {
    return environment.clock().getNanos();
  }

  /** Returns whether {@code duration} has passed since {@link #getNanos} was {@code startNanos}. */
  public boolean hasElapsed(long startNanos, Duration duration) {
    return getNanos() - startNanos >= duration.toNanos();
  }

  /** Tells admission control that a commit, appended at {@code startNanos}, has been applied. */
  public void recordCommit(long startNanos) {
    environment.admission().recordCommit(getNanos() - startNanos);
  }

  /** Runs {@code task} on the event loop, inside this call if possible. */
  public void dispatch(Runnable task) {
    eventLoop.dispatch(task);
  }

  /** Queues {@code task} behind the current one. */
  public void execute(Runnable task) {
    eventLoop.execute(task);
  }

  public EventLoop.Timer schedule(Duration delay, Runnable task) {
    return eventLoop.schedule(delay, task);
  }

  /** Starts {@code operation} on the event loop, and returns a future of its result. */
  public <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> operation) {
    if (eventLoop.isInEventLoop()) {
      return Futures.startOperation(operation);
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    eventLoop.execute(
        () ->
            addCallbacks(
                Futures.startOperation(operation),
                result::complete,
                result::completeExceptionally));
    return result;
  }

  /** Runs blocking {@code work} on the background executor; completes on the event loop. */
  public <T> CompletableFuture<T> callInBackground(Supplier<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    environment
        .backgroundExecutor()
        .execute(
            () -> {
              try {
                T value = work.get();
                eventLoop.execute(() -> result.complete(value));
              } catch (RuntimeException failure) {
                eventLoop.execute(() -> result.completeExceptionally(failure));
              }
            });
    return result;
  }

  /**
   * Runs one of the callbacks on the event loop when {@code future} completes. An exception from a
   * callback is a defect that a future would hide, so it stops the node.
   */
  public <T> void addCallbacks(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<DatabaseException> onFailure) {
    future.whenComplete(
        (value, failure) ->
            eventLoop.dispatch(
                () -> {
                  try {
                    if (failure == null) {
                      onSuccess.accept(value);
                    } else {
                      onFailure.accept(DatabaseException.fromThrowable(failure));
                    }
                  } catch (RuntimeException | AssertionError defect) {
                    environment.fatalErrorHandler().accept(defect);
                  }
                }));
  }
}
