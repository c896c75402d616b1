package io.lepanto.keyed;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/** Consecutive statements that travel together, as one call for each fragment. */
final class CallBatch {
  /** Sends calls to their fragments. */
  @FunctionalInterface
  interface Sender {
    CompletableFuture<List<ProcedureResult>> sendCalls(List<ProcedureCall> calls);
  }

  /** The last call holds its locks for the shortest time, and new rows are rarely contended. */
  private static final Comparator<FragmentCall> CALL_ORDER =
      Comparator.comparing(FragmentCall::changesRows).thenComparingInt(FragmentCall::getFragmentId);

  private final List<RoutedStatement> statements;
  private final Messages.Mode mode;
  private final BinaryWriter scratch;
  private final List<FragmentCall> calls = new ArrayList<>(2);
  private final CompletableFuture<KeyedOutcome> outcome = new CompletableFuture<>();

  /**
   * Statements that can run anywhere go to a fragment that others need, or else the local one.
   *
   * @param scratch a buffer that is overwritten whenever a call is encoded
   */
  CallBatch(
      List<RoutedStatement> statements,
      Messages.Mode mode,
      IntSupplier defaultFragment,
      BinaryWriter scratch) {
    this.statements = statements;
    this.scratch = scratch;
    int defaultFragmentId = findDefaultFragment(defaultFragment);
    for (int index = 0; index < statements.size(); index++) {
      RoutedStatement statement = statements.get(index);
      for (RoutedStatement.Share share : statement.shares()) {
        int fragmentId = share.fragmentId();
        getCall(fragmentId == RoutedStatement.ANY_FRAGMENT ? defaultFragmentId : fragmentId)
            .addStatement(index, statement, share);
      }
    }
    if (calls.size() > 1) {
      calls.sort(CALL_ORDER);
    }
    this.mode =
        mode == Messages.Mode.LOCKED && calls.size() > 1 ? Messages.Mode.LOCKED_IN_PARALLEL : mode;
  }

  int getFirstFragmentId() {
    return calls.getFirst().getFragmentId();
  }

  int getFragmentCount() {
    return calls.size();
  }

  /**
   * Runs the calls, and repeats them once with their programs if a node lacks one. The future
   * reports a failure in the outcome.
   */
  CompletableFuture<KeyedOutcome> runCalls(Sender sender) {
    sendCalls(calls, false, sender);
    return outcome;
  }

  private FragmentCall getCall(int fragmentId) {
    for (FragmentCall call : calls) {
      if (call.getFragmentId() == fragmentId) {
        return call;
      }
    }
    FragmentCall call = new FragmentCall(fragmentId);
    calls.add(call);
    return call;
  }

  private int findDefaultFragment(IntSupplier defaultFragment) {
    for (RoutedStatement statement : statements) {
      int fragmentId = statement.shares()[0].fragmentId();
      if (fragmentId != RoutedStatement.ANY_FRAGMENT) {
        return fragmentId;
      }
    }
    return defaultFragment.getAsInt();
  }

  private void sendCalls(List<FragmentCall> selected, boolean attachesPrograms, Sender sender) {
    List<ProcedureCall> requests = new ArrayList<>(selected.size());
    for (FragmentCall call : selected) {
      requests.add(call.encodeRequest(mode, attachesPrograms, scratch));
    }
    sender
        .sendCalls(requests)
        .whenComplete(
            (results, failure) -> {
              try {
                if (failure == null) {
                  receiveResults(selected, results, attachesPrograms, sender);
                } else {
                  outcome.complete(KeyedOutcome.createFailure(failure));
                }
              } catch (RuntimeException defect) {
                DatabaseException error = DatabaseException.fromThrowable(defect);
                boolean isCommitted =
                    mode == Messages.Mode.AUTOCOMMIT
                        && failure == null
                        && results.stream().noneMatch(ProcedureResult::isFailed);
                outcome.complete(
                    KeyedOutcome.createFailure(isCommitted ? error.withUnknownOutcome() : error));
              }
            });
  }

  private void receiveResults(
      List<FragmentCall> selected,
      List<ProcedureResult> results,
      boolean hasAttachedPrograms,
      Sender sender) {
    boolean lacksProgram = false;
    for (int index = 0; index < selected.size(); index++) {
      selected.get(index).setResponse(results.get(index));
      lacksProgram |= selected.get(index).lacksProgram();
    }
    if (!lacksProgram || hasAttachedPrograms) {
      outcome.complete(combineResults());
    } else if (mode == Messages.Mode.AUTOCOMMIT) {
      sendCalls(calls, true, sender);
    } else {
      sendCalls(calls.stream().filter(FragmentCall::lacksProgram).toList(), true, sender);
    }
  }

  /** Returns the error of a statement that is declined although it has written rows. */
  static DatabaseException createBudgetConflict() {
    return new DatabaseException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access due to a statement that exceeded the work budget of a fragment after it had run on another")
        .withField(ErrorField.HINT, "A retry runs the statement as a dataflow.");
  }

  /** Returns whether some fragment has completed a statement at or after {@code statementIndex}. */
  private boolean hasResultFrom(int statementIndex) {
    return calls.stream().anyMatch(call -> call.getLastCompletedIndex() >= statementIndex);
  }

  /** Returns the results up to the first statement that did not complete on every fragment. */
  private KeyedOutcome combineResults() {
    List<ResultBuilder> builders = new ArrayList<>(statements.size());
    for (RoutedStatement statement : statements) {
      builders.add(new ResultBuilder(statement.getStatement()));
    }
    int completedCount = statements.size();
    DatabaseException firstError = null;
    // Within a statement, the error of a row precedes that of an index entry.
    boolean hasRowError = false;
    for (FragmentCall call : calls) {
      DatabaseException error = call.readResults(builders);
      if (call.getStatus() != Messages.Status.COMPLETE
          && call.getStoppedIndex() < completedCount + (error != null && !hasRowError ? 1 : 0)) {
        completedCount = call.getStoppedIndex();
        firstError = error;
        hasRowError = error != null && !call.hasStoppedAtIndexWrite();
      }
    }
    boolean isDeclined = completedCount < statements.size() && firstError == null;
    if (isDeclined && mode == Messages.Mode.AUTOCOMMIT) {
      return KeyedOutcome.DECLINED;
    }
    boolean keepsWrites = mode == Messages.Mode.LOCKED || mode == Messages.Mode.LOCKED_IN_PARALLEL;
    if (isDeclined
        && keepsWrites
        && hasResultFrom(completedCount)
        && statements.get(completedCount).getStatement().hasWrite()) {
      statements.get(completedCount).getStatement().markDeclinable();
      isDeclined = false;
      firstError = createBudgetConflict();
    }
    List<KeyedResult> results = new ArrayList<>(completedCount);
    while (results.size() < completedCount) {
      results.add(builders.get(results.size()).buildResult());
    }
    return new KeyedOutcome(results, firstError, isDeclined);
  }
}
