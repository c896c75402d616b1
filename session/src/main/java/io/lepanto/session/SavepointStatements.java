package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.session.SessionTransaction.Savepoint;
import java.util.concurrent.CompletableFuture;

/** Runs SAVEPOINT, RELEASE and ROLLBACK TO. Each returns its tag. */
record SavepointStatements(SessionState state) {
  private static final int MAX_SAVEPOINT_COUNT = 100_000;
  private static final int UNCHARGED_SAVEPOINT_COUNT = 16;

  /** A savepoint with settings of its own. */
  private static final long SAVEPOINT_BYTES = 1024;

  CompletableFuture<String> createSavepoint(String name) {
    SessionTransaction transaction = requireBlock("SAVEPOINT");
    if (transaction.getSavepointCount() == MAX_SAVEPOINT_COUNT) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most %d unreleased savepoints".formatted(MAX_SAVEPOINT_COUNT));
    }
    return transaction
        .openTransaction()
        .createSavepoint()
        .thenApply(
            id -> {
              Savepoint savepoint =
                  transaction.captureSavepoint(name, id, state.portals.getCreatedCount());
              if (transaction.getSavepointCount() >= UNCHARGED_SAVEPOINT_COUNT) {
                state.reserveMemory(savepoint, SAVEPOINT_BYTES);
              }
              transaction.addSavepoint(savepoint);
              return "SAVEPOINT";
            });
  }

  CompletableFuture<String> releaseSavepoint(String name) {
    requireBlock("RELEASE SAVEPOINT").releaseSavepoint(name);
    return CompletableFuture.completedFuture("RELEASE");
  }

  CompletableFuture<String> rollbackToSavepoint(String name) {
    SessionTransaction transaction = requireBlock("ROLLBACK TO SAVEPOINT");
    Savepoint savepoint = transaction.truncateSavepoints(name);
    if (transaction.isRolledBack()) {
      throw createTransactionAbort("an earlier serialization failure");
    }
    state.stopStatement();
    CompletableFuture<Void> exits = new CompletableFuture<>();
    state
        .portals
        .getWorkerExits()
        .thenRun(() -> state.getEventLoop().execute(() -> exits.complete(null)));
    return state
        .registerCancellable(exits)
        .thenCompose(_ -> transaction.openTransaction().rollbackToSavepoint(savepoint.id()))
        .handle(
            (_, failure) -> {
              if (failure != null) { // The session replaces this error if it is a cancellation.
                throw createTransactionAbort(DatabaseException.fromThrowable(failure).getMessage());
              }
              transaction.restoreSavepoint(savepoint);
              return "ROLLBACK";
            });
  }

  private SessionTransaction requireBlock(String commandName) {
    if (state.getTransaction().getState() == SessionTransaction.State.IMPLICIT) {
      throw ControlStatements.createNoBlockError(commandName);
    }
    return state.getTransaction();
  }

  private static DatabaseException createTransactionAbort(String cause) {
    return new DatabaseException(
            SqlState.SERIALIZATION_FAILURE, "the whole transaction has been aborted: " + cause)
        .withField(ErrorField.HINT, "Use ROLLBACK, and retry the transaction from its beginning.");
  }
}
