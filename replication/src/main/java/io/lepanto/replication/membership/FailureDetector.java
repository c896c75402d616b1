package io.lepanto.replication.membership;

import static io.lepanto.replication.membership.Heartbeat.NO_DEPARTURE;

import io.lepanto.common.io.EventLoop;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.Multicast;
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
 * Classifies other nodes by their signs of life, on the event loop. That decides only when to act;
 * no guarantee of safety depends on it. {@link SuspicionThresholds} has the limits.
 *
 * <ul>
 *   <li>A node is <em>healthy</em> unless its connection closed, or its heartbeat or its log write
 *       is later than the failover threshold. An unhealthy node loses its roles.
 *   <li>It is <em>stable</em> after a period of healthy two-way contact, and then regains them. The
 *       period grows with each recent suspicion, so that a node that keeps stalling stays out.
 *   <li>Its {@link Liveness} decides whether requests and running queries wait for it.
 * </ul>
 *
 * <p>A node whose event loop is merely behind is not failed; see {@link HeartbeatWatchdog}.
 *
 * <p>The {@link HeartbeatSchedule} says when heartbeats are sent. Distant nodes learn of a silence
 * from the silent node's neighbours. They themselves tolerate a missing heartbeat, because one late
 * packet among all pairs of nodes must not abort every query. A tick visits only a few of them,
 * which also paces the first contacts.
 */
public final class FailureDetector {
  /** The period of classification and of {@link Host#onTick}, unless the node is quiet. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(10);

  static final long TICK_NANOS = TICK_INTERVAL.toNanos();

  private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);

  /** A quiet node ticks only when a heartbeat is due or overdue, and at least this often. */
  private static final long MAX_QUIET_TICK_NANOS = 3 * TICK_NANOS;

  private static final int DISTANT_VISITS_PER_TICK = 4;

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

    /** Returns whether no role here is changing. */
    boolean isSettled();

    /** Returns whether the logs take so many entries that heartbeats are a small cost. */
    boolean isBusy();

    /** Runs periodically, and at once when a connection closes. */
    void onTick();

    /** Reports a node's new liveness, with its current {@code run} unless it is down. */
    void onLivenessChange(int peerNodeId, Liveness liveness, @Nullable NodeIdentity run);
  }

  record SilenceReport(int silentNodeId, Liveness liveness) {}

  private static final MessageType<SilenceReport> SILENCE_REPORT =
      new MessageType<>("membership.silence", SilenceReport.class, TrafficClass.CONTROL);

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final Multicast<SilenceReport> silenceReports;
  private final NodeIdentity self;
  private final Host host;
  private final SuspicionTimeout timeout;
  private final SuspicionThresholds thresholds;
  private final RelativeLoad load;
  private final HeartbeatSchedule schedule;
  private final HeartbeatWatchdog watchdog;
  private final List<Peer> peers;
  private final List<Peer> nearbyPeers;

  /**
   * The distant peers that have been responsive and are not, or are reported silent, which every
   * tick visits.
   */
  private final Set<Peer> lostPeers = new LinkedHashSet<>();

  /** In the order of their next visits, which starts after this node's position in the ring. */
  private final Deque<Peer> distantPeers = new ArrayDeque<>();

  private EventLoop.Timer tickTimer = () -> {};
  private long lastTickNanos;
  private long nextHostTickNanos;
  private long nextTickNanos;
  private long heartbeatCount;
  private boolean needsLongTimeout;
  private boolean isIdle;
  private boolean isBusy;
  private OptionalLong departureStartNanos = OptionalLong.empty();

  public FailureDetector(
      NodeEnvironment environment,
      Rpc rpc,
      NodeIdentity self,
      Host host,
      Duration minimumTimeout,
      Duration stabilityPeriod) {
    this.environment = environment;
    this.rpc = rpc;
    silenceReports = new Multicast<>(environment, rpc, SILENCE_REPORT);
    this.self = self;
    this.host = host;
    timeout = new SuspicionTimeout(minimumTimeout);
    thresholds = new SuspicionThresholds(timeout);
    load = new RelativeLoad(environment.eventLoop(), getNanos());
    schedule = new HeartbeatSchedule(environment, timeout);
    int nodeCount = environment.nodeCount();
    peers =
        IntStream.range(0, nodeCount)
            .mapToObj(
                nodeId -> new Peer(nodeId, self.nodeId(), nodeCount, stabilityPeriod, getNanos()))
            .toList();
    nearbyPeers = peers.stream().filter(peer -> peer.distance > 0 && !peer.isDistant()).toList();
    IntStream.range(0, nodeCount)
        .mapToObj(offset -> peers.get((self.nodeId() + offset) % nodeCount))
        .filter(Peer::isDistant)
        .forEach(distantPeers::add);
    watchdog = new HeartbeatWatchdog(environment, rpc, nearbyPeers, timeout);
  }

  public void start() {
    rpc.registerMessageHandler(Heartbeat.ON_CONTROL_CONNECTION, this::handleHeartbeat);
    rpc.registerMessageHandler(Heartbeat.ON_COMMIT_CONNECTION, this::handleCommitHeartbeat);
    silenceReports.registerHandler(this::handleSilenceReport);
    rpc.addConnectionListener(this::handleConnectionLoss);
    rpc.setCommitTrafficListener(this::recordContact);
    rpc.setAttachmentSource(Heartbeat.ON_COMMIT_CONNECTION, this::createAttachedHeartbeat);
    lastTickNanos = getNanos();
    nextHostTickNanos = lastTickNanos;
    nextTickNanos = lastTickNanos;
    runTick();
    watchdog.start();
  }

  /** Cuts short the longer tick of a quiet node, because something has changed. */
  public void expediteTick() {
    nextHostTickNanos = lastTickNanos;
    long tickNanos = Math.max(getNanos(), lastTickNanos + TICK_NANOS);
    if (nextTickNanos > tickNanos) {
      scheduleTick(tickNanos);
    }
  }

  /** Tells the peers that this node will stop. They give it no new role, and take those it has. */
  public void announceDeparture() {
    if (departureStartNanos.isEmpty()) {
      departureStartNanos = OptionalLong.of(getNanos());
      schedule.raiseAlert(getNanos());
      nearbyPeers.forEach(this::sendHeartbeat);
      expediteTick();
    }
  }

  /** Returns whether the node is about to stop, and should now give up its roles. */
  public boolean isLeaving(int nodeId) {
    Heartbeat heartbeat = peers.get(nodeId).heartbeat;
    long reportedNanos = heartbeat == null ? NO_DEPARTURE : heartbeat.departureNanos();
    return (nodeId == self.nodeId() ? getDepartureNanos() : reportedNanos)
        >= DEPARTURE_NOTICE_NANOS;
  }

  /** Returns the time since the last sign of life of a node. Any thread may call it. */
  public long getSilenceNanos(int nodeId) {
    return nodeId == self.nodeId() ? 0 : getNanos() - peers.get(nodeId).heardNanos;
  }

  /**
   * Returns whether this node is much busier, or stalls more, than nearby ones. Any thread may call
   * it.
   */
  public boolean isSlowerThanPeers() {
    return load.isAbovePeers();
  }

  public boolean isLive(int nodeId) {
    return nodeId == self.nodeId() || peers.get(nodeId).isLive();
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
            && heartbeat.isReceiverHealthy()
            && heartbeat.departureNanos() == NO_DEPARTURE
            && isHealthy(nodeId)
        ? heartbeat.sender()
        : null;
  }

  /** Returns whether the node may become a backup again, which restores a fast failover. */
  public boolean isStableAsBackup(int nodeId) {
    return hasBeenReachable(nodeId, peers.get(nodeId).backupDelay);
  }

  public boolean isStableAsPrimary(int nodeId) {
    return hasBeenReachable(nodeId, peers.get(nodeId).primaryDelay);
  }

  /** Returns the length of the stalls that a peer reports to have repeatedly, or 0. */
  public long getUsualStallNanos(int nodeId) {
    Heartbeat heartbeat = peers.get(nodeId).heartbeat;
    return heartbeat == null ? 0 : heartbeat.usualStallNanos();
  }

  private boolean hasBeenReachable(int nodeId, ReturnDelay delay) {
    return findReachableIdentity(nodeId) != null
        && getNanos() - peers.get(nodeId).contactStartNanos >= delay.getNanos();
  }

  private long getDepartureNanos() {
    return departureStartNanos.isEmpty()
        ? NO_DEPARTURE
        : getNanos() - departureStartNanos.getAsLong();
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

  private void scheduleTick(long tickNanos) {
    tickTimer.cancel();
    nextTickNanos = tickNanos;
    Duration delay = Duration.ofNanos(Math.max(0, tickNanos - getNanos()));
    tickTimer = environment.eventLoop().schedule(delay, this::runTick);
    watchdog.expectTick(
        tickNanos,
        thresholds.getEventLoopGraceNanos(needsLongTimeout) - TICK_NANOS,
        needsLongTimeout || isIdle || isBusy);
  }

  private void runTick() {
    long nowNanos = getNanos();
    long latenessNanos = Math.max(0, nowNanos - nextTickNanos);
    long tickCount = Math.max(1, (nextTickNanos - lastTickNanos + TICK_NANOS / 2) / TICK_NANOS);
    timeout.updateTimeout(nowNanos, nearbyPeers);
    load.recordLateness(latenessNanos);
    load.sampleIfDue(nowNanos, nearbyPeers);
    lastTickNanos = nowNanos;
    needsLongTimeout = host.needsLongTimeout();
    isIdle = host.isIdle();
    isBusy = host.isBusy();
    scheduleTick(nowNanos + TICK_NANOS);
    for (int index = 0; index < tickCount; index++) {
      environment.admission().adjustLimits();
      thresholds.recordTick(isIdle, host.getDiskStallNanos());
    }
    if (latenessNanos > TICK_NANOS) {
      peers.forEach(peer -> peer.discountOwnStall(nowNanos, latenessNanos));
    }
    if (latenessNanos > timeout.getNanos()) {
      LOGGER.info(
          "The event loop was late: delayMillis={}", Duration.ofNanos(latenessNanos).toMillis());
    }
    if (departureStartNanos.isPresent()) {
      schedule.raiseAlert(nowNanos);
    }
    schedule.setHostState(
        host.isSettled() && host.getDiskStallNanos() < SuspicionThresholds.MIN_DISK_GRACE_NANOS,
        isBusy);
    for (Peer peer : nearbyPeers) {
      peer.isPartner = peer.distance == 1 || host.isPartner(peer.nodeId);
      visitPeer(peer, nowNanos);
    }
    List.copyOf(lostPeers).forEach(peer -> visitPeer(peer, nowNanos));
    boolean hasMadeFirstContact = visitDistantPeers(DISTANT_VISITS_PER_TICK * tickCount, nowNanos);
    if (!schedule.isQuiet(nowNanos) || nowNanos - nextHostTickNanos >= 0) {
      nextHostTickNanos = nowNanos + MAX_QUIET_TICK_NANOS;
      host.onTick();
    }
    // A long tick lowers the admission limits at most once, and raises them for the rest of it.
    boolean isThrottling = environment.admission().getCpuShare() < 1;
    if (schedule.isQuiet(nowNanos) && !hasMadeFirstContact && !isThrottling) {
      postponeTick(nowNanos);
    }
    advanceTickToFailover(nowNanos);
  }

  private void advanceTickToFailover(long nowNanos) {
    for (Peer peer : nearbyPeers) {
      Heartbeat heartbeat = peer.heartbeat;
      if (peer.isPartner && peer.isHealthy && heartbeat != null) {
        long delayNanos =
            thresholds.getFailoverNanos(heartbeat) - peer.getLatenessNanos(nowNanos) + 1;
        if (delayNanos < nextTickNanos - nowNanos) {
          scheduleTick(nowNanos + delayNanos);
        }
      }
    }
  }

  /** Returns whether it stopped early, after a first contact. */
  private boolean visitDistantPeers(long maxCount, long nowNanos) {
    for (long count = Math.min(maxCount, distantPeers.size()); count > 0; count--) {
      distantPeers.addLast(distantPeers.removeFirst());
      Peer peer = distantPeers.getLast();
      boolean isFirstContact = peer.sentHeartbeat == null;
      visitPeer(peer, nowNanos);
      if (isFirstContact) {
        return true; // Its TLS handshakes take milliseconds in a process that has just started.
      }
    }
    return false;
  }

  private void postponeTick(long nowNanos) {
    long delayNanos = MAX_QUIET_TICK_NANOS;
    for (Peer peer : nearbyPeers) {
      if (peer.isHealthy) {
        delayNanos = Math.min(delayNanos, schedule.getNanosUntilVisit(peer, nowNanos));
      }
    }
    if (delayNanos > 0) {
      scheduleTick(nowNanos + delayNanos);
    }
  }

  /** Classifies {@code peer}, and sends it a heartbeat if one is due. */
  private void visitPeer(Peer peer, long nowNanos) {
    classifyPeer(peer, nowNanos);
    schedule.checkOverdueHeartbeat(peer, nowNanos);
    Heartbeat sent = peer.sentHeartbeat;
    if (schedule.isHeartbeatDue(peer, nowNanos)
        || (peer.isPartner && sent != null && sent.needsLongTimeout() != needsLongTimeout)) {
      sendHeartbeat(peer);
    }
  }

  private @Nullable Heartbeat createAttachedHeartbeat(int peerNodeId) {
    Peer peer = peers.get(peerNodeId);
    long nowNanos = getNanos();
    return schedule.recordCommitMessage(peer, nowNanos) ? createHeartbeat(peer, nowNanos) : null;
  }

  /** Only a heartbeat ends a suspicion, since a commit message may have been queued for long. */
  private void recordContact(int sourceNodeId) {
    Peer peer = peers.get(sourceNodeId);
    if (peer.isHealthy) {
      peer.recordSignOfLife(getNanos());
    }
  }

  /** Partners share their commit connection, where a heartbeat carries the TCP acknowledgement. */
  private void sendHeartbeat(Peer peer) {
    Heartbeat heartbeat = createHeartbeat(peer, getNanos());
    rpc.sendMessage(
        peer.nodeId,
        peer.isPartner && !peer.isSentHeartbeatPrompt
            ? Heartbeat.ON_COMMIT_CONNECTION
            : Heartbeat.ON_CONTROL_CONNECTION,
        heartbeat);
  }

  /** Returns the next heartbeat for {@code peer}, which counts as sent. */
  private Heartbeat createHeartbeat(Peer peer, long nowNanos) {
    Heartbeat heartbeat =
        new Heartbeat(
            self,
            ++heartbeatCount,
            schedule.recordSend(peer, nowNanos),
            timeout.getNanos(),
            host.getDiskStallNanos(),
            timeout.getUsualStallNanos(),
            load.getUtilization(),
            load.getRecentStallNanos(),
            peer.getLatenessNanos(lastTickNanos) <= timeout.getNanos(),
            peer.isReportedSilent,
            needsLongTimeout,
            isIdle,
            schedule.requestsPromptHeartbeats(peer, nowNanos),
            schedule.isAlert(nowNanos),
            getDepartureNanos());
    peer.sentHeartbeat = heartbeat;
    return heartbeat;
  }

  /** Only the control connection starts a contact, since the other may hold old heartbeats. */
  private void handleCommitHeartbeat(int sourceNodeId, Heartbeat heartbeat) {
    Heartbeat previous = peers.get(sourceNodeId).heartbeat;
    if (previous != null && previous.sender().equals(heartbeat.sender())) {
      handleHeartbeat(sourceNodeId, heartbeat);
    }
  }

  private void handleHeartbeat(int sourceNodeId, Heartbeat heartbeat) {
    Peer peer = peers.get(sourceNodeId);
    Heartbeat previous = peer.heartbeat;
    if (previous == null || !previous.sender().equals(heartbeat.sender())) {
      handleLossOfContact(peer);
    } else if (heartbeat.sequence() < previous.sequence()) {
      return;
    }
    boolean wasLive = peer.isLive();
    schedule.recordReceipt(peer, heartbeat, getNanos());
    peer.isReportedSilent = false;
    classifyPeer(peer, peer.heardNanos);
    if (heartbeat.isAlert() && !peer.isDistant()) {
      if (previous != null && !previous.isAlert()) {
        // This node is about to vote, and may become a temporary backup.
        environment.admission().recordConfigurationChange();
      }
      schedule.recordNearbyAlert(peer.heardNanos);
      expediteTick();
    }
    if (!wasLive
        || !heartbeat.isReceiverHealthy()
        || heartbeat.requestsReply()
        || (heartbeat.requestsPromptHeartbeats() && !peer.isSentHeartbeatPrompt)) {
      sendHeartbeat(peer);
      expediteTick();
    }
  }

  /**
   * A neighbour's report holds until the silent node replies. Only a distant node is counted as
   * down because of it, since nearby nodes exchange enough heartbeats to decide that themselves.
   */
  private void handleSilenceReport(SilenceReport report) {
    Peer peer = peers.get(report.silentNodeId());
    peer.isReportedSilent = true;
    if (peer.isDistant() && report.liveness() == Liveness.DOWN) {
      handleLossOfContact(peer);
    } else {
      // As of the last tick, so that a stall of this node does not count against the peer.
      classifyPeer(peer, lastTickNanos);
    }
    sendHeartbeat(peer);
    if (!peer.isDistant()) {
      // The reporter may be too distant for its alert to have reached this node.
      schedule.recordNearbyAlert(getNanos());
      expediteTick();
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
    classifyPeer(peer, getNanos());
  }

  /** Takes the time as a parameter, because this process may stall between two readings. */
  private void classifyPeer(Peer peer, long nowNanos) {
    Heartbeat heartbeat = peer.heartbeat;
    updateLiveness(peer, nowNanos);
    boolean isHealthy =
        heartbeat != null
            && !thresholds.requiresFailover(heartbeat, peer.getLatenessNanos(nowNanos))
            && !isInUnresponsivePair(peer);
    if (!isHealthy || !peer.isHealthy || heartbeat == null || !heartbeat.isReceiverHealthy()) {
      peer.contactStartNanos = getNanos();
    }
    if (isHealthy != peer.isHealthy) {
      changeHealth(peer, isHealthy);
    }
  }

  private void updateLiveness(Peer peer, long nowNanos) {
    Heartbeat heartbeat = peer.heartbeat;
    Liveness liveness =
        heartbeat == null
            ? Liveness.DOWN
            : thresholds.computeLiveness(
                heartbeat,
                peer.getLatenessNanos(nowNanos),
                peer.repeatedOwnStallNanos - peer.ownStallNanosBeforeRequest);
    // A recent heartbeat refutes a report, such as one from a node that was itself cut off.
    if (liveness == Liveness.RESPONSIVE
        && peer.isReportedSilent
        && nowNanos - peer.heardNanos + peer.repeatedOwnStallNanos
            > thresholds.getRefusalNanos() / 2) {
      liveness = Liveness.UNRESPONSIVE;
    }
    if (liveness == Liveness.RESPONSIVE && !peer.isReportedSilent) {
      lostPeers.remove(peer);
    } else if (peer.isDistant() && peer.hasBeenLive) {
      lostPeers.add(peer);
    }
    if (liveness == peer.liveness) {
      return;
    }
    boolean isWorse = liveness.compareTo(peer.liveness) > 0;
    peer.liveness = liveness;
    peer.hasBeenLive = true;
    if (isWorse && heartbeat != null && peer.distance == 1) {
      reportSilence(peer);
    }
    host.onLivenessChange(peer.nodeId, liveness, peer.isLive() ? findIdentity(peer.nodeId) : null);
  }

  /**
   * The outer fragments of two adjacent unresponsive nodes fail over even below a raised timeout.
   * Every snapshot waits for those fragments, and so would the refusal of a scan.
   */
  private boolean isInUnresponsivePair(Peer peer) {
    return !isResponsive(peer.nodeId)
        && !(isResponsive(peer.nodeId - 1) && isResponsive(peer.nodeId + 1));
  }

  private boolean isResponsive(int ringPosition) {
    Peer peer = peers.get(Math.floorMod(ringPosition, peers.size()));
    return peer.nodeId == self.nodeId() || peer.liveness == Liveness.RESPONSIVE;
  }

  private void changeHealth(Peer peer, boolean isHealthy) {
    Heartbeat heartbeat = peer.heartbeat;
    if (!isHealthy && peer.isPartner) {
      environment.admission().recordConfigurationChange();
      schedule.raiseAlert(getNanos());
      expediteTick();
    }
    if (!isHealthy && heartbeat != null && host.isPartner(peer.nodeId)) {
      peer.primaryDelay.recordSuspicion(getNanos() - peer.healthChangeNanos);
      peer.backupDelay.recordSuspicion(getNanos() - peer.healthChangeNanos);
      LOGGER.warn(
          "Suspecting node {}: heartbeatDelayMillis={}, diskStallMillis={}, timeoutMillis={}",
          peer.nodeId,
          Duration.ofNanos(peer.getLatenessNanos(getNanos())).toMillis(),
          Duration.ofNanos(heartbeat.diskStallNanos()).toMillis(),
          Duration.ofNanos(timeout.getNanos()).toMillis());
    }
    peer.isHealthy = isHealthy;
    peer.healthChangeNanos = getNanos();
  }

  private void reportSilence(Peer silentPeer) {
    silenceReports.sendMessage(
        peers.stream()
            .filter(peer -> peer.isLive() && peer.nodeId != silentPeer.nodeId)
            .map(peer -> peer.nodeId)
            .toList(),
        new SilenceReport(silentPeer.nodeId, silentPeer.liveness));
  }
}
