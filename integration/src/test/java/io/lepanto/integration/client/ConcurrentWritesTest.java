package io.lepanto.integration.client;

import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.sql.Connection;
import java.sql.DriverManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that copy from a table while another session inserts into it. */
@ExtendWith(SharedServers.class)
final class ConcurrentWritesTest {
  private static final String SELECT_WINNERS =
      "SELECT id FROM live_headers JOIN live_lines USING (id) WHERE draw_id = 40";

  private final Connection settler;
  private final Connection seller;

  ConcurrentWritesTest(LocalCluster cluster) throws Exception {
    settler = openConnection(cluster);
    seller = openConnection(cluster);
  }

  @BeforeEach
  void createTables() throws Exception {
    executeSql(
        seller,
        """
        DROP TABLE IF EXISTS live_headers, live_lines, live_winners;
        CREATE TABLE live_headers (id integer PRIMARY KEY, draw_id integer);
        CREATE TABLE live_lines (id integer PRIMARY KEY);
        CREATE TABLE live_winners (id integer PRIMARY KEY);
        INSERT INTO live_headers SELECT n, 40 FROM generate_series(1, 9000) n;
        INSERT INTO live_lines SELECT id FROM live_headers
        """);
  }

  @AfterEach
  void closeConnections() throws Exception {
    settler.close();
    seller.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO live_winners ",
        "DROP TABLE live_winners; CREATE TABLE live_winners AS "
      })
  void commitsDespiteLaterSale(String command) throws Exception {
    executeSql(settler, "BEGIN; " + command + SELECT_WINNERS);
    executeSql(seller, "INSERT INTO live_lines VALUES (0)");

    executeSql(settler, "COMMIT");

    assertThat(queryValue(seller, "SELECT count(*) FROM live_winners")).isEqualTo("9000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "id = 7"})
  void failsIfQuerySawSaleWithoutWinners(String condition) throws Exception {
    executeSql(settler, "BEGIN; INSERT INTO live_winners " + SELECT_WINNERS);
    executeSql(seller, "INSERT INTO live_lines VALUES (0)");
    assertThat(queryValue(seller, "SELECT count(*) FROM live_winners WHERE " + condition))
        .isEqualTo("0");

    assertFails("40001", () -> executeSql(settler, "COMMIT"));
  }

  private static Connection openConnection(LocalCluster cluster) throws Exception {
    return DriverManager.getConnection(
        cluster.getJdbcUrl(), LocalCluster.USER_NAME, cluster.readPassword());
  }
}
