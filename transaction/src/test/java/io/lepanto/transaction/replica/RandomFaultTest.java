package io.lepanto.transaction.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.replication.ReplicationOptions;
import io.lepanto.simulation.PlantedBug;
import io.lepanto.simulation.SeedRunner;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks every {@link Invariant} under random faults, for the seeds of a {@link SeedRunner}. */
class RandomFaultTest {
  @Test
  void keepsInvariantsAndRecovers() {
    assertThat(SeedRunner.findFailures(128, new RandomFaultSimulation())).isEmpty();
  }

  @Test
  void keepsOtherFragmentsServingThroughAdjacentFailures() {
    assertThat(SeedRunner.findFailures(64, new AdjacentFailureSimulation())).isEmpty();
  }

  @Test
  void keepsInvariantsWhileScrubbing() {
    LongConsumer simulation =
        seed -> RandomFaultSimulation.runSeed(seed, TransactionCluster.SHORT_SCRUB_INTERVAL);
    assertThat(SeedRunner.findFailures(128, simulation)).isEmpty();
  }

  @ParameterizedTest(name = "scrubs={0}")
  @ValueSource(booleans = {false, true})
  void keepsInvariantsWithWideValuesInLogFiles(boolean scrubs) {
    Duration scrubInterval =
        scrubs
            ? TransactionCluster.SHORT_SCRUB_INTERVAL
            : ReplicationOptions.DEFAULTS.scrubInterval();
    LongConsumer simulation =
        seed ->
            ScopedValue.where(Ledger.PADDING_BYTES, 3_000)
                .run(() -> RandomFaultSimulation.runSeed(seed, scrubInterval));
    assertThat(SeedRunner.findFailures(64, simulation)).isEmpty();
  }

  @Test
  void keepsInvariantsWhenRoundsAreRelayed() {
    LongConsumer simulation =
        seed ->
            ScopedValue.where(TransactionCluster.MAX_DIRECT_COUNT, 1)
                .run(() -> RandomFaultSimulation.runSeed(seed));

    assertThat(SeedRunner.findFailures(64, simulation)).isEmpty();
  }

  @Test
  void repeatsRunExactlyFromSeed() {
    assertThat(RandomFaultSimulation.runSeed(4)).isEqualTo(RandomFaultSimulation.runSeed(4));
  }

  @Test
  void plantedBugsStillMatchTheSources() throws IOException {
    for (PlantedBug bug : PlantedBugCheck.listBugs()) {
      assertThat(bug.mutateSource()).contains(bug.replacement());
    }
  }
}
