package io.lepanto.replication.membership;

import static io.lepanto.replication.membership.FailureDetector.TICK_NANOS;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.List;

/**
 * Repeats a node's last heartbeats, for a limited time, while its event loop is behind. Moving the
 * load of such a node to its neighbours would spread the overload. A loop that waits for a page or
 * a mutex is not overloaded, and gets no such time while it has keyed requests. It runs on the
 * watchdog's thread, where its own lateness shows a stall of the whole process.
 */
final class HeartbeatWatchdog {
  private static final long INTERVAL_NANOS = 2 * TICK_NANOS;

  /** Nearby nodes that are not partners allow a longer delay, so a brief one costs few packets. */
  private static final long NEARBY_DELAY_NANOS = 5 * TICK_NANOS;

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final List<Peer> nearbyPeers;
  private final SuspicionTimeout timeout;
  private volatile long nextTickNanos;
  private volatile long maxDelayNanos;
  private volatile boolean toleratesWaits;

  HeartbeatWatchdog(
      NodeEnvironment environment, Rpc rpc, List<Peer> nearbyPeers, SuspicionTimeout timeout) {
    this.environment = environment;
    this.rpc = rpc;
    this.nearbyPeers = nearbyPeers;
    this.timeout = timeout;
  }

  /** Starts after the first call of {@link #expectTick}. */
  void start() {
    runCheck(environment.clock().getNanos());
  }

  /** Announces the event loop's next tick, and for how long a delay of it is tolerated. */
  void expectTick(long tickNanos, long toleratedDelayNanos, boolean isWaitTolerated) {
    toleratesWaits = isWaitTolerated;
    maxDelayNanos = toleratedDelayNanos;
    nextTickNanos = tickNanos;
  }

  private void runCheck(long scheduledNanos) {
    long nowNanos = environment.clock().getNanos();
    long delayNanos = nowNanos - nextTickNanos;
    boolean isBehind = delayNanos >= TICK_NANOS;
    long sleepNanos = isBehind ? INTERVAL_NANOS : INTERVAL_NANOS - delayNanos;
    environment
        .eventLoop()
        .scheduleWatchdog(Duration.ofNanos(sleepNanos), () -> runCheck(nowNanos + sleepNanos));
    long stallNanos = nowNanos - scheduledNanos;
    if (stallNanos > TICK_NANOS) {
      environment.eventLoop().execute(() -> timeout.recordStall(nowNanos, stallNanos));
    }
    if (!isBehind
        || delayNanos > maxDelayNanos
        || (!toleratesWaits && environment.eventLoop().isWaiting())) {
      return;
    }
    for (Peer peer : nearbyPeers) {
      Heartbeat heartbeat = peer.sentHeartbeat;
      if (heartbeat != null && (peer.isPartner || delayNanos >= NEARBY_DELAY_NANOS)) {
        rpc.sendMessage(peer.nodeId, Heartbeat.ON_CONTROL_CONNECTION, heartbeat);
      }
    }
  }
}
