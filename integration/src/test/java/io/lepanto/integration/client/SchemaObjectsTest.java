package io.lepanto.integration.client;

import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static io.lepanto.integration.Jdbc.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** What the SQL scripts cannot check of sequences, foreign keys and temporary tables. */
@ExtendWith(SharedServers.class)
final class SchemaObjectsTest {
  private final LocalCluster cluster;
  private final Connection first;
  private final Connection second;

  SchemaObjectsTest(LocalCluster cluster) throws Exception {
    this.cluster = cluster;
    first = cluster.openConnection(0);
    second = cluster.openConnection(1);
  }

  @AfterEach
  void closeConnections() throws SQLException {
    first.close();
    second.close();
  }

  @Test
  void keepsInsertsKeyed() throws Exception {
    executeSql(
        first,
        """
        CREATE TABLE games (id serial PRIMARY KEY) DISTRIBUTED REPLICATED;
        CREATE TABLE players (id serial PRIMARY KEY, email text UNIQUE);
        CREATE TABLE bets (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
            game_id integer REFERENCES games, email text REFERENCES players (email));
        CREATE TABLE lines (bet_id bigint REFERENCES bets, line integer, PRIMARY KEY (bet_id, line))""");
    for (String sql :
        List.of(
            "INSERT INTO games DEFAULT VALUES",
            "INSERT INTO players (email) VALUES ('a'), ('b')",
            "INSERT INTO bets (game_id, email) VALUES (1, 'a') RETURNING id",
            "INSERT INTO bets (email) SELECT email FROM players WHERE id = 2",
            "INSERT INTO lines VALUES (currval('bets_id_seq'), 1), (lastval(), 2)",
            "SELECT nextval('players_id_seq')")) {
      try (Statement statement = first.createStatement()) {
        assertThat(readRows(statement.executeQuery("EXPLAIN " + sql), "QUERY PLAN"))
            .as(sql)
            .anyMatch(line -> line.startsWith("Runs as a procedure"));
        statement.execute(sql);
      }
    }
    assertThat(queryValue(second, "SELECT sum(bet_id) FROM lines")).isEqualTo("4");
  }

  @Test
  void checksAndNumbersCopiedRows() throws Exception {
    executeSql(
        first,
        """
        CREATE TABLE shops (id serial PRIMARY KEY);
        CREATE TABLE sales (id serial PRIMARY KEY, shop_id integer REFERENCES shops);
        INSERT INTO shops DEFAULT VALUES""");
    CopyManager copies = first.unwrap(PGConnection.class).getCopyAPI();
    String sql = "COPY sales (shop_id) FROM STDIN";
    copies.copyIn(sql, new StringReader("1\n".repeat(50_000)));
    assertFails("23503", () -> copies.copyIn(sql, new StringReader("1\n".repeat(50_000) + "2\n")));
    executeSql(second, "INSERT INTO sales (shop_id) SELECT shop_id FROM sales");
    assertThat(queryValue(second, "SELECT count(*) FROM sales")).isEqualTo("100000");
    assertFails(
        "23503",
        () ->
            copies.copyOut("COPY (DELETE FROM shops RETURNING id) TO STDOUT", new StringWriter()));
    assertFails("23503", () -> executeSql(second, "EXPLAIN ANALYZE DELETE FROM shops"));
  }

  @Test
  void checksIndexEntryWithoutLockingParentRow() throws Exception {
    executeSql(
        first,
        """
        CREATE TABLE wallets (id integer PRIMARY KEY, balance integer);
        CREATE UNIQUE INDEX ON wallets (id);
        CREATE TABLE debits (wallet_id integer REFERENCES wallets);
        INSERT INTO wallets VALUES (1, 0)""");
    executeSql(
        first,
        "BEGIN; INSERT INTO debits VALUES (1); INSERT INTO debits SELECT 1 FROM generate_series(1, 9999)");
    executeSql(second, "UPDATE wallets SET balance = 1 WHERE id = 1");
    assertThat(queryValue(second, "SELECT count(*) FROM debits")).isEqualTo("0");
    executeSql(first, "COMMIT");
    assertFails("23503", () -> executeSql(second, "DELETE FROM wallets WHERE id = 1"));
  }

  @Test
  void discardsValuesThatOtherNodesHaveCached() throws Exception {
    String draw = "SELECT nextval('cached')";
    executeSql(first, "CREATE SEQUENCE cached CACHE 100");
    assertThat(queryValue(second, draw)).isEqualTo("1");
    executeSql(first, "ALTER SEQUENCE cached INCREMENT 2");
    assertThat(queryValue(second, draw)).isEqualTo("102");
    executeSql(first, "SELECT setval('cached', 1000)");
    assertThat(queryValue(second, draw)).isEqualTo("1002");
  }

  @Test
  void keepsTemporaryTablesPrivate() throws Exception {
    String query = "SELECT label FROM shadowed WHERE id = 1";
    String definition =
        "CREATE %s TABLE shadowed (id integer PRIMARY KEY, label text); INSERT INTO shadowed VALUES (1, '%s')";
    try (Connection third = cluster.openConnection(0);
        Connection fourth = cluster.openConnection(0)) {
      executeSql(first, definition.formatted("", "first"));
      executeSql(third, definition.formatted("TEMP", "third"));
      executeSql(fourth, definition.formatted("TEMP", "fourth"));
      for (int round = 0; round < 2; round++) {
        assertThat(
                List.of(
                    queryValue(first, query), queryValue(third, query), queryValue(fourth, query)))
            .containsExactly("first", "third", "fourth");
      }
      assertFails("42P01", () -> executeSql(first, "TABLE pg_temp.shadowed"));
    }
  }

  @Test
  void checksPrivileges() throws Exception {
    executeSql(
        first,
        """
        CREATE TABLE parents (id serial PRIMARY KEY);
        CREATE TABLE children (id integer GENERATED ALWAYS AS IDENTITY,
            parent_id integer REFERENCES parents ON DELETE CASCADE);
        CREATE USER clerk PASSWORD 'secret'""");
    try (Connection clerk =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/lepanto".formatted(cluster.getClientPort(1)),
            "clerk",
            "secret")) {
      assertNeedsGrant(clerk, "CREATE TEMP TABLE notes (id serial)", "INSERT ON parents, children");
      assertNeedsGrant(
          clerk, "INSERT INTO parents DEFAULT VALUES", "USAGE ON SEQUENCE parents_id_seq");
      executeSql(clerk, "INSERT INTO children (parent_id) VALUES (1)");
      assertFails("42501", () -> executeSql(clerk, "SELECT nextval(lower('children_id_seq'))"));
      assertFails("42501", () -> executeSql(clerk, "ALTER SEQUENCE parents_id_seq RESTART"));
      assertFails("42501", () -> executeSql(clerk, "DROP SEQUENCE parents_id_seq CASCADE"));
      assertNeedsGrant(clerk, "TABLE parents_id_seq", "SELECT ON parents_id_seq");
      assertNeedsGrant(
          clerk, "SELECT setval('parents_id_seq', 9)", "ALL ON ALL SEQUENCES IN SCHEMA public");
      assertNeedsGrant(clerk, "DELETE FROM parents", "DELETE ON parents");
      executeSql(
          first,
          "GRANT CREATE ON SCHEMA public TO clerk; REVOKE ALL ON SEQUENCE parents_id_seq FROM clerk");
      assertFails("42501", () -> executeSql(clerk, "INSERT INTO parents DEFAULT VALUES"));
      assertNeedsGrant(
          clerk, "CREATE TABLE owned (id serial REFERENCES parents)", "REFERENCES ON parents");
      executeSql(first, "ALTER TABLE parents OWNER TO clerk");
      executeSql(clerk, "INSERT INTO parents DEFAULT VALUES; DROP TABLE parents, owned CASCADE");
    }
    executeSql(
        first,
        "DROP TABLE children; REVOKE ALL ON ALL SEQUENCES IN SCHEMA public FROM clerk; REVOKE CREATE ON SCHEMA public FROM clerk; DROP USER clerk");
  }

  private void assertNeedsGrant(Connection clerk, String sql, String grant) throws SQLException {
    assertFails("42501", () -> executeSql(clerk, sql));
    executeSql(first, "GRANT " + grant + " TO clerk");
    executeSql(clerk, sql);
  }
}
