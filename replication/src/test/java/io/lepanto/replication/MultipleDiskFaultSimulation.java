package io.lepanto.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.simulation.SimulatedDisk;
import io.lepanto.simulation.SimulatedNode;
import io.lepanto.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Damages every copy of fragment 0 at once, a temporary backup's included. A fragment that serves
 * must keep the {@link History.Invariant}s. It must serve if each record is intact somewhere, and
 * otherwise give a reason, and recover once an operator accepts the loss.
 */
public final class MultipleDiskFaultSimulation implements LongConsumer {
  private static final int[] NODE_COUNTS = {2, 3, 4, 5, 6};

  @Override
  public void accept(long seed) {
    Run run =
        new Run(new SimulatedCluster(seed, NODE_COUNTS[Math.floorMod(seed, NODE_COUNTS.length)]));
    switch (run.random.nextInt(5)) {
      case 0 -> run.failSyncThenEraseOtherDisk();
      case 1, 2 -> run.damageDistinctRecords();
      default -> run.damageAnyRecords();
    }
  }

  private static final class Run {
    /** Exceeds a group commit. After a power loss, damage to the last group is a torn write. */
    private static final int LAST_GROUP_MAX_VALUES = 10;

    /** Exceeds the timeout of a fetch whose answer went to a previous run of the node. */
    private static final Duration RECOVERY_DURATION = Duration.ofSeconds(8);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<SimulatedNode> holders;

    Run(SimulatedCluster cluster) {
      this.cluster = cluster;
      simulation = cluster.getSimulation();
      random = simulation.getRandom();
      holders = simulation.getNodes().subList(0, Math.min(4, cluster.getNodeCount()));
      runForAtMost(1_000);
    }

    void failSyncThenEraseOtherDisk() {
      int nodeId = random.nextInt(2);
      SimulatedNode node = cluster.getNode(nodeId);
      while (node.isRunning()) {
        node.getDisk().failNextSync(); // That of a checkpoint is not fatal.
        simulation.runFor(Duration.ofMillis(1));
      }
      simulation.getNodes().forEach(SimulatedNode::kill);
      cluster.startStoppedNodes();
      // Stops at the first commit, before a checkpoint replaces the entries whose sync failed.
      History history = cluster.getHistory(0);
      int earlierCount = history.getAcknowledgedCount();
      simulation.runUntil(
          () -> history.getAcknowledgedCount() > earlierCount, SimulatedCluster.RECOVERY_TIMEOUT);

      simulation.getNodes().forEach(SimulatedNode::losePower);
      cluster.getNode(1 - nodeId).getDisk().erase();
      restartNodes();
      cluster.waitUntilRecovered();
    }

    void damageDistinctRecords() {
      boolean isPowerLoss = random.nextBoolean();
      List<Long> values = stopHolders(isPowerLoss);
      for (int count = Math.min(values.size(), random.nextInt(2, 12)); count > 0; count--) {
        long value = values.remove(drawRecentIndex(values));
        LogDamage.FLIPPED_BIT.damageRecord(holders.get(count % holders.size()).getDisk(), 0, value);
      }
      restartNodes();
      cluster.waitUntilRecovered();
    }

    void damageAnyRecords() {
      boolean isPowerLoss = random.nextInt(4) == 0;
      List<Long> values = stopHolders(isPowerLoss);
      List<LogDamage> kinds =
          new ArrayList<>(
              isPowerLoss
                  ? List.of(LogDamage.FLIPPED_BIT, LogDamage.DELETED_LOG, LogDamage.EMPTY_DISK)
                  : List.of(LogDamage.values()));
      int intactCount = values.size();
      for (SimulatedNode node : holders) {
        if (node.getNodeId() < 2 || random.nextBoolean()) {
          LogDamage kind = kinds.get(random.nextInt(kinds.size()));
          int index = drawRecentIndex(values);
          kind.damageRecord(node.getDisk(), 0, values.get(index));
          intactCount = Math.min(intactCount, kind.keepsEarlierRecords() ? index : 0);
          if (kind == LogDamage.EMPTY_DISK) {
            kinds.remove(kind); // A second one could destroy another fragment.
          }
        }
      }
      restartNodes();
      simulation.runFor(RECOVERY_DURATION);
      if (!cluster.findServingFragments(Duration.ofMillis(300)).contains(0)) {
        String reason = cluster.getRefusalReason(0);
        assertThat(reason).contains("may be missing");
        if (reason.contains("position 0:0 ")) {
          assertThat(intactCount).isZero();
          return; // Nothing is left.
        }
        cluster.acceptLoss(0, intactCount);
      }
      cluster.waitUntilRecovered();
    }

    /**
     * Returns the values to damage. Half of the runs first replace a home node by a temporary one.
     */
    private List<Long> stopHolders(boolean isPowerLoss) {
      if (cluster.getNodeCount() > 2 && random.nextBoolean()) {
        cluster.getNode(random.nextInt(2)).kill();
        runForAtMost(1 << random.nextInt(2, 13));
      }
      for (SimulatedNode node : holders) {
        if (isPowerLoss && node.isRunning()) {
          node.losePower();
        } else {
          node.kill();
          SimulatedDisk disk = node.getDisk();
          disk.restoreImage(disk.createImage()); // The operating system writes its cache back.
        }
      }
      cluster.recordDiskFault();
      List<Long> values = cluster.getHistory(0).getAcknowledgedValues();
      return new ArrayList<>(
          values.subList(0, values.size() - (isPowerLoss ? LAST_GROUP_MAX_VALUES : 0)));
    }

    /** Interrupts the recovery too, which must not make a node forget what it has lost. */
    private void restartNodes() {
      cluster.recordDiskFault();
      cluster.startStoppedNodes();
      while (random.nextBoolean()) {
        runForAtMost(200);
        holders.stream().filter(_ -> random.nextBoolean()).forEach(SimulatedNode::losePower);
        cluster.startStoppedNodes();
      }
    }

    /** Draws evenly over the orders of magnitude of the distance from the end. */
    private int drawRecentIndex(List<Long> values) {
      return values.size() - (int) StrictMath.pow(values.size(), random.nextDouble());
    }

    private void runForAtMost(int millis) {
      simulation.runFor(Duration.ofMillis(random.nextInt(millis)));
    }
  }
}
