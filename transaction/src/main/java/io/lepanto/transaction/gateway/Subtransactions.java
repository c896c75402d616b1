package io.lepanto.transaction.gateway;

import io.lepanto.transaction.protocol.TransactionErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Divides an {@link OpenTransaction} into numbered subtransactions. A savepoint is the id of the
 * one that it begins. Confined to the event loop. See journal/savepoints.md.
 */
final class Subtransactions {
  /** The latest subtransaction that may have changed each participant, by fragment id. */
  private final Map<Integer, Integer> lastIdsByFragmentId = new TreeMap<>();

  /** The operations since the first savepoint that may still send a request. */
  private final List<CompletableFuture<?>> operations = new ArrayList<>();

  private int currentId;
  private boolean isAborted;

  int getCurrentId() {
    return currentId;
  }

  boolean isAborted() {
    return isAborted;
  }

  int beginSubtransaction() {
    currentId = Math.incrementExact(currentId);
    return currentId;
  }

  /** Refuses all requests until the end of the next {@link #rollbackTo}. */
  void abortSubtransaction() {
    isAborted = true;
    beginSubtransaction();
  }

  void checkActive() {
    if (isAborted) {
      throw TransactionErrors.createStatementAbort();
    }
  }

  /** Must precede each request that may lock or write on {@code fragmentId}. */
  void addParticipant(int fragmentId) {
    checkActive();
    if (currentId > 0) {
      lastIdsByFragmentId.put(fragmentId, currentId);
    }
  }

  <T> CompletableFuture<T> trackOperation(CompletableFuture<T> operation) {
    if (currentId > 0) {
      operations.removeIf(CompletableFuture::isDone);
      operations.add(operation);
    }
    return operation;
  }

  /**
   * Passes the fragments that have changed since {@code savepointId} to {@code undoSender}. It then
   * awaits the earlier operations, so that none continues in the new subtransaction.
   */
  CompletableFuture<Void> rollbackTo(
      int savepointId, Function<List<Integer>, CompletableFuture<?>> undoSender) {
    abortSubtransaction();
    int newId = currentId;
    List<Integer> fragmentIds =
        lastIdsByFragmentId.entrySet().stream()
            .filter(entry -> entry.getValue() >= savepointId)
            .map(Map.Entry::getKey)
            .toList();
    CompletableFuture<Void> earlier =
        CompletableFuture.allOf(operations.toArray(CompletableFuture[]::new));
    return undoSender
        .apply(fragmentIds)
        .thenCompose(_ -> earlier.handle((_, _) -> true))
        .thenRun(
            () -> {
              if (currentId == newId) { // Otherwise the rollback was itself aborted.
                isAborted = false;
                lastIdsByFragmentId.replaceAll((_, lastId) -> Math.min(lastId, savepointId - 1));
              }
            });
  }
}
