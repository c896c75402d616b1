package io.lepanto.replication.membership;

import java.time.Duration;

/**
 * The threshold of each action on a peer's suspicion level, which is the lateness of its heartbeat.
 * Confined to the event loop.
 *
 * <ul>
 *   <li><b>Failover:</b> the adaptive {@link SuspicionTimeout}, or longer while a failover would
 *       abort long transactions and save no client any time.
 *   <li><b>Refusal of requests:</b> fixed, so that clients get an answer within a second.
 *   <li><b>Abort of running queries:</b> several adaptive timeouts, because a rerun costs most.
 * </ul>
 */
final class SuspicionThresholds {
  /** The delay that a log write may have on top of the failover threshold. */
  static final long MIN_DISK_GRACE_NANOS = Duration.ofMillis(30).toNanos();

  private static final long MAX_EVENT_LOOP_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  /** Leaves time, within a second, for the longest heartbeat interval and a silence report. */
  private static final int REFUSAL_TIMEOUT_FACTOR = 9;

  private static final int LIVENESS_TIMEOUT_FACTOR = 7;
  private static final int RAISED_LIVENESS_TIMEOUT_FACTOR = 3;
  private static final long DEFERRED_FAILOVER_NANOS = Duration.ofMillis(750).toNanos();

  /** The further delay that a log write or an event loop may have while failover is deferred. */
  private static final long DEFERRED_GRACE_NANOS = Duration.ofMillis(1_500).toNanos();

  private final SuspicionTimeout timeout;
  private boolean isHostIdle;

  /** The longest recent stall of this node's own disk, which loses a twentieth at each tick. */
  private long ownDiskStallNanos;

  SuspicionThresholds(SuspicionTimeout timeout) {
    this.timeout = timeout;
  }

  /** Records this node's own state during one {@link FailureDetector#TICK_INTERVAL}. */
  void recordTick(boolean isIdle, long diskStallNanos) {
    isHostIdle = isIdle;
    ownDiskStallNanos = Math.max(diskStallNanos, ownDiskStallNanos * 19 / 20);
  }

  /** Returns whether the sender of {@code heartbeat}, whose next one is late, loses its roles. */
  boolean requiresFailover(Heartbeat heartbeat, long latenessNanos) {
    // Nodes that share a device stall together, and then no failover can help.
    long diskGraceNanos =
        Math.max(
            isFailoverDeferred(heartbeat) ? DEFERRED_GRACE_NANOS : MIN_DISK_GRACE_NANOS,
            2 * ownDiskStallNanos);
    return Math.max(latenessNanos, heartbeat.diskStallNanos() - diskGraceNanos)
        > getFailoverNanos(heartbeat);
  }

  /**
   * A refusal also counts {@code repeatedOwnStallNanos}, since this node has read its messages
   * between those stalls. It would otherwise come several times later on a machine that is short of
   * CPU.
   */
  Liveness computeLiveness(Heartbeat heartbeat, long latenessNanos, long repeatedOwnStallNanos) {
    long downNanos =
        Math.max(
            LIVENESS_TIMEOUT_FACTOR * timeout.getMinimumNanos(),
            RAISED_LIVENESS_TIMEOUT_FACTOR * timeout.getNanos());
    if (latenessNanos > Math.max(downNanos, getFailoverNanos(heartbeat))) {
      return Liveness.DOWN;
    }
    return latenessNanos + repeatedOwnStallNanos > getRefusalNanos()
        ? Liveness.UNRESPONSIVE
        : Liveness.RESPONSIVE;
  }

  long getRefusalNanos() {
    return REFUSAL_TIMEOUT_FACTOR * timeout.getMinimumNanos();
  }

  /** Returns how far this node's event loop may be behind before its heartbeats stop. */
  long getEventLoopGraceNanos(boolean needsLongTimeout) {
    return MAX_EVENT_LOOP_DELAY_NANOS
        + (needsLongTimeout || isIdleAndStarved()
            ? DEFERRED_GRACE_NANOS
            : timeout.getNanos() - timeout.getMinimumNanos());
  }

  long getFailoverNanos(Heartbeat heartbeat) {
    return Math.max(
        timeout.getNanos(), isFailoverDeferred(heartbeat) ? DEFERRED_FAILOVER_NANOS : 0);
  }

  private boolean isFailoverDeferred(Heartbeat heartbeat) {
    return heartbeat.needsLongTimeout() || (heartbeat.isIdle() && isIdleAndStarved());
  }

  /** A raised timeout shows that stalls are common, and no client gains from a failover. */
  private boolean isIdleAndStarved() {
    return isHostIdle && timeout.getNanos() > timeout.getMinimumNanos();
  }
}
