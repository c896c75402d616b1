package io.lepanto.simulation;

import io.lepanto.common.io.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs rounds of random, overlapping faults. Any number of nodes may crash, pause or be cut off,
 * but only one disk loses data in a round, which is the limit of the guarantees.
 */
public final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);
  private static final int MAX_FAULTS_PER_ROUND = 16;

  /** The system under test. */
  public interface Cluster {
    /** Starts the process of a node that is not running. */
    void startNode(int nodeId);

    /** Learns that a disk has just lost data. */
    void recordDiskFault();

    /** Runs the simulation until every copy is repaired, and fails if that takes too long. */
    void waitUntilRecovered();
  }

  private enum Fault {
    KILL,
    POWER_LOSS,
    POWER_LOSS_DURING_OPERATION,
    CLUSTER_POWER_LOSS,
    FAILED_SYNC,
    PAUSE,
    STALLED_DISK,
    FULL_DISK,
    ISOLATION,
    ONE_WAY_PARTITION,
    CONNECTION_RESET,
    SLOW_NETWORK,
    CLOCK_JUMP,
    EMPTY_DISK,
    OLD_DISK,
    DAMAGED_FILE;

    boolean losesData() {
      return this == EMPTY_DISK || this == OLD_DISK || this == DAMAGED_FILE;
    }
  }

  private final Cluster cluster;
  private final int nodeCount;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final RandomGenerator random;

  public FaultInjector(Simulation simulation, Cluster cluster) {
    this.cluster = cluster;
    this.simulation = simulation;
    nodeCount = simulation.getNodes().size();
    network = simulation.getNetwork();
    random = simulation.getRandom();
  }

  /** Injects faults of a random subset of the kinds, repairs everything and awaits recovery. */
  public void runRound() {
    List<Fault> faults = new ArrayList<>(List.of(Fault.KILL));
    for (Fault fault : Fault.values()) {
      if (random.nextInt(fault.losesData() ? 2 : 3) == 0) {
        faults.add(fault);
      }
    }
    network.setDuplicationProbability(random.nextInt(4) == 0 ? 0.05 : 0);
    List<SimulatedDisk.Image> images =
        new ArrayList<>(
            simulation.getNodes().stream().map(n -> n.getDisk().createImage()).toList());
    int firstNodeId = random.nextInt(nodeCount);
    int nodeRange = random.nextInt(2, nodeCount + 1);
    for (int count = random.nextInt(MAX_FAULTS_PER_ROUND); count >= 0; count--) {
      Fault fault = faults.get(random.nextInt(faults.size()));
      int nodeId = (firstNodeId + random.nextInt(nodeRange)) % nodeCount;
      LOGGER.info("Injecting {}: nodeId={}, nanos={}", fault, nodeId, simulation.getNanos());
      injectFault(fault, simulation.getNode(nodeId), images.get(nodeId));
      if (fault.losesData()) {
        cluster.recordDiskFault();
        faults.removeIf(Fault::losesData);
      }
      simulation.runFor(drawDuration().dividedBy(3));
      if (random.nextInt(4) == 0) {
        images.set(nodeId, simulation.getNode(nodeId).getDisk().createImage());
      }
    }
    repairCluster();
  }

  private void repairCluster() {
    network.healPartitions();
    // Outlasts nearly every scheduled repair, and gives the scrub time to find damage.
    simulation.runFor(Duration.ofSeconds(4));
    simulation.getNodes().forEach(node -> node.getDisk().cancelPendingFaults());
    // A node with an empty disk cannot start while that is full, which it may be for 4,096 ms.
    simulation.getNodes().forEach(node -> node.getDisk().setCapacityBytes(Long.MAX_VALUE));
    simulation.getNodes().forEach(this::startIfStopped);
    cluster.waitUntilRecovered();
  }

  private void injectFault(Fault fault, SimulatedNode node, SimulatedDisk.Image oldImage) {
    SimulatedDisk disk = node.getDisk();
    int nodeId = node.getNodeId();
    int otherNodeId = random.nextInt(nodeCount);
    Runnable restart = () -> startIfStopped(node);
    switch (fault) {
      case KILL -> injectTemporarily(node::kill, restart);
      case POWER_LOSS -> injectTemporarily(node::losePower, restart);
      case POWER_LOSS_DURING_OPERATION ->
          injectTemporarily(() -> disk.losePowerAfter(1 + random.nextInt(60)), restart);
      case CLUSTER_POWER_LOSS ->
          simulation.getNodes().forEach(each -> injectFault(Fault.POWER_LOSS, each, oldImage));
      case FAILED_SYNC -> {
        if (node.isRunning()) {
          injectTemporarily(disk::failNextSync, restart);
        }
      }
      case PAUSE ->
          injectTemporarily(
              nodeId == otherNodeId ? node::blockEventLoop : node::pause, node::resume);
      case STALLED_DISK -> node.stallDisk(drawDuration());
      case FULL_DISK ->
          injectTemporarily(
              () -> disk.setCapacityBytes(0), () -> disk.setCapacityBytes(Long.MAX_VALUE));
      case ISOLATION ->
          injectTemporarily(() -> network.isolateNode(nodeId), network::healPartitions);
      case ONE_WAY_PARTITION ->
          injectTemporarily(() -> network.blockLink(nodeId, otherNodeId), network::healPartitions);
      case CONNECTION_RESET -> {
        TrafficClass[] classes = TrafficClass.values();
        network.resetConnection(nodeId, otherNodeId, classes[random.nextInt(classes.length)]);
      }
      case SLOW_NETWORK ->
          injectTemporarily(
              () -> network.setLatency(Duration.ofMillis(random.nextInt(1, 40))),
              () -> network.setLatency(Duration.ofNanos(200_000)));
      case CLOCK_JUMP -> node.jumpClock(Duration.ofSeconds(random.nextInt(-3_600, 3_600)));
      case EMPTY_DISK -> replaceDisk(node, disk::erase);
      case OLD_DISK -> replaceDisk(node, () -> disk.restoreImage(oldImage));
      case DAMAGED_FILE -> {
        List<String> paths = disk.listFiles();
        disk.corruptFile(paths.get(random.nextInt(paths.size())));
        // A log is checked only when it is read, so the damage would otherwise outlive the round.
        injectTemporarily(() -> {}, () -> injectFault(Fault.KILL, node, oldImage));
      }
    }
  }

  private void startIfStopped(SimulatedNode node) {
    if (!node.isRunning()) {
      cluster.startNode(node.getNodeId());
    }
  }

  private void replaceDisk(SimulatedNode node, Runnable replacement) {
    injectTemporarily(node::losePower, () -> startIfStopped(node));
    replacement.run();
  }

  private void injectTemporarily(Runnable fault, Runnable repair) {
    fault.run();
    simulation.schedule(drawDuration(), repair);
  }

  /** Draws from 1 ms to 4 s, evenly over the orders of magnitude, so that faults hit every step. */
  private Duration drawDuration() {
    return Duration.ofNanos((long) (1e6 * StrictMath.pow(2, random.nextDouble(12))));
  }
}
