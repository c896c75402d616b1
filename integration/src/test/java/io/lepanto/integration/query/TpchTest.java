package io.lepanto.integration.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.math.MathContext;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the answers to TPC-H with DuckDB's, under every {@link Strategy}. The system property
 * {@code tpch.scale} sets the scale factor.
 */
class TpchTest {
  private static final int NODE_COUNT = 3;

  /** DuckDB divides in floating point, so its last digits differ. */
  private static final MathContext COMPARED_DIGITS = new MathContext(13);

  private static LocalCluster cluster;
  private static Connection duckDb;

  @BeforeAll
  static void loadDatabases(@TempDir Path directory) throws Exception {
    ResourceLimits limits = new ResourceLimits(512, 0, 0, ResourceLimits.DEFAULT_MAX_CONNECTIONS);
    cluster =
        LocalCluster.startTemporaryCluster(
            directory, ClusterSettings.createOnFreePorts(NODE_COUNT, limits));
    duckDb = DriverManager.getConnection("jdbc:duckdb:");
    try (Connection lepanto = cluster.openConnection(0)) {
      TpchData.loadTables(
          lepanto, duckDb, Double.parseDouble(System.getProperty("tpch.scale", "0.02")), directory);
    }
  }

  @AfterAll
  static void closeDatabases() throws SQLException {
    cluster.close();
    duckDb.close();
  }

  static IntStream listQueryNumbers() {
    return IntStream.rangeClosed(1, TpchData.QUERY_COUNT);
  }

  @ParameterizedTest(name = "Q{0}")
  @MethodSource("listQueryNumbers")
  void answersLikeDuckDb(int queryNumber) throws IOException, SQLException {
    List<String> expected = fetchRows(duckDb, TpchData.prepareQuery(duckDb, queryNumber));
    assertThat(expected).isNotEmpty();
    try (Connection lepanto = cluster.openConnection(queryNumber % NODE_COUNT)) {
      String query = TpchData.prepareQuery(lepanto, queryNumber);
      for (Strategy strategy : Strategy.values()) {
        strategy.applySettings(lepanto);
        assertThat(fetchRows(lepanto, query)).as("strategy=%s", strategy).isEqualTo(expected);
      }
    }
  }

  private static List<String> fetchRows(Connection connection, String query) throws SQLException {
    return QueryRows.fetchRows(connection, query, number -> number.round(COMPARED_DIGITS));
  }
}
