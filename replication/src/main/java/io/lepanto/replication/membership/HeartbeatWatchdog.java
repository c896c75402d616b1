package io.lepanto.replication.membership;

import static io.lepanto.replication.membership.FailureDetector.TICK_NANOS;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.List;

/**
 * Repeats a node's last heartbeats, for a limited time, while its event loop is behind with its own
 * work. Moving the load of such a node to its neighbours would spread the overload. A late loop
 * that gets little CPU time is stalled instead, like the whole process if this thread is late too.
 */
final class HeartbeatWatchdog {
  private static final long INTERVAL_NANOS = 2 * TICK_NANOS;

  /** Nearby nodes that are not partners allow a longer delay, so a brief one costs few packets. */
  private static final long NEARBY_DELAY_NANOS = 5 * TICK_NANOS;

  private static final double MIN_WORKING_CPU_SHARE = 0.4;

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final List<Peer> nearbyPeers;
  private final SuspicionTimeout timeout;
  private volatile long nextTickNanos;
  private volatile long maxDelayNanos;
  private volatile boolean coversStalls;

  // Confined to the watchdog's thread once it has started.
  private long lastCheckNanos;
  private long lastCpuNanos;
  private long observedTickNanos;

  /** The stalls that have delayed the tick of {@link #observedTickNanos}, which count as one. */
  private long stallNanos;

  HeartbeatWatchdog(
      NodeEnvironment environment, Rpc rpc, List<Peer> nearbyPeers, SuspicionTimeout timeout) {
    this.environment = environment;
    this.rpc = rpc;
    this.nearbyPeers = nearbyPeers;
    this.timeout = timeout;
  }

  /** Starts after the first call of {@link #expectTick}. */
  void start() {
    lastCheckNanos = environment.clock().getNanos();
    long startNanos = lastCheckNanos;
    environment.eventLoop().scheduleWatchdog(Duration.ZERO, () -> runCheck(startNanos));
  }

  /**
   * Announces the event loop's next tick, and for how long a delay of it is tolerated.
   *
   * @param isStallTolerated whether that also applies to a loop that gets little CPU time
   */
  void expectTick(long tickNanos, long toleratedDelayNanos, boolean isStallTolerated) {
    coversStalls = isStallTolerated;
    maxDelayNanos = toleratedDelayNanos;
    nextTickNanos = tickNanos;
  }

  private void runCheck(long scheduledNanos) {
    long nowNanos = environment.clock().getNanos();
    long tickNanos = nextTickNanos;
    long delayNanos = nowNanos - tickNanos;
    boolean isBehind = delayNanos >= TICK_NANOS;
    long sleepNanos = isBehind ? INTERVAL_NANOS : INTERVAL_NANOS - delayNanos;
    environment
        .eventLoop()
        .scheduleWatchdog(Duration.ofNanos(sleepNanos), () -> runCheck(nowNanos + sleepNanos));
    long elapsedNanos = nowNanos - lastCheckNanos;
    long cpuNanos = environment.eventLoop().getCpuNanos();
    boolean isStalled =
        isBehind
            && !coversStalls
            && (double) (cpuNanos - lastCpuNanos)
                < MIN_WORKING_CPU_SHARE * (double) Math.min(elapsedNanos, delayNanos);
    lastCheckNanos = nowNanos;
    lastCpuNanos = cpuNanos;
    if (tickNanos == observedTickNanos) {
      stallNanos += isStalled ? Math.min(elapsedNanos, delayNanos) : nowNanos - scheduledNanos;
    } else {
      reportStall(nowNanos, stallNanos);
      observedTickNanos = tickNanos;
      stallNanos = nowNanos - scheduledNanos;
    }
    if (isBehind && !isStalled && delayNanos <= maxDelayNanos) {
      repeatHeartbeats(delayNanos);
    }
  }

  private void reportStall(long nowNanos, long durationNanos) {
    if (durationNanos > TICK_NANOS) {
      environment.eventLoop().execute(() -> timeout.recordStall(nowNanos, durationNanos));
    }
  }

  private void repeatHeartbeats(long delayNanos) {
    for (Peer peer : nearbyPeers) {
      Heartbeat heartbeat = peer.sentHeartbeat;
      if (heartbeat != null && (peer.isPartner || delayNanos >= NEARBY_DELAY_NANOS)) {
        rpc.sendMessage(peer.nodeId, Heartbeat.ON_CONTROL_CONNECTION, heartbeat);
      }
    }
  }
}
