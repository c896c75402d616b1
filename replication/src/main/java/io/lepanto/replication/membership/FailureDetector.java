package io.lepanto.replication.membership;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges other nodes by their heartbeats, on the event loop. Its verdicts decide only when to act;
 * no guarantee depends on them.
 *
 * <ul>
 *   <li>A node is <em>healthy</em> unless its connection closed, or its heartbeat or its log write
 *       is later than the {@link SuspicionTimeout}. An unhealthy node loses its roles.
 *   <li>It is <em>stable</em> after a period of healthy two-way contact, and then regains them. The
 *       period grows with each recent suspicion, so that a node that keeps stalling stays out.
 *   <li>It is <em>live</em> unless its connection closed or it has been silent several times as
 *       long. Queries use live nodes, because rerunning one costs more than a failover.
 * </ul>
 *
 * <p>A node whose event loop is merely behind is not failed: moving its load to its neighbours
 * would spread the overload. So a watchdog thread repeats its last heartbeats for a limited time.
 *
 * <p>A node that has only long transactions asks for a longer timeout, because a failover would
 * abort them and save no client any time.
 *
 * <p>Partners hear from a node at every second tick, nearby nodes less often, and distant nodes at
 * a bounded total rate. Distant nodes learn of a silence from the silent node's neighbours. Their
 * own verdict tolerates a missing heartbeat, because one late packet among all pairs of nodes must
 * not abort every query. A tick visits only a few of them, which also paces the first contacts.
 */
public final class FailureDetector {
  /** The period of verdicts, and of {@link Host#onTick}. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);
  private static final long TICK_NANOS = TICK_INTERVAL.toNanos();
  private static final long MIN_PARTNER_INTERVAL_NANOS = 2 * TICK_NANOS;
  private static final long MAX_PARTNER_INTERVAL_NANOS = 20 * TICK_NANOS;

  /** A long configured timeout needs fewer heartbeats, which matters if nodes share a core. */
  private static final int HEARTBEATS_PER_LONG_TIMEOUT = 10;

  /** A raised timeout means that machines are short of CPU, of which each packet takes some. */
  private static final int HEARTBEATS_PER_RAISED_TIMEOUT = 4;

  private static final int NEARBY_INTERVAL_FACTOR = 10;
  private static final Duration WATCHDOG_INTERVAL = TICK_INTERVAL.multipliedBy(2);
  private static final long MAX_EVENT_LOOP_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MIN_DISK_ALLOWANCE_NANOS = Duration.ofMillis(30).toNanos();
  private static final long MAX_RECONTACT_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RECONTACT_DELAY_NANOS_PER_NODE = TICK_NANOS / 2;

  /** Shorter than the time after which hosts forget an idle peer's link-layer address. */
  private static final long MAX_DISTANT_INTERVAL_NANOS = Duration.ofSeconds(20).toNanos();

  /** Makes a node send about 17 heartbeats a second to distant nodes in all. */
  private static final long DISTANT_INTERVAL_NANOS_PER_NODE = 8 * TICK_NANOS;

  private static final int RECONTACT_BACKOFF_DIVISOR = 5;
  private static final int DISTANT_VISITS_PER_TICK = 4;
  private static final int NEARBY_DISTANCE = 4;
  private static final int LIVENESS_TIMEOUT_FACTOR = 7;
  private static final int RAISED_LIVENESS_TIMEOUT_FACTOR = 3;

  /** Leaves time to refuse the fragment of two silent nodes within a second. */
  private static final long LONG_WORK_TIMEOUT_NANOS = Duration.ofMillis(750).toNanos();

  /** The further delay that a log write or an event loop may have during long transactions. */
  private static final long LONG_WORK_ALLOWANCE_NANOS = Duration.ofMillis(1_500).toNanos();

  private static final int STABILITY_DOUBLINGS_PER_SUSPICION = 2;
  private static final int MAX_STABILITY_DOUBLINGS = 5;
  private static final long SUSPICION_MEMORY_NANOS = Duration.ofSeconds(20).toNanos();

  /** Lets nodes that stop together learn of each other, so that none of them is given a role. */
  private static final long DEPARTURE_NOTICE_NANOS = Duration.ofMillis(100).toNanos();

  /** The node that this detector serves. */
  public interface Host {
    /** Returns whether the two nodes are the primary and the backup of some fragment. */
    boolean isPartner(int peerNodeId);

    /** Returns how long the oldest unfinished log write has taken. */
    long getDiskStallNanos();

    /** Returns whether the work that a failover would abort here matters more than its speed. */
    boolean needsLongTimeout();

    /** Returns whether no fragment here has clients who need a fast failover. */
    boolean isIdle();

    /** Runs periodically, and at once when a connection closes. */
    void onTick();

    /** Reports the run of a node that has become live, or null if it no longer is. */
    void onLivenessChange(int peerNodeId, @Nullable NodeIdentity liveRun);
  }

  /**
   * A sign of life.
   *
   * @param intervalNanos the time after which the next one is late
   * @param departureNanos how long ago the sender decided to stop, or {@link #STAYING}
   */
  record Heartbeat(
      NodeIdentity sender,
      long intervalNanos,
      long diskStallNanos,
      boolean hearsReceiver,
      boolean needsLongTimeout,
      boolean isIdle,
      long departureNanos) {}

  private static final long STAYING = -1;

  record SilenceReport(int silentNodeId) {}

  private static final MessageType<Heartbeat> HEARTBEAT =
      new MessageType<>("membership.heartbeat", Heartbeat.class, TrafficClass.CONTROL);
  private static final MessageType<SilenceReport> SILENCE_REPORT =
      new MessageType<>("membership.silence", SilenceReport.class, TrafficClass.CONTROL);

  private static final class Peer {
    final int nodeId;

    /** The last heartbeat, or null if the connection has failed since. */
    @Nullable Heartbeat heartbeat;

    volatile @Nullable Heartbeat sentHeartbeat;
    long heardNanos;
    long sentNanos;
    long sendIntervalNanos;
    boolean isLive;
    boolean hasBeenLive;
    boolean isReportedSilent;
    boolean isHealthy;
    long healthChangeNanos;
    long contactStartNanos;

    /** Whether the peer is suspected of something that may turn out to be a mere stall. */
    boolean isSuspectedOfStall;

    int recentSuspicionCount;

    Peer(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final NodeIdentity self;
  private final Host host;
  private final SuspicionTimeout timeout;
  private final long stabilityNanos;
  private final long partnerIntervalNanos;
  private final List<Peer> peers;
  private final List<Peer> nearbyPeers;

  /** The distant peers that have been live and are not, which every tick visits. */
  private final Set<Peer> lostPeers = new LinkedHashSet<>();

  /** In the order of their next visits, which starts after this node's position in the ring. */
  private final Deque<Peer> distantPeers = new ArrayDeque<>();

  private volatile long lastTickNanos;
  private volatile long maxEventLoopDelayNanos = MAX_EVENT_LOOP_DELAY_NANOS;
  private boolean needsLongTimeout;
  private boolean isIdle;
  private OptionalLong departureStartNanos = OptionalLong.empty();

  /** Confined to the watchdog's thread after the start. */
  private long lastWatchdogNanos;

  /** The longest recent stall of this node's own disk, which loses a tenth at each tick. */
  private long ownDiskStallNanos;

  public FailureDetector(
      NodeEnvironment environment,
      Rpc rpc,
      NodeIdentity self,
      Host host,
      Duration minimumTimeout,
      Duration stabilityPeriod) {
    this.environment = environment;
    this.rpc = rpc;
    this.self = self;
    this.host = host;
    timeout = new SuspicionTimeout(minimumTimeout);
    stabilityNanos = stabilityPeriod.toNanos();
    partnerIntervalNanos =
        Math.clamp(
            minimumTimeout.toNanos() / HEARTBEATS_PER_LONG_TIMEOUT,
            MIN_PARTNER_INTERVAL_NANOS,
            MAX_PARTNER_INTERVAL_NANOS);
    peers = IntStream.range(0, environment.nodeCount()).mapToObj(Peer::new).toList();
    nearbyPeers =
        peers.stream()
            .filter(peer -> peer.nodeId != self.nodeId() && getDistance(peer) <= NEARBY_DISTANCE)
            .toList();
    for (int offset = NEARBY_DISTANCE + 1; offset < peers.size() - NEARBY_DISTANCE; offset++) {
      distantPeers.add(peers.get((self.nodeId() + offset) % peers.size()));
    }
  }

  public void start() {
    rpc.registerMessageHandler(HEARTBEAT, this::handleHeartbeat);
    rpc.registerMessageHandler(SILENCE_REPORT, (_, report) -> handleSilenceReport(report));
    rpc.addConnectionListener(this::handleConnectionLoss);
    lastTickNanos = getNanos();
    lastWatchdogNanos = lastTickNanos;
    runTick();
    runWatchdog();
  }

  /** Tells the peers that this node will stop. They give it no new role, and take those it has. */
  public void announceDeparture() {
    if (departureStartNanos.isEmpty()) {
      departureStartNanos = OptionalLong.of(getNanos());
      nearbyPeers.forEach(this::sendHeartbeat);
    }
  }

  /** Returns whether the node is about to stop, and should now give up its roles. */
  public boolean isLeaving(int nodeId) {
    Heartbeat heartbeat = peers.get(nodeId).heartbeat;
    long reportedNanos = heartbeat == null ? STAYING : heartbeat.departureNanos();
    return (nodeId == self.nodeId() ? getDepartureNanos() : reportedNanos)
        >= DEPARTURE_NOTICE_NANOS;
  }

  public boolean isLive(int nodeId) {
    return nodeId == self.nodeId() || peers.get(nodeId).isLive;
  }

  public boolean isHealthy(int nodeId) {
    return nodeId == self.nodeId()
        ? host.getDiskStallNanos() <= timeout.getNanos()
        : peers.get(nodeId).isHealthy;
  }

  /** Returns whether the node is healthy and has not restarted since it had {@code identity}. */
  public boolean isHealthy(NodeIdentity identity) {
    return isHealthy(identity.nodeId()) && identity.equals(findIdentity(identity.nodeId()));
  }

  /** Returns the identity of a healthy peer that also hears this node and stays, or else null. */
  public @Nullable NodeIdentity findReachableIdentity(int nodeId) {
    Heartbeat heartbeat = peers.get(nodeId).heartbeat;
    return heartbeat != null
            && heartbeat.hearsReceiver()
            && heartbeat.departureNanos() == STAYING
            && isHealthy(nodeId)
        ? heartbeat.sender()
        : null;
  }

  public boolean isStable(int nodeId) {
    Peer peer = peers.get(nodeId);
    return findReachableIdentity(nodeId) != null
        && getNanos() - peer.contactStartNanos >= getStabilityNanos(peer);
  }

  /** Each failover aborts open transactions, so they need a long interval without one. */
  private long getStabilityNanos(Peer peer) {
    long doublingCount = STABILITY_DOUBLINGS_PER_SUSPICION * (peer.recentSuspicionCount - 1L);
    return stabilityNanos << Math.clamp(doublingCount, 0, MAX_STABILITY_DOUBLINGS);
  }

  private long getDepartureNanos() {
    return departureStartNanos.isEmpty() ? STAYING : getNanos() - departureStartNanos.getAsLong();
  }

  private @Nullable NodeIdentity findIdentity(int nodeId) {
    if (nodeId == self.nodeId()) {
      return self;
    }
    Heartbeat heartbeat = peers.get(nodeId).heartbeat;
    return heartbeat == null ? null : heartbeat.sender();
  }

  private long getNanos() {
    return environment.clock().getNanos();
  }

  private void runTick() {
    environment.eventLoop().schedule(TICK_INTERVAL, this::runTick);
    long nowNanos = getNanos();
    long latenessNanos = Math.max(0, nowNanos - lastTickNanos - TICK_NANOS);
    lastTickNanos = nowNanos;
    timeout.decay(TICK_NANOS + latenessNanos);
    needsLongTimeout = host.needsLongTimeout();
    isIdle = host.isIdle();
    maxEventLoopDelayNanos =
        MAX_EVENT_LOOP_DELAY_NANOS
            + (needsLongTimeout || isIdleAndStarved()
                ? LONG_WORK_ALLOWANCE_NANOS
                : timeout.getNanos() - timeout.getMinimumNanos());
    environment.admission().adjustLimits();
    ownDiskStallNanos = Math.max(host.getDiskStallNanos(), ownDiskStallNanos * 9 / 10);
    // While this node was stalled it could hear nobody, which is no evidence against them.
    if (latenessNanos > TICK_NANOS) {
      peers.forEach(peer -> peer.heardNanos = Math.min(nowNanos, peer.heardNanos + latenessNanos));
    }
    nearbyPeers.forEach(peer -> visitPeer(peer, nowNanos));
    List.copyOf(lostPeers).forEach(peer -> visitPeer(peer, nowNanos));
    for (int count = Math.min(DISTANT_VISITS_PER_TICK, distantPeers.size()); count > 0; count--) {
      distantPeers.addLast(distantPeers.removeFirst());
      Peer peer = distantPeers.getLast();
      boolean isFirstContact = peer.sentHeartbeat == null;
      visitPeer(peer, nowNanos);
      if (isFirstContact) {
        break; // Its TLS handshakes take milliseconds in a process that has just started.
      }
    }
    host.onTick();
  }

  /** Judges {@code peer}, and sends it a heartbeat if one is due. */
  private void visitPeer(Peer peer, long nowNanos) {
    updateVerdicts(peer, nowNanos);
    long intervalNanos = Math.min(peer.sendIntervalNanos, getIntervalNanos(peer));
    if (!peer.isLive) {
      // The peer answers at once, so a distant one is back long before its next heartbeat.
      long delayNanos =
          Math.max(MAX_RECONTACT_DELAY_NANOS, RECONTACT_DELAY_NANOS_PER_NODE * peers.size());
      if (peer.hasBeenLive) {
        delayNanos = Math.min(delayNanos, (nowNanos - peer.healthChangeNanos) / 2);
      }
      // Each attempt to reach a dead partner opens a connection.
      long backoffNanos = peer.hasBeenLive ? delayNanos / RECONTACT_BACKOFF_DIVISOR : 0;
      intervalNanos = Math.clamp(intervalNanos, backoffNanos, Math.max(0, delayNanos));
    }
    if (nowNanos - peer.sentNanos > intervalNanos - TICK_NANOS / 2 || intervalNanos == 0) {
      sendHeartbeat(peer);
    }
  }

  private void runWatchdog() {
    environment.eventLoop().scheduleWatchdog(WATCHDOG_INTERVAL, this::runWatchdog);
    long nowNanos = getNanos();
    long stallNanos = nowNanos - lastWatchdogNanos - WATCHDOG_INTERVAL.toNanos();
    lastWatchdogNanos = nowNanos;
    if (stallNanos > TICK_NANOS) {
      environment.eventLoop().execute(() -> timeout.recordStall(nowNanos, stallNanos));
    }
    long delayNanos = nowNanos - lastTickNanos;
    if (delayNanos < WATCHDOG_INTERVAL.toNanos() || delayNanos > maxEventLoopDelayNanos) {
      return;
    }
    for (Peer peer : nearbyPeers) {
      Heartbeat heartbeat = peer.sentHeartbeat;
      if (heartbeat != null) {
        rpc.sendMessage(peer.nodeId, HEARTBEAT, heartbeat);
      }
    }
  }

  private int getDistance(Peer peer) {
    int distance = Math.abs(peer.nodeId - self.nodeId());
    return Math.min(distance, peers.size() - distance);
  }

  private long getIntervalNanos(Peer peer) {
    if (getDistance(peer) > NEARBY_DISTANCE) {
      return Math.min(MAX_DISTANT_INTERVAL_NANOS, DISTANT_INTERVAL_NANOS_PER_NODE * peers.size());
    }
    return getDistance(peer) == 1 || host.isPartner(peer.nodeId)
        ? Math.clamp(
            timeout.getNanos() / HEARTBEATS_PER_RAISED_TIMEOUT,
            partnerIntervalNanos,
            MAX_PARTNER_INTERVAL_NANOS)
        : NEARBY_INTERVAL_FACTOR * partnerIntervalNanos;
  }

  private void sendHeartbeat(Peer peer) {
    peer.sentNanos = getNanos();
    long intervalNanos = getIntervalNanos(peer);
    boolean isDistant = getDistance(peer) > NEARBY_DISTANCE;
    // Equal intervals would keep the heartbeats to all distant nodes in one burst.
    peer.sendIntervalNanos =
        isDistant ? environment.random().nextLong(intervalNanos / 2, intervalNanos) : intervalNanos;
    boolean hearsPeer = getLatenessNanos(peer, lastTickNanos) <= timeout.getNanos();
    Heartbeat heartbeat =
        new Heartbeat(
            self,
            isDistant ? 2 * intervalNanos : intervalNanos,
            host.getDiskStallNanos(),
            hearsPeer,
            needsLongTimeout,
            isIdle,
            getDepartureNanos());
    peer.sentHeartbeat = heartbeat;
    rpc.sendMessage(peer.nodeId, HEARTBEAT, heartbeat);
  }

  private static long getLatenessNanos(Peer peer, long nowNanos) {
    Heartbeat heartbeat = peer.heartbeat;
    return heartbeat == null
        ? Long.MAX_VALUE
        : nowNanos - peer.heardNanos - heartbeat.intervalNanos();
  }

  private void handleHeartbeat(int sourceNodeId, Heartbeat heartbeat) {
    Peer peer = peers.get(sourceNodeId);
    if (!heartbeat.sender().equals(findIdentity(sourceNodeId))) {
      handleLossOfContact(peer);
    } else if (getDistance(peer) <= NEARBY_DISTANCE) {
      // Measured at the last tick, so that a delay of this event loop does not count.
      timeout.recordPeerStall(getNanos(), getLatenessNanos(peer, lastTickNanos));
    }
    boolean wasLive = peer.isLive;
    peer.heartbeat = heartbeat;
    peer.heardNanos = getNanos();
    peer.isReportedSilent = false;
    updateVerdicts(peer, peer.heardNanos);
    if (!wasLive || !heartbeat.hearsReceiver()) {
      sendHeartbeat(peer);
    }
  }

  /**
   * Trusts a neighbour's report until the node answers a heartbeat that does not hear it. For a
   * nearby node it only rules out that this node's own stalls explain the silence.
   */
  private void handleSilenceReport(SilenceReport report) {
    Peer peer = peers.get(report.silentNodeId());
    if (getDistance(peer) > NEARBY_DISTANCE) {
      handleLossOfContact(peer);
      sendHeartbeat(peer);
    } else {
      peer.isReportedSilent = true;
    }
  }

  private void handleConnectionLoss(int peerNodeId, TrafficClass trafficClass) {
    if (trafficClass == TrafficClass.CONTROL && peers.get(peerNodeId).heartbeat != null) {
      handleLossOfContact(peers.get(peerNodeId));
      host.onTick();
    }
  }

  private void handleLossOfContact(Peer peer) {
    peer.heartbeat = null;
    peer.isSuspectedOfStall = false;
    updateVerdicts(peer, getNanos());
  }

  /** Takes the time as a parameter, because this process may stall between two readings. */
  private void updateVerdicts(Peer peer, long nowNanos) {
    Heartbeat heartbeat = peer.heartbeat;
    long latenessNanos = getLatenessNanos(peer, nowNanos);
    boolean isFailoverDeferred =
        heartbeat != null
            && (heartbeat.needsLongTimeout() || (heartbeat.isIdle() && isIdleAndStarved()));
    long timeoutNanos =
        Math.max(timeout.getNanos(), isFailoverDeferred ? LONG_WORK_TIMEOUT_NANOS : 0);
    // Nodes that share a device stall together, and then no failover can help.
    long diskAllowanceNanos =
        Math.max(
            isFailoverDeferred ? LONG_WORK_ALLOWANCE_NANOS : MIN_DISK_ALLOWANCE_NANOS,
            2 * ownDiskStallNanos);
    long diskDelayNanos = heartbeat == null ? 0 : heartbeat.diskStallNanos() - diskAllowanceNanos;
    boolean isHealthy = Math.max(latenessNanos, diskDelayNanos) <= timeoutNanos;
    if (!isHealthy || !peer.isHealthy || heartbeat == null || !heartbeat.hearsReceiver()) {
      peer.contactStartNanos = getNanos();
    }
    if (isHealthy != peer.isHealthy) {
      changeHealth(peer, isHealthy);
    }
    long livenessTimeoutNanos =
        Math.max(
            LIVENESS_TIMEOUT_FACTOR * timeout.getMinimumNanos(),
            peer.isReportedSilent ? 0 : RAISED_LIVENESS_TIMEOUT_FACTOR * timeout.getNanos());
    boolean isLive = latenessNanos <= Math.max(livenessTimeoutNanos, timeoutNanos);
    if (isLive != peer.isLive) {
      peer.isLive = isLive;
      peer.hasBeenLive = true;
      if (isLive) {
        lostPeers.remove(peer);
      } else if (getDistance(peer) > NEARBY_DISTANCE) {
        lostPeers.add(peer);
      }
      if (!isLive && heartbeat != null && getDistance(peer) == 1) {
        reportSilence(peer);
      }
      host.onLivenessChange(peer.nodeId, isLive ? findIdentity(peer.nodeId) : null);
    }
  }

  /** A raised timeout shows that stalls are common, and no client gains from a failover. */
  private boolean isIdleAndStarved() {
    return isIdle && timeout.getNanos() > timeout.getMinimumNanos();
  }

  private void changeHealth(Peer peer, boolean isHealthy) {
    Heartbeat heartbeat = peer.heartbeat;
    if (isHealthy && peer.isSuspectedOfStall) {
      timeout.recordRecovery(getNanos() - peer.healthChangeNanos);
    }
    peer.isSuspectedOfStall = false;
    if (!isHealthy && heartbeat != null && host.isPartner(peer.nodeId)) {
      peer.isSuspectedOfStall = true;
      boolean isRepeated =
          getNanos() - peer.healthChangeNanos < SUSPICION_MEMORY_NANOS + getStabilityNanos(peer);
      peer.recentSuspicionCount = isRepeated ? peer.recentSuspicionCount + 1 : 1;
      LOGGER.warn(
          "Suspecting node {}: heartbeatDelayMillis={}, diskStallMillis={}, timeoutMillis={}",
          peer.nodeId,
          Duration.ofNanos(getLatenessNanos(peer, getNanos())).toMillis(),
          Duration.ofNanos(heartbeat.diskStallNanos()).toMillis(),
          Duration.ofNanos(timeout.getNanos()).toMillis());
    }
    peer.isHealthy = isHealthy;
    peer.healthChangeNanos = getNanos();
  }

  private void reportSilence(Peer silentPeer) {
    for (Peer peer : peers) {
      if (peer.isLive) {
        rpc.sendMessage(peer.nodeId, SILENCE_REPORT, new SilenceReport(silentPeer.nodeId));
      }
    }
  }
}
