package io.lepanto.transaction.replica;

import io.lepanto.transaction.protocol.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The requests that reach a new primary in the round trip before it serves. If it refused them, the
 * whole backlog of a failover would poll it, and delay that round trip. Confined to the event loop.
 */
final class HeldRequests {
  private static final Duration TIMEOUT = Duration.ofMillis(200);
  private static final int MAX_REQUEST_COUNT = 10_000;

  private final Scheduler scheduler;
  private List<CompletableFuture<Boolean>> releases = new ArrayList<>();

  HeldRequests(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Completes in call order on {@link #releaseRequests} or a timeout, or at once if it is full. */
  CompletableFuture<Boolean> holdRequest() {
    if (releases.size() == MAX_REQUEST_COUNT) {
      return CompletableFuture.completedFuture(true);
    }
    if (releases.isEmpty()) {
      scheduler.schedule(TIMEOUT, this::releaseRequests);
    }
    releases.add(new CompletableFuture<>());
    return releases.getLast();
  }

  void releaseRequests() {
    List<CompletableFuture<Boolean>> released = releases;
    releases = new ArrayList<>();
    released.forEach(release -> release.complete(true));
  }
}
