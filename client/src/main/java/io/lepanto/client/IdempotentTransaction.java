package io.lepanto.client;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * A transaction that takes effect at most once, however often it runs, typically because it inserts
 * a key that the client chose. Both methods may run several times, and concurrently.
 */
public interface IdempotentTransaction {
  /**
   * Runs the statements. {@link TerminalClient} has turned autocommit off. It commits if this
   * method returns true, and otherwise rolls back.
   *
   * @return false if its condition matched no row
   */
  boolean applyChanges(Connection connection) throws SQLException;

  /** Reads whether any attempt of this transaction has committed. */
  boolean isCommitted(Connection connection) throws SQLException;
}
