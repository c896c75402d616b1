package io.lepanto.integration.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.SharedServers;
import io.lepanto.integration.query.DifferentialRunner.Outcome;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs a fixed sample of {@link DifferentialRunner}'s queries on a cluster of three nodes. */
@ExtendWith(SharedServers.class)
class RandomQueryTest {
  private static final int QUERY_COUNT = 300;

  @Test
  void answersLikePostgres(LocalCluster cluster, PostgresServer server) throws Exception {
    try (Connection lepanto = cluster.openConnection(1);
        Connection postgres = server.openConnection()) {
      DifferentialRunner runner = new DifferentialRunner(lepanto, postgres, 0);
      List<String> mismatches = new ArrayList<>();
      for (long seed = 0; seed < QUERY_COUNT; seed++) {
        mismatches.addAll(runner.findMismatches(seed));
      }
      assertThat(mismatches).isEmpty();
      assertThat(runner.countOutcomes(Outcome.EQUAL_ROWS)).isGreaterThan(QUERY_COUNT / 2);
    }
  }
}
