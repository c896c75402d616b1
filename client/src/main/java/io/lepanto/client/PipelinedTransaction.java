package io.lepanto.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;

/**
 * A transaction whose statements are all known before the first one runs, so that they and the
 * commit can take one round trip. A condition that must undo other statements has to raise an
 * error, as a constraint does.
 *
 * <p>One round trip suffices for a single statement, for up to 128 INSERT, UPDATE and DELETE
 * statements without RETURNING, and for a text of the form {@code BEGIN; ...; COMMIT} that pgjdbc
 * does not divide. Any other text is committed in a further round trip.
 */
public interface PipelinedTransaction extends IdempotentTransaction {
  /** Returns the statements, separated by semicolons, with {@code ?} for each parameter. */
  String getSql();

  void bindParameters(PreparedStatement statement) throws SQLException;

  /**
   * Reads the results of the executed {@code statement}, which may already have committed.
   *
   * @return false if its condition matched no row, so that it changed nothing
   */
  default boolean readResults(PreparedStatement statement) throws SQLException {
    return true;
  }

  /** Runs the statements for a caller other than {@link TerminalClient}, which never calls this. */
  @Override
  default boolean applyChanges(Connection connection) throws SQLException {
    return AtomicTask.executePipeline(connection, this, getSql());
  }
}
