package io.lepanto.keyed;

import io.lepanto.common.error.DatabaseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link Stages} of one statement in sequence, on the event loop. Only the last stage and
 * the index writes change rows, so until then the statement can still be declined.
 */
final class StagedRun {
  private final Function<RoutedStatement, CompletableFuture<KeyedOutcome>> runner;
  private final FragmentRun gatewayRun = new FragmentRun(null, false);

  /** Runs the stages that any fragment can, so that they involve no further one. */
  private int lastFragmentId = RoutedStatement.ANY_FRAGMENT;

  /** Whether a fragment has been called, which fails if the plan is stale. */
  private boolean hasCheckedVersions;

  /** {@code runner} sends the calls of one stage. */
  StagedRun(Function<RoutedStatement, CompletableFuture<KeyedOutcome>> runner) {
    this.runner = runner;
  }

  CompletableFuture<KeyedOutcome> runStages(Invocation invocation) {
    if (invocation.statement().needsDataflow() || invocation.isScanForbidden()) {
      return createDecline();
    }
    return runSubqueries(invocation, 0).exceptionally(KeyedOutcome::createFailure);
  }

  /** A subquery's error counts only if a row needs its value, which a dataflow then decides. */
  private CompletableFuture<KeyedOutcome> runSubqueries(Invocation invocation, int index) {
    List<KeyedStatement> subqueries = invocation.statement().getStages().subqueries();
    if (index == subqueries.size()) {
      return runStage(invocation, 0, null);
    }
    return continueWith(
        runStage(invocation.withStatement(subqueries.get(index)), 0, null),
        result ->
            result.rowCount() > 1
                ? createDecline()
                : runSubqueries(
                    invocation.withParameter(
                        result.rowCount() == 0 ? null : result.rows().getFirst().getFirst()),
                    index + 1));
  }

  /** {@code rows} is null for the first stage, whose rows the gateway computes. */
  private CompletableFuture<KeyedOutcome> runStage(
      Invocation invocation, int index, @Nullable List<List<@Nullable Object>> rows) {
    Stages stages = invocation.statement().getStages();
    KeyedStatement stage = index == 0 ? invocation.statement() : stages.successors().get(index - 1);
    CompletableFuture<KeyedOutcome> outcome;
    try {
      if (!stage.usesTables() && (hasCheckedVersions || !stages.successors().isEmpty())) {
        outcome =
            CompletableFuture.completedFuture(stage.runAtGateway(rows, invocation, gatewayRun));
      } else if (hasCheckedVersions
          && rows != null
          && rows.isEmpty()
          && !stage.hasGlobalAggregate()) {
        return continueAfter(invocation, index, new KeyedResult(0, rows));
      } else {
        RoutedStatement routed = RoutedStatement.route(invocation.withStatement(stage), rows);
        if (routed == null
            || (routed.shares().length > 1 && stage.isDeclinable() && stage.hasWrite())) {
          KeyedStatement fallback = index == 0 ? stages.fallback() : null;
          return fallback == null ? createDecline() : runStages(invocation.withStatement(fallback));
        }
        outcome = sendStage(routed);
      }
    } catch (DatabaseException failure) {
      return stage.isSubquery() ? createDecline() : CompletableFuture.failedFuture(failure);
    }
    return continueWith(outcome, result -> continueAfter(invocation, index, result));
  }

  private CompletableFuture<KeyedOutcome> sendStage(RoutedStatement routed) {
    RoutedStatement.Share first = routed.shares()[0];
    if (first.fragmentId() != RoutedStatement.ANY_FRAGMENT) {
      lastFragmentId = first.fragmentId();
    }
    hasCheckedVersions = true;
    routed.shares()[0] = new RoutedStatement.Share(lastFragmentId, first.statement(), first.rows());
    return runner.apply(routed);
  }

  private CompletableFuture<KeyedOutcome> continueAfter(
      Invocation invocation, int index, KeyedResult result) {
    Stages stages = invocation.statement().getStages();
    if (index == stages.successors().size()) {
      return stages.writesIndexesAtOnce()
          ? CompletableFuture.completedFuture(KeyedOutcome.createSuccess(result))
          : writeIndexes(invocation, result);
    }
    // Rows without columns are only counted.
    return runStage(
        invocation,
        index + 1,
        result.rows().isEmpty()
            ? Collections.nCopies((int) result.rowCount(), List.of())
            : result.rows());
  }

  private CompletableFuture<KeyedOutcome> writeIndexes(Invocation invocation, KeyedResult result) {
    int columnCount = invocation.statement().getStages().resultColumnCount();
    List<List<@Nullable Object>> rows =
        new ArrayList<>(columnCount == 0 ? List.of() : result.rows());
    rows.replaceAll(row -> row.subList(0, columnCount));
    KeyedOutcome success = KeyedOutcome.createSuccess(new KeyedResult(result.rowCount(), rows));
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

  private static CompletableFuture<KeyedOutcome> continueWith(
      CompletableFuture<KeyedOutcome> stage,
      Function<KeyedResult, CompletableFuture<KeyedOutcome>> next) {
    return stage.thenCompose(
        outcome -> outcome.isComplete() ? next.apply(outcome.results().getFirst()) : stage);
  }

  private static CompletableFuture<KeyedOutcome> createDecline() {
    return CompletableFuture.completedFuture(KeyedOutcome.DECLINED);
  }
}
