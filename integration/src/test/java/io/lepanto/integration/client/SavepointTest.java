package io.lepanto.integration.client;

import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.io.StringReader;
import java.sql.Connection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.AutoSave;

/** Savepoints and lock timeouts beside another session. savepoints.test covers a single one. */
@ExtendWith(SharedServers.class)
final class SavepointTest {
  private final Connection first;
  private final Connection second;

  SavepointTest(LocalCluster cluster) throws Exception {
    first = cluster.openConnection(0);
    second = cluster.openConnection(1);
    executeSql(
        first,
        """
        DROP TABLE IF EXISTS items, notes;
        CREATE TABLE items (id integer PRIMARY KEY, v integer);
        CREATE TABLE notes (id integer PRIMARY KEY);
        INSERT INTO items VALUES (1, 0), (2, 0)
        """);
  }

  @AfterEach
  void closeConnections() throws Exception {
    first.close();
    second.close();
  }

  @Test
  void continuesAfterErrorsWithAutosave() throws Exception {
    first.unwrap(PGConnection.class).setAutosave(AutoSave.ALWAYS);
    first.setAutoCommit(false);
    executeSql(first, "INSERT INTO items VALUES (3, 0)");
    assertFails(
        "23505", () -> executeSql(first, "INSERT INTO items VALUES (4, 0), (5, 0), (1, 0)"));
    executeSql(first, "INSERT INTO items VALUES (5, 0)");
    first.commit();
    assertThat(queryValue(second, "SELECT sum(id) FROM items")).isEqualTo("11");
  }

  @Test
  void undoesFailedCopy() throws Exception {
    String rows =
        IntStream.range(0, 200_000).mapToObj(id -> id + "\n").collect(Collectors.joining());
    executeSql(first, "BEGIN; SAVEPOINT s");
    assertFails("22P02", () -> copyNotes(rows + "x\n"));
    executeSql(first, "ROLLBACK TO s");
    copyNotes(rows);
    executeSql(first, "ROLLBACK TO s");
    copyNotes("7\n");
    executeSql(first, "COMMIT");
    assertThat(queryValue(second, "SELECT sum(id) FROM notes")).isEqualTo("7");
  }

  /** Each statement reveals that item 1 has its first value, so a commit would be write skew. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "23505 | INSERT INTO items VALUES (1, 0)",
        "23505 | INSERT INTO items SELECT n, 0 FROM generate_series(-9000, 1) n",
        "22012 | SELECT 1 / v FROM items WHERE id = 1",
        "22012 | SELECT 1 / (v + id - 1) FROM items"
      })
  void validatesReadsOfUndoneStatements(String sqlState, String sql) throws Exception {
    executeSql(second, "BEGIN; SELECT count(*) FROM notes");
    executeSql(first, "BEGIN; SAVEPOINT s");
    assertFails(sqlState, () -> executeSql(first, sql));
    executeSql(first, "ROLLBACK TO s; INSERT INTO notes VALUES (1)");
    executeSql(second, "DELETE FROM items WHERE id = 1; COMMIT");
    assertFails("40001", () -> executeSql(first, "COMMIT"));
  }

  @Test
  void cannotRecoverFromSerializationFailure() throws Exception {
    executeSql(
        first, "BEGIN; SELECT count(*) FROM items; INSERT INTO notes VALUES (1); SAVEPOINT s");
    executeSql(second, "UPDATE items SET v = 1 WHERE id = 1");
    assertFails("40001", () -> executeSql(first, "UPDATE items SET v = 2 WHERE id = 1"));
    assertFails("40001", () -> executeSql(first, "ROLLBACK TO s"));
    executeSql(second, "INSERT INTO notes VALUES (1)");
  }

  @Test
  void admitsWritersAfterUndoneDefinition() throws Exception {
    executeSql(first, "BEGIN; SAVEPOINT s; DROP TABLE items; ROLLBACK TO s");
    executeSql(second, "INSERT INTO items VALUES (3, 0)");
    executeSql(first, "COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "lock_timeout | 55P03 | UPDATE items SET v = 5 WHERE id = 1",
        "lock_timeout | 55P03 | UPDATE items SET v = 5",
        "lock_timeout | 55P03 | DROP TABLE items",
        "lock_timeout | 55P03 | CREATE INDEX ON items (v)",
        "lock_timeout | 55P03 | ALTER TABLE items ADD CHECK (v >= 0)",
        "lock_timeout | 55P03 | ALTER TABLE items ADD COLUMN w integer",
        "statement_timeout | 57014 | UPDATE items SET v = 5 WHERE id = 1",
        "statement_timeout | 57014 | UPDATE items SET v = 5"
      })
  void endsLockWait(String setting, String sqlState, String sql) throws Exception {
    executeSql(first, "BEGIN; UPDATE items SET v = 1 WHERE id = 1");
    executeSql(second, "SET " + setting + " = 200");
    assertFails(sqlState, () -> executeSql(second, sql));
    executeSql(second, "RESET ALL");
    executeSql(
        second, "BEGIN; INSERT INTO notes VALUES (1); SAVEPOINT s; SET " + setting + " = 200");
    assertFails(sqlState, () -> executeSql(second, sql));
    executeSql(second, "ROLLBACK TO s");
    executeSql(first, "ROLLBACK");
    executeSql(second, "COMMIT");
    assertThat(queryValue(first, "SELECT sum(v) FROM items, notes")).isEqualTo("0");
  }

  private void copyNotes(String rows) throws Exception {
    first
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY notes FROM STDIN", new StringReader(rows));
  }
}
