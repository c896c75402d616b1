package io.lepanto.client;

import io.lepanto.client.Attempt.Response;
import io.lepanto.client.Outcome.Status;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Determines the {@link Outcome} of one transaction. A rejection of one attempt says nothing about
 * another that is unanswered: that may have committed, or may wait in a paused node and commit
 * after the data has changed. So the other attempts are fenced, and the transaction's key then
 * decides.
 */
final class TransactionCall {
  private final TerminalConnections connections;
  private final IdempotentTransaction transaction;
  private final AtomicTask task;
  private final long deadlineNanos;
  private final HedgedCall write;
  private int resolvingAttemptCount;
  private @Nullable SQLException resolutionError;

  TransactionCall(
      TerminalConnections connections, IdempotentTransaction transaction, long deadlineNanos) {
    this.connections = connections;
    this.transaction = transaction;
    this.deadlineNanos = deadlineNanos;
    task = new AtomicTask(transaction);
    write = new HedgedCall(connections, task, deadlineNanos);
  }

  /** Runs attempts until one is answered or refused. Returns the outcome if that has decided it. */
  @Nullable Outcome awaitDirectOutcome() throws InterruptedException {
    Response answer = write.awaitAnswerOrRefusal();
    return answer == null ? null : findDirectOutcome(answer);
  }

  Outcome awaitOutcome() throws InterruptedException {
    Response answer = write.awaitAnswer();
    if (answer == null) {
      return createOutcome(
          write.isInDoubt() ? Status.UNKNOWN : Status.UNAVAILABLE, write.getLastError());
    }
    Outcome outcome = findDirectOutcome(answer);
    if (outcome != null) {
      return outcome;
    }
    // Most such rejections are the duplicate key of an attempt that committed, and need no fence.
    outcome = readOutcome(answer);
    if (outcome.status() != Status.REJECTED || !write.isInDoubt()) {
      return outcome;
    }
    // A server other than Lepanto has no fence, so there only an attempt's own answer ends it.
    return fenceAttempts() || write.awaitAllOutcomes()
        ? readOutcome(answer)
        : createOutcome(Status.UNKNOWN, resolutionError);
  }

  private @Nullable Outcome findDirectOutcome(Response answer) {
    if (answer.result()) {
      return createOutcome(Status.COMMITTED, null);
    }
    return !write.isInDoubt() && task.provesNoChange(answer.error())
        ? createOutcome(Status.REJECTED, answer.error())
        : null;
  }

  private Outcome readOutcome(Response rejection) throws InterruptedException {
    Response read = runResolvingTask(transaction::isCommitted);
    if (read == null) {
      // The read fails like the transaction itself if, for example, their table does not exist.
      boolean isRolledBack = !write.isInDoubt() && ErrorClass.isFromServer(rejection.error());
      return isRolledBack
          ? createOutcome(Status.REJECTED, rejection.error())
          : createOutcome(Status.UNKNOWN, resolutionError);
    }
    return read.result()
        ? createOutcome(Status.COMMITTED, null)
        : createOutcome(Status.REJECTED, rejection.error());
  }

  private boolean fenceAttempts() throws InterruptedException {
    List<String> tokens = write.abandonAttempts();
    return runResolvingTask(connection -> fenceConnections(connection, tokens)) != null;
  }

  private static boolean fenceConnections(Connection connection, List<String> tokens)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String token : tokens) {
        statement.execute("CALL lepanto_fence('%s')".formatted(token));
      }
    }
    return true;
  }

  /** Returns the answer to {@code resolvingTask}, or null if it failed or timed out. */
  private @Nullable Response runResolvingTask(ConnectionTask<Boolean> resolvingTask)
      throws InterruptedException {
    HedgedCall call = new HedgedCall(connections, resolvingTask, deadlineNanos);
    Response answer = call.awaitAnswer();
    resolvingAttemptCount += call.getAttemptCount();
    resolutionError = call.getLastError();
    return resolutionError == null ? answer : null;
  }

  private Outcome createOutcome(Status status, @Nullable SQLException error) {
    return new Outcome(status, error, write.getAttemptCount() + resolvingAttemptCount);
  }
}
