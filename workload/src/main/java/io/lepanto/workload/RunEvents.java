package io.lepanto.workload;

import io.lepanto.workload.data.Part;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Database.Session;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * Synchronizes the processes of one run through a table: the draw closes once all of them sell, and
 * they sell until the night has ended.
 */
record RunEvents(Database database) {
  private static final String NIGHT_ENDED = "night ended";
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SALES_START_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration NIGHT_TIMEOUT = Duration.ofHours(1);

  void createTable() throws SQLException, InterruptedException {
    executeStatement("DROP TABLE IF EXISTS draw_night_events");
    executeStatement("CREATE TABLE IF NOT EXISTS draw_night_events (name text PRIMARY KEY)");
  }

  void recordSalesStart(Part part) throws SQLException, InterruptedException {
    recordEvent(getSalesEvent(part.index()));
  }

  void awaitSalesStart(int partCount) throws SQLException, InterruptedException {
    for (int index = 0; index < partCount; index++) {
      awaitEvent(getSalesEvent(index), SALES_START_TIMEOUT);
    }
  }

  void recordNightEnd() throws SQLException, InterruptedException {
    recordEvent(NIGHT_ENDED);
  }

  void awaitNightEnd() throws SQLException, InterruptedException {
    awaitEvent(NIGHT_ENDED, NIGHT_TIMEOUT);
  }

  private static String getSalesEvent(int partIndex) {
    return "part %d sells".formatted(partIndex);
  }

  private void recordEvent(String name) throws SQLException, InterruptedException {
    executeStatement(
        "INSERT INTO draw_night_events VALUES ('%s') ON CONFLICT DO NOTHING".formatted(name));
  }

  private void awaitEvent(String name, Duration timeout) throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (Session session = database.openSession(0)) {
      while (!session.runTask(connection -> hasEvent(connection, name))) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new SQLException(
              "no other process recorded the event '%s': timeout=%s".formatted(name, timeout));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static boolean hasEvent(Connection connection, String name) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT 1 FROM draw_night_events WHERE name = ?")) {
      statement.setString(1, name);
      try (ResultSet rows = statement.executeQuery()) {
        return rows.next();
      }
    }
  }

  private void executeStatement(String sql) throws SQLException, InterruptedException {
    try (Session session = database.openSession(0)) {
      session.runTask(
          connection -> {
            Database.executeStatements(connection, List.of(sql));
            return true;
          });
    }
  }
}
