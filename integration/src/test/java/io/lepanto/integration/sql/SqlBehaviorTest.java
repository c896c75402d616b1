package io.lepanto.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.sql.CorpusRunner.Report;
import io.lepanto.integration.sql.CorpusRunner.Verdict;
import io.lepanto.integration.sql.ScriptRunner.Placement;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import io.lepanto.client.PostgresServer;
import org.junit.jupiter.api.Test;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the SQL scripts, and a sample of the public sqllogictest corpus, on a real cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SqlBehaviorTest {
  private static final int NODE_COUNT = 3;
  private static final int NODE_MEMORY_MEGABYTES = 768;

  private LocalCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    ResourceLimits limits =
        new ResourceLimits(NODE_MEMORY_MEGABYTES, 0, 0, ResourceLimits.DEFAULT_MAX_CONNECTIONS);
    cluster =
        LocalCluster.startTemporaryCluster(
            directory, ClusterSettings.createOnFreePorts(NODE_COUNT, limits));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  static List<Arguments> listScriptRuns() throws IOException {
    List<Arguments> runs = new ArrayList<>();
    for (Path script : ScriptRunner.listScripts()) {
      runs.add(Arguments.of(script, Placement.REPLICATED, "automatic"));
      runs.add(Arguments.of(script, Placement.DECLUSTERED, "automatic"));
      runs.add(Arguments.of(script, Placement.DECLUSTERED, "repartition"));
    }
    return runs;
  }

  @ParameterizedTest(name = "{0} {1} join_distribution={2}")
  @MethodSource("listScriptRuns")
  void givesTheResultsOfScript(Path script, Placement placement, String joinDistribution)
      throws Exception {
    try (Connection connection = cluster.openConnection(placement.ordinal());
        Statement statement = connection.createStatement()) {
      statement.execute("SET join_distribution = " + joinDistribution);
      assertThat(new ScriptRunner(connection, placement).findMismatches(script, "lepanto"))
          .isEmpty();
    }
  }

  @Test
  void expectsWhatPostgresqlGives() throws Exception {
    PostgresServer server = PostgresServer.startServer();
    try (Connection connection = server.openConnection()) {
      for (Path script : ScriptRunner.listScripts()) {
        assertThat(new ScriptRunner(connection, Placement.DECLUSTERED).findMismatches(script, "postgresql")).isEmpty();
      }
    } finally {
      server.stopServer();
    }
  }

  /** PostgreSQL passes every query of these samples. */
  @ParameterizedTest
  @CsvSource({
    "select1.test, 4",
    "select2.test, 4",
    "select4.test, 20",
    "select5.test, 20",
    "index/in/10/slt_good_0.test, 40",
    "index/delete/10/slt_good_0.test, 10",
    "random/aggregates/slt_good_0.test, 20",
    "random/groupby/slt_good_0.test, 20"
  })
  void passesCorpusSample(String scriptName, int queryStride) throws Exception {
    try (CorpusRunner runner = new CorpusRunner();
        Connection connection = cluster.openConnection(NODE_COUNT - 1)) {
      Report report = runner.runScript(scriptName, queryStride, connection, null);
      assertThat(report.failures()).isEmpty();
      assertThat(report.getCount(Verdict.PASSED)).isPositive();
    }
  }
}
