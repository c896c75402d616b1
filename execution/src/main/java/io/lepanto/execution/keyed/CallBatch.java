package io.lepanto.execution.keyed;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/** Consecutive statements that travel together, as one call for each fragment. */
final class CallBatch {
  /** Sends calls to their fragments. */
  @FunctionalInterface
  interface Sender {
    CompletableFuture<List<ProcedureResult>> sendCalls(List<ProcedureCall> calls);
  }

  private final List<RoutedStatement> statements;
  private final Messages.Mode mode;
  private final List<FragmentCall> calls;

  /** Statements that can run anywhere go to a fragment that others need, or else the local one. */
  CallBatch(List<RoutedStatement> statements, Messages.Mode mode, IntSupplier defaultFragment) {
    this.statements = statements;
    this.mode = mode;
    int defaultFragmentId = findDefaultFragment(defaultFragment);
    Map<Integer, FragmentCall> callsByFragment = new TreeMap<>();
    for (int index = 0; index < statements.size(); index++) {
      RoutedStatement statement = statements.get(index);
      for (var entry : statement.rowsByFragment().entrySet()) {
        int fragmentId =
            entry.getKey() == RoutedStatement.ANY_FRAGMENT ? defaultFragmentId : entry.getKey();
        callsByFragment
            .computeIfAbsent(fragmentId, FragmentCall::new)
            .addStatement(index, statement, entry.getValue());
      }
    }
    calls = new ArrayList<>(callsByFragment.values());
    // The last call holds its locks for the shortest time, and new rows are rarely contended.
    calls.sort(Comparator.comparing(FragmentCall::changesRows));
  }

  int getFragmentCount() {
    return calls.size();
  }

  /** Runs the calls, and repeats them once with their programs if a node lacks one. */
  CompletableFuture<KeyedOutcome> runCalls(Sender sender) {
    return send(calls, false, sender)
        .thenCompose(
            _ -> {
              List<FragmentCall> unknown = new ArrayList<>(0);
              for (FragmentCall call : calls) {
                if (call.getStatus() == Messages.Status.UNKNOWN_PROGRAM) {
                  unknown.add(call);
                }
              }
              return unknown.isEmpty()
                  ? CompletableFuture.completedFuture(combineResults())
                  : send(mode == Messages.Mode.AUTOCOMMIT ? calls : unknown, true, sender)
                      .thenApply(_ -> combineResults());
            });
  }

  /** Registers what a finished batch read from the snapshot. */
  void recordReads(Transaction transaction) {
    calls.forEach(call -> call.recordReads(transaction));
  }

  private int findDefaultFragment(IntSupplier defaultFragment) {
    for (RoutedStatement statement : statements) {
      int fragmentId = statement.rowsByFragment().keySet().iterator().next();
      if (fragmentId != RoutedStatement.ANY_FRAGMENT) {
        return fragmentId;
      }
    }
    return defaultFragment.getAsInt();
  }

  private CompletableFuture<Void> send(
      List<FragmentCall> selected, boolean attachesPrograms, Sender sender) {
    List<ProcedureCall> requests = new ArrayList<>(selected.size());
    for (FragmentCall call : selected) {
      requests.add(call.encodeRequest(mode, attachesPrograms));
    }
    return sender
        .sendCalls(requests)
        .thenAccept(
            results -> {
              for (int index = 0; index < selected.size(); index++) {
                selected.get(index).setResponse(results.get(index));
              }
            });
  }

  /** Returns the results up to the first statement that did not complete on every fragment. */
  private KeyedOutcome combineResults() {
    List<ResultBuilder> builders = new ArrayList<>(statements.size());
    statements.forEach(statement -> builders.add(new ResultBuilder(statement.getStatement())));
    int completedCount = statements.size();
    DatabaseException firstError = null;
    for (FragmentCall call : calls) {
      DatabaseException error = call.readResults(builders);
      if (call.getStatus() != Messages.Status.COMPLETE
          && call.getStoppedIndex()
              < completedCount + (error != null && firstError == null ? 1 : 0)) {
        completedCount = call.getStoppedIndex();
        firstError = error;
      }
    }
    boolean isDeclined = completedCount < statements.size() && firstError == null;
    if (isDeclined && mode == Messages.Mode.AUTOCOMMIT) {
      return KeyedOutcome.DECLINED;
    }
    List<KeyedResult> results = new ArrayList<>(completedCount);
    while (results.size() < completedCount) {
      results.add(builders.get(results.size()).buildResult());
    }
    return new KeyedOutcome(results, firstError, isDeclined);
  }
}
