package io.lepanto.transaction.protocol;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Combines and awaits futures. */
public final class Futures {
  private Futures() {}

  /** Returns the results in order, or the first failure as soon as it occurs. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    CompletableFuture<List<T>> all = CompletableFuture.completedFuture(new ArrayList<>());
    for (CompletableFuture<T> future : futures) {
      all =
          all.thenCombine(
              future,
              (results, result) -> {
                results.add(result);
                return results;
              });
    }
    CompletableFuture<List<T>> combined = all;
    for (CompletableFuture<T> future : futures) {
      future.whenComplete(
          (_, failure) -> {
            if (failure != null) {
              combined.completeExceptionally(failure);
            }
          });
    }
    return combined;
  }

  /** Starts {@code operation}, turning a {@code DatabaseException} into a failed future. */
  public static <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
    try {
      return operation.get();
    } catch (DatabaseException error) {
      return CompletableFuture.failedFuture(error);
    }
  }

  /** Blocks until {@code future} completes. An interrupt gives 57014. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new DatabaseException(SqlState.QUERY_CANCELED, "canceling statement", interrupt);
    } catch (ExecutionException failure) {
      throw TransactionErrors.translateRefusal(DatabaseException.fromThrowable(failure));
    }
  }
}
