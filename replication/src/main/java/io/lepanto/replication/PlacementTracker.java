package io.lepanto.replication;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.replication.membership.FailureDetector;
import io.lepanto.replication.membership.Liveness;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.replication.register.FragmentGroup;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.Multicast;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The latest known configuration of every fragment. A primary announces each new configuration to
 * all nodes, and members repeat theirs to one node after another, which repairs any loss. Apart
 * from the methods of {@link PlacementMap}, it runs on the event loop.
 */
final class PlacementTracker implements PlacementMap {
  private static final int TICKS_PER_REPETITION = 20;

  /**
   * The least time between two publications, for each node. One takes time linear in the node
   * count, and a starting cluster has several changes for each node.
   */
  private static final long PUBLICATION_SPACING_NANOS = 5_000;

  /** Why a replica has been unable to end {@code epoch}. */
  record Refusal(int fragmentId, long epoch, String reason) {}

  /** {@code refusals} replaces all earlier ones of the sender. */
  record Announcement(List<FragmentConfiguration> configurations, List<Refusal> refusals) {}

  private static final MessageType<Announcement> ANNOUNCE =
      new MessageType<>("placement.announce", Announcement.class, TrafficClass.CONTROL);

  private static final MessageType<FragmentConfiguration> CHANGE =
      new MessageType<>("placement.change", FragmentConfiguration.class, TrafficClass.CONTROL);

  /** After this, other relays repeat a change, in case the first could not reach some node. */
  private static final Duration CHANGE_REPETITION_DELAY = Duration.ofMillis(400);

  private final Multicast<FragmentConfiguration> changes;
  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final List<FragmentConfiguration> configurations = new ArrayList<>();
  private final NavigableMap<Integer, NodeIdentity> liveRuns = new TreeMap<>();
  private final Set<Integer> unresponsiveNodeIds = new TreeSet<>();
  private final Map<Integer, List<Refusal>> refusalsByNodeId = new TreeMap<>();
  private final FragmentPlacement[] fragmentPlacements;

  /** The entries of {@link #fragmentPlacements} that the next publication recomputes. */
  private final BitSet staleFragmentIds = new BitSet();

  private final List<Consumer<Placement>> listeners = new CopyOnWriteArrayList<>();
  private Consumer<FragmentConfiguration> configurationListener = _ -> {};
  private volatile Placement placement;
  private volatile @Nullable FailureDetector detector;
  private boolean isPublicationScheduled;
  private long nextPublicationNanos;
  private long tickCount;

  PlacementTracker(NodeEnvironment environment, Rpc rpc) {
    this.environment = environment;
    this.rpc = rpc;
    changes = new Multicast<>(environment, rpc, CHANGE);
    int nodeCount = environment.nodeCount();
    for (int fragmentId = 0; fragmentId < nodeCount; fragmentId++) {
      configurations.add(
          FragmentConfiguration.createInitial(new FragmentGroup(fragmentId, nodeCount)));
    }
    liveRuns.put(environment.nodeId(), new NodeIdentity(environment.nodeId(), 0, 0));
    fragmentPlacements = new FragmentPlacement[nodeCount];
    staleFragmentIds.set(0, nodeCount);
    placement = createPlacement();
    nextPublicationNanos = environment.clock().getNanos();
  }

  /** Starts receiving announcements. {@code listener} learns each later configuration at once. */
  void start(
      NodeIdentity self, Consumer<FragmentConfiguration> listener, FailureDetector detector) {
    this.detector = detector;
    liveRuns.put(self.nodeId(), self);
    markGroupsStale(self.nodeId());
    configurationListener = listener;
    changes.registerHandler(this::learnConfiguration);
    rpc.registerMessageHandler(
        ANNOUNCE,
        (nodeId, announcement) -> {
          announcement.configurations().forEach(this::learnConfiguration);
          recordRefusals(nodeId, announcement.refusals());
        });
  }

  @Override
  public Placement getPlacement() {
    return placement;
  }

  @Override
  public boolean isSilent(int nodeId, Duration threshold) {
    FailureDetector current = detector;
    return current != null && current.getSilenceNanos(nodeId) >= threshold.toNanos();
  }

  @Override
  public boolean isSlowerThanPeers() {
    FailureDetector current = detector;
    return current != null && current.isSlowerThanPeers();
  }

  @Override
  public void addListener(Consumer<Placement> listener) {
    listeners.add(listener);
  }

  /** Records a chosen configuration, unless a later one is known. */
  void learnConfiguration(FragmentConfiguration configuration) {
    if (!configurations.get(configuration.fragmentId()).isBefore(configuration)) {
      return;
    }
    configurations.set(configuration.fragmentId(), configuration);
    staleFragmentIds.set(configuration.fragmentId());
    configurationListener.accept(configuration);
    schedulePublication();
    if (configuration.primary().nodeId() == environment.nodeId()
        && changes.sendMessage(liveRuns.keySet(), configuration)) {
      environment
          .eventLoop()
          .schedule(
              CHANGE_REPETITION_DELAY, () -> changes.sendMessage(liveRuns.keySet(), configuration));
    }
  }

  /** Sets the refusals of this node's replicas, and announces any change to all nodes. */
  void setLocalRefusals(List<Refusal> refusals) {
    if (recordRefusals(environment.nodeId(), refusals)) {
      liveRuns.keySet().stream()
          .filter(nodeId -> nodeId != environment.nodeId())
          .forEach(this::repeatConfigurations);
    }
  }

  void setLiveness(int nodeId, Liveness liveness, @Nullable NodeIdentity run) {
    if (run == null) {
      liveRuns.remove(nodeId);
    } else if (liveRuns.put(nodeId, run) == null) {
      repeatConfigurations(nodeId);
    }
    if (liveness == Liveness.UNRESPONSIVE) {
      unresponsiveNodeIds.add(nodeId);
    } else {
      unresponsiveNodeIds.remove(nodeId);
    }
    markGroupsStale(nodeId);
    schedulePublication();
  }

  void onTick() {
    if (++tickCount % TICKS_PER_REPETITION == 0) {
      long offset = tickCount / TICKS_PER_REPETITION;
      int nodeId = (int) ((environment.nodeId() + offset) % environment.nodeCount());
      if (liveRuns.containsKey(nodeId)) {
        repeatConfigurations(nodeId);
      }
    }
  }

  private void repeatConfigurations(int destinationNodeId) {
    List<FragmentConfiguration> ownConfigurations =
        FragmentGroup.listGroupsOfNode(environment.nodeId(), environment.nodeCount()).stream()
            .map(group -> configurations.get(group.fragmentId()))
            .filter(configuration -> configuration.hasMemberOnNode(environment.nodeId()))
            .toList();
    sendAnnouncement(destinationNodeId, ownConfigurations);
  }

  private void sendAnnouncement(int nodeId, List<FragmentConfiguration> announced) {
    rpc.sendMessage(
        nodeId, ANNOUNCE, new Announcement(announced, getRefusals(environment.nodeId())));
  }

  private List<Refusal> getRefusals(int nodeId) {
    return refusalsByNodeId.getOrDefault(nodeId, List.of());
  }

  /** Returns whether they differ from the node's earlier ones. */
  private boolean recordRefusals(int nodeId, List<Refusal> refusals) {
    if (refusals.equals(getRefusals(nodeId))) {
      return false;
    }
    refusalsByNodeId.put(nodeId, refusals);
    markGroupsStale(nodeId);
    schedulePublication();
    return true;
  }

  /**
   * A fragment is refused only if no member with state is running, since that needs no recovery.
   */
  private String findRefusalReason(FragmentConfiguration configuration) {
    if (isRunning(configuration.primary())
        || (configuration.isBackupComplete() && isRunning(configuration.backup()))) {
      return "";
    }
    return configuration.getHolderNodeIds().stream()
        .filter(liveRuns::containsKey)
        .flatMap(nodeId -> getRefusals(nodeId).stream())
        .filter(
            refusal ->
                refusal.fragmentId() == configuration.fragmentId()
                    && refusal.epoch() == configuration.epoch())
        .map(Refusal::reason)
        .findFirst()
        .orElse("");
  }

  private boolean isRunning(NodeIdentity run) {
    return run.equals(liveRuns.get(run.nodeId()));
  }

  /** A fragment's placement depends only on the nodes of its group. */
  private void markGroupsStale(int nodeId) {
    FragmentGroup.listGroupsOfNode(nodeId, environment.nodeCount())
        .forEach(group -> staleFragmentIds.set(group.fragmentId()));
  }

  private void schedulePublication() {
    if (!isPublicationScheduled) {
      isPublicationScheduled = true;
      long delayNanos = nextPublicationNanos - environment.clock().getNanos();
      if (delayNanos > 0) {
        environment.eventLoop().schedule(Duration.ofNanos(delayNanos), this::publishPlacement);
      } else {
        environment.eventLoop().execute(this::publishPlacement);
      }
    }
  }

  private void publishPlacement() {
    isPublicationScheduled = false;
    nextPublicationNanos =
        environment.clock().getNanos() + PUBLICATION_SPACING_NANOS * environment.nodeCount();
    Placement newPlacement = createPlacement();
    if (!newPlacement.equals(placement)) {
      placement = newPlacement;
      listeners.forEach(listener -> listener.accept(newPlacement));
    }
  }

  private Placement createPlacement() {
    staleFragmentIds.stream()
        .forEach(id -> fragmentPlacements[id] = createFragmentPlacement(configurations.get(id)));
    staleFragmentIds.clear();
    return new Placement(
        List.of(fragmentPlacements),
        List.copyOf(liveRuns.keySet()),
        List.copyOf(unresponsiveNodeIds));
  }

  private FragmentPlacement createFragmentPlacement(FragmentConfiguration configuration) {
    String refusalReason = findRefusalReason(configuration);
    return new FragmentPlacement(
        configuration.epoch(),
        configuration.primary().nodeId(),
        configuration.backup().nodeId(),
        configuration.isBackupComplete(),
        refusalReason.isEmpty() && canHavePrimary(configuration),
        refusalReason);
  }

  /**
   * Without one member, the other must have the state and must not have restarted, and a majority
   * of the register must be responsive.
   */
  private boolean canHavePrimary(FragmentConfiguration configuration) {
    NodeIdentity primaryRun = findResponsiveRun(configuration.primary().nodeId());
    NodeIdentity backupRun = findResponsiveRun(configuration.backup().nodeId());
    if (primaryRun != null && backupRun != null) {
      return true;
    }
    boolean hasSurvivor =
        configuration.primary().equals(primaryRun)
            || (configuration.isBackupComplete() && configuration.backup().equals(backupRun));
    FragmentGroup group = new FragmentGroup(configuration.fragmentId(), environment.nodeCount());
    return hasSurvivor && group.hasMajority(nodeId -> findResponsiveRun(nodeId) != null);
  }

  private @Nullable NodeIdentity findResponsiveRun(int nodeId) {
    return unresponsiveNodeIds.contains(nodeId) ? null : liveRuns.get(nodeId);
  }
}
