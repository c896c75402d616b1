package io.lepanto.integration.client;

import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** ALTER TABLE beside the queries and writes of other sessions. */
@ExtendWith(SharedServers.class)
final class SchemaChangeTest {
  private static final String TABLE_ID_QUERY = "SELECT oid FROM pg_class WHERE relname = 'sales'";

  private LocalCluster cluster;
  private Connection owner;
  private Connection other;

  @BeforeEach
  void createTable(LocalCluster sharedCluster) throws Exception {
    cluster = sharedCluster;
    owner = cluster.openConnection(0);
    other = cluster.openConnection(1);
    executeSql(
        owner,
        """
        DROP TABLE IF EXISTS sales, archive CASCADE;
        CREATE TABLE sales (id int PRIMARY KEY, price int);
        INSERT INTO sales VALUES (1, 10), (2, 20)""");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    owner.close();
    other.close();
  }

  @Test
  void addsDefaultsAndConstraintsWithoutCopyingTheTable() throws SQLException {
    String tableId = queryValue(owner, TABLE_ID_QUERY);
    executeSql(
        owner,
        """
        ALTER TABLE sales ADD fee numeric(6, 2) NOT NULL DEFAULT 1 CHECK (fee < price),
          ADD channel varchar(8) DEFAULT 'web', ADD sold_at timestamp DEFAULT now(),
          ALTER price SET NOT NULL, ADD UNIQUE (price)""");
    assertThat(queryValue(owner, TABLE_ID_QUERY)).isEqualTo(tableId);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE sales ADD fee numeric DEFAULT 1.5, ADD CHECK (price > 0)",
        "ALTER TABLE sales DROP price",
        "ALTER TABLE sales RENAME price TO amount",
        "ALTER TABLE sales RENAME TO archive; CREATE TABLE sales (name text)",
        "TRUNCATE sales",
        "DROP TABLE sales"
      })
  void keepsTheSchemaOfASnapshot(String change) throws Exception {
    executeSql(other, "BEGIN; SELECT count(*) FROM sales");
    String snapshotId = queryValue(other, "SELECT pg_export_snapshot()");
    executeSql(owner, change);
    executeSql(owner, "BEGIN; SET TRANSACTION SNAPSHOT '%s'".formatted(snapshotId));
    for (Connection report : new Connection[] {other, owner}) {
      StringWriter rows = new StringWriter();
      report.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY sales TO STDOUT", rows);
      assertThat(rows.toString().lines()).containsExactlyInAnyOrder("1\t10", "2\t20");
      assertThat(queryValue(report, "SELECT sum(price) FROM sales")).isEqualTo("30");
      assertThat(queryValue(report, "SELECT price FROM sales WHERE id = 2")).isEqualTo("20");
      executeSql(report, "COMMIT");
    }
  }

  @Test
  void asksForARetryIfAnOldSnapshotNeedsTheNewSchema() throws SQLException {
    for (String sql : new String[] {"SELECT fee FROM sales", "UPDATE sales SET price = 0"}) {
      executeSql(other, "BEGIN; SELECT count(*) FROM sales");
      executeSql(owner, "ALTER TABLE sales DROP IF EXISTS fee, ADD fee int");
      assertFails("40001", () -> executeSql(other, sql));
      executeSql(other, "ROLLBACK");
    }
  }

  @Test
  void appliesRevocationsToAnOldSnapshotOfARenamedTable() throws SQLException {
    executeSql(owner, "CREATE USER reporter PASSWORD 'x'; GRANT SELECT ON sales TO reporter");
    String url = "jdbc:postgresql://127.0.0.1:%d/lepanto".formatted(cluster.getClientPort(1));
    try (Connection reporter = DriverManager.getConnection(url, "reporter", "x")) {
      executeSql(reporter, "BEGIN; SELECT count(*) FROM sales");
      executeSql(owner, "ALTER TABLE sales RENAME TO archive");
      assertThat(queryValue(reporter, "SELECT count(*) FROM sales")).isEqualTo("2");
      executeSql(owner, "REVOKE SELECT ON archive FROM reporter");
      assertFails("42P01", () -> executeSql(reporter, "SELECT count(*) FROM sales"));
    }
    executeSql(owner, "DROP USER reporter");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER price SET NOT NULL", "ADD CONSTRAINT c CHECK (price IS NOT NULL)"})
  void neverAcceptsBothAConstraintAndAConcurrentViolation(String action) throws Exception {
    for (int round = 0; round < 30; round++) {
      CompletableFuture<Boolean> isAltered =
          CompletableFuture.supplyAsync(() -> tryStatement(owner, "ALTER TABLE sales " + action));
      for (int index = 0; index < round; index++) { // Moves the violation through the steps.
        executeSql(other, "UPDATE sales SET price = price + 1 WHERE id = 1");
      }
      boolean isInserted = tryStatement(other, "INSERT INTO sales VALUES (3, NULL)");
      assertThat(isAltered.get()).isNotEqualTo(isInserted);
      assertThat(tryStatement(other, "INSERT INTO sales VALUES (4, NULL)")).isEqualTo(isInserted);
      executeSql(
          owner,
          "DELETE FROM sales WHERE id > 2; ALTER TABLE sales ALTER price DROP NOT NULL, DROP CONSTRAINT IF EXISTS c");
    }
  }

  @Test
  void dropsThePendingConstraintOfATransactionThatRollsBack() throws Exception {
    // pgjdbc sends both statements before one Sync, so the first seems to be alone.
    assertFails(
        "22012", () -> executeSql(owner, "ALTER TABLE sales ADD CHECK (price > 0); SELECT 1 / 0"));
    assertThat(tryStatement(other, "INSERT INTO sales VALUES (3, -1)")).isTrue();
  }

  private static boolean tryStatement(Connection connection, String sql) {
    try {
      executeSql(connection, sql);
      return true;
    } catch (SQLException error) {
      assertThat(error.getSQLState()).as(error.getMessage()).isIn("23502", "23514");
      return false;
    }
  }
}
