package io.lepanto.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.simulation.FaultInjector;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Checks the {@link History.Invariant}s, and that the cluster recovers, under random faults. The
 * system properties {@code lepanto.seedCount} and {@code lepanto.firstSeed} select the seeds.
 */
class RandomFaultTest {
  private static final int[] NODE_COUNTS = {2, 3, 3, 4, 5, 5, 5, 6, 7};
  private static final int ROUND_COUNT = 2;
  private static final int MAX_REPORTED_FAILURES = 5;

  @Test
  void keepsInvariantsAndRecovers() {
    long firstSeed = Long.getLong("lepanto.firstSeed", 0);
    List<String> failures =
        LongStream.range(firstSeed, firstSeed + Long.getLong("lepanto.seedCount", 150))
            .parallel()
            .unordered()
            .mapToObj(RandomFaultTest::findFailure)
            .flatMap(Optional::stream)
            .limit(MAX_REPORTED_FAILURES)
            .toList();
    assertThat(failures).isEmpty();
  }

  @Test
  void repeatsRunExactlyFromSeed() {
    assertThat(runSeed(4)).isEqualTo(runSeed(4));
  }

  private static Optional<String> findFailure(long seed) {
    try {
      runSeed(seed);
      return Optional.empty();
    } catch (AssertionError | RuntimeException failure) {
      Throwable cause = failure.getCause() == null ? failure : failure.getCause();
      List<StackTraceElement> frames = List.of(cause.getStackTrace()).subList(0, 5);
      return Optional.of("%nseed=%d: %s at %s".formatted(seed, cause, frames));
    }
  }

  /** Returns the number of simulated tasks. */
  private static long runSeed(long seed) {
    SimulatedCluster cluster =
        new SimulatedCluster(seed, NODE_COUNTS[Math.floorMod(seed, NODE_COUNTS.length)]);
    FaultInjector injector = new FaultInjector(cluster.getSimulation(), cluster);
    for (int round = 0; round < ROUND_COUNT; round++) {
      injector.runRound();
    }
    return cluster.getSimulation().getTaskCount();
  }
}
