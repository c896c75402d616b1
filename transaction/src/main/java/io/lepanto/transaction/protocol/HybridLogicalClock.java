package io.lepanto.transaction.protocol;

import io.lepanto.common.io.Clock;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's source of timestamps, in microseconds: strictly increasing, and above every timestamp
 * that the node has observed. Thread-safe.
 *
 * <p>It starts at the wall clock and then follows only the monotonic clock, from the highest
 * timestamp that it has observed. Nodes that exchange timestamps therefore trail the fastest clock
 * by the shortest message delay, whatever happens to their wall clocks.
 *
 * <p>Its values are only proposals. A fragment's log assigns the timestamps.
 */
public final class HybridLogicalClock {
  /** A smaller correction is jitter: no commit on two disks completes in this time. */
  private static final long MIN_STEP_MICROS = 100;

  /**
   * The state of a clock.
   *
   * @param stepTimestamp its value after it was last found to be behind. The lower timestamps that
   *     it generated may be out of real-time order with those of other nodes.
   */
  public record Reading(long timestamp, long stepTimestamp) {}

  private final Clock clock;
  private final AtomicLong latestTimestamp = new AtomicLong();
  private final AtomicLong stepTimestamp = new AtomicLong();

  /** The distance of this clock from the monotonic one. It never decreases. */
  private final AtomicLong offsetMicros;

  public HybridLogicalClock(Clock clock) {
    this.clock = clock;
    offsetMicros = new AtomicLong(clock.getEpochMicros() - getMonotonicMicros());
  }

  public long generateTimestamp() {
    long now = getMonotonicMicros() + offsetMicros.get();
    return latestTimestamp.accumulateAndGet(now, (latest, next) -> Math.max(latest + 1, next));
  }

  public void observeTimestamp(long timestamp) {
    long observedOffset = timestamp + 1 - getMonotonicMicros();
    long lagMicros = observedOffset - offsetMicros.getAndAccumulate(observedOffset, Math::max);
    if (lagMicros >= MIN_STEP_MICROS) {
      recordStep();
    }
  }

  /** Marks the timestamps below the current one as possibly out of real-time order. */
  public void recordStep() {
    stepTimestamp.accumulateAndGet(generateTimestamp(), Math::max);
  }

  public Reading takeReading() {
    return new Reading(generateTimestamp(), stepTimestamp.get());
  }

  private long getMonotonicMicros() {
    return clock.getNanos() / 1_000;
  }
}
