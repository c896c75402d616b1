package io.lepanto.replication.membership;

import static io.lepanto.replication.membership.FailureDetector.TICK_NANOS;

import io.lepanto.common.io.NodeEnvironment;
import java.time.Duration;

/**
 * Decides when each peer gets a heartbeat, and on which connection. Confined to the event loop. See
 * journal/failure-detection.md.
 *
 * <p>A packet costs a small machine far more than its bytes do. So any commit message stands for a
 * heartbeat, which needs a packet of its own only after a gap. Partners hear from a node often,
 * nearby nodes seldom, and distant nodes at a bounded total rate.
 *
 * <p>Heartbeats become <em>prompt</em> whenever either node has a doubt. They then have a shorter
 * interval, and use the control connection, which nothing delays. A node asks for that:
 *
 * <ul>
 *   <li>Of a peer whose heartbeat is overdue, well before the timeout.
 *   <li>Of the nearby nodes beyond its neighbours while it, or a nearby node, is <em>alert</em>: a
 *       partner has just failed, and the choice of its replacement needs recent heartbeats.
 * </ul>
 */
final class HeartbeatSchedule {
  private static final long MIN_PARTNER_INTERVAL_NANOS = 2 * TICK_NANOS;
  private static final long MAX_PARTNER_INTERVAL_NANOS = 20 * TICK_NANOS;

  /** A long configured timeout needs fewer heartbeats, which matters if nodes share a core. */
  private static final int HEARTBEATS_PER_LONG_TIMEOUT = 10;

  /** A raised timeout means that machines are short of CPU, of which each packet takes some. */
  private static final int HEARTBEATS_PER_RAISED_TIMEOUT = 4;

  private static final int NEARBY_INTERVAL_FACTOR = 10;
  private static final long RELAXED_NEARBY_INTERVAL_NANOS = Duration.ofSeconds(3).toNanos();

  /** Shorter than the time after which hosts forget an idle peer's link-layer address. */
  private static final long MAX_DISTANT_INTERVAL_NANOS = Duration.ofSeconds(20).toNanos();

  /** Makes an idle node send about 17 heartbeats a second to distant nodes in all. */
  private static final long DISTANT_INTERVAL_NANOS_PER_NODE = 8 * TICK_NANOS;

  private static final long MAX_RECONTACT_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RECONTACT_DELAY_NANOS_PER_NODE = TICK_NANOS / 2;
  private static final int RECONTACT_BACKOFF_DIVISOR = 5;

  /** How often commit messages carry a whole heartbeat, to refresh the sender's state. */
  private static final long ATTACHMENT_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** A nearby peer's heartbeat is overdue once it is late by this fraction of the timeout. */
  private static final int OVERDUE_TIMEOUT_DIVISOR = 3;

  private static final long PROMPT_REQUEST_NANOS = Duration.ofMillis(200).toNanos();
  private static final long ALERT_NANOS = Duration.ofSeconds(1).toNanos();

  private final NodeEnvironment environment;
  private final SuspicionTimeout timeout;
  private final long partnerIntervalNanos;
  private final long nearbyIntervalNanos;
  private long alertEndNanos;
  private long nearbyRequestEndNanos;
  private boolean isHostQuiet;
  private boolean isHostBusy;

  HeartbeatSchedule(NodeEnvironment environment, SuspicionTimeout timeout) {
    this.environment = environment;
    this.timeout = timeout;
    partnerIntervalNanos =
        Math.clamp(
            timeout.getMinimumNanos() / HEARTBEATS_PER_LONG_TIMEOUT,
            MIN_PARTNER_INTERVAL_NANOS,
            MAX_PARTNER_INTERVAL_NANOS);
    nearbyIntervalNanos = NEARBY_INTERVAL_FACTOR * partnerIntervalNanos;
    alertEndNanos = environment.clock().getNanos();
    nearbyRequestEndNanos = alertEndNanos;
  }

  /** The partners of a node that is not quiet get prompt heartbeats. */
  void setHostState(boolean isSettled, boolean isBusy) {
    isHostBusy = isBusy;
    isHostQuiet = isSettled && !isBusy;
  }

  /** Returns whether this node may tick less often. */
  boolean isQuiet(long nowNanos) {
    return isHostQuiet && nowNanos - nearbyRequestEndNanos >= 0;
  }

  void raiseAlert(long nowNanos) {
    alertEndNanos = nowNanos + ALERT_NANOS;
    recordNearbyAlert(nowNanos);
  }

  /** Does not make this node alert, so that an alert does not travel around the ring. */
  void recordNearbyAlert(long nowNanos) {
    nearbyRequestEndNanos = nowNanos + ALERT_NANOS;
  }

  boolean isAlert(long nowNanos) {
    return nowNanos - alertEndNanos < 0;
  }

  boolean requestsPromptHeartbeats(Peer peer, long nowNanos) {
    return nowNanos - peer.promptRequestEndNanos < 0
        || (peer.distance > 1 && !peer.isDistant() && nowNanos - nearbyRequestEndNanos < 0);
  }

  /** Starts or extends the request for prompt heartbeats, if the one of {@code peer} is overdue. */
  void checkOverdueHeartbeat(Peer peer, long nowNanos) {
    if (peer.isHealthy && getNanosUntilOverdue(peer, nowNanos) < 0) {
      peer.promptRequestEndNanos = nowNanos + PROMPT_REQUEST_NANOS;
      // Nearby nodes must count a partner's long timeout together with this node, not after it.
      if (peer.isPartner && peer.getLatenessNanos(nowNanos) > timeout.getNanos()) {
        raiseAlert(nowNanos);
      }
    }
  }

  /** Returns whether {@code peer} must be sent a heartbeat in this tick. */
  boolean isHeartbeatDue(Peer peer, long nowNanos) {
    Heartbeat sent = peer.sentHeartbeat;
    return sent == null
        || getNanosUntilSend(peer, nowNanos) < TICK_NANOS / 2
        || (peer.isLive() && hasUnsentChange(peer, sent, nowNanos));
  }

  /** Records a commit message to {@code peer}, and returns whether a heartbeat should join it. */
  boolean recordCommitMessage(Peer peer, long nowNanos) {
    if (peer.isSentHeartbeatPrompt || isPrompt(peer, nowNanos)) {
      return false;
    }
    peer.contactSentNanos = nowNanos;
    return nowNanos - peer.sentNanos > Math.max(ATTACHMENT_INTERVAL_NANOS, peer.sendIntervalNanos);
  }

  /** Returns the time until a healthy {@code peer} needs a tick, for either direction. */
  long getNanosUntilVisit(Peer peer, long nowNanos) {
    // The tick must come after the moment at which the heartbeat becomes overdue.
    return Math.min(
        getNanosUntilSend(peer, nowNanos), getNanosUntilOverdue(peer, nowNanos) + TICK_NANOS / 20);
  }

  /** Records that a heartbeat is being sent, and returns the interval that it must announce. */
  long recordSend(Peer peer, long nowNanos) {
    long intervalNanos = getIntervalNanos(peer, nowNanos);
    peer.sentNanos = nowNanos;
    peer.contactSentNanos = nowNanos;
    peer.isSentHeartbeatPrompt = isPrompt(peer, nowNanos);
    if (peer.isDistant()) {
      // Equal intervals would keep the heartbeats to all distant nodes in one burst.
      peer.sendIntervalNanos = environment.random().nextLong(intervalNanos / 2, intervalNanos);
      return 2 * intervalNanos;
    }
    peer.sendIntervalNanos = intervalNanos;
    if (requestsPromptHeartbeats(peer, nowNanos)
        && peer.expectedIntervalNanos > nearbyIntervalNanos) {
      // The peer answers at once. Its watchdog does so in time if its event loop is behind.
      long requestedNanos = nowNanos - peer.heardNanos + nearbyIntervalNanos / 4;
      if (requestedNanos < peer.expectedIntervalNanos) {
        peer.expectedIntervalNanos = requestedNanos;
        peer.ownStallNanosBeforeRequest = peer.repeatedOwnStallNanos;
      }
    }
    return intervalNanos;
  }

  /** Records {@code heartbeat}, which may have left before the request for prompt ones arrived. */
  void recordReceipt(Peer peer, Heartbeat heartbeat, long nowNanos) {
    Heartbeat sent = peer.sentHeartbeat;
    peer.heartbeat = heartbeat;
    peer.recordSignOfLife(nowNanos);
    peer.expectedIntervalNanos =
        !peer.isDistant() && sent != null && sent.requestsPromptHeartbeats()
            ? Math.min(heartbeat.intervalNanos(), nearbyIntervalNanos)
            : heartbeat.intervalNanos();
  }

  private boolean hasUnsentChange(Peer peer, Heartbeat sent, long nowNanos) {
    return (requestsPromptHeartbeats(peer, nowNanos) && !sent.requestsPromptHeartbeats())
        || (!peer.isDistant() && isAlert(nowNanos) && !sent.isAlert())
        || (!peer.isDistant() && sent.usualStallNanos() != timeout.getUsualStallNanos());
  }

  private boolean isPrompt(Peer peer, long nowNanos) {
    Heartbeat heartbeat = peer.heartbeat;
    return (peer.isPartner && !isHostQuiet)
        || !peer.isHealthy
        || heartbeat == null
        || !heartbeat.isReceiverHealthy()
        || heartbeat.requestsPromptHeartbeats()
        || requestsPromptHeartbeats(peer, nowNanos);
  }

  /** A distant peer announces twice its interval, and is asked before that has passed. */
  private long getNanosUntilOverdue(Peer peer, long nowNanos) {
    long allowanceNanos =
        peer.isDistant()
            ? -peer.expectedIntervalNanos / 4
            : timeout.getNanos() / OVERDUE_TIMEOUT_DIVISOR;
    return allowanceNanos - peer.getLatenessNanos(nowNanos);
  }

  private long getNanosUntilSend(Peer peer, long nowNanos) {
    long intervalNanos = Math.min(peer.sendIntervalNanos, getIntervalNanos(peer, nowNanos));
    if (!peer.isLive()) {
      // The peer answers at once, so a distant one is back long before its next heartbeat.
      long delayNanos =
          Math.max(
              MAX_RECONTACT_DELAY_NANOS, RECONTACT_DELAY_NANOS_PER_NODE * environment.nodeCount());
      if (peer.hasBeenLive) {
        delayNanos = Math.min(delayNanos, (nowNanos - peer.healthChangeNanos) / 2);
      }
      // Each attempt to reach a dead partner opens a connection.
      long backoffNanos = peer.hasBeenLive ? delayNanos / RECONTACT_BACKOFF_DIVISOR : 0;
      intervalNanos = Math.clamp(intervalNanos, backoffNanos, Math.max(0, delayNanos));
    }
    return intervalNanos - (nowNanos - peer.contactSentNanos);
  }

  private long getIntervalNanos(Peer peer, long nowNanos) {
    if (peer.isDistant()) {
      return Math.min(
          MAX_DISTANT_INTERVAL_NANOS, DISTANT_INTERVAL_NANOS_PER_NODE * environment.nodeCount());
    }
    boolean isPrompt = isPrompt(peer, nowNanos);
    if (!peer.isPartner) {
      return isPrompt ? nearbyIntervalNanos : RELAXED_NEARBY_INTERVAL_NANOS;
    }
    long receiverTimeoutNanos = peer.heartbeat == null ? 0 : peer.heartbeat.timeoutNanos();
    if (isHostBusy && receiverTimeoutNanos <= timeout.getMinimumNanos()) {
      return partnerIntervalNanos - TICK_NANOS;
    }
    return Math.max(
        partnerIntervalNanos + (isPrompt ? 0 : TICK_NANOS),
        Math.min(receiverTimeoutNanos / HEARTBEATS_PER_RAISED_TIMEOUT, MAX_PARTNER_INTERVAL_NANOS));
  }
}
