package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.EventLoop;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.RowChunk;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The responses of a portal's statement that no Execute has fetched yet. Confined to the event
 * loop. A worker's responses arrive through a {@link ResponseWindow}.
 */
final class PortalOutput {
  private final boolean returnsRows;
  private final boolean countsRows;
  private final Deque<Response> queue = new ArrayDeque<>(1);
  private boolean isStarted;
  private @Nullable String commandTag;
  private @Nullable DatabaseException failure;
  private boolean isExhausted;
  private long rowLimit;
  private long fetchedRowCount;

  private @Nullable CompletableFuture<String> worker;
  private @Nullable ResponseWindow window;
  private @Nullable CompletableFuture<Void> nextChange;
  private boolean readsOwnWrites;

  /** Completes once the statement has failed or has produced all its responses. */
  private CompletableFuture<Void> statementEnd = Session.DONE;

  /** Completes, on the worker's thread, once that can no longer use the transaction. */
  private CompletableFuture<Void> workerExit = Session.DONE;

  /** The number of portals that its session had created earlier. */
  private long sequenceNumber;

  /** The rows that have left the queue. */
  private long takenRowCount;

  /** Whether an Execute or a FETCH is in progress, whose failure would lose rows. */
  private boolean isFetching;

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
    isFetching = true;
    return isFirst;
  }

  void endFetch() {
    isFetching = false;
  }

  boolean isFetching() {
    return isFetching;
  }

  long getSequenceNumber() {
    return sequenceNumber;
  }

  void setSequenceNumber(long newSequenceNumber) {
    sequenceNumber = newSequenceNumber;
  }

  /** Returns the number of the current row: 0 before the first, and one more after the last. */
  long getPosition() {
    return isExhausted ? takenRowCount + 1 : takenRowCount;
  }

  boolean isOnRow() {
    return takenRowCount > 0 && !isExhausted;
  }

  @Nullable DatabaseException getFailure() {
    return failure;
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
  void startWorker(
      SessionServices services, StatementMemory memory, Function<Consumer<Response>, String> task) {
    EventLoop eventLoop = services.environment().eventLoop();
    ResponseWindow newWindow =
        new ResponseWindow(
            () -> services.coordinator().createSpillSpace(),
            response -> eventLoop.execute(() -> receiveResponse(response)));
    Function<Consumer<Response>, String> producer =
        sink -> {
          String tag = task.apply(sink);
          if (newWindow.hasOverflow()) {
            eventLoop.execute(() -> statementEnd.complete(null));
          }
          return tag;
        };
    window = newWindow;
    statementEnd = new CompletableFuture<>();
    workerExit = new CompletableFuture<>();
    worker =
        Worker.startTask(
            services.environment(),
            () -> memory.callWithAccount(() -> newWindow.runProducer(producer)),
            () -> workerExit.complete(null));
    worker.whenComplete(
        (tag, cause) -> {
          if (cause == null) {
            finishOutput(tag);
            statementEnd.complete(null);
          } else if (failure == null) {
            failOutput(DatabaseException.fromThrowable(cause));
          }
        });
  }

  CompletableFuture<Void> getWorkerExit() {
    return workerExit;
  }

  /** Stops the worker, if it still runs. Later fetches fail with the first {@code cause}. */
  void failOutput(DatabaseException cause) {
    if (failure == null) {
      failure = cause;
      queue.clear();
      if (worker != null) {
        worker.cancel(false);
      }
      statementEnd.complete(null);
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
    if (window != null) {
      window.allowSpill();
    }
    return statementEnd;
  }

  /** Yields the next rows, at most {@code maxRowCount}, or nothing after the last one. */
  CompletableFuture<Optional<RowChunk>> takeRows(long maxRowCount) {
    rowLimit = maxRowCount;
    fetchedRowCount = 0;
    while (!queue.isEmpty()) {
      if (takeResponse() instanceof Response.DataRows(RowChunk rows)) {
        return CompletableFuture.completedFuture(Optional.of(rows));
      }
    }
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    isExhausted = commandTag != null;
    return isExhausted
        ? CompletableFuture.completedFuture(Optional.empty())
        : awaitChange().thenCompose(_ -> takeRows(maxRowCount));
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
    isFetching = fetchedRowCount < rowLimit && commandTag == null;
    return !isFetching;
  }

  /** Returns a future that completes once {@link #transferResponses} can make progress. */
  CompletableFuture<Void> awaitResponse() {
    if (!queue.isEmpty() || !isRunning() || fetchedRowCount == rowLimit) {
      return Session.DONE;
    }
    return awaitChange();
  }

  private CompletableFuture<Void> awaitChange() {
    nextChange = new CompletableFuture<>();
    return nextChange;
  }

  private Response takeResponse() {
    Response response = queue.remove();
    if (response instanceof Response.DataRows(RowChunk rows)) {
      int rowCount = (int) Math.min(rows.getRowCount(), rowLimit - fetchedRowCount);
      fetchedRowCount += rowCount;
      takenRowCount += rowCount;
      if (rowCount < rows.getRowCount()) {
        queue.addFirst(new Response.DataRows(rows.skipRows(rowCount)));
        return new Response.DataRows(rows.takeRows(rowCount));
      }
    }
    if (window != null) {
      window.releasePermit();
    }
    return response;
  }

  private void receiveResponse(Response response) {
    if (failure == null) {
      queue.add(response);
      signalChange();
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
