package io.lepanto.integration.tools;

import static io.lepanto.integration.tools.ClientTools.runPsql;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.SharedServers;
import io.lepanto.integration.client.Endpoint;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares what the describe commands of psql 18 print for Lepanto and for PostgreSQL. */
@ExtendWith(SharedServers.class)
final class PsqlDescribeTest {
  private static Endpoint lepanto;
  private static Endpoint postgresql;

  @BeforeAll
  static void createSchema(LocalCluster cluster, PostgresServer server) throws Exception {
    lepanto = Endpoint.createForNode(cluster, 0);
    postgresql = Endpoint.createForPostgresql(server);
    for (Endpoint endpoint : List.of(lepanto, postgresql)) {
      runPsql(endpoint, "-fsrc/test/resources/tools/described.sql");
    }
  }

  @AfterAll
  static void dropSchema() throws Exception {
    for (Endpoint endpoint : List.of(lepanto, postgresql)) {
      endpoint.executeSql(
          "DROP TABLE described_game CASCADE; DROP SEQUENCE described_number; DROP ROLE described_clerk");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "d described*",
        "d+ described_game",
        "d+ described??raw*",
        "dt described*",
        "di described*",
        "ds described*",
        "dv+ described*",
        "dp described*",
        "du+ described*",
        "dd described*",
        "dn",
        "df",
        "df+",
        "df gen_random_uuid",
        "dT",
        "dc",
        "do",
        "dO",
        "dRs",
        "dX",
        "deu"
      })
  void printsWhatItPrintsForPostgresql(String command) throws Exception {
    assertThat(runPsql(lepanto, "-c\\" + command))
        .isEqualTo(runPsql(postgresql, "-c\\" + command).replace("postgres", "lepanto"));
  }

  @Test
  void printsSizesDatabasesAndViewDefinitions() throws Exception {
    assertThat(runPsql(lepanto, "-c\\d+"))
        .containsPattern("described_game.table.lepanto.permanent.heap.\\d+ bytes.A game");
    assertThat(runPsql(lepanto, "-c\\l+"))
        .containsPattern("lepanto.lepanto.UTF8.libc.C.C.*\\d+ \\w+.pg_default");
    assertThat(runPsql(lepanto, "-c\\d+ described_codes"))
        .contains(" SELECT code FROM described_game;");
  }
}
