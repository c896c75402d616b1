package io.lepanto.session;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The steps of the current transaction. As long as the client has received none of its responses,
 * the session can repeat them after a serialization failure, and the client sees only the last
 * attempt.
 */
final class ReplayLog {
  private static final long MAX_PAYLOAD_BYTES = 64 << 20;
  private static final long LARGE_PAYLOAD_BYTES = 64 << 10;
  private static final int MAX_STEP_COUNT = 10_000;

  /** No attempt begins later than this after the first one failed. */
  private static final long RETRY_PERIOD_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MAX_BACKOFF_MILLIS = 64;

  private final ResponseQueue responses;
  private final List<Step> steps = new ArrayList<>();
  private ResponseQueue.Mark start;
  private long payloadBytes;
  private int retryCount;
  private long firstFailureNanos;

  ReplayLog(ResponseQueue responses) {
    this.responses = responses;
    start = responses.createMark();
  }

  void recordStep(Step step) {
    if (steps.isEmpty() && payloadBytes == 0) {
      start = responses.createMark();
    }
    payloadBytes += 1 + (step instanceof Request request ? request.getPayloadBytes() : 0);
    if (payloadBytes <= MAX_PAYLOAD_BYTES
        && steps.size() < MAX_STEP_COUNT
        && responses.isValid(start)) {
      steps.add(step);
    } else {
      steps.clear();
      payloadBytes = MAX_PAYLOAD_BYTES;
    }
  }

  /** Forgets the transaction that has ended. */
  void reset() {
    steps.clear();
    payloadBytes = 0;
    retryCount = 0;
  }

  /** Returns whether the steps take enough memory that an idle session must not keep them. */
  boolean isLarge() {
    return !steps.isEmpty() && payloadBytes > LARGE_PAYLOAD_BYTES;
  }

  boolean canRetry(long currentNanos) {
    return !steps.isEmpty()
        && responses.isValid(start)
        && (retryCount == 0 || currentNanos - firstFailureNanos < RETRY_PERIOD_NANOS);
  }

  /**
   * Withdraws the attempt's responses and puts its steps at the front of {@code queue}.
   *
   * @return how long to wait before the next attempt
   */
  Duration rewindAttempt(Deque<Step> queue, long currentNanos, RandomGenerator random) {
    responses.removeTail(start);
    queue.removeIf(step -> step instanceof Step.Continuation);
    steps.reversed().forEach(queue::addFirst);
    steps.clear();
    payloadBytes = 0;
    if (retryCount++ == 0) {
      firstFailureNanos = currentNanos;
    }
    long limitMillis = Math.min(1L << Math.min(retryCount - 1, Short.SIZE), MAX_BACKOFF_MILLIS);
    return Duration.ofMillis(random.nextLong(limitMillis));
  }
}
