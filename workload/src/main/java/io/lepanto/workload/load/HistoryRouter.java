package io.lepanto.workload.load;

import io.lepanto.client.Fragments;
import io.lepanto.workload.data.BlockRange;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.PurchaseList;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Divides ranges of the history by fragment, and hands each fragment's share of each range to one
 * of that fragment's threads, in key order. Only ids are routed, at about a nanosecond a ticket;
 * the threads generate the rows. See journal/bulk-load.md.
 *
 * @param fragmentIds the fragments to serve, out of {@code fragmentCount}
 * @param streamCount the threads of each fragment
 */
record HistoryRouter(
    Dataset dataset, int fragmentCount, List<Integer> fragmentIds, int streamCount) {
  /** How many ranges a fragment may lag before the others wait for it. */
  private static final int QUEUE_CAPACITY = 4;

  private static final PurchaseList END = new PurchaseList();

  /** Loads one fragment's share of one range. */
  @FunctionalInterface
  interface ShareTask {
    void loadShare(int fragmentId, int streamIndex, PurchaseList purchases)
        throws SQLException, InterruptedException;
  }

  /** Returns when all shares are loaded. The first failure stops all threads, and is thrown. */
  void routeRanges(List<BlockRange> ranges, ShareTask task)
      throws SQLException, InterruptedException {
    Map<Integer, BlockingQueue<PurchaseList>> queues = new TreeMap<>();
    List<Callable<Boolean>> jobs = new ArrayList<>();
    for (int fragmentId : fragmentIds) {
      BlockingQueue<PurchaseList> queue = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
      queues.put(fragmentId, queue);
      for (int index = 0; index < streamCount; index++) {
        int streamIndex = index;
        jobs.add(() -> drainQueue(queue, fragmentId, streamIndex, task));
      }
    }
    jobs.add(() -> fillQueues(ranges, queues));
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      CompletionService<Boolean> results = new ExecutorCompletionService<>(executor);
      jobs.forEach(results::submit);
      try {
        for (int index = 0; index < jobs.size(); index++) {
          results.take().get();
        }
      } catch (ExecutionException failure) {
        if (failure.getCause() instanceof SQLException error) {
          throw error;
        }
        throw new IllegalStateException("loading the history failed", failure);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private boolean fillQueues(
      List<BlockRange> ranges, Map<Integer, BlockingQueue<PurchaseList>> queues)
      throws InterruptedException {
    for (BlockRange range : ranges) {
      @Nullable PurchaseList[] shares = new PurchaseList[fragmentCount];
      fragmentIds.forEach(fragmentId -> shares[fragmentId] = new PurchaseList());
      dataset.listPurchases(
          range,
          (purchaseId, ticketCount) -> {
            PurchaseList share = shares[Fragments.computeFragment(purchaseId, fragmentCount)];
            if (share != null) {
              share.addPurchase(purchaseId, ticketCount);
            }
          });
      for (Map.Entry<Integer, BlockingQueue<PurchaseList>> entry : queues.entrySet()) {
        PurchaseList share = shares[entry.getKey()];
        if (share != null && share.getTicketCount() > 0) {
          entry.getValue().put(share);
        }
      }
    }
    for (BlockingQueue<PurchaseList> queue : queues.values()) {
      queue.put(END);
    }
    return true;
  }

  private static boolean drainQueue(
      BlockingQueue<PurchaseList> queue, int fragmentId, int streamIndex, ShareTask task)
      throws SQLException, InterruptedException {
    for (PurchaseList share = queue.take(); !share.equals(END); share = queue.take()) {
      task.loadShare(fragmentId, streamIndex, share);
    }
    queue.put(END); // For the fragment's other threads.
    return true;
  }
}
