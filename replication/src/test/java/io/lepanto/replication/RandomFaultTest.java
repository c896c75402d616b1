package io.lepanto.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.simulation.PlantedBug;
import io.lepanto.simulation.SeedRunner;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RandomFaultTest {
  @Test
  void keepsInvariantsAndRecovers() {
    assertThat(SeedRunner.findFailures(128, new RandomFaultSimulation())).isEmpty();
  }

  @Test
  void repairsOrRefusesWhenSeveralDisksLoseData() {
    assertThat(SeedRunner.findFailures(128, new MultipleDiskFaultSimulation())).isEmpty();
  }

  @Test
  void repeatsRunExactlyFromSeed() {
    assertThat(RandomFaultSimulation.runSeed(4)).isEqualTo(RandomFaultSimulation.runSeed(4));
  }

  @Test
  void plantedBugsStillMatchTheSources() throws IOException {
    for (PlantedBug bug :
        Stream.concat(PlantedBugCheck.listBugs(), PlantedBugCheck.listDiskFaultBugs()).toList()) {
      assertThat(bug.mutateSource()).contains(bug.replacement());
    }
  }
}
