package io.lepanto.replication;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The appends and epoch confirmations that a primary has accepted but not yet answered. */
final class PendingOperations {
  private record PendingAppend(long index, int byteCount, CompletableFuture<Long> future) {}

  private record PendingConfirmation(long round, CompletableFuture<Void> future) {}

  private final Queue<PendingAppend> appends = new ArrayDeque<>();
  private final Queue<PendingConfirmation> confirmations = new ArrayDeque<>();
  private long pendingBytes;

  long getPendingBytes() {
    return pendingBytes;
  }

  CompletableFuture<Long> addAppend(long index, int byteCount) {
    CompletableFuture<Long> future = new CompletableFuture<>();
    appends.add(new PendingAppend(index, byteCount, future));
    pendingBytes += byteCount;
    return future;
  }

  CompletableFuture<Void> addConfirmation(long round) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    confirmations.add(new PendingConfirmation(round, future));
    return future;
  }

  void completeAppends(long appliedIndex) {
    while (!appends.isEmpty() && appends.element().index() <= appliedIndex) {
      PendingAppend append = appends.remove();
      pendingBytes -= append.byteCount();
      append.future().complete(append.index());
    }
  }

  void completeConfirmations(long round) {
    while (!confirmations.isEmpty() && confirmations.element().round() <= round) {
      confirmations.remove().future().complete(null);
    }
  }

  void failAll(int fragmentId, DatabaseException refusal) {
    DatabaseException unknownOutcome =
        new DatabaseException(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "the primary of fragment %d stepped down before the write was confirmed"
                .formatted(fragmentId));
    while (!appends.isEmpty()) {
      appends.remove().future().completeExceptionally(unknownOutcome);
    }
    while (!confirmations.isEmpty()) {
      confirmations.remove().future().completeExceptionally(refusal);
    }
  }
}
