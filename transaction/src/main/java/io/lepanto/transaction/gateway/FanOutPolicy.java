package io.lepanto.transaction.gateway;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.protocol.Scheduler;
import java.time.Duration;

/**
 * Lets a gateway's transactions on many fragments make progress, however slowly it sends their
 * requests. Confined to the event loop. See journal/contended-fan-out.md.
 *
 * <p><b>Grace period.</b> A participant aborts a transaction for which others wait if its gateway
 * is silent, as a gateway also is while it sends to all other participants. So each request states
 * how long that may take, and that time grows with each abort.
 *
 * <p><b>Lock order.</b> An open transaction that writes every fragment locks one of them first, the
 * same for all. Concurrent ones then queue there, and do not each lock some and abort each other.
 */
final class FanOutPolicy {
  private static final int MIN_FRAGMENT_COUNT = 10;

  /** Bounds the time for which a dead gateway's locks outlive it. */
  private static final int MAX_GRACE_PERIOD_MILLIS = 2_000;

  private static final Duration BACKOFF_WINDOW = Duration.ofMinutes(1);
  private static final int BACKOFF_FACTOR = 4;

  private final Scheduler scheduler;
  private final int totalFragmentCount;
  private int millisPerFragment = 1;
  private long lastAbortNanos;

  FanOutPolicy(Scheduler scheduler, int totalFragmentCount) {
    this.scheduler = scheduler;
    this.totalFragmentCount = totalFragmentCount;
  }

  /** Returns whether a statement on {@code fragmentCount} fragments locks its first one first. */
  boolean needsLockOrder(int fragmentCount) {
    return fragmentCount == totalFragmentCount && fragmentCount >= MIN_FRAGMENT_COUNT;
  }

  /** Returns the time for a round of messages to {@code fragmentCount} fragments. */
  int getGracePeriodMillis(int fragmentCount) {
    return fragmentCount < MIN_FRAGMENT_COUNT
        ? 0
        : Math.min(fragmentCount * getMillisPerFragment(), MAX_GRACE_PERIOD_MILLIS);
  }

  /** Records the abort of a transaction on {@code fragmentCount} fragments. */
  void recordAbort(int fragmentCount, DatabaseException cause) {
    if (fragmentCount >= MIN_FRAGMENT_COUNT
        && cause.getSqlState() == SqlState.SERIALIZATION_FAILURE) {
      millisPerFragment =
          Math.min(BACKOFF_FACTOR * getMillisPerFragment(), MAX_GRACE_PERIOD_MILLIS);
      lastAbortNanos = scheduler.getNanos();
    }
  }

  private int getMillisPerFragment() {
    return scheduler.hasElapsed(lastAbortNanos, BACKOFF_WINDOW) ? 1 : millisPerFragment;
  }
}
