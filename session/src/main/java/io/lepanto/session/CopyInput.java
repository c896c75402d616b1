package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.session.copy.CopySource;
import io.lepanto.session.response.Response;
import io.lepanto.transaction.protocol.Futures;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes the data of a COPY FROM out of the session's request queue, for a reader on another thread.
 * Each hand-off moves all queued data, so the connection refills the queue while the reader parses.
 */
final class CopyInput {
  private final SessionState state;
  private @Nullable CompletableFuture<Queue<byte[]>> pendingRead;
  private boolean hasAnnounced;
  private boolean isAtEnd;
  private boolean isClosed;

  CopyInput(SessionState state) {
    this.state = state;
  }

  /** Returns the reader's side. Its first read sends {@code announcement} to the client. */
  CopySource createSource(Response.CopyStart announcement) {
    Queue<byte[]> chunks = new ArrayDeque<>();
    return () -> {
      if (chunks.isEmpty()) {
        CompletableFuture<Queue<byte[]>> read = new CompletableFuture<>();
        state.getEventLoop().execute(() -> beginRead(read, announcement));
        chunks.addAll(Futures.awaitResult(read));
      }
      return chunks.poll();
    };
  }

  /** Completes a waiting read, if the request queue allows it. No chunk means the end. */
  void serveRead() {
    CompletableFuture<Queue<byte[]>> read = pendingRead;
    if (read == null) {
      return;
    }
    try {
      Queue<byte[]> chunks = takeChunks();
      if (chunks.isEmpty() && !isAtEnd) {
        state.startClientTimer();
        return;
      }
      read.complete(chunks);
    } catch (DatabaseException e) {
      isClosed = true;
      read.completeExceptionally(e);
    }
    pendingRead = null;
    state.stopClientTimer();
  }

  /** Fails the reader's current and future reads. */
  void close() {
    isClosed = true;
    serveRead();
  }

  private void beginRead(CompletableFuture<Queue<byte[]>> read, Response.CopyStart announcement) {
    if (isClosed) {
      read.completeExceptionally(Worker.createCancellation());
      return;
    }
    if (!hasAnnounced) {
      hasAnnounced = true;
      state.responses.addResponse(announcement);
      state.sendResponses();
    }
    pendingRead = read;
    serveRead();
  }

  private Queue<byte[]> takeChunks() {
    if (isClosed) {
      throw Worker.createCancellation();
    }
    Queue<byte[]> chunks = new ArrayDeque<>();
    while (!isAtEnd) {
      switch (state.requests.pollRequest()) {
        case null -> {
          return chunks;
        }
        case Request.CopyData(byte[] bytes) -> chunks.add(bytes);
        case Request.CopyDone _ -> isAtEnd = true;
        case Request.CopyFail(String reason) ->
            throw new DatabaseException(
                SqlState.QUERY_CANCELED, "COPY from stdin failed: " + reason);
        // Drivers send these after every Execute, before they learn that it is a COPY.
        case Request.Sync _, Request.Flush _ -> {}
        case Request other ->
            throw new DatabaseException(
                SqlState.PROTOCOL_VIOLATION,
                "unexpected message %s during COPY from stdin"
                    .formatted(other.getClass().getSimpleName()));
      }
    }
    return chunks;
  }
}
