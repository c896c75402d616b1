package io.lepanto.server.pgwire;

import java.time.Duration;

/**
 * Tells a standing queue from a burst by the delay of its oldest event, as CoDel does. The backlog
 * of a failover or of a collector pause drains before it counts as overload. See
 * journal/overload.md. Confined to the event loop.
 *
 * <pre>
 * normal --every delay over ONSET_DELAY for ONSET_INTERVAL--> overloaded
 * overloaded --no delay over TARGET_DELAY for RECOVERY_INTERVAL--> normal
 * </pre>
 */
final class OverloadDetector {
  static final long ONSET_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  static final long ONSET_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  static final long TARGET_DELAY_NANOS = Duration.ofMillis(10).toNanos();
  static final long RECOVERY_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private enum State {
    NORMAL,
    DELAYED,
    OVERLOADED
  }

  private State state = State.NORMAL;

  /** When the delays began, or while overloaded, when the last event was late. */
  private long referenceNanos;

  /**
   * Records that the oldest event has waited {@code delayNanos}, and returns whether it is late.
   */
  boolean recordDelay(long delayNanos, long currentNanos) {
    if (state == State.OVERLOADED && currentNanos - referenceNanos < RECOVERY_INTERVAL_NANOS) {
      if (delayNanos <= TARGET_DELAY_NANOS) {
        return false;
      }
    } else if (delayNanos <= ONSET_DELAY_NANOS) {
      state = State.NORMAL;
      return false;
    } else if (state != State.DELAYED) {
      state = State.DELAYED;
      referenceNanos = currentNanos;
      return false;
    } else if (currentNanos - referenceNanos < ONSET_INTERVAL_NANOS) {
      return false;
    }
    state = State.OVERLOADED;
    referenceNanos = currentNanos;
    return true;
  }

  /** Records that the queue has drained, which ends a burst. */
  void recordEmptyQueue() {
    if (state == State.DELAYED) {
      state = State.NORMAL;
    }
  }
}
