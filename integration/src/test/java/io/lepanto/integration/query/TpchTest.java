package io.lepanto.integration.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.DuckDbDatabase;
import io.lepanto.workload.sql.ServerDatabase;
import io.lepanto.workload.tpch.QuerySuite;
import io.lepanto.workload.tpch.TpchData;
import io.lepanto.workload.tpch.TpchQueries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the answers to TPC-H with DuckDB's, under every {@link Strategy}, and those to the ad
 * hoc queries under the default settings. The system property {@code tpch.scale} sets the scale
 * factor.
 */
@ExtendWith(SharedServers.class)
class TpchTest {

  private static final double SCALE_FACTOR =
      Double.parseDouble(System.getProperty("tpch.scale", "0.02"));

  private static LocalCluster cluster;
  private static Database duckDb;

  @BeforeAll
  static void loadDatabases(LocalCluster sharedCluster) throws Exception {
    cluster = sharedCluster;
    duckDb = new DuckDbDatabase(DuckDbDatabase.IN_MEMORY_URL);
    TpchData data = new TpchData(SCALE_FACTOR);
    data.loadTables(duckDb, QuerySuite.ANALYST);
    data.loadTables(
        new ServerDatabase(Dialect.LEPANTO, cluster.getEndpoints(), Duration.ofMinutes(10)),
        QuerySuite.ANALYST);
  }

  @AfterAll
  static void closeDuckDb() throws SQLException {
    duckDb.close();
  }

  static IntStream listQueryNumbers() {
    return IntStream.rangeClosed(1, TpchQueries.QUERY_COUNT);
  }

  @ParameterizedTest(name = "Q{0}")
  @MethodSource("listQueryNumbers")
  void answersLikeDuckDb(int queryNumber) throws Exception {
    String query = TpchQueries.getQuery(queryNumber, SCALE_FACTOR);
    List<String> expected = fetchExpectedRows(query);
    try (Connection lepanto = cluster.openConnection(queryNumber % cluster.getNodeCount())) {
      for (Strategy strategy : Strategy.values()) {
        strategy.applySettings(lepanto);
        assertThat(TpchQueries.fetchRows(lepanto, query))
            .as("strategy=%s", strategy)
            .isEqualTo(expected);
      }
    }
  }

  static Stream<Named<String>> listAnalystQueries() {
    return QuerySuite.ANALYST.selectQueries(List.of(), SCALE_FACTOR).entrySet().stream()
        .map(query -> Named.of(query.getKey(), query.getValue()));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listAnalystQueries")
  void answersAnalystQueryLikeDuckDb(String query) throws Exception {
    try (Connection lepanto = cluster.openConnection(0)) {
      assertThat(TpchQueries.fetchRows(lepanto, query))
          .containsExactlyInAnyOrderElementsOf(fetchExpectedRows(query));
    }
  }

  private static List<String> fetchExpectedRows(String query) throws Exception {
    try (Database.Session session = duckDb.openSession(0)) {
      List<String> rows = session.runTask(connection -> TpchQueries.fetchRows(connection, query));
      assertThat(rows).isNotEmpty();
      return rows;
    }
  }
}
