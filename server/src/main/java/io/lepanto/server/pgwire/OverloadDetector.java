package io.lepanto.server.pgwire;

import java.time.Duration;

/**
 * Tells a standing queue from a burst by the delay of its oldest event, as CoDel does. The backlog
 * of a failover or of a collector pause drains before it counts as overload. See
 * journal/overload.md. Confined to the event loop, except for {@link #tryExtendOverload}.
 *
 * <pre>
 * normal --every delay over ONSET_DELAY for ONSET_INTERVAL--> overloaded
 * overloaded --no refusal and no delay over LATE_DELAY for RECOVERY_INTERVAL--> normal
 * </pre>
 */
final class OverloadDetector {
  static final long LATE_DELAY_NANOS = Duration.ofMillis(25).toNanos();
  private static final long ONSET_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long ONSET_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RECOVERY_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private volatile long overloadEndNanos;
  private boolean isDelayed;
  private long delayStartNanos;

  OverloadDetector(long currentNanos) {
    overloadEndNanos = currentNanos;
  }

  /**
   * Records that the oldest event has waited {@code delayNanos}, and returns whether it is late.
   */
  boolean recordDelay(long delayNanos, long currentNanos) {
    if (delayNanos <= ONSET_DELAY_NANOS) {
      isDelayed = false;
    } else if (!isDelayed) {
      isDelayed = true;
      delayStartNanos = currentNanos;
    } else if (currentNanos - delayStartNanos >= ONSET_INTERVAL_NANOS) {
      overloadEndNanos = currentNanos + RECOVERY_INTERVAL_NANOS;
    }
    return delayNanos > LATE_DELAY_NANOS && tryExtendOverload(currentNanos);
  }

  /** Records that the queue has drained, which ends a burst. */
  void recordEmptyQueue() {
    isDelayed = false;
  }

  /** Returns whether there is an overload. If so, the caller refuses work, which prolongs it. */
  boolean tryExtendOverload(long currentNanos) {
    if (currentNanos - overloadEndNanos >= 0) {
      return false;
    }
    overloadEndNanos = currentNanos + RECOVERY_INTERVAL_NANOS;
    return true;
  }
}
