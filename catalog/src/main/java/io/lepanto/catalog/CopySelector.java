package io.lepanto.catalog;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.replication.Placement;
import io.lepanto.replication.PlacementMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Chooses the fragment in which a gateway reads replicated tables, such as the catalog. Every
 * fragment gives the same answer, so it is the gateway's own unless that is unavailable.
 * Thread-safe.
 */
public final class CopySelector {
  /** The two fragments of a node can both be affected by one fault. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final PlacementMap placementMap;
  private final int homeFragmentId;
  private volatile int lastServingFragmentId;

  public CopySelector(PlacementMap placementMap, int homeFragmentId) {
    this.placementMap = placementMap;
    this.homeFragmentId = homeFragmentId;
    lastServingFragmentId = homeFragmentId;
  }

  /** Returns a fragment that is likely to serve. */
  public int selectFragment() {
    return findLiveFragment(lastServingFragmentId);
  }

  /** Calls {@code read} with a fragment id, and with others while it fails with 57P03. */
  <T> CompletableFuture<T> readAnyFragment(IntFunction<CompletableFuture<T>> read) {
    int attemptCount = Math.min(MAX_ATTEMPT_COUNT, placementMap.getPlacement().getNodeCount());
    return attemptRead(read, findLiveFragment(homeFragmentId), attemptCount);
  }

  private <T> CompletableFuture<T> attemptRead(
      IntFunction<CompletableFuture<T>> read, int fragmentId, int attemptCount) {
    return read.apply(fragmentId)
        .thenApply(
            result -> {
              lastServingFragmentId = fragmentId;
              return result;
            })
        .exceptionallyCompose(
            failure -> {
              SqlState state = DatabaseException.fromThrowable(failure).getSqlState();
              return state == SqlState.CANNOT_CONNECT_NOW && attemptCount > 1
                  ? attemptRead(read, findLiveFragment(fragmentId + 1), attemptCount - 1)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /** Searches in ring order for a fragment with a live copy, and defaults to the first one. */
  private int findLiveFragment(int firstFragmentId) {
    Placement placement = placementMap.getPlacement();
    int fragmentCount = placement.getNodeCount();
    for (int offset = 0; offset < fragmentCount; offset++) {
      int fragmentId = (firstFragmentId + offset) % fragmentCount;
      if (!placement.getReaderNodeIds(fragmentId).isEmpty()) {
        return fragmentId;
      }
    }
    return firstFragmentId % fragmentCount;
  }
}
