package io.lepanto.dataflow.task;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.storage.ReadView;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/** One task's read views, of which it has one for each fragment that it scans. Thread-safe. */
public final class FragmentViews implements AutoCloseable {
  private final IntFunction<ReadView> opener;
  private final Map<Integer, CompletableFuture<ReadView>> views = new ConcurrentHashMap<>();

  FragmentViews(IntFunction<ReadView> opener) {
    this.opener = opener;
  }

  /** Returns the view of {@code fragmentId}, and waits if the copy lags behind the snapshot. */
  public ReadView getView(int fragmentId) {
    try {
      return openView(fragmentId, Runnable::run).join();
    } catch (CompletionException failure) {
      throw DatabaseException.fromThrowable(failure);
    }
  }

  /** Opens the view of {@code fragmentId} on {@code executor}, unless that has begun already. */
  CompletableFuture<ReadView> openView(int fragmentId, Executor executor) {
    CompletableFuture<ReadView> view = new CompletableFuture<>();
    CompletableFuture<ReadView> existing = views.putIfAbsent(fragmentId, view);
    return existing != null
        ? existing
        : view.completeAsync(() -> opener.apply(fragmentId), executor);
  }

  /** Closes each view, now or as soon as it is open. */
  @Override
  public void close() {
    views.values().forEach(view -> view.thenAccept(ReadView::close));
  }
}
