package io.lepanto.replication;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.replication.History.Invariant;
import io.lepanto.rpc.NetworkRpc;
import io.lepanto.simulation.FaultInjector;
import io.lepanto.simulation.SimulatedNode;
import io.lepanto.simulation.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The production replication code on simulated nodes, with clients that append to and read from
 * every copy that believes itself primary. Sizes are tiny, so that checkpoints, log truncation and
 * rebuilds happen within seconds.
 */
final class SimulatedCluster implements FaultInjector.Cluster {
  static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

  private static final ReplicationOptions OPTIONS =
      new ReplicationOptions(
          ReplicationOptions.DEFAULTS.suspicionTimeout(),
          Duration.ofMillis(300),
          Duration.ofSeconds(2),
          2_048,
          2_048,
          8_192,
          200_000,
          Duration.ofMillis(700));
  private static final Duration CLIENT_INTERVAL = Duration.ofMillis(8);
  private static final int MAX_PADDING_BYTES = 100;

  private record Process(
      NodeEnvironment environment, ReplicationService service, Map<Integer, ValueList> copies) {}

  private final ReplicationOptions options;
  private final Simulation simulation;
  private final List<History> histories;
  private final Map<Integer, Process> processes = new TreeMap<>();
  private final long[] lastAcknowledgementNanos;
  private final long[] longestGapNanos;
  private long lastDiskFaultNanos = -1;
  private LongConsumer gapListener = _ -> {};

  SimulatedCluster(long seed, int nodeCount) {
    this(seed, nodeCount, OPTIONS);
  }

  SimulatedCluster(long seed, int nodeCount, ReplicationOptions options) {
    this.options = options;
    simulation = new Simulation(seed, nodeCount);
    histories = IntStream.range(0, nodeCount).mapToObj(History::new).toList();
    lastAcknowledgementNanos = new long[nodeCount];
    longestGapNanos = new long[nodeCount];
    startStoppedNodes();
    waitUntilRecovered();
  }

  Simulation getSimulation() {
    return simulation;
  }

  SimulatedNode getNode(int nodeId) {
    return simulation.getNode(nodeId);
  }

  ReplicationService getService(int nodeId) {
    return processes.get(nodeId).service();
  }

  NodeEnvironment getEnvironment(int nodeId) {
    return processes.get(nodeId).environment();
  }

  ValueList getCopy(int nodeId, int fragmentId) {
    return processes.get(nodeId).copies().get(fragmentId);
  }

  History getHistory(int fragmentId) {
    return histories.get(fragmentId);
  }

  /** Returns the reason that node 0 gives its clients. */
  String getRefusalReason(int fragmentId) {
    return getService(0)
        .getPlacementMap()
        .getPlacement()
        .fragments()
        .get(fragmentId)
        .refusalReason();
  }

  /** Does what the operator's command does: tells every running node. */
  void acceptLoss(int fragmentId, int intactCount) {
    getHistory(fragmentId).acceptLoss(intactCount);
    processes.forEach(
        (nodeId, process) -> {
          if (getNode(nodeId).isRunning()) {
            simulation.runUntilComplete(process.service().acceptLoss(fragmentId), RECOVERY_TIMEOUT);
          }
        });
  }

  int getNodeCount() {
    return histories.size();
  }

  @Override
  public void startNode(int nodeId) {
    if (!getNode(nodeId).isRunning()) {
      getNode(nodeId).start(this::runProcess);
    }
  }

  void startStoppedNodes() {
    IntStream.range(0, getNodeCount()).forEach(this::startNode);
  }

  /** Records that a disk has just lost data, which excuses appends in flight from TWO_DISKS. */
  @Override
  public void recordDiskFault() {
    lastDiskFaultNanos = simulation.getNanos();
  }

  /** Runs for {@code duration}, and returns the fragments that acknowledged appends meanwhile. */
  List<Integer> findServingFragments(Duration duration) {
    long startNanos = simulation.getNanos();
    simulation.runFor(duration);
    return IntStream.range(0, getNodeCount())
        .filter(fragmentId -> lastAcknowledgementNanos[fragmentId] > startNanos)
        .boxed()
        .toList();
  }

  /** Sets the listener that receives the nanoseconds between two acknowledgements of a fragment. */
  void setGapListener(LongConsumer listener) {
    gapListener = listener;
  }

  /** Returns the longest time that any fragment went without an acknowledgement, and resets it. */
  Duration takeLongestOutage() {
    long longestNanos = 0;
    for (int fragmentId = 0; fragmentId < getNodeCount(); fragmentId++) {
      longestNanos = Math.max(longestNanos, updateGap(fragmentId));
    }
    Arrays.fill(longestGapNanos, 0);
    return Duration.ofNanos(longestNanos);
  }

  /** Waits until every fragment serves from its home nodes, and checks DURABILITY. */
  @Override
  public void waitUntilRecovered() {
    long deadlineNanos = simulation.getNanos() + RECOVERY_TIMEOUT.toNanos();
    List<Integer> expectedCounts;
    do {
      if (simulation.getNanos() > deadlineNanos) {
        throw new AssertionError("the cluster did not recover:\n" + describeReplicas());
      }
      expectedCounts = histories.stream().map(History::getRequiredCount).toList();
    } while (findServingFragments(Duration.ofMillis(300)).size() < getNodeCount() || !isInSync());
    for (int fragmentId = 0; fragmentId < getNodeCount(); fragmentId++) {
      for (int nodeId : List.of(fragmentId, (fragmentId + 1) % getNodeCount())) {
        getHistory(fragmentId).checkCopy(getCopy(nodeId, fragmentId).getValues());
        int valueCount = getCopy(nodeId, fragmentId).getValueCount();
        Invariant.DURABILITY.check(
            valueCount >= expectedCounts.get(fragmentId),
            "fragmentId=%d, nodeId=%d",
            fragmentId,
            nodeId);
      }
    }
  }

  private boolean isInSync() {
    return simulation.getNodes().stream().allMatch(SimulatedNode::isRunning)
        && processes.values().stream()
            .map(Process::service)
            .allMatch(
                service ->
                    service.isReady()
                        && service.getReplicaStatuses().stream().allMatch(ReplicaStatus::isInSync));
  }

  private String describeReplicas() {
    StringBuilder text = new StringBuilder();
    simulation.getNodes().stream()
        .filter(node -> !node.isRunning())
        .forEach(node -> text.append("node %d is not running\n".formatted(node.getNodeId())));
    processes.forEach(
        (nodeId, process) ->
            process.service().getReplicaStatuses().stream()
                .filter(status -> !status.isInSync())
                .forEach(status -> text.append("node %d: %s\n".formatted(nodeId, status))));
    IntStream.range(0, getNodeCount()).mapToObj(this::getRefusalReason).forEach(text::append);
    return text.toString();
  }

  private void runProcess(NodeEnvironment environment) {
    Map<Integer, ValueList> copies = new TreeMap<>();
    StateMachine.Factory factory =
        new StateMachine.Factory() {
          @Override
          public StateMachine openStateMachine(ReplicatedLog log, String directory) {
            History history = histories.get(log.getFragmentId());
            return new ValueList(environment, log, directory, history, copies);
          }

          @Override
          public void verifyCheckpoint(String directory) {
            ValueList.Stored.read(environment.disk(), directory);
          }
        };
    NetworkRpc rpc = new NetworkRpc(environment);
    ReplicationService service = new ReplicationService(environment, rpc, options, factory);
    processes.put(environment.nodeId(), new Process(environment, service, copies));
    rpc.start();
    service.start();
    runClient(environment, copies);
  }

  private void runClient(NodeEnvironment environment, Map<Integer, ValueList> copies) {
    for (ValueList copy : copies.values()) {
      if (copy.getLog().isPrimary()) {
        appendValue(environment, copy.getLog());
        if (environment.random().nextBoolean()) {
          readValues(environment, copy);
        }
      }
    }
    long delayNanos = environment.random().nextLong(2 * CLIENT_INTERVAL.toNanos());
    environment
        .eventLoop()
        .schedule(Duration.ofNanos(delayNanos), () -> runClient(environment, copies));
  }

  private void appendValue(NodeEnvironment environment, ReplicatedLog log) {
    long value = environment.random().nextLong();
    BinaryWriter writer = new BinaryWriter();
    writer.writeLong(value);
    byte[] pattern = writer.toByteArray();
    int length = Long.BYTES + environment.random().nextInt(MAX_PADDING_BYTES);
    long startNanos = simulation.getNanos();
    Runnable checkAcknowledgement =
        () -> {
          int fragmentId = log.getFragmentId();
          histories.get(fragmentId).recordAcknowledgement(value);
          updateGap(fragmentId);
          if (value % 16 == 0 && lastDiskFaultNanos < startNanos) {
            Invariant.TWO_DISKS.check(
                countDisks(fragmentId, pattern) >= 2, "fragmentId=%d", fragmentId);
          }
        };
    log.appendEntry(Arrays.copyOf(pattern, length))
        .thenRun(() -> simulation.schedule(Duration.ZERO, checkAcknowledgement));
  }

  private void readValues(NodeEnvironment environment, ValueList copy) {
    int fragmentId = copy.getLog().getFragmentId();
    int expectedCount = histories.get(fragmentId).getAcknowledgedCount();
    int actualCount = copy.getValueCount();
    Runnable checkRead =
        () ->
            Invariant.FRESH_READS.check(
                actualCount >= expectedCount,
                "fragmentId=%d, nodeId=%d",
                fragmentId,
                environment.nodeId());
    copy.getLog().confirmEpoch().thenRun(() -> simulation.schedule(Duration.ZERO, checkRead));
  }

  private long countDisks(int fragmentId, byte[] pattern) {
    return simulation.getNodes().stream()
        .filter(node -> node.getDisk().containsDurably("fragment-" + fragmentId, pattern))
        .limit(2)
        .count();
  }

  private long updateGap(int fragmentId) {
    long gapNanos = simulation.getNanos() - lastAcknowledgementNanos[fragmentId];
    lastAcknowledgementNanos[fragmentId] = simulation.getNanos();
    gapListener.accept(gapNanos);
    longestGapNanos[fragmentId] = Math.max(longestGapNanos[fragmentId], gapNanos);
    return longestGapNanos[fragmentId];
  }
}
