package io.lepanto.integration.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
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
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the answers to TPC-H with DuckDB's, under every {@link Strategy}. The system property
 * {@code tpch.scale} sets the scale factor.
 */
@ExtendWith(SharedServers.class)
class TpchTest {

  /** DuckDB divides in floating point, so its last digits differ. */
  private static final MathContext COMPARED_DIGITS = new MathContext(13);

  private static LocalCluster cluster;
  private static Connection duckDb;

  @BeforeAll
  static void loadDatabases(LocalCluster sharedCluster, @TempDir Path directory) throws Exception {
    cluster = sharedCluster;
    duckDb = DriverManager.getConnection("jdbc:duckdb:");
    try (Connection lepanto = cluster.openConnection(0)) {
      TpchData.loadTables(
          lepanto, duckDb, Double.parseDouble(System.getProperty("tpch.scale", "0.02")), directory);
    }
  }

  @AfterAll
  static void closeDuckDb() throws SQLException {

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
    try (Connection lepanto = cluster.openConnection(queryNumber % cluster.getNodeCount())) {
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
