package io.lepanto.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.SharedServers;
import io.lepanto.integration.sql.CorpusRunner.Report;
import io.lepanto.integration.sql.CorpusRunner.Verdict;
import io.lepanto.integration.sql.ScriptRunner.Placement;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the SQL scripts, and a sample of the public sqllogictest corpus, on a real cluster. */
@ExtendWith(SharedServers.class)
class SqlBehaviorTest {
  private final LocalCluster cluster;

  SqlBehaviorTest(LocalCluster cluster) {
    this.cluster = cluster;
  }

  static List<Arguments> listScriptRuns() throws IOException {
    List<Arguments> runs = new ArrayList<>();
    for (Path script : ScriptRunner.listScripts()) {
      runs.add(Arguments.of(script, Placement.REPLICATED, "automatic", "off"));
      runs.add(Arguments.of(script, Placement.REPLICATED, "automatic", "aggressive"));
      runs.add(Arguments.of(script, Placement.DECLUSTERED, "automatic", "off"));
      runs.add(Arguments.of(script, Placement.DECLUSTERED, "automatic", "aggressive"));
      runs.add(Arguments.of(script, Placement.DECLUSTERED, "repartition", "off"));
    }
    return runs;
  }

  @ParameterizedTest(name = "{0} {1} join_distribution={2} table_scan_procedures={3}")
  @MethodSource("listScriptRuns")
  void givesTheResultsOfScript(
      Path script, Placement placement, String joinDistribution, String scanPolicy)
      throws Exception {
    try (Connection connection = cluster.openConnection(placement.ordinal());
        Statement statement = connection.createStatement()) {
      statement.execute("SET join_distribution = " + joinDistribution);
      statement.execute("SET table_scan_procedures = " + scanPolicy);
      assertThat(new ScriptRunner(connection, placement).findMismatches(script, "lepanto"))
          .isEmpty();
    }
  }

  @Test
  void expectsWhatPostgresqlGives(PostgresServer server) throws Exception {
    try (Connection connection = server.openConnection()) {
      for (Path script : ScriptRunner.listScripts()) {
        assertThat(
                new ScriptRunner(connection, Placement.DECLUSTERED)
                    .findMismatches(script, "postgresql"))
            .isEmpty();
      }
    }
  }

  /** PostgreSQL passes every query of these samples. */
  @ParameterizedTest
  @CsvSource({
    "select1.test, 10",
    "select2.test, 10",
    "select4.test, 40",
    "select5.test, 60",
    "index/in/10/slt_good_0.test, 40",
    "random/aggregates/slt_good_0.test, 20",
    "random/groupby/slt_good_0.test, 20"
  })
  void passesCorpusSample(String scriptName, int queryStride) throws Exception {
    try (CorpusRunner runner = new CorpusRunner();
        Connection connection = cluster.openConnection(cluster.getNodeCount() - 1)) {
      Report report = runner.runScript(scriptName, queryStride, connection, null);
      assertThat(report.failures()).isEmpty();
      assertThat(report.getCount(Verdict.PASSED)).isPositive();
    }
  }
}
