package io.lepanto.transaction.protocol;

import io.lepanto.common.io.Clock;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's source of timestamps, in microseconds: strictly increasing, not behind the wall clock,
 * and above every timestamp that the node has observed. Thread-safe.
 *
 * <p>It keeps running from the highest timestamp that it has observed. Nodes that exchange
 * timestamps therefore trail the fastest clock only by a message delay, whatever their wall clocks'
 * skew, and unrelated commits are ordered as in real time.
 *
 * <p>Its values are only proposals. A fragment's log assigns the timestamps on which safety rests.
 */
public final class HybridLogicalClock {
  private final Clock clock;
  private final AtomicLong latestTimestamp = new AtomicLong();

  /** The distance of this clock from the monotonic one. It never decreases. */
  private final AtomicLong offsetMicros = new AtomicLong(Long.MIN_VALUE);

  public HybridLogicalClock(Clock clock) {
    this.clock = clock;
  }

  public long generateTimestamp() {
    long now = advanceTo(clock.getEpochMicros());
    return latestTimestamp.accumulateAndGet(now, (latest, next) -> Math.max(latest + 1, next));
  }

  public void observeTimestamp(long timestamp) {
    advanceTo(timestamp + 1);
  }

  /** Returns the current time, after raising it to at least {@code timestamp}. */
  private long advanceTo(long timestamp) {
    long monotonicMicros = clock.getNanos() / 1_000;
    return monotonicMicros + offsetMicros.accumulateAndGet(timestamp - monotonicMicros, Math::max);
  }
}
