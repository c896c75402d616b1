package io.lepanto.session;

import io.lepanto.common.io.Clock;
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

  /**
   * No attempt begins later than this after the first one began. A statement on a worker may take
   * any time, so for a transaction with one the period begins at the first failure.
   */
  private static final long RETRY_PERIOD_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MAX_BACKOFF_MILLIS = 64;

  private final ResponseQueue responses;
  private final Clock clock;
  private final List<Step> steps = new ArrayList<>();
  private ResponseQueue.Mark start;
  private long payloadBytes;
  private int retryCount;
  private long deadlineNanos;
  private boolean hasPortal;

  ReplayLog(ResponseQueue responses, Clock clock) {
    this.clock = clock;
    this.responses = responses;
    start = responses.createMark();
  }

  void recordStep(Step step) {
    if (!hasPortal && !responses.isValid(start)) {
      reset(); // The client has heard only of prepared statements, which outlast an attempt.
    }
    hasPortal |= step instanceof Request.Bind || step instanceof Step.BindSimple;
    if (steps.isEmpty() && payloadBytes == 0) {
      start = responses.createMark();
      if (retryCount == 0) {
        deadlineNanos = clock.getNanos() + RETRY_PERIOD_NANOS;
      }
    }
    payloadBytes += 1 + (step instanceof Request request ? request.getPayloadBytes() : 0);
    if (payloadBytes <= MAX_PAYLOAD_BYTES
        && steps.size() < MAX_STEP_COUNT
        && responses.isValid(start)) {
      steps.add(step);
    } else {
      preventRetry();
    }
  }

  /** Keeps the current transaction from being repeated. */
  void preventRetry() {
    steps.clear();
    payloadBytes = MAX_PAYLOAD_BYTES;
    hasPortal = true;
  }

  /** Forgets the transaction that has ended. */
  void reset() {
    steps.clear();
    payloadBytes = 0;
    retryCount = 0;
    hasPortal = false;
  }

  /** Returns whether the steps take enough memory that an idle session must not keep them. */
  boolean isLarge() {
    return !steps.isEmpty() && payloadBytes > LARGE_PAYLOAD_BYTES;
  }

  /** Registers the failure of an attempt, and returns whether another one may follow. */
  boolean admitRetry(boolean hasUsedWorker) {
    if (retryCount == 0 && hasUsedWorker) {
      deadlineNanos = clock.getNanos() + RETRY_PERIOD_NANOS;
    }
    return !steps.isEmpty() && responses.isValid(start) && clock.getNanos() - deadlineNanos < 0;
  }

  /**
   * Withdraws the attempt's responses and puts its steps at the front of {@code queue}.
   *
   * @return how long to wait before the next attempt
   */
  Duration rewindAttempt(Deque<Step> queue, RandomGenerator random) {
    responses.removeTail(start);
    queue.removeIf(step -> step instanceof Step.Continuation);
    steps.reversed().forEach(queue::addFirst);
    steps.clear();
    payloadBytes = 0;
    long limitMillis = Math.min(1L << Math.min(retryCount++, Short.SIZE), MAX_BACKOFF_MILLIS);
    return Duration.ofMillis(random.nextLong(limitMillis));
  }
}
