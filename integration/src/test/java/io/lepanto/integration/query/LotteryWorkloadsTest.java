package io.lepanto.integration.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import io.lepanto.integration.SharedServers;
import io.lepanto.workload.sql.QueryRows;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs scripts that are unlike draw night, written for PostgreSQL, on both systems and compares
 * every result. The system property {@code workloads.rows} sets the size of their largest tables.
 */
@ExtendWith(SharedServers.class)
class LotteryWorkloadsTest {
  private static final String ROW_COUNT = System.getProperty("workloads.rows", "20000");

  @ParameterizedTest
  @ValueSource(strings = {"audit", "keno", "pick3", "powerball", "scratchcards", "subscriptions"})
  void answersLikePostgres(String name, LocalCluster cluster, PostgresServer server)
      throws Exception {
    String script;
    try (InputStream input = getClass().getResourceAsStream("/workloads/" + name + ".sql")) {
      script = new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
    try (Connection lepanto = cluster.openConnection(0);
        Connection postgres = server.openConnection()) {
      for (String sql : script.replace(":rows", ROW_COUNT).split(";\n")) {
        assertThat(runStatement(lepanto, sql)).as(sql).isEqualTo(runStatement(postgres, sql));
      }
    }
  }

  /** Returns the rows of a query, and otherwise the number of rows that the statement wrote. */
  private static List<String> runStatement(Connection connection, String sql) throws SQLException {
    if (sql.startsWith("SELECT") || sql.startsWith("WITH") || sql.contains("RETURNING")) {
      return QueryRows.fetchRows(connection, sql, number -> number);
    }
    try (Statement statement = connection.createStatement()) {
      return List.of(Long.toString(statement.executeLargeUpdate(sql)));
    }
  }
}
