package io.lepanto.workload.sql;

import io.lepanto.workload.sql.Database.Session;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Works through a list, in order, with several sessions that are spread over the nodes. */
public final class ParallelSessions {
  private ParallelSessions() {}

  /** The work for one item of the list. */
  @FunctionalInterface
  public interface ItemTask<T> {
    void processItem(Session session, T item) throws SQLException, InterruptedException;
  }

  /** Returns when all items are done. After a failure no item starts, and the failure is thrown. */
  public static <T> void processItems(
      Database database, int sessionCount, List<T> items, ItemTask<T> task)
      throws SQLException, InterruptedException {
    Queue<T> remainingItems = new ConcurrentLinkedQueue<>(items);
    Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int index = 0; index < Math.min(sessionCount, items.size()); index++) {
        int sessionIndex = index;
        executor.execute(
            () -> {
              try (Session session = database.openSession(sessionIndex)) {
                for (T item = remainingItems.poll(); item != null; item = remainingItems.poll()) {
                  task.processItem(session, item);
                }
              } catch (Throwable failure) {
                failures.add(failure);
                remainingItems.clear();
              }
            });
      }
    }
    switch (failures.peek()) {
      case null -> {}
      case SQLException error -> throw error;
      case InterruptedException error -> throw error;
      case Throwable error -> throw new IllegalStateException("a session's work failed", error);
    }
  }
}
