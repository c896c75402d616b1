package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.RowChunk;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The responses of a portal's statement that no Execute has fetched yet. Confined to the event
 * loop. A worker's responses pass through a window of a few chunks, so a slow client or a suspended
 * portal pauses the query.
 */
final class PortalOutput {
  private static final int WINDOW_SIZE = 4;
  private static final long MAX_MATERIALIZED_BYTES = 64 << 20;

  private final boolean returnsRows;
  private final boolean countsRows;
  private final Deque<Response> queue = new ArrayDeque<>(1);
  private boolean isStarted;
  private @Nullable String commandTag;
  private @Nullable DatabaseException failure;
  private boolean isExhausted;
  private long rowLimit;
  private long fetchedRowCount;

  private @Nullable CompletableFuture<Void> worker;
  private @Nullable Semaphore window;
  private @Nullable CompletableFuture<Void> nextChange;
  private boolean readsOwnWrites;
  private boolean isMaterializing;
  private long materializedBytes;

  /** If {@code countsRows}, each Execute appends the number of its rows to the command tag. */
  PortalOutput(boolean returnsRows, boolean countsRows) {
    this.returnsRows = returnsRows;
    this.countsRows = countsRows;
  }

  /** Begins an Execute. Returns true for the first one, whose caller must start the statement. */
  boolean beginFetch(int maxRowCount) {
    if (isExhausted && !returnsRows) {
      throw new DatabaseException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run again");
    }
    rowLimit = returnsRows && maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE;
    fetchedRowCount = 0;
    boolean isFirst = !isStarted;
    isStarted = true;
    return isFirst;
  }

  boolean hasRowLimit() {
    return rowLimit != Long.MAX_VALUE;
  }

  boolean isStarted() {
    return isStarted;
  }

  void addResponse(Response response) {
    queue.add(response);
  }

  void finishOutput(String tag) {
    commandTag = tag;
    signalChange();
  }

  /** Runs {@code task} on a worker. It receives a blocking sink, and returns the command tag. */
  void startWorker(NodeEnvironment environment, Function<Consumer<Response>, String> task) {
    Semaphore permits = new Semaphore(WINDOW_SIZE);
    Consumer<Response> sink =
        response -> {
          try {
            permits.acquire();
          } catch (InterruptedException _) {
            throw Worker.createCancellation();
          }
          environment.eventLoop().execute(() -> receiveResponse(response));
        };
    CompletableFuture<String> result = Worker.startTask(environment, () -> task.apply(sink));
    window = permits;
    worker = new CompletableFuture<>();
    worker.whenComplete((_, _) -> result.cancel(false));
    result.whenComplete(
        (tag, cause) -> {
          if (cause == null) {
            finishOutput(tag);
            endWorker();
          } else {
            failOutput(DatabaseException.fromThrowable(cause));
          }
        });
  }

  /** Stops the worker, if it still runs. Later fetches fail with the first {@code cause}. */
  void failOutput(DatabaseException cause) {
    if (failure == null) {
      failure = cause;
      queue.clear();
      endWorker();
      signalChange();
    }
  }

  boolean isRunning() {
    return worker != null && !worker.isDone();
  }

  void markReadsOwnWrites() {
    readsOwnWrites = true;
  }

  /** Returns whether the worker could still observe a new write of its transaction. */
  boolean isReadingOwnWrites() {
    return readsOwnWrites && isRunning();
  }

  /** Lets the worker run to its end whether or not rows are fetched. The future never fails. */
  CompletableFuture<Void> materializeRows() {
    isMaterializing = true;
    queue.forEach(_ -> releasePermit());
    return worker == null ? Session.DONE : worker;
  }

  /**
   * Moves responses to {@code responses}.
   *
   * @return whether the Execute has ended; otherwise the caller waits for {@link #awaitResponse}
   */
  boolean transferResponses(ResponseQueue responses) {
    if (failure != null) {
      throw failure;
    }
    while (fetchedRowCount < rowLimit && !queue.isEmpty()) {
      responses.addResponse(takeResponse());
      if (window != null && responses.isFull()) {
        return false;
      }
    }
    if (fetchedRowCount == rowLimit) {
      responses.addResponse(Response.Signal.PORTAL_SUSPENDED);
    } else if (commandTag != null) {
      isExhausted = true;
      responses.addResponse(
          new Response.CommandComplete(
              countsRows ? commandTag + " " + fetchedRowCount : commandTag));
    }
    return fetchedRowCount == rowLimit || commandTag != null;
  }

  /** Returns a future that completes once {@link #transferResponses} can make progress. */
  CompletableFuture<Void> awaitResponse() {
    if (!queue.isEmpty() || !isRunning() || fetchedRowCount == rowLimit) {
      return Session.DONE;
    }
    nextChange = new CompletableFuture<>();
    return nextChange;
  }

  private Response takeResponse() {
    Response response = queue.remove();
    if (response instanceof Response.DataRows(RowChunk rows)) {
      int rowCount = (int) Math.min(rows.getRowCount(), rowLimit - fetchedRowCount);
      fetchedRowCount += rowCount;
      if (rowCount < rows.getRowCount()) {
        queue.addFirst(new Response.DataRows(rows.skipRows(rowCount)));
        return new Response.DataRows(rows.takeRows(rowCount));
      }
    }
    releasePermit();
    return response;
  }

  private void receiveResponse(Response response) {
    if (failure != null) {
      return;
    }
    queue.add(response);
    if (isMaterializing && response instanceof Response.DataRows(RowChunk rows)) {
      releasePermit();
      materializedBytes += rows.getByteCount();
    }
    if (materializedBytes > MAX_MATERIALIZED_BYTES) {
      failOutput(
          new DatabaseException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a portal that must finish before its rows are fetched can hold at most %d bytes"
                  .formatted(MAX_MATERIALIZED_BYTES)));
    }
    signalChange();
  }

  private void releasePermit() {
    if (window != null) {
      window.release();
    }
  }

  private void endWorker() {
    if (worker != null) {
      worker.complete(null);
    }
  }

  private void signalChange() {
    CompletableFuture<Void> change = nextChange;
    nextChange = null;
    if (change != null) {
      change.complete(null);
    }
  }
}
