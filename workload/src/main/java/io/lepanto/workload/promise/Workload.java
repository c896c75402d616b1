package io.lepanto.workload.promise;

import io.lepanto.workload.sql.Dialect;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Concurrent clients on tables of their own, and the check of what those clients observed. */
interface Workload {
  /** Returns the tables, in the order of their creation. */
  List<Table> getTables();

  /** Inserts the initial rows. No fault is injected before this returns. */
  default void loadRows(Connection connection) throws SQLException {}

  /** Returns the clients. Each is called repeatedly, on a thread and a session of its own. */
  List<Client> getClients();

  /**
   * Reads the final state on one snapshot and checks the recorded operations against it. The
   * clients have stopped.
   *
   * @return the attempt to read; nothing was checked unless it committed
   */
  Attempt checkHistory(ClientSession session, Findings findings) throws InterruptedException;

  /**
   * A table's definition.
   *
   * @param distribution what follows {@code DISTRIBUTED} in Lepanto's dialect
   */
  record Table(String name, String columns, String distribution) {
    /** Returns the statements that create the table, or replace it with an empty one. */
    List<String> buildDefinitions(Dialect dialect) {
      String suffix = dialect == Dialect.LEPANTO ? " DISTRIBUTED " + distribution : "";
      return List.of(
          "DROP TABLE IF EXISTS " + name,
          "CREATE TABLE %s (%s)%s".formatted(name, columns, suffix));
    }
  }

  /** Sends the next transaction or few transactions. */
  @FunctionalInterface
  interface Client {
    void runStep(ClientSession session) throws InterruptedException;
  }
}
