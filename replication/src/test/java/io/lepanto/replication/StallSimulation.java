package io.lepanto.replication;

import io.lepanto.simulation.SimulatedNode;
import io.lepanto.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Measures the outages of twelve nodes, some of which stall for 40 to 300 ms about every 5 s. A
 * packet takes 1 ms. See journal/failure-detection.md.
 */
final class StallSimulation {
  private static final Duration LATENCY_BUDGET = Duration.ofMillis(200);
  private static final int MEAN_INTERVAL_MILLIS = 5_000;
  private static final ReplicationOptions DEFAULTS = ReplicationOptions.DEFAULTS;

  /** The default timers, with small files. */
  private static final ReplicationOptions OPTIONS =
      new ReplicationOptions(
          DEFAULTS.suspicionTimeout(),
          DEFAULTS.stabilityPeriod(),
          DEFAULTS.historyCopyDelay(),
          8 << 10,
          32 << 10,
          DEFAULTS.retainedLogBytes(),
          DEFAULTS.rebuildBytesPerSecond(),
          DEFAULTS.scrubInterval());

  private final SimulatedCluster cluster = new SimulatedCluster(1, 12, OPTIONS);
  private final Simulation simulation = cluster.getSimulation();
  private final List<Duration> longOutages = new ArrayList<>();
  private int stallCount;

  /** Each argument lists the slow nodes of one run, such as {@code 3,4}. */
  static void main(String[] arguments) {
    for (String argument : arguments) {
      StallSimulation run = new StallSimulation();
      int[] nodeIds = Arrays.stream(argument.split(",")).mapToInt(Integer::parseInt).toArray();
      int outageCount = run.listLongOutages(Duration.ofMinutes(2), nodeIds).size();
      System.out.printf(
          "slowNodeIds=%s, stallCount=%d, longOutageCount=%d%n",
          argument, run.stallCount, outageCount);
    }
  }

  /** Returns the times over 200 ms for which a fragment acknowledged nothing. */
  List<Duration> listLongOutages(Duration duration, int... slowNodeIds) {
    simulation.getNetwork().setLatency(Duration.ofMillis(1));
    cluster.setGapListener(
        gapNanos -> {
          if (gapNanos > LATENCY_BUDGET.toNanos()) {
            longOutages.add(Duration.ofNanos(gapNanos));
          }
        });
    for (int nodeId : slowNodeIds) {
      scheduleStall(cluster.getNode(nodeId), new Random(new Random(nodeId).nextLong()));
    }
    simulation.runFor(duration);
    return longOutages;
  }

  private void scheduleStall(SimulatedNode node, Random random) {
    Duration delay = Duration.ofMillis((long) (MEAN_INTERVAL_MILLIS * random.nextExponential()));
    simulation.schedule(delay, node::pause);
    simulation.schedule(
        delay.plusMillis(random.nextInt(40, 300)),
        () -> {
          node.resume();
          stallCount++;
          scheduleStall(node, random);
        });
  }
}
