package io.lepanto.transaction.protocol;

import io.lepanto.common.io.Clock;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's source of timestamps, in microseconds: close to the wall clock, strictly increasing, and
 * above every timestamp that the node has observed. Thread-safe.
 *
 * <p>Its values are only proposals. A fragment's log assigns the timestamps on which safety rests.
 */
public final class HybridLogicalClock {
  private final Clock clock;
  private final AtomicLong latestTimestamp = new AtomicLong();

  public HybridLogicalClock(Clock clock) {
    this.clock = clock;
  }

  public long generateTimestamp() {
    return latestTimestamp.accumulateAndGet(
        clock.getEpochMicros(), (latest, now) -> Math.max(latest + 1, now));
  }

  public void observeTimestamp(long timestamp) {
    if (timestamp > latestTimestamp.get()) {
      latestTimestamp.accumulateAndGet(timestamp, Math::max);
    }
  }
}
