package io.lepanto.replication;

import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.replication.PlacementTracker.Refusal;
import io.lepanto.replication.membership.FailureDetector;
import io.lepanto.replication.membership.Liveness;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.AcceptorStore;
import io.lepanto.replication.register.ConfigurationRegister;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.replication.register.FragmentGroup;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node's share of replication: its replicas, configuration registers and failure detector. Every
 * method may be called from any thread.
 */
public final class ReplicationService {
  /** How long a starting node waits for a whole cluster before it serves what it can. */
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(5);

  /** It contacts the other nodes one after another. */
  private static final Duration READINESS_TIMEOUT_PER_NODE = Duration.ofMillis(20);

  /**
   * A node whose log entries follow each other more closely is busy, and heartbeats are a small
   * cost.
   */
  private static final long QUIET_ENTRY_SPACING_NANOS = Duration.ofMillis(2).toNanos();

  /** The burst of entries that a quiet node may take, and the longest that it then stays busy. */
  private static final long QUIET_BURST_NANOS = 50 * QUIET_ENTRY_SPACING_NANOS;

  private record OpenedFiles(AcceptorStore acceptors, List<ReplicaStore> stores) {}

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final ReplicationOptions options;
  private final StateMachine.Factory factory;
  private final List<FragmentGroup> groups;
  private final PlacementTracker tracker;
  private final Map<Integer, Replica> replicas = new TreeMap<>();
  private final Map<Integer, ConfigurationRegister> registers = new TreeMap<>();
  private @Nullable FailureDetector detector;
  private long startNanos;
  private volatile @Nullable OpenedFiles openedFiles;
  private volatile List<ReplicaStatus> statuses;
  private volatile boolean isReady;

  public ReplicationService(
      NodeEnvironment environment,
      Rpc rpc,
      ReplicationOptions options,
      StateMachine.Factory factory) {
    if (environment.nodeCount() < 2) {
      throw new IllegalArgumentException(
          "a cluster needs at least two nodes: nodeCount=" + environment.nodeCount());
    }
    this.environment = environment;
    this.rpc = rpc;
    this.options = options;
    this.factory = factory;
    groups = FragmentGroup.listGroupsOfNode(environment.nodeId(), environment.nodeCount());
    tracker = new PlacementTracker(environment, rpc);
    statuses =
        groups.stream()
            .filter(group -> group.isHomeNode(environment.nodeId()))
            .map(
                group ->
                    new ReplicaStatus(
                        group.fragmentId(),
                        ReplicaStatus.Role.RECOVERING,
                        0,
                        false,
                        0,
                        0,
                        0,
                        0,
                        0,
                        ""))
            .toList();
  }

  /** Opens the node's files in the background, and then joins the cluster. */
  public void start() {
    start(() -> {});
  }

  /** Runs {@code beforeJoin} in the background, between opening the files and joining. */
  public void start(Runnable beforeJoin) {
    BlockingTasks.createForBackground(environment)
        .submitTask(
            () -> {
              OpenedFiles files = openFiles();
              beforeJoin.run();
              return files;
            },
            this::joinCluster,
            environment.fatalErrorHandler()::accept);
  }

  public PlacementMap getPlacementMap() {
    return tracker;
  }

  /** Returns whether the node should take clients. Once true, it stays true. */
  public boolean isReady() {
    return isReady;
  }

  /** Returns the home replicas and any temporary ones, as of the last few milliseconds. */
  public List<ReplicaStatus> getReplicaStatuses() {
    return statuses;
  }

  /**
   * Moves this node's roles to other nodes before it stops, which costs less than a failover and
   * aborts no transaction. The node takes no role afterwards. The future completes on the event
   * loop, once no role remains that others could take, or after {@code timeout}.
   */
  public CompletableFuture<Void> handOverReplicas(Duration timeout) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    long deadlineNanos = environment.clock().getNanos() + timeout.toNanos();
    environment.eventLoop().execute(() -> continueHandOver(deadlineNanos, completion));
    return completion;
  }

  /**
   * Lets this node recover a refused fragment from whatever the running nodes have, even if that
   * loses commits. It applies for ten seconds. The future tells whether this node has a replica
   * that has been failing to recover the fragment.
   */
  public CompletableFuture<Boolean> acceptLoss(int fragmentId) {
    return CompletableFuture.supplyAsync(
        () -> {
          Replica replica = replicas.get(fragmentId);
          return replica != null && replica.getTakeover().acceptLoss();
        },
        environment.eventLoop());
  }

  /** Closes the logs, after the event loop and the executors have stopped. */
  public void close() {
    OpenedFiles files = openedFiles;
    if (files != null) {
      files.acceptors().close();
      files.stores().forEach(store -> store.getLog().close());
    }
  }

  private void continueHandOver(long deadlineNanos, CompletableFuture<Void> completion) {
    if (detector != null) {
      detector.announceDeparture();
    }
    if (environment.clock().getNanos() - deadlineNanos >= 0
        || replicas.values().stream().noneMatch(Replica::isReplaceableMember)) {
      completion.complete(null);
    } else {
      environment
          .eventLoop()
          .schedule(
              FailureDetector.TICK_INTERVAL, () -> continueHandOver(deadlineNanos, completion));
    }
  }

  private OpenedFiles openFiles() {
    OpenedFiles files =
        new OpenedFiles(
            AcceptorStore.openStore(environment),
            groups.stream()
                .map(group -> new ReplicaStore(environment, group, options, factory))
                .toList());
    openedFiles = files;
    return files;
  }

  private void joinCluster(OpenedFiles files) {
    startNanos = environment.clock().getNanos();
    NodeIdentity self =
        new NodeIdentity(
            environment.nodeId(), files.acceptors().getDiskId(), environment.random().nextLong());
    detector =
        new FailureDetector(
            environment,
            rpc,
            self,
            new DetectorHost(),
            options.suspicionTimeout(),
            options.stabilityPeriod());
    registers.putAll(
        ConfigurationRegister.startRegisters(
            environment, rpc, files.acceptors(), tracker::learnConfiguration));
    ClusterFormation formation = new ClusterFormation(environment, rpc, files.acceptors(), tracker);
    formation.start();
    for (int slot = 0; slot < groups.size(); slot++) {
      FragmentGroup group = groups.get(slot);
      ConfigurationRegister register = Objects.requireNonNull(registers.get(group.fragmentId()));
      ReplicaStore store = files.stores().get(slot);
      Replica replica =
          new Replica(
              new ReplicaContext(
                  environment, rpc, options, self, detector, formation, group, register, store));
      replicas.put(group.fragmentId(), replica);
      store.start(replica);
    }
    new ReplicaRouter(rpc, environment.eventLoop(), replicas, tracker).registerHandlers();
    tracker.start(self, this::deliverConfiguration, detector);
    detector.start();
    new Scrubber(environment, options, files.acceptors(), files.stores()).start();
  }

  private void deliverConfiguration(FragmentConfiguration configuration) {
    Replica replica = replicas.get(configuration.fragmentId());
    if (replica != null) {
      replica.adoptConfiguration(configuration);
      Objects.requireNonNull(detector).expediteTick();
    }
  }

  private List<Refusal> listRefusals() {
    List<Refusal> refusals = new ArrayList<>();
    for (Replica replica : replicas.values()) {
      replica.getTakeover().findRefusal().ifPresent(refusals::add);
    }
    return refusals;
  }

  private boolean isClusterWhole() {
    Placement placement = tracker.getPlacement();
    return placement.liveNodeIds().size() == environment.nodeCount()
        && placement.fragments().stream().allMatch(FragmentPlacement::isBackupComplete)
        && registers.values().stream().allMatch(ConfigurationRegister::isRecovered);
  }

  private final class DetectorHost implements FailureDetector.Host {
    private long lastIndexSum;

    /** When the entries so far would have ended, had they come at the quiet spacing. */
    private long backlogEndNanos = environment.clock().getNanos();

    @Override
    public boolean isSettled() {
      boolean areAllSettled = isReady;
      for (Replica replica : replicas.values()) {
        areAllSettled &= replica.isSettled();
      }
      return areAllSettled;
    }

    @Override
    public boolean isBusy() {
      long indexSum = 0;
      for (Replica replica : replicas.values()) {
        indexSum += replica.getStore().getLog().getLastPosition().index();
      }
      long nowNanos = environment.clock().getNanos();
      long backlogNanos =
          backlogEndNanos - nowNanos + (indexSum - lastIndexSum) * QUIET_ENTRY_SPACING_NANOS;
      lastIndexSum = indexSum;
      backlogEndNanos = nowNanos + Math.clamp(backlogNanos, 0, 2 * QUIET_BURST_NANOS);
      return backlogNanos > QUIET_BURST_NANOS;
    }

    @Override
    public boolean isPartner(int peerNodeId) {
      for (Replica replica : replicas.values()) {
        if (replica.isPartner(peerNodeId)) {
          return true;
        }
      }
      return false;
    }

    @Override
    public boolean isIdle() {
      boolean areAllIdle = true;
      for (Replica replica : replicas.values()) {
        areAllIdle &= replica.isIdle();
      }
      return areAllIdle;
    }

    @Override
    public boolean needsLongTimeout() {
      boolean hasAny = false;
      for (Replica replica : replicas.values()) {
        hasAny |= replica.needsLongTimeout();
      }
      return hasAny;
    }

    @Override
    public long getDiskStallNanos() {
      long stallNanos = 0;
      for (Replica replica : replicas.values()) {
        stallNanos = Math.max(stallNanos, replica.getStore().getLog().getStallNanos());
      }
      return stallNanos;
    }

    @Override
    public void onTick() {
      replicas.values().forEach(Replica::onTick);
      tracker.setLocalRefusals(listRefusals());
      tracker.onTick();
      List<ReplicaStatus> newStatuses = new ArrayList<>(replicas.size());
      for (Replica replica : replicas.values()) {
        ReplicaStatus status = replica.findStatus(tracker.getPlacement()).orElse(null);
        if (status != null) {
          newStatuses.add(status);
        }
      }
      statuses = Collections.unmodifiableList(newStatuses);
      if (!isReady) {
        boolean isOverdue =
            environment.clock().getNanos() - startNanos
                >= READINESS_TIMEOUT.toNanos()
                    + READINESS_TIMEOUT_PER_NODE.toNanos() * environment.nodeCount();
        isReady =
            isOverdue || (isClusterWhole() && statuses.stream().allMatch(ReplicaStatus::isInSync));
      }
    }

    @Override
    public void onLivenessChange(int peerNodeId, Liveness liveness, @Nullable NodeIdentity run) {
      tracker.setLiveness(peerNodeId, liveness, run);
    }
  }
}
