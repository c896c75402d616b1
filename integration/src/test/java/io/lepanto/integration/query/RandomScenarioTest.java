package io.lepanto.integration.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.SharedServers;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the first of {@link ScenarioRunner}'s scenarios on a cluster of three nodes. */
@ExtendWith(SharedServers.class)
class RandomScenarioTest {
  private static final int SCENARIO_COUNT = 25;

  @Test
  void writesLikePostgresOnBothExecutionPaths(LocalCluster cluster, PostgresServer server)
      throws Exception {
    try (Connection lepanto = cluster.openConnection(2);
        Connection postgres = server.openConnection()) {
      ScenarioRunner runner = new ScenarioRunner(lepanto, postgres);
      for (long seed = 0; seed < SCENARIO_COUNT; seed++) {
        assertThat(runner.findMismatches(seed)).isEmpty();
      }
      assertThat(runner.getKeyedFraction()).isGreaterThan(0.1);
      assertThat(runner.getFailedFraction()).isLessThan(0.25);
    }
  }
}
