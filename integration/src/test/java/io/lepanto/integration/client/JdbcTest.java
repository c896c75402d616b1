package io.lepanto.integration.client;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static io.lepanto.integration.Jdbc.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Jdbc;
import io.lepanto.integration.SharedServers;
import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedServers.class)
final class JdbcTest {
  private final LocalCluster cluster;

  JdbcTest(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** PostgreSQL 15, which checks the SQL scripts, lacks this rule of version 18. */
  @ParameterizedTest
  @CsvSource({
    "ist-5:30, IST, 06:30",
    "UTC+3, utc, 15:00",
    "<CET>-2, CET, 10:00",
    "UTC+3, GMT, 12:00"
  })
  void resolvesAbbreviationOfPosixSessionZone(
      String zone, String abbreviation, String expectedUtcTime) throws Exception {
    String sql =
        """
        SELECT DISTINCT to_char(instant AT TIME ZONE 'Etc/UTC', 'HH24:MI')
        FROM (VALUES (timestamptz '2024-01-01 12:00 %1$s'), (?::timestamptz),
          (timestamp '2024-01-01 12:00' AT TIME ZONE '%1$s'),
          (make_timestamptz(2024, 1, 1, 12, 0, 0, '%1$s')),
          (to_timestamp('2024-01-01 12 %1$s', 'YYYY-MM-DD HH24 TZ'))) input (instant)
        """
            .formatted(abbreviation);
    try (Connection connection = openConnection("stringtype=unspecified");
        PreparedStatement query = connection.prepareStatement(sql)) {
      executeSql(connection, "SET TIME ZONE '" + zone + "'");
      query.setString(1, "2024-01-01 12:00 " + abbreviation);
      assertThat(readRows(query.executeQuery(), "to_char")).containsExactly(expectedUtcTime);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"prepareThreshold=0", "prepareThreshold=-1", "preferQueryMode=simple"})
  void roundTripsValues(String option) throws Exception {
    List<Object> values =
        List.of(
            true,
            (short) -7,
            Long.MIN_VALUE,
            new BigDecimal("-12345.670"),
            0.1,
            "naïve 'text'",
            UUID.fromString("123e4567-e89b-12d3-a456-426614174000"),
            LocalDate.of(1999, 12, 31),
            LocalDateTime.of(2024, 2, 29, 1, 2, 3, 456_000));
    try (Connection connection = openConnection(option)) {
      executeSql(
          connection,
          """
          DROP TABLE IF EXISTS typed;
          CREATE TABLE typed (a boolean, b smallint, c bigint PRIMARY KEY, d numeric(10, 3),
                              e float8, f text, g uuid, h date, i timestamp)
          """);
      try (PreparedStatement insert =
          connection.prepareStatement("INSERT INTO typed VALUES (?,?,?,?,?,?,?,?,?) RETURNING *")) {
        for (int index = 0; index < values.size(); index++) {
          insert.setObject(index + 1, values.get(index));
        }
        ResultSet row = insert.executeQuery();
        assertThat(row.next()).isTrue();
        for (int index = 0; index < values.size(); index++) {
          assertThat(row.getObject(index + 1, values.get(index).getClass()))
              .isEqualTo(values.get(index));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"reWriteBatchedInserts=false", "reWriteBatchedInserts=true"})
  void appliesBatchAtomically(String option) throws Exception {
    try (Connection connection = openConnection(option)) {
      executeSql(
          connection, "DROP TABLE IF EXISTS batched; CREATE TABLE batched (id int PRIMARY KEY)");
      connection.setAutoCommit(false);
      assertThat(insertBatch(connection, 0, 3000)).hasSize(3000);
      connection.commit();
      assertThatThrownBy(() -> insertBatch(connection, -500, 1))
          .isInstanceOfSatisfying(
              BatchUpdateException.class,
              error -> assertThat(error.getSQLState()).isEqualTo("23505"));
      connection.rollback();
      assertThat(queryValue(connection, "SELECT count(*) FROM batched")).isEqualTo("3000");
    }
  }

  @Test
  void fetchesEndlessResultInPages() throws Exception {
    try (Connection connection = openConnection("defaultRowFetchSize=1000");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      ResultSet rows = statement.executeQuery("SELECT * FROM generate_series(1, 1000000000000)");
      for (long expected = 1; expected <= 100_000; expected++) {
        assertThat(rows.next() && rows.getLong(1) == expected).isTrue();
      }
      assertThat(queryValue(connection, "SELECT 1")).isEqualTo("1");
      connection.commit();
    }
  }

  @Test
  void explainsWithoutRunningUnlessAnalyzing() throws Exception {
    try (Connection connection = cluster.openConnection(0);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE explained (id int PRIMARY KEY, code int, UNIQUE (id, code))");
      String insert = "INSERT INTO explained SELECT id, id FROM generate_series(1, 5) id";
      assertThat(readRows(statement.executeQuery("EXPLAIN " + insert), "QUERY PLAN"))
          .anyMatch(line -> line.contains("explained"));
      assertThat(readRows(statement.executeQuery("EXPLAIN ANALYZE " + insert), "QUERY PLAN"))
          .anyMatch(line -> line.startsWith("Execution Time"));
      assertThat(queryValue(connection, "SELECT count(*) FROM explained")).isEqualTo("5");
    }
  }

  @Test
  void sendsAndReceivesLargeValue() throws Exception {
    byte[] content = new byte[5 << 20];
    new Random(1).nextBytes(content);
    try (Connection connection = cluster.openConnection(0);
        PreparedStatement select = connection.prepareStatement("SELECT ?::bytea")) {
      for (int round = 0; round < 10; round++) {
        select.setBytes(1, content);
        ResultSet row = select.executeQuery();
        assertThat(row.next() && Arrays.equals(row.getBytes(1), content)).isTrue();
      }
    }
  }

  @Test
  void preparesAgainAfterResultTypeChanges() throws Exception {
    try (Connection connection = openConnection("prepareThreshold=1");
        PreparedStatement select = connection.prepareStatement("SELECT * FROM widened")) {
      executeSql(connection, "CREATE TABLE widened (id integer)");
      assertThat(select.executeQuery().getMetaData().getColumnCount()).isEqualTo(1);
      executeSql(connection, "ALTER TABLE widened ADD COLUMN label text");
      assertThat(select.executeQuery().getMetaData().getColumnCount()).isEqualTo(2);
    }
  }

  @Test
  void connectsToAnyListedNode() throws Exception {
    try (Connection connection = openConnection("loadBalanceHosts=true&targetServerType=primary")) {
      assertThat(connection.isValid(0)).isTrue();
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
    }
  }

  @Test
  void readsMetadata() throws Exception {
    try (Connection connection = cluster.openConnection(0)) {
      executeSql(
          connection,
          """
          CREATE TABLE listed (
            label varchar(20) DEFAULT 'x', line smallint, id bigint, price numeric(8, 2) NOT NULL,
            PRIMARY KEY (id, line));
          CREATE VIEW listed_ids AS SELECT id FROM listed
          """);
      DatabaseMetaData metadata = connection.getMetaData();
      String[] types = {"TABLE", "VIEW"};
      assertThat(
              readRows(
                  metadata.getTables(null, null, "listed%", types), "TABLE_NAME", "TABLE_TYPE"))
          .containsExactly("listed TABLE", "listed_ids VIEW");
      assertThat(
              readRows(
                  metadata.getColumns(null, "public", "listed", "%"),
                  "COLUMN_NAME",
                  "TYPE_NAME",
                  "COLUMN_SIZE",
                  "IS_NULLABLE",
                  "COLUMN_DEF"))
          .containsExactly(
              "label varchar 20 YES 'x'",
              "line int2 5 NO null",
              "id int8 19 NO null",
              "price numeric 8 NO null");
      assertThat(readRows(metadata.getPrimaryKeys(null, null, "listed"), "COLUMN_NAME", "KEY_SEQ"))
          .containsExactly("id 1", "line 2");
      assertThat(
              readRows(
                  metadata.getIndexInfo(null, null, "listed", false, true),
                  "INDEX_NAME",
                  "COLUMN_NAME"))
          .containsExactly("listed_pkey id", "listed_pkey line");
      assertThat(readRows(metadata.getImportedKeys(null, null, "listed"))).isEmpty();
      assertThat(readRows(metadata.getSchemas(), "TABLE_SCHEM")).contains("public");
      assertThat(readRows(metadata.getTypeInfo(), "TYPE_NAME")).contains("uuid", "interval");
      assertThat(metadata.getMaxColumnNameLength()).isEqualTo(63);
    }
  }

  @Test
  void namesSourceOfResultColumns() throws Exception {
    try (Connection connection = openConnection("")) {
      executeSql(connection, "CREATE TABLE sourced (id integer PRIMARY KEY, label text)");
      try (PreparedStatement query =
          connection.prepareStatement(
              "SELECT label AS l, id, id AS i, id + 1 FROM (SELECT * FROM sourced) s")) {
        ResultSetMetaData columns = query.getMetaData();
        List<String> sources = new ArrayList<>();
        for (int column = 1; column <= columns.getColumnCount(); column++) {
          sources.add(columns.getTableName(column) + " " + columns.isNullable(column));
        }
        assertThat(sources).containsExactly("sourced 1", "sourced 0", "sourced 0", " 2");
      }
    }
  }

  @Test
  void seesEveryRelationOfCatalogWithSeveralPages() throws Exception {
    String views = "SELECT count(*) FROM pg_class WHERE relname LIKE 'paged%'";
    try (Connection connection = openConnection("")) {
      executeSql(connection, "CREATE TABLE paged (id integer)");
      for (int index = 0; index < 140; index++) {
        executeSql(connection, "CREATE VIEW paged%d AS TABLE paged".formatted(index));
      }
      assertThat(Jdbc.queryValue(connection, views)).isEqualTo("141");
      executeSql(connection, "DROP TABLE paged CASCADE");
      assertThat(Jdbc.queryValue(connection, views)).isEqualTo("0");
    }
  }

  private Connection openConnection(String options) throws Exception {
    return DriverManager.getConnection(
        cluster.getJdbcUrl() + "&" + options, LocalCluster.USER_NAME, cluster.readPassword());
  }

  private static int[] insertBatch(Connection connection, int firstId, int endId)
      throws SQLException {
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO batched VALUES (?)")) {
      for (int id = firstId; id < endId; id++) {
        insert.setInt(1, id);
        insert.addBatch();
      }
      return insert.executeBatch();
    }
  }
}
