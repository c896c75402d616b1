package io.lepanto.rpc;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests that await a response. One sweep at the earliest deadline enforces all timeouts, so
 * a request costs the event loop neither a timer nor a wake-up. Thread-safe.
 */
final class PendingRequests {
  private static final long MIN_SWEEP_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  /** A sweep also removes the requests that have been cancelled. */
  private static final long MAX_SWEEP_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private record Sweep(long dueNanos) {}

  private record Request<R>(
      long id,
      int destinationNodeId,
      RequestType<?, R> type,
      long deadlineNanos,
      CompletableFuture<R> response) {
    void readResponse(BinaryReader body) {
      response.complete(RecordCodec.of(type.responseClass()).read(body));
    }
  }

  private final NodeEnvironment environment;
  private final Map<Long, Request<?>> requests = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Sweep> nextSweep = new AtomicReference<>();

  /** Starts at random, so that a response to an earlier run of this node matches no request. */
  private final AtomicLong nextRequestId;

  PendingRequests(NodeEnvironment environment) {
    this.environment = environment;
    nextRequestId = new AtomicLong(environment.random().nextLong());
  }

  long createRequestId() {
    return nextRequestId.getAndIncrement();
  }

  <R> CompletableFuture<R> addRequest(
      long requestId, int destinationNodeId, RequestType<?, R> type, Duration timeout) {
    CompletableFuture<R> response = new CompletableFuture<>();
    long deadlineNanos = environment.clock().getNanos() + timeout.toNanos();
    requests.put(
        requestId, new Request<>(requestId, destinationNodeId, type, deadlineNanos, response));
    scheduleSweep(deadlineNanos);
    return response;
  }

  void removeRequest(long requestId) {
    requests.remove(requestId);
  }

  void completeRequest(long requestId, boolean isFailure, BinaryReader body) {
    Request<?> request = requests.remove(requestId);
    if (request == null) {
      return;
    }
    try {
      if (isFailure) {
        ErrorReport report = RecordCodec.of(ErrorReport.class).read(body);
        request.response().completeExceptionally(new DatabaseException(report));
      } else {
        request.readResponse(body);
      }
    } catch (RuntimeException | StackOverflowError failure) {
      request.response().completeExceptionally(failure);
    }
  }

  void failRequests(int peerNodeId, TrafficClass trafficClass) {
    failRequestsUpTo(peerNodeId, trafficClass, nextRequestId.get() - 1);
  }

  /** Does nothing if {@code lastRequestId} is from an earlier run of this node. */
  void failRequestsUpTo(int peerNodeId, TrafficClass trafficClass, long lastRequestId) {
    if (lastRequestId - nextRequestId.get() >= 0) {
      return;
    }
    failMatchingRequests(
        "connection to node %d failed: request=%s",
        request ->
            request.destinationNodeId() == peerNodeId
                && request.id() - lastRequestId <= 0
                && request.type().trafficClass() == trafficClass);
  }

  /** Ensures that a sweep runs no later than the minimum delay after {@code deadlineNanos}. */
  private void scheduleSweep(long deadlineNanos) {
    Sweep current = nextSweep.get();
    while (current == null || current.dueNanos() - deadlineNanos > MIN_SWEEP_DELAY_NANOS) {
      long nowNanos = environment.clock().getNanos();
      long delayNanos =
          Math.clamp(deadlineNanos - nowNanos, MIN_SWEEP_DELAY_NANOS, MAX_SWEEP_DELAY_NANOS);
      Sweep sweep = new Sweep(nowNanos + delayNanos);
      if (current != null && current.dueNanos() - sweep.dueNanos() <= 0) {
        return;
      }
      if (nextSweep.compareAndSet(current, sweep)) {
        environment.eventLoop().schedule(Duration.ofNanos(delayNanos), () -> runSweep(sweep));
        return;
      }
      current = nextSweep.get();
    }
  }

  private void runSweep(Sweep sweep) {
    if (!nextSweep.compareAndSet(sweep, null)) {
      return; // An earlier sweep has replaced it.
    }
    long nowNanos = environment.clock().getNanos();
    failMatchingRequests(
        "node %d did not respond in time: request=%s",
        request -> request.response().isDone() || nowNanos - request.deadlineNanos() >= 0);
    requests.values().stream()
        .mapToLong(request -> request.deadlineNanos() - nowNanos)
        .min()
        .ifPresent(remainingNanos -> scheduleSweep(nowNanos + remainingNanos));
  }

  /** Selects first and fails afterwards, because a callback may add a new matching request. */
  private void failMatchingRequests(String format, Predicate<Request<?>> filter) {
    for (var entry : requests.entrySet().stream().filter(e -> filter.test(e.getValue())).toList()) {
      Request<?> request = requests.remove(entry.getKey());
      if (request != null) {
        String message = format.formatted(request.destinationNodeId(), request.type().name());
        request
            .response()
            .completeExceptionally(new DatabaseException(SqlState.CONNECTION_FAILURE, message));
      }
    }
  }
}
