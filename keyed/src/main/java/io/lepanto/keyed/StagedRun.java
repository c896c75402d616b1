package io.lepanto.keyed;

import io.lepanto.common.error.DatabaseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link Stages} of one statement in sequence, on the event loop. Only the last stage and
 * the index writes change rows, so until then the statement can still be declined.
 *
 * @param runner sends the calls of one stage
 */
record StagedRun(
    Invocation invocation, Function<RoutedStatement, CompletableFuture<KeyedOutcome>> runner) {
  CompletableFuture<KeyedOutcome> runStages() {
    return invocation.statement().needsDataflow()
        ? CompletableFuture.completedFuture(KeyedOutcome.DECLINED)
        : runStage(invocation, null, 0).exceptionally(KeyedOutcome::createFailure);
  }

  private CompletableFuture<KeyedOutcome> runStage(
      Invocation stage, @Nullable List<List<@Nullable Object>> rows, int successorIndex) {
    RoutedStatement routed;
    try {
      routed = RoutedStatement.route(stage, rows);
    } catch (DatabaseException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    KeyedStatement statement = stage.statement();
    return routed == null
            || (routed.shares().length > 1 && statement.isDeclinable() && statement.hasWrite())
        ? CompletableFuture.completedFuture(KeyedOutcome.DECLINED)
        : runner
            .apply(routed)
            .thenCompose(
                outcome ->
                    outcome.isComplete()
                        ? continueAfter(outcome.results().getFirst(), successorIndex)
                        : CompletableFuture.completedFuture(outcome));
  }

  private CompletableFuture<KeyedOutcome> continueAfter(KeyedResult result, int successorIndex) {
    List<KeyedStatement> successors = invocation.statement().getStages().successors();
    for (int index = successorIndex; index < successors.size(); index++) {
      KeyedStatement stage = successors.get(index);
      if (result.rowCount() > 0 || stage.hasAggregate()) {
        List<List<@Nullable Object>> rows = new ArrayList<>(result.rows());
        while (rows.size() < result.rowCount()) {
          rows.add(List.of()); // Rows without columns are only counted.
        }
        return runStage(
            new Invocation(stage, invocation.context(), invocation.fence()), rows, index + 1);
      }
    }
    return writeIndexes(result);
  }

  private CompletableFuture<KeyedOutcome> writeIndexes(KeyedResult result) {
    int columnCount = invocation.statement().getStages().resultColumnCount();
    List<List<@Nullable Object>> rows =
        new ArrayList<>(columnCount == 0 ? List.of() : result.rows());
    rows.replaceAll(row -> row.subList(0, columnCount));
    KeyedOutcome success =
        new KeyedOutcome(List.of(new KeyedResult(result.rowCount(), rows)), null, false);
    List<RoutedStatement.Share> shares =
        RoutedStatement.routeIndexWrites(invocation, result.rows());
    if (shares.isEmpty()) {
      return CompletableFuture.completedFuture(success);
    }
    return runner
        .apply(new RoutedStatement(invocation, shares.toArray(RoutedStatement.Share[]::new), 0))
        .thenApply(
            outcome -> {
              DatabaseException error =
                  outcome.isDeclined() ? CallBatch.createBudgetConflict() : outcome.error();
              if (outcome.isDeclined()) {
                invocation.statement().markDeclinable();
              }
              return error == null ? success : KeyedOutcome.createFailure(error);
            });
  }
}
