package io.lepanto.replication;

import io.lepanto.simulation.FaultInjector;
import java.util.function.LongConsumer;

/** Checks the {@link History.Invariant}s, and that the cluster recovers, for one seed. */
public final class RandomFaultSimulation implements LongConsumer {
  private static final int[] NODE_COUNTS = {2, 3, 3, 4, 5, 5, 5, 6, 7};
  private static final int ROUND_COUNT = 2;

  @Override
  public void accept(long seed) {
    runSeed(seed);
  }

  /** Returns the number of simulated tasks. */
  static long runSeed(long seed) {
    SimulatedCluster cluster =
        new SimulatedCluster(seed, NODE_COUNTS[Math.floorMod(seed, NODE_COUNTS.length)]);
    FaultInjector injector = new FaultInjector(cluster.getSimulation(), cluster);
    for (int round = 0; round < ROUND_COUNT; round++) {
      injector.runRound();
    }
    return cluster.getSimulation().getTaskCount();
  }
}
