package io.lepanto.transaction.protocol;

import io.lepanto.common.io.NodeEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Spreads a background round to all nodes over time. Sent at once, its requests would delay the
 * commits of a small node in a large cluster by over 100 ms. See journal/fan-out.md.
 */
public final class PacedRequests {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private PacedRequests() {}

  /** Calls {@code sender} on the event loop for each node id, which is also a fragment id. */
  public static <T> CompletableFuture<List<T>> sendToAll(
      NodeEnvironment environment, IntFunction<CompletableFuture<T>> sender) {
    return Futures.collectAll(
        IntStream.range(0, environment.nodeCount())
            .mapToObj(
                offset -> {
                  // Nodes that start together then never send to the same one.
                  int id = (environment.nodeId() + offset) % environment.nodeCount();
                  CompletableFuture<Integer> dueId = new CompletableFuture<>();
                  environment
                      .eventLoop()
                      .schedule(INTERVAL.multipliedBy(offset), () -> dueId.complete(id));
                  return dueId.thenCompose(sender::apply);
                })
            .toList());
  }

  /** Returns the time that {@link #sendToAll} takes to send its requests. */
  public static Duration getRoundTime(NodeEnvironment environment) {
    return INTERVAL.multipliedBy(environment.nodeCount());
  }
}
