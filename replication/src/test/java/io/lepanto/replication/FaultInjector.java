package io.lepanto.replication;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.simulation.SimulatedDisk;
import io.lepanto.simulation.SimulatedNetwork;
import io.lepanto.simulation.SimulatedNode;
import io.lepanto.simulation.Simulation;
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
final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);
  private static final int MAX_FAULTS_PER_ROUND = 16;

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

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final RandomGenerator random;

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    network = simulation.getNetwork();
    random = simulation.getRandom();
  }

  /** Injects faults of a random subset of the kinds, repairs everything and awaits recovery. */
  void runRound() {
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
    int firstNodeId = random.nextInt(cluster.getNodeCount());
    int nodeRange = random.nextInt(2, cluster.getNodeCount() + 1);
    for (int count = random.nextInt(MAX_FAULTS_PER_ROUND); count >= 0; count--) {
      Fault fault = faults.get(random.nextInt(faults.size()));
      int nodeId = (firstNodeId + random.nextInt(nodeRange)) % cluster.getNodeCount();
      LOGGER.info("Injecting {}: nodeId={}, nanos={}", fault, nodeId, simulation.getNanos());
      injectFault(fault, cluster.getNode(nodeId), images.get(nodeId));
      if (fault.losesData()) {
        cluster.recordDiskFault();
        faults.removeIf(Fault::losesData);
      }
      simulation.runFor(drawDuration().dividedBy(3));
      if (random.nextInt(4) == 0) {
        images.set(nodeId, cluster.getNode(nodeId).getDisk().createImage());
      }
    }
    repairCluster();
  }

  private void repairCluster() {
    network.healPartitions();
    simulation.getNodes().forEach(node -> node.getDisk().losePowerAfter(0));
    // Outlasts every scheduled repair, and gives the scrub time to find damage.
    simulation.runFor(Duration.ofSeconds(4));
    cluster.startStoppedNodes();
    cluster.waitUntilRecovered();
  }

  private void injectFault(Fault fault, SimulatedNode node, SimulatedDisk.Image oldImage) {
    SimulatedDisk disk = node.getDisk();
    int nodeId = node.getNodeId();
    int otherNodeId = random.nextInt(cluster.getNodeCount());
    Runnable restart = () -> cluster.startNode(nodeId);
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
      case PAUSE -> injectTemporarily(node::pause, node::resume);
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

  private void replaceDisk(SimulatedNode node, Runnable replacement) {
    injectTemporarily(node::losePower, () -> cluster.startNode(node.getNodeId()));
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
