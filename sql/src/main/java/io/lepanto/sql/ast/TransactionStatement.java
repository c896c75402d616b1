package io.lepanto.sql.ast;

import org.jspecify.annotations.Nullable;

/**
 * Transaction control. Every isolation level means serializable, so the parser validates the level
 * and does not record it. {@code isReadOnly} is null if the statement names no access mode.
 */
public sealed interface TransactionStatement extends Statement {
  /** {@code BEGIN} or {@code START TRANSACTION}, which is also the {@code commandTag}. */
  record Begin(String commandTag, @Nullable Boolean isReadOnly) implements TransactionStatement {}

  /** {@code COMMIT} or {@code END}. */
  record Commit() implements TransactionStatement {}

  /** {@code ROLLBACK} or {@code ABORT}. */
  record Rollback() implements TransactionStatement {}

  /** {@code SAVEPOINT}. */
  record CreateSavepoint(String name) implements TransactionStatement {}

  /** {@code RELEASE SAVEPOINT}. */
  record ReleaseSavepoint(String name) implements TransactionStatement {}

  /** {@code ROLLBACK TO SAVEPOINT}. */
  record RollbackToSavepoint(String name) implements TransactionStatement {}

  /** {@code SET TRANSACTION} with a list of modes. */
  record SetTransaction(@Nullable Boolean isReadOnly) implements TransactionStatement {}

  /** {@code SET SESSION CHARACTERISTICS AS TRANSACTION} with a list of modes. */
  record SetSessionCharacteristics(@Nullable Boolean isReadOnly) implements TransactionStatement {}

  /** {@code SET TRANSACTION SNAPSHOT}. */
  record SetSnapshot(String snapshotId) implements TransactionStatement {}
}
