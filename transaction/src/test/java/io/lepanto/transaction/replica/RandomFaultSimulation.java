package io.lepanto.transaction.replica;

import io.lepanto.replication.ReplicationOptions;
import io.lepanto.simulation.FaultInjector;
import java.time.Duration;
import java.util.function.LongConsumer;

/** One seed's run of a {@link RandomWorkload} through a round of random faults. */
public final class RandomFaultSimulation implements LongConsumer {
  private static final int[] NODE_COUNTS = {2, 3, 3, 3, 4, 5, 5};

  @Override
  public void accept(long seed) {
    runSeed(seed);
  }

  /** Returns the number of simulated tasks, which identifies the run. */
  static long runSeed(long seed) {
    return runSeed(seed, ReplicationOptions.DEFAULTS.scrubInterval());
  }

  static long runSeed(long seed, Duration scrubInterval) {
    TransactionCluster cluster =
        new TransactionCluster(
            seed, NODE_COUNTS[Math.floorMod(seed, NODE_COUNTS.length)], scrubInterval);
    RandomWorkload workload = new RandomWorkload(cluster);
    new FaultInjector(cluster.getSimulation(), cluster).runRound();
    workload.stopAndCheck();
    return cluster.getSimulation().getTaskCount();
  }
}
