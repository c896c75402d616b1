package io.lepanto.client;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * A transaction that takes effect at most once, however often it runs, typically because it inserts
 * a key that the client chose. Both methods may run several times, and concurrently.
 *
 * <p>A rejection must be permanent, as a closed draw or a sold serial number is. Otherwise a
 * delayed attempt could commit after {@link TerminalClient} has reported the rejection.
 */
public interface IdempotentTransaction {
  /**
   * Runs and commits the transaction on a connection in autocommit mode.
   *
   * @return false if its condition matched no row, so that it changed nothing
   */
  boolean applyChanges(Connection connection) throws SQLException;

  /** Reads whether any attempt of this transaction has committed. */
  boolean isCommitted(Connection connection) throws SQLException;
}
