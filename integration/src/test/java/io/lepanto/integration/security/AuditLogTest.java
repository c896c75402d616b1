package io.lepanto.integration.security;

import static io.lepanto.integration.Conditions.waitUntil;
import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.cluster.NodeFiles;
import io.lepanto.integration.Clusters;
import io.lepanto.server.OperatorHandler;
import java.io.IOException;
import java.io.Writer;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Acts through nodes 0 and 1, and reads the log through node 2. */
final class AuditLogTest {
  private static final String PASSWORD = "s3cret-value";
  private static LocalCluster cluster;
  private static Connection administrator;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = Clusters.startStableCluster(directory, 3, 384);
    administrator = cluster.openConnection(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void logsDefinitionsAndSuperusersChangesWithTheirOutcomes() throws Exception {
    executeSql(administrator, "CREATE TABLE tickets (id int PRIMARY KEY, numbers bigint)");
    executeSql(
        administrator,
        "INSERT INTO tickets VALUES (1, 0), (2, 0); SELECT * FROM tickets FOR UPDATE");
    try (PreparedStatement update =
        administrator.prepareStatement("UPDATE tickets SET numbers = ? WHERE id = 1")) {
      update.setLong(1, 63);
      update.execute();
    }
    executeSql(administrator, "BEGIN; DELETE /* user password */\n FROM tickets; ROLLBACK");
    assertFails(
        "22012", () -> executeSql(administrator, "UPDATE tickets SET numbers = 1 / numbers"));
    executeSql(
        administrator, "INSERT INTO tickets VALUES (2) ON CONFLICT (id) DO UPDATE SET numbers = 7");
    copyOut(administrator, "COPY (DELETE FROM tickets RETURNING id) TO STDOUT");
    executeSql(administrator, "DROP TABLE tickets");
    assertEvents(
        "statement LIKE '%tickets%'",
        "ddl|lepanto|CREATE TABLE tickets (id int PRIMARY KEY, numbers bigint)|committed",
        "superuser|lepanto|UPDATE tickets SET numbers = $1 WHERE id = 1|{63}|committed",
        "superuser|lepanto|DELETE FROM tickets|rolled back",
        "superuser|lepanto|UPDATE tickets SET numbers = 1 / numbers|failed with 22012",
        "superuser|lepanto|INSERT INTO tickets VALUES (2) ON CONFLICT (id) DO UPDATE SET numbers = 7|committed",
        "superuser|lepanto|COPY (DELETE FROM tickets RETURNING id) TO STDOUT|committed",
        "ddl|lepanto|DROP TABLE tickets|committed");
  }

  @Test
  void logsChosenTablesAndRoles() throws Exception {
    executeSql(
        administrator,
        "CREATE USER clerk PASSWORD '%s'; GRANT CREATE ON SCHEMA public TO clerk"
            .formatted(PASSWORD));
    try (Connection clerk = logIn("clerk", PASSWORD)) {
      executeSql(clerk, "CREATE TABLE watched (id int PRIMARY KEY, reason text)");
      executeSql(administrator, "GRANT INSERT, SELECT (reason) ON watched TO pg_audit_tables");
      assertFails("42501", () -> executeSql(clerk, "REVOKE ALL ON watched FROM pg_audit_tables"));
      assertFails("42501", () -> executeSql(clerk, "TABLE lepanto_audit_log"));
      executeSql(clerk, "INSERT INTO watched VALUES (1, 'a'); SELECT id FROM watched");
      executeSql(clerk, "ALTER TABLE watched RENAME TO renamed");
      copyOut(clerk, "COPY renamed TO STDOUT");
      executeSql(administrator, "GRANT pg_audit_roles TO clerk");
      executeSql(clerk, "SELECT id FROM renamed");
    }
    assertEvents(
        "usename = 'clerk' AND category <> 'ddl'",
        "role|clerk|REVOKE ALL ON watched FROM pg_audit_tables|failed with 42501",
        "configured|clerk|INSERT INTO watched VALUES (1, 'a')|committed",
        "configured|clerk|COPY renamed TO STDOUT|committed",
        "configured|clerk|SELECT id FROM renamed|committed");
  }

  @Test
  void logsCascadeIntoChosenTable() throws Exception {
    executeSql(
        administrator,
        """
        CREATE TABLE owners (id int PRIMARY KEY);
        CREATE TABLE claims (id int REFERENCES owners ON DELETE CASCADE);
        INSERT INTO owners VALUES (1);
        CREATE USER remover PASSWORD '%s';
        GRANT DELETE ON owners TO remover;
        GRANT DELETE ON claims TO pg_audit_tables"""
            .formatted(PASSWORD));
    try (Connection remover = logIn("remover", PASSWORD)) {
      executeSql(remover, "DELETE FROM owners");
    }
    assertEvents("usename = 'remover'", "configured|remover|DELETE FROM owners|committed");
  }

  @Test
  void logsFailedLoginsWithoutPasswordsOrForgedLines() throws Exception {
    String forgedName = "x\"}\n{\"time\":\"2020-01-01T00:00:00Z\"}\u0085\u001b[2J";
    executeSql(administrator, "CREATE USER chief SUPERUSER PASSWORD '%s'".formatted(PASSWORD));
    executeSql(
        administrator, "CREATE TABLE players (id int PRIMARY KEY, password_hash text, age int)");
    assertFails("28P01", () -> logIn("chief", PASSWORD + "x"));
    assertFails("28P01", () -> logIn(forgedName, PASSWORD));
    try (Connection chief = logIn("chief", PASSWORD);
        PreparedStatement update = chief.prepareStatement("UPDATE players SET password_hash = ?")) {
      update.setString(1, PASSWORD);
      update.execute();
      try (PreparedStatement upsert =
          chief.prepareStatement(
              "INSERT INTO players VALUES (1, '%s'), (2, ?) ON CONFLICT (id) DO UPDATE SET age = 0"
                  .formatted(PASSWORD))) {
        upsert.setString(1, PASSWORD);
        upsert.execute();
      }
    }
    HttpURLConnection request =
        (HttpURLConnection)
            URI.create(cluster.getAccess().getHttpUrl(0) + "/console/login")
                .toURL()
                .openConnection(Proxy.NO_PROXY);
    request.setRequestMethod("POST");
    request.setRequestProperty("Authorization", OperatorHandler.formatAuthorization(PASSWORD));
    assertThat(request.getResponseCode()).isEqualTo(HttpURLConnection.HTTP_UNAUTHORIZED);
    assertEvents(
        "category = 'login' OR usename = 'chief' OR statement LIKE '%chief%'",
        "role|lepanto|CREATE USER chief SUPERUSER PASSWORD <redacted>|committed",
        "login|chief|login|failed with 28P01",
        "login|" + forgedName + "|login|failed with 28P01",
        "superuser|chief|UPDATE players SET password_hash = $1|{<redacted>}|committed",
        "superuser|chief|INSERT INTO players VALUES (1, <redacted>), (2, $1) ON CONFLICT (id) DO UPDATE SET age = 0|{<redacted>}|committed",
        "login|lepanto|HTTP login|failed with 28P01");
    assertThat(NodeFiles.listFiles(cluster.getDataDirectory(0), ".jsonl"))
        .isNotEmpty()
        .allSatisfy(
            file ->
                assertThat(Files.readAllLines(file))
                    .allMatch(line -> line.matches("\\{\"time\":\"(?!2020)\\P{Cc}*\\}"))
                    .noneMatch(line -> line.contains(PASSWORD)));
  }

  @Test
  void keepsRecordsOfANodeThatLosesItsDisk(@TempDir Path directory) throws Exception {
    String condition = "node_id = 1 AND category = 'ddl'";
    String event = "ddl|lepanto|CREATE TABLE evidence (id int)|committed";
    try (Connection connection = cluster.openConnection(1)) {
      executeSql(connection, "CREATE TABLE evidence (id int)");
    }
    Path mirror = cluster.getDataDirectory(2).resolve("audit/node-1/ddl/0000000001.jsonl");
    waitUntil(() -> assertThat(mirror).exists().content().contains("committed"));
    cluster.killNodes(1);
    assertEvents(condition, event, "ddl|the node is unavailable|gap");
    Files.move(cluster.getDataDirectory(1), directory.resolve("removed"));
    cluster.startNode(1);
    cluster.awaitInSync(Duration.ofMinutes(3));
    try (Connection connection = cluster.openConnection(1)) {
      executeSql(connection, "DROP TABLE evidence");
    }
    assertEvents(condition, event, "ddl|lepanto|DROP TABLE evidence|committed");
  }

  /** Disregards attempts that a session has repeated after a conflict. */
  private static void assertEvents(String condition, String... expected) throws Exception {
    String sql =
        """
        SELECT concat_ws('|', category, usename, statement, parameters, outcome) AS event
        FROM lepanto_audit_log
        WHERE (%s) AND outcome <> 'failed with 40001' AND (client_addr = '127.0.0.1' OR outcome = 'gap')
        ORDER BY logged_at"""
            .formatted(condition);
    try (Connection reader = cluster.openConnection(2);
        Statement statement = reader.createStatement()) {
      waitUntil(
          () ->
              assertThat(readRows(statement.executeQuery(sql), "event")).containsExactly(expected));
    }
  }

  private static Connection logIn(String role, String password) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/lepanto".formatted(cluster.getClientPort(0)),
        role,
        password);
  }

  private static void copyOut(Connection connection, String sql) throws SQLException, IOException {
    connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, Writer.nullWriter());
  }
}
