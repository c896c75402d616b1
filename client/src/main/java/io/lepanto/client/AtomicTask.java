package io.lepanto.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * Runs one attempt of a transaction so that it commits completely or not at all. Thread-safe.
 *
 * <p>In autocommit mode every Sync commits, and pgjdbc inserts one between two statements once it
 * expects 64,000 bytes of responses: it counts 250 for each statement, and all 64,000 for one that
 * returns a column of unbounded width. So a transaction runs in a block unless that cannot happen.
 */
final class AtomicTask implements ConnectionTask<Boolean> {
  /** Half of what pgjdbc sends with one Sync, and all that a node commits in one exchange. */
  private static final int MAX_UNDIVIDED_STATEMENT_COUNT = 128;

  private static final String UNIQUE_VIOLATION = "23505";

  private final IdempotentTransaction transaction;
  private final String sql;

  /**
   * The text between semicolons, in lower case. Each statement begins one part. A semicolon in a
   * literal or a comment adds a part, which at worst causes a needless block.
   */
  private final List<String> sqlParts = new ArrayList<>();

  AtomicTask(IdempotentTransaction transaction) {
    this.transaction = transaction;
    sql = transaction instanceof PipelinedTransaction pipeline ? pipeline.getSql() : "";
    for (String part : sql.toLowerCase(Locale.ROOT).split(";", -1)) {
      if (!part.isBlank()) {
        sqlParts.add(part.strip());
      }
    }
  }

  static boolean executePipeline(Connection connection, PipelinedTransaction pipeline, String sql)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      pipeline.bindParameters(statement);
      statement.execute();
      return pipeline.readResults(statement);
    }
  }

  @Override
  public Boolean runTask(Connection connection) throws SQLException {
    BaseConnection driver = connection.unwrap(BaseConnection.class);
    try {
      connection.setAutoCommit(isAtomicInAutocommit(driver));
      boolean hasChanges =
          transaction instanceof PipelinedTransaction pipeline
              ? executePipeline(connection, pipeline, sql)
              : transaction.applyChanges(connection);
      if (hasChanges && driver.getTransactionState() == TransactionState.FAILED) {
        throw new SQLException(
            "applyChanges returned true after an error had aborted the transaction", "25P02");
      } else if (hasChanges) {
        endBlock(driver, "COMMIT");
      }
      return hasChanges;
    } finally {
      if (!connection.isClosed()) {
        endBlock(driver, "ROLLBACK");
        connection.setAutoCommit(true);
      }
    }
  }

  /**
   * Returns whether an attempt that ended with {@code error}, or returned false if that is null, is
   * known to have changed nothing. Otherwise the application's code may have failed after a commit.
   */
  boolean provesNoChange(@Nullable SQLException error) {
    if (error == null) {
      return sqlParts.size() == 1;
    }
    // Reading a duplicate key would find the row of another transaction.
    return ErrorClass.isFromServer(error)
        && (transaction instanceof PipelinedTransaction
            || UNIQUE_VIOLATION.equals(error.getSQLState()));
  }

  private boolean isAtomicInAutocommit(BaseConnection driver) {
    if (sqlParts.size() <= 1) {
      return !sqlParts.isEmpty();
    }
    return (sqlParts.getFirst().equals("begin") && sqlParts.getLast().equals("commit"))
        || (sqlParts.size() <= MAX_UNDIVIDED_STATEMENT_COUNT
            && driver.getPreferQueryMode() != PreferQueryMode.SIMPLE
            && sqlParts.stream().allMatch(AtomicTask::isWriteWithoutRows));
  }

  private static boolean isWriteWithoutRows(String part) {
    return (part.startsWith("insert") || part.startsWith("update") || part.startsWith("delete"))
        && !part.contains("returning");
  }

  private static void endBlock(BaseConnection driver, String command) throws SQLException {
    if (driver.getTransactionState() != TransactionState.IDLE) {
      driver.execSQLUpdate(command);
    }
  }
}
