package io.lepanto.integration.security;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import io.lepanto.integration.client.ClientProcess;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** Roles and privileges, through real clients. Changes go to node 0, and sessions to node 1. */
@Timeout(300)
final class AccessControlTest {
  private static final String PASSWORD = "correct horse";
  private static final String DENIED = "42501";
  private static final String SUCCESS = "00000";
  private static final String SCHEMA =
      """
      CREATE TABLE secrets (id int PRIMARY KEY, note text);
      CREATE TABLE orders (id int PRIMARY KEY, amount int CHECK (amount > 0), code int, UNIQUE (id, code));
      CREATE TABLE wallets (id int PRIMARY KEY, balance int CHECK (balance >= 0), holder text);
      INSERT INTO secrets VALUES (1, 'classified');
      INSERT INTO wallets VALUES (1, 1000000, 'classified');
      CREATE VIEW secret_ids AS SELECT id FROM secrets;
      CREATE VIEW secret_notes AS SELECT id, note FROM secrets;
      CREATE VIEW hidden_view AS SELECT id FROM secrets;
      CREATE ROLE sellers;
      GRANT INSERT ON orders TO sellers;
      GRANT SELECT (id, balance), UPDATE (balance) ON wallets TO sellers;
      GRANT SELECT ON secret_ids TO sellers;
      GRANT SELECT (id) ON secret_notes TO sellers;
      CREATE USER seller PASSWORD '%1$s' IN ROLE sellers;
      CREATE USER reader PASSWORD '%1$s' IN ROLE pg_read_all_data
      """;

  private static LocalCluster cluster;
  private static Connection administrator;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = Clusters.startStableCluster(directory, 3, 384);
    administrator = cluster.openConnection(0);
    executeSql(administrator, SCHEMA.formatted(PASSWORD));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    administrator.close();
    try {
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        assertThat(Files.readString(cluster.getLogFile(nodeId)))
            .doesNotContain(PASSWORD, cluster.readPassword(), "SCRAM-SHA-256$");
      }
    } finally {
      cluster.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO orders VALUES (1, 1)",
        "INSERT INTO orders VALUES (2, 1) ON CONFLICT DO NOTHING",
        "INSERT INTO orders VALUES (3, 1) RETURNING 1",
        "INSERT INTO orders SELECT id + 10, balance FROM wallets",
        "UPDATE wallets SET balance = balance - 1 WHERE id = 1 RETURNING balance",
        "SELECT count(*) FROM wallets",
        "SELECT w.b FROM wallets w (a, b) JOIN secret_ids s ON s.id = w.a",
        "SELECT id FROM wallets WHERE id = 1 FOR UPDATE",
        "SELECT id FROM secret_notes",
        "EXPLAIN SELECT * FROM secret_ids",
        "SELECT * FROM pg_roles",
        "ALTER USER CURRENT_USER PASSWORD 'correct horse'"
      })
  void permitsSeller(String sql) throws Exception {
    assertThat(runAs("seller", sql)).isEqualTo(SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM secrets WHERE id = 1",
        "SELECT count(*) FROM secrets",
        "TABLE secrets LIMIT 0",
        "SELECT 1 WHERE EXISTS (SELECT FROM secrets)",
        "WITH s AS (SELECT id FROM secrets) SELECT * FROM s",
        "SELECT id FROM wallets UNION SELECT id FROM secrets",
        "SELECT * FROM hidden_view",
        "SELECT note FROM secret_notes",
        "SELECT * FROM secret_ids FOR UPDATE",
        "SELECT * FROM wallets",
        "SELECT c FROM wallets w (a, b, c)",
        "SELECT j.holder FROM (wallets JOIN secret_ids USING (id)) j",
        "SELECT id FROM wallets NATURAL JOIN (SELECT 'classified' AS holder) guess",
        "SELECT id FROM wallets WHERE holder = 'classified'",
        "SELECT id FROM wallets ORDER BY holder",
        "SELECT (SELECT w.holder) FROM wallets w",
        "SELECT max(holder) OVER () FROM wallets GROUP BY id",
        "SELECT * FROM orders",
        "INSERT INTO orders SELECT id, 1 FROM secrets",
        "INSERT INTO orders VALUES ((SELECT id FROM secrets WHERE id = 1), 1)",
        "INSERT INTO orders VALUES (4, 1) RETURNING id",
        "INSERT INTO orders VALUES (4, 1) ON CONFLICT (id) DO NOTHING",
        "INSERT INTO orders VALUES (4, 1) ON CONFLICT (id) DO UPDATE SET amount = 2",
        "INSERT INTO wallets VALUES (2, 1)",
        "UPDATE orders SET amount = 1",
        "UPDATE wallets SET holder = 'x' WHERE id = 1",
        "UPDATE wallets SET balance = length(holder) WHERE id = 1",
        "UPDATE wallets SET balance = 1 WHERE id = 1 RETURNING *",
        "UPDATE wallets SET balance = 1 FROM secrets",
        "DELETE FROM orders",
        "EXPLAIN SELECT * FROM secrets",
        "EXPLAIN ANALYZE DELETE FROM orders",
        "COPY secrets TO STDOUT",
        "COPY wallets TO STDOUT",
        "COPY (SELECT note FROM secrets) TO STDOUT",
        "COPY secrets FROM STDIN"
      })
  void deniesSeller(String sql) throws Exception {
    // A plan that another role has cached must not help.
    if (sql.startsWith("SELECT") || sql.startsWith("EXPLAIN SELECT")) {
      runAs("reader", sql);
    }
    assertThat(runAs("seller", sql)).isEqualTo(DENIED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO secrets VALUES (2, '')",
        "UPDATE secrets SET note = '' WHERE id = 1",
        "DELETE FROM secrets WHERE id = 1",
        "SELECT * FROM secrets WHERE id = 1 FOR UPDATE",
        "COPY (DELETE FROM secrets RETURNING id) TO STDOUT",
        "TRUNCATE secrets",
        "CREATE TABLE own (id int)",
        "CREATE TABLE own AS TABLE secrets",
        "CREATE VIEW own AS SELECT 1",
        "CREATE OR REPLACE VIEW secret_ids AS SELECT 1 AS id",
        "ALTER TABLE secrets ADD COLUMN more int",
        "ALTER TABLE secrets OWNER TO reader",
        "DROP TABLE secrets CASCADE",
        "DROP VIEW hidden_view",
        "GRANT ALL ON secrets TO reader",
        "REVOKE INSERT ON orders FROM sellers",
        "GRANT CREATE ON SCHEMA public TO reader",
        "GRANT sellers TO reader",
        "CREATE ROLE other",
        "ALTER ROLE reader SUPERUSER",
        "ALTER ROLE seller PASSWORD 'x'",
        "DROP ROLE seller",
        "CALL lepanto_fence('token')",
        "CALL lepanto_list_definitions()"
      })
  void deniesReaderEveryChange(String sql) throws Exception {
    assertThat(runAs("reader", "SELECT note FROM secrets")).isEqualTo(SUCCESS);
    assertThat(runAs("reader", sql)).isEqualTo(DENIED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1 | GRANT SELECT ON %1$s TO %1$s | REVOKE SELECT ON %1$s FROM %1$s",
        "2 | GRANT SELECT (id) ON %1$s TO %1$s | REVOKE ALL ON %1$s FROM %1$s",
        "3 | GRANT SELECT ON %1$s TO PUBLIC | REVOKE ALL PRIVILEGES ON TABLE %1$s FROM PUBLIC",
        "4 | GRANT pg_read_all_data TO %1$s | REVOKE pg_read_all_data FROM %1$s",
        "5 | ALTER ROLE %1$s SUPERUSER | ALTER ROLE %1$s NOSUPERUSER",
        "6 | ALTER TABLE %1$s OWNER TO %1$s | ALTER TABLE %1$s OWNER TO lepanto",
        "7 | GRANT reader TO %1$s | DROP ROLE %1$s; CREATE ROLE %1$s SUPERUSER",
        "8 | GRANT SELECT ON %1$s TO %1$s | DROP TABLE %1$s; CREATE TABLE %1$s (id int PRIMARY KEY)"
      })
  void appliesGrantAndRevocationToPreparedStatements(
      int caseNumber, String grant, String revocation) throws Exception {
    String name = "case_" + caseNumber;
    executeSql(
        administrator,
        "CREATE TABLE %1$s (id int PRIMARY KEY); CREATE USER %1$s PASSWORD '%2$s'"
            .formatted(name, PASSWORD));
    try (Connection session = logIn(name, PASSWORD);
        PreparedStatement keyed =
            session.prepareStatement("SELECT id FROM " + name + " WHERE id = 1");
        PreparedStatement scan = session.prepareStatement("SELECT count(*) FROM " + name)) {
      assertThat(List.of(getSqlState(keyed::execute), getSqlState(scan::execute)))
          .containsOnly(DENIED);
      executeSql(administrator, grant.formatted(name));
      for (int repetition = 0; repetition < 10; repetition++) {
        keyed.execute();
        scan.execute();
      }
      executeSql(administrator, revocation.formatted(name));
      assertThat(List.of(getSqlState(keyed::execute), getSqlState(scan::execute)))
          .containsOnly(DENIED);
    }
  }

  @Test
  void checksCurrentPrivilegesAtAnExportedSnapshot() throws Exception {
    executeSql(
        administrator,
        "CREATE TABLE past (id int); CREATE TABLE lasting (id int); GRANT SELECT ON past, lasting TO seller");
    try (Connection exporter = logIn("seller", PASSWORD);
        Connection importer = logIn("seller", PASSWORD)) {
      executeSql(exporter, "BEGIN READ ONLY");
      String snapshotId = queryValue(exporter, "SELECT pg_export_snapshot()");
      executeSql(exporter, "TABLE past");
      executeSql(administrator, "REVOKE SELECT ON past FROM seller");
      executeSql(importer, "BEGIN READ ONLY; SET TRANSACTION SNAPSHOT '" + snapshotId + "'");
      assertThat(getSqlState(() -> executeSql(importer, "TABLE lasting"))).isEqualTo(SUCCESS);
      assertThat(getSqlState(() -> executeSql(importer, "TABLE past"))).isEqualTo(DENIED);
      assertThat(getSqlState(() -> executeSql(exporter, "TABLE past"))).isEqualTo(DENIED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE rotated", "SELECT * FROM rotated WHERE id = 1"})
  void hidesValuesFromBeforeGrantAtImportedSnapshot(String query) throws Exception {
    executeSql(
        administrator,
        "CREATE TABLE rotated (id int PRIMARY KEY, note text); INSERT INTO rotated TABLE secrets");
    try (Connection exporter = logIn("reader", PASSWORD);
        Connection importer = logIn("seller", PASSWORD)) {
      executeSql(exporter, "BEGIN READ ONLY");
      String snapshotId = queryValue(exporter, "SELECT pg_export_snapshot()");
      executeSql(
          administrator, "UPDATE rotated SET note = 'public'; GRANT SELECT ON rotated TO seller");
      assertThat(queryValue(importer, query)).isEqualTo("1");
      executeSql(importer, "BEGIN; SET TRANSACTION SNAPSHOT '" + snapshotId + "'");
      assertThat(getSqlState(() -> executeSql(importer, query))).isEqualTo(DENIED);
    } finally {
      executeSql(administrator, "DROP TABLE rotated");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE INSERT ON held FROM PUBLIC",
        "REVOKE sellers FROM holder",
        "ALTER ROLE holder NOLOGIN",
        "ALTER ROLE holder PASSWORD 'other'",
        "BEGIN; INSERT INTO held SELECT generate_series(1, 30); DROP ROLE holder; COMMIT"
      })
  void abortsTransactionThatBlocksChangeOfItsAccess(String change) throws Exception {
    executeSql(
        administrator,
        "CREATE USER holder PASSWORD 'first' IN ROLE sellers; CREATE TABLE held (id int); GRANT INSERT ON held TO PUBLIC");
    try (Connection holder = logIn("holder", "first")) {
      executeSql(holder, "SET lock_preemption_timeout = 0");
      executeSql(holder, "BEGIN; INSERT INTO held VALUES (0); ALTER ROLE holder PASSWORD 'second'");
      executeSql(administrator, change);
      assertThat(getSqlState(() -> executeSql(holder, "COMMIT"))).isEqualTo("40001");
    } finally {
      executeSql(administrator, "DROP TABLE held; DROP ROLE IF EXISTS holder");
    }
  }

  @Test
  void refusesSignalFromMemberToSuperuser() throws Exception {
    executeSql(
        administrator,
        "CREATE USER chief SUPERUSER PASSWORD '%1$s'; CREATE USER deputy PASSWORD '%1$s' IN ROLE chief"
            .formatted(PASSWORD));
    try (Connection chief = logIn("chief", PASSWORD)) {
      String processId = queryValue(chief, "SELECT pg_backend_pid()");
      assertThat(runAs("deputy", "SELECT pg_cancel_backend(" + processId + ")")).isEqualTo(DENIED);
      assertThat(runAs("deputy", "SELECT pg_terminate_backend(" + processId + ")"))
          .isEqualTo(DENIED);
      assertThat(runAs("chief", "SELECT pg_terminate_backend(" + processId + ")"))
          .isEqualTo(SUCCESS);
    }
  }

  @Test
  void readsThroughViewWithThePrivilegesOfItsOwner() throws Exception {
    executeSql(
        administrator,
        "CREATE USER maker PASSWORD '%s'; GRANT ALL ON SCHEMA public TO maker".formatted(PASSWORD));
    assertThat(runAs("maker", "CREATE TABLE lepanto_restore_progress (id int)")).isEqualTo(DENIED);
    assertThat(runAs("maker", "CREATE TABLE stolen AS TABLE secrets")).isEqualTo(DENIED);
    assertThat(
            runAs(
                "maker",
                "CREATE VIEW window_view AS TABLE secrets; GRANT SELECT ON window_view TO seller"))
        .isEqualTo(SUCCESS);
    assertThat(List.of(runAs("maker", "TABLE window_view"), runAs("seller", "TABLE window_view")))
        .containsOnly(DENIED);
    executeSql(administrator, "GRANT SELECT ON secrets TO maker");
    assertThat(runAs("seller", "TABLE window_view")).isEqualTo(SUCCESS);
    executeSql(administrator, "REVOKE SELECT ON secrets FROM maker");
    assertThat(runAs("seller", "TABLE window_view")).isEqualTo(DENIED);
    assertThat(
            runAs(
                "maker",
                "CREATE TABLE made (id int); INSERT INTO made VALUES (1); ALTER TABLE made ADD more int; TABLE made"))
        .isEqualTo(SUCCESS);
    assertThat(getSqlState(() -> executeSql(administrator, "DROP ROLE maker"))).isEqualTo("2BP01");
    assertThat(runAs("maker", "DROP TABLE made; DROP VIEW window_view")).isEqualTo(SUCCESS);
    executeSql(administrator, "REVOKE CREATE ON SCHEMA public FROM maker; DROP ROLE maker");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE wallets SET balance = -1 WHERE id = 1", "UPDATE wallets SET balance = -1"})
  void hidesFailingRowFromRoleThatCannotReadIt(String sql) throws Exception {
    assertThatThrownBy(() -> executeSql(administrator, sql)).hasMessageContaining("classified");
    try (Connection seller = logIn("seller", PASSWORD)) {
      assertThatThrownBy(() -> executeSql(seller, sql))
          .hasMessageContaining("wallets_balance_check")
          .hasMessageNotContaining("classified");
    }
  }

  @Test
  void copiesOnlyPermittedColumns() throws Exception {
    try (Connection seller = logIn("seller", PASSWORD)) {
      var copies = seller.unwrap(PGConnection.class).getCopyAPI();
      assertThat(copies.copyIn("COPY orders FROM STDIN", new StringReader("100\t1\t1\n"))).isOne();
      assertThat(copies.copyOut("COPY wallets (id) TO STDOUT", new StringWriter())).isOne();
    }
  }

  @Test
  void logsInOnlyWithTheCurrentPassword() throws Exception {
    executeSql(administrator, "CREATE USER visitor PASSWORD 'first'; CREATE USER passwordless");
    try (Connection session = logIn("visitor", "first")) {
      assertThat(
              queryValue(session, "SELECT current_user || ' ' || current_setting('is_superuser')"))
          .isEqualTo("visitor off");
      // This sends a verifier, as psql's password command does.
      session.unwrap(PGConnection.class).alterUserPassword("visitor", "second".toCharArray(), null);
    }
    logIn("visitor", "second").close();
    assertLoginFails("visitor", "first");
    executeSql(administrator, "ALTER ROLE visitor NOLOGIN");
    assertLoginFails("visitor", "second");
    executeSql(administrator, "BEGIN; ALTER ROLE visitor LOGIN; ROLLBACK");
    assertLoginFails("visitor", "second");
    assertLoginFails("passwordless", "x");
    assertLoginFails("missing", "x");
    assertLoginFails("pg_monitor", "x");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CREATE ROLE seller | 42710",
        "CREATE ROLE IF NOT EXISTS seller | 00000",
        "CREATE ROLE pg_mine | 42939",
        "CREATE ROLE twice LOGIN NOLOGIN | 42601",
        "CREATE ROLE typo PASSWORD = 'correct horse' | 42601",
        "CREATE ROLE typo PASSWORD 'a' 'correct horse' | 42601",
        "CREATE ROLE typo PASSWORD 'SCRAM-SHA-256$correct horse' | 22023",
        "CREATE ROLE limited VALID UNTIL '2030-01-01' | 0A000",
        "ALTER ROLE lepanto PASSWORD 'correct horse' | 0A000",
        "DROP ROLE missing | 42704",
        "DROP ROLE IF EXISTS missing | 00000",
        "DROP ROLE lepanto | 55006",
        "DROP ROLE sellers | 2BP01",
        "ALTER ROLE seller CONNECTION LIMIT -2 | 22023",
        "ALTER ROLE seller SET statement_timeout = soon | 22023",
        "ALTER ROLE seller SET missing = 1 | 42704",
        "ALTER ROLE seller SET is_superuser = on | 55P02",
        "GRANT seller TO sellers | 0LP01",
        "GRANT DELETE (id) ON orders TO seller | 0LP01",
        "GRANT SELECT (missing) ON orders TO seller | 42703",
        "GRANT SELECT ON missing TO seller | 42P01",
        "GRANT SELECT ON orders TO missing | 42704",
        "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO seller | 0A000",
        "GRANT USAGE ON SCHEMA public TO seller | 00000",
        "GRANT CONNECT ON DATABASE lepanto TO seller | 00000",
        "REVOKE CONNECT ON DATABASE lepanto FROM PUBLIC | 0A000",
        "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM reader | 00000"
      })
  void reportsOutcomeWithoutThePassword(String sql, String expectedState) {
    assertThat(getSqlState(() -> executeSql(administrator, sql))).isEqualTo(expectedState);
  }

  @Test
  void appliesLimitsThatTheRoleCannotRaise() throws Exception {
    executeSql(administrator, "CREATE USER analyst CONNECTION LIMIT 1 PASSWORD '" + PASSWORD + "'");
    executeSql(administrator, "ALTER ROLE analyst SET statement_timeout = 120000");
    executeSql(administrator, "ALTER ROLE analyst SET query_memory_limit TO '1MB'");
    assertThat(
            queryValue(
                administrator,
                "SELECT rolconnlimit || rolconfig::text FROM pg_roles WHERE rolname = 'analyst'"))
        .isEqualTo("1{query_memory_limit=1MB,statement_timeout=2min}");
    try (Connection analyst = logIn("analyst", PASSWORD)) {
      assertThat(getSqlState(() -> logIn("analyst", PASSWORD).close())).isEqualTo("53300");
      for (String sql :
          List.of(
              "SET statement_timeout = 0",
              "SET statement_timeout = '121s'",
              "SELECT set_config('query_memory_limit', '2MB', false)",
              "ALTER ROLE analyst RESET ALL",
              "ALTER ROLE analyst CONNECTION LIMIT -1")) {
        assertThat(getSqlState(() -> executeSql(analyst, sql))).as(sql).isEqualTo(DENIED);
      }
      assertThat(
              catchThrowable(
                  () ->
                      executeSql(
                          analyst,
                          "SELECT repeat('x', n * 45000000) FROM generate_series(1, 1) n")))
          .hasMessageContaining("query_memory_limit is exceeded");
      executeSql(analyst, "SET statement_timeout = '1min'");
      executeSql(analyst, "RESET ALL");
      assertThat(queryValue(analyst, "SHOW statement_timeout")).isEqualTo("2min");

      executeSql(administrator, "ALTER ROLE analyst CONNECTION LIMIT -1");
      executeSql(administrator, "ALTER ROLE analyst SET statement_timeout = 500");
      assertThat(runAs("analyst", "SELECT count(*) FROM generate_series(1, 1e15::bigint)"))
          .isEqualTo("57014");
    }
    executeSql(administrator, "DROP ROLE analyst; CREATE USER analyst PASSWORD '" + PASSWORD + "'");
    assertThat(runAs("analyst", "SET statement_timeout = 0")).isEqualTo(SUCCESS);
  }

  @Test
  void showsRolesAndPrivilegesInPsql() throws Exception {
    assertThat(ClientProcess.runCommand(cluster, "psql", "-XAt", "-c", "\\du", "-c", "\\dp"))
        .contains(
            "seller||{sellers}",
            "sellers|Cannot login|{}",
            "orders|table|lepanto=arwdDxt/lepanto\nsellers=a/lepanto",
            "balance:\n  sellers=rw/lepanto");
  }

  private static void assertLoginFails(String user, String password) {
    assertThat(getSqlState(() -> logIn(user, password).close())).isEqualTo("28P01");
  }

  private static Connection logIn(String user, String password) throws SQLException {
    return DriverManager.getConnection(
        cluster.getAccess().buildJdbcUrl(IntStream.of(1)), user, password);
  }

  private static String runAs(String user, String sql) throws SQLException {
    try (Connection connection = logIn(user, PASSWORD)) {
      return getSqlState(() -> executeSql(connection, sql));
    }
  }

  private static String getSqlState(ThrowingCallable action) {
    Throwable failure = catchThrowable(action);
    if (failure == null) {
      return SUCCESS;
    }
    assertThat(failure).isInstanceOf(PSQLException.class).hasMessageNotContaining(PASSWORD);
    return ((PSQLException) failure).getSQLState();
  }
}
