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

/** Runs the first of {@link DifferentialRunner}'s queries on a cluster of three nodes. */
@ExtendWith(SharedServers.class)
class RandomQueryTest {
  /** About half of all queries have no rows, and so test less. */
  private static final int NON_EMPTY_QUERY_COUNT = 160;

  private static final int MIN_QUERY_COUNT = 300;
  private static final int MAX_QUERY_COUNT = 360;

  @Test
  void answersLikePostgres(LocalCluster cluster, PostgresServer server) throws Exception {
    try (Connection lepanto = cluster.openConnection(1);
        Connection postgres = server.openConnection()) {
      DifferentialRunner runner = new DifferentialRunner(lepanto, postgres, 0);
      List<String> mismatches = new ArrayList<>();
      for (long seed = 0;
          seed < MIN_QUERY_COUNT
              || (seed < MAX_QUERY_COUNT
                  && runner.countOutcomes(Outcome.EQUAL_ROWS) < NON_EMPTY_QUERY_COUNT);
          seed++) {
        mismatches.addAll(runner.findMismatches(seed));
      }
      assertThat(mismatches).isEmpty();
      assertThat(runner.countOutcomes(Outcome.EQUAL_ROWS))
          .isGreaterThanOrEqualTo(NON_EMPTY_QUERY_COUNT);
    }
  }
}
