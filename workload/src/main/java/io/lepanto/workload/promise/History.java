package io.lepanto.workload.promise;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Every operation of one run, with the clock and the identifiers that they use. Thread-safe. */
final class History {
  private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private final long originNanos = System.nanoTime();
  private final AtomicLong lastId = new AtomicLong();
  private final Queue<Operation<?, ?>> operations = new ConcurrentLinkedQueue<>();

  /** For each kind, its last committed attempt, or its last attempt if none has committed. */
  private final Map<String, Attempt> lastAttempts = new ConcurrentHashMap<>();

  long getMicros() {
    return originMicros + (System.nanoTime() - originNanos) / 1000;
  }

  /** Returns a positive number that no other call returns. */
  long createId() {
    return lastId.incrementAndGet();
  }

  <Q, A> Operation<Q, A> addOperation(Attempt attempt, Q request, @Nullable A response) {
    Operation<Q, A> operation = new Operation<>(attempt, request, response);
    operations.add(operation);
    lastAttempts.merge(
        attempt.kind(),
        attempt,
        (last, next) -> last.isCommitted() && !next.isCommitted() ? last : next);
    return operation;
  }

  /** Returns an attempt of each kind that has not both begun and committed since {@code micros}. */
  List<Attempt> findKindsWithoutCommit(long micros) {
    return lastAttempts.values().stream()
        .filter(attempt -> !attempt.isCommitted() || attempt.startMicros() < micros)
        .toList();
  }

  /** Returns the operations in the order of their completion. */
  List<Operation<?, ?>> getOperations() {
    return List.copyOf(operations);
  }
}
