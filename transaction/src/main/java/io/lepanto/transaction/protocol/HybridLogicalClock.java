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
   * @param idleMicros the time since its last {@link #proposeTimestamp}
   */
  public record Reading(long timestamp, long stepTimestamp, long idleMicros) {}

  private final Clock clock;
  private final AtomicLong latestTimestamp = new AtomicLong();
  private final AtomicLong stepTimestamp = new AtomicLong();

  /** The distance of this clock from the monotonic one. It never decreases. */
  private final AtomicLong offsetMicros;

  private volatile long lastProposalMicros;

  public HybridLogicalClock(Clock clock) {
    this.clock = clock;
    lastProposalMicros = getMonotonicMicros();
    offsetMicros = new AtomicLong(clock.getEpochMicros() - getMonotonicMicros());
  }

  /** Returns the current time. Unlike a generated timestamp, it never runs ahead in a burst. */
  public long getTimestamp() {
    return getMonotonicMicros() + offsetMicros.get();
  }

  public long generateTimestamp() {
    return latestTimestamp.accumulateAndGet(
        getTimestamp(), (latest, next) -> Math.max(latest + 1, next));
  }

  /** Generates the minimum timestamp of a log record. */
  public long proposeTimestamp() {
    lastProposalMicros = getMonotonicMicros();
    return generateTimestamp();
  }

  public void observeTimestamp(long timestamp) {
    long observedOffset = timestamp + 1 - getMonotonicMicros();
    long lagMicros = observedOffset - offsetMicros.getAndAccumulate(observedOffset, Math::max);
    if (lagMicros >= MIN_STEP_MICROS) {
      stepTimestamp.accumulateAndGet(generateTimestamp(), Math::max);
    }
  }

  /**
   * Assumes that the previous primary, whose clock cannot be checked, has just proposed too low.
   */
  public void recordTakeover() {
    stepTimestamp.accumulateAndGet(proposeTimestamp(), Math::max);
  }

  public Reading takeReading() {
    return new Reading(
        getTimestamp(), stepTimestamp.get(), getMonotonicMicros() - lastProposalMicros);
  }

  private long getMonotonicMicros() {
    return clock.getNanos() / 1_000;
  }
}
