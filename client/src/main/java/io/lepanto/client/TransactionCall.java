package io.lepanto.client;

import io.lepanto.client.Attempt.Response;
import io.lepanto.client.Outcome.Status;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Determines the {@link Outcome} of one transaction. A rejection of one attempt says nothing about
 * another that is unanswered: that may have committed, or may wait in a paused node and commit
 * after the data has changed. So the other attempts are fenced, and the transaction's key then
 * decides.
 */
final class TransactionCall {

  private final IdempotentTransaction transaction;
  private final AtomicTask task;

  private final HedgedCall write;
  private int resolvingAttemptCount;
  private @Nullable SQLException resolutionError;

  TransactionCall(
      TerminalConnections connections, IdempotentTransaction transaction, long deadlineNanos) {

    this.transaction = transaction;

    task = new AtomicTask(transaction);
    write = new HedgedCall(connections, task, deadlineNanos);
  }

  /** Runs attempts until one is answered or refused. Returns the outcome if that has decided it. */
  @Nullable Outcome awaitDirectOutcome() throws InterruptedException {
    Response answer = write.awaitAnswerOrRefusal();
    return answer == null ? null : findDirectOutcome();
  }

  boolean hasAnswer() {
    return !write.getAnswers().isEmpty();
  }

  Outcome awaitOutcome() throws InterruptedException {
    Response answer = write.awaitAnswer();
    if (answer == null) {
      return createOutcome(
          write.isInDoubt() ? Status.UNKNOWN : Status.UNAVAILABLE, write.getLastError());
    }
    Outcome outcome = findDirectOutcome();
    if (outcome != null) {
      return outcome;
    }
    Outcome resolved = resolveRejection(answer);
    // The answer of a pending attempt cuts the resolution short.
    return Objects.requireNonNullElse(findDirectOutcome(), resolved);
  }

  private Outcome resolveRejection(Response rejection) throws InterruptedException {
    // An attempt that ends during the read may have committed after it.
    boolean wasInDoubt = write.isInDoubt();
    // Most such rejections are the duplicate key of an attempt that committed, and need no fence.
    Outcome outcome = readOutcome(rejection);
    if (outcome.status() != Status.REJECTED || !wasInDoubt) {
      return outcome;
    }
    // A fence writes to every fragment, so it is slower than a node that still makes progress.
    write.awaitActiveAttempts();
    // A server other than Lepanto has no fence, so there only an attempt's own answer ends it.
    return !write.isInDoubt() || fenceAttempts() || write.awaitAllOutcomes()
        ? readOutcome(rejection)
        : createOutcome(Status.UNKNOWN, resolutionError);
  }

  /** Returns the outcome if the attempts' own answers decide it. */
  private @Nullable Outcome findDirectOutcome() {
    boolean isRejected = !write.isInDoubt();
    for (Response answer : write.getAnswers()) {
      if (answer.result()) {
        return createOutcome(Status.COMMITTED, null);
      }
      isRejected &= task.provesNoChange(answer.error());
    }
    return isRejected
        ? createOutcome(Status.REJECTED, write.getAnswers().getFirst().error())
        : null;
  }

  private Outcome readOutcome(Response rejection) throws InterruptedException {
    Response read = runResolvingTask(transaction::isCommitted);
    if (read == null) {
      // The read fails like the transaction itself if, for example, their table does not exist.
      boolean isRolledBack =
          !write.isInDoubt()
              && write.getAnswers().stream()
                  .map(Response::error)
                  .allMatch(ErrorClass::isFromServer);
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
    HedgedCall call = write.createResolvingCall(resolvingTask, () -> findDirectOutcome() != null);
    Response answer = call.awaitAnswer();
    resolvingAttemptCount += call.getAttemptCount();
    resolutionError = call.getLastError();
    return resolutionError == null ? answer : null;
  }

  private Outcome createOutcome(Status status, @Nullable SQLException error) {
    return new Outcome(status, error, write.getAttemptCount() + resolvingAttemptCount);
  }
}
