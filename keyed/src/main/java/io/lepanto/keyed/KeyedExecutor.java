package io.lepanto.keyed;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.Clock;
import io.lepanto.transaction.Cancellation;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionManager;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs batches of keyed statements from a gateway. It is confined to the event loop, and its
 * futures report failures in the outcome and never complete exceptionally.
 */
public final class KeyedExecutor {
  private static final int MAX_PREDICTION_COUNT = 4096;

  /** A snapshot waits for no writer, so a query soon prefers one. */
  private static final int READ_LOCK_TIMEOUT_MILLIS = 1;

  private final TransactionManager transactions;
  private final IntSupplier defaultFragment;
  private final LoadShedder shedder;
  private final TableScanAdmission scanAdmission;
  private final Map<Integer, WritePrediction> predictionsByShapeHash = new HashMap<>();

  /** Reused, so that encoding a call allocates only its result. */
  private final BinaryWriter scratch = new BinaryWriter();

  /** Reads replicated tables from {@code defaultFragment}, unless a batch needs another anyway. */
  public KeyedExecutor(
      TransactionManager transactions,
      IntSupplier defaultFragment,
      Clock clock,
      int fragmentCount) {
    this.transactions = transactions;
    shedder = new LoadShedder(clock, fragmentCount);
    scanAdmission = new TableScanAdmission(clock);
    this.defaultFragment = defaultFragment;
  }

  /**
   * Runs {@code invocations} as one attempt of a transaction, with one call for each fragment. If
   * the outcome is declined, nothing was applied, and the caller runs the batch in an open
   * transaction instead. An overloaded fragment is not called, and the outcome is 57P03.
   */
  public CompletableFuture<KeyedOutcome> executeAndCommit(
      List<Invocation> invocations, long priority, Cancellation cancellation) {
    if (invocations.size() == 1
        && invocations.getFirst().statement().isReadOnly()
        && invocations.getFirst().statement().getStages().isUniqueLookup()) {
      return new StagedRun(this::readLookupStage).runStages(invocations.getFirst());
    }
    if (invocations.size() == 1 && isJoinOfKnownKeys(invocations.getFirst().statement())) {
      return readUnderTentativeLocks(invocations.getFirst(), cancellation);
    }
    List<RoutedStatement> statements = new ArrayList<>(invocations.size());
    boolean isReadOnly = true;
    long totalCost = 0;
    for (Invocation invocation : invocations) {
      if (invocation.statement().isSequential()) {
        return CompletableFuture.completedFuture(KeyedOutcome.DECLINED);
      }
      RoutedStatement statement;
      try {
        statement = RoutedStatement.route(invocation);
      } catch (DatabaseException failure) {
        // An earlier statement has a result, or an error of its own that comes first.
        return CompletableFuture.completedFuture(
            statements.isEmpty() ? KeyedOutcome.createFailure(failure) : KeyedOutcome.DECLINED);
      }
      if (statement == null || totalCost + statement.cost() > RoutedStatement.MAX_COST) {
        return CompletableFuture.completedFuture(KeyedOutcome.DECLINED);
      }
      statements.add(statement);
      totalCost += statement.cost();
      isReadOnly &= invocation.statement().isReadOnly();
    }

    CallBatch batch = new CallBatch(statements, Messages.Mode.AUTOCOMMIT, defaultFragment, scratch);
    if (isReadOnly && batch.getFragmentCount() != 1) {
      // Only a snapshot reads several fragments consistently without locks.
      return CompletableFuture.completedFuture(KeyedOutcome.DECLINED);
    }
    CallBatch.Sender sender =
        isReadOnly
            ? calls -> transactions.readLatest(calls.getFirst()).thenApply(List::of)
            : calls -> transactions.executeAndCommit(calls, priority, cancellation);
    return runIfAdmitted(batch, totalCost, sender);
  }

  private static boolean isJoinOfKnownKeys(KeyedStatement statement) {
    return statement.isReadOnly() && statement.isSequential() && !statement.readsAllFragments();
  }

  /**
   * Reads consistently without a snapshot, which would involve every node. Any writer of the rows
   * aborts this attempt, which is then declined and repeated on a snapshot.
   */
  private CompletableFuture<KeyedOutcome> readUnderTentativeLocks(
      Invocation invocation, Cancellation cancellation) {
    Transaction reader = transactions.beginTransaction();
    reader.yieldPrecedence();
    reader.setLockTimeout(READ_LOCK_TIMEOUT_MILLIS);
    cancellation.setAction(reader::rollback);
    return new StagedRun(
            stage ->
                new CallBatch(List.of(stage), Messages.Mode.READ, defaultFragment, scratch)
                    .runCalls(reader::readBeforeWrite))
        .runStages(invocation)
        .thenCompose(
            outcome ->
                outcome.isComplete()
                    ? reader
                        .commit()
                        .handle((_, failure) -> failure == null ? outcome : KeyedOutcome.DECLINED)
                    : CompletableFuture.completedFuture(KeyedOutcome.DECLINED))
        .whenComplete((_, _) -> reader.rollback());
  }

  /** The second stage verifies an entry, so only the absence of one needs a linearizable read. */
  private CompletableFuture<KeyedOutcome> readLookupStage(RoutedStatement stage) {
    if (!stage.getStatement().getStages().isUniqueLookup()) {
      return readFragment(stage, transactions::readLatest);
    }
    return readFragment(stage, transactions::readApplied)
        .thenCompose(
            outcome ->
                outcome.isComplete() && outcome.results().getFirst().rowCount() == 0
                    ? readFragment(stage, transactions::readLatest)
                    : CompletableFuture.completedFuture(outcome));
  }

  private CompletableFuture<KeyedOutcome> readFragment(
      RoutedStatement stage, Function<ProcedureCall, CompletableFuture<ProcedureResult>> reader) {
    return runIfAdmitted(
        new CallBatch(List.of(stage), Messages.Mode.AUTOCOMMIT, defaultFragment, scratch),
        stage.cost(),
        calls -> reader.apply(calls.getFirst()).thenApply(List::of));
  }

  private CompletableFuture<KeyedOutcome> runIfAdmitted(
      CallBatch batch, long totalCost, CallBatch.Sender sender) {
    int fragmentId = batch.getFirstFragmentId();
    LoadShedder.Permit permit =
        shedder.tryAcquire(fragmentId, totalCost * RoutedStatement.BYTES_PER_COST);
    if (permit == null) {
      return CompletableFuture.completedFuture(
          KeyedOutcome.createFailure(shedder.createRefusal(fragmentId)));
    }
    return batch.runCalls(sender).whenComplete((_, _) -> shedder.releasePermit(permit));
  }

  /**
   * Runs {@code invocations} in {@code transaction}. If the outcome is declined, the transaction
   * holds the effects of the statements that have results, and the caller runs the next one as
   * dataflow. After an error the caller rolls back.
   *
   * @param trace that of a transaction block that may write, or null to read only from the snapshot
   */
  public CompletableFuture<KeyedOutcome> execute(
      Transaction transaction, List<Invocation> invocations, @Nullable TransactionTrace trace) {
    if (invocations.isEmpty()) {
      return CompletableFuture.completedFuture(new KeyedOutcome(List.of(), null, false));
    }
    Invocation first = invocations.getFirst();
    List<RoutedStatement> statements;
    try {
      statements = routeLeadingStatements(invocations);
    } catch (DatabaseException failure) {
      return CompletableFuture.completedFuture(KeyedOutcome.createFailure(failure));
    }
    List<Invocation> remaining =
        invocations.subList(Math.max(1, statements.size()), invocations.size());
    boolean runsAlone = statements.size() <= 1;
    transaction.beginStatement();
    CompletableFuture<KeyedOutcome> leading =
        statements.isEmpty()
            ? runInStages(transaction, first, trace)
            : runInTransaction(transaction, statements, trace);
    return leading
        .thenCompose(
            outcome -> {
              if (outcome.isDeclined() && runsAlone) {
                // They would otherwise delay writers for as long as the dataflow runs.
                return transaction.releaseStatementLocks().thenApply(_ -> outcome);
              }
              return outcome.isComplete() && !remaining.isEmpty()
                  ? execute(transaction, remaining, trace).thenApply(outcome::append)
                  : CompletableFuture.completedFuture(outcome);
            })
        .exceptionally(KeyedOutcome::createFailure);
  }

  private CompletableFuture<KeyedOutcome> runInStages(
      Transaction transaction, Invocation invocation, @Nullable TransactionTrace trace) {
    KeyedStatement statement = invocation.statement();
    KeyedStatement staged = statement.isSequential() ? statement : statement.getStages().fallback();
    if (staged == null) {
      return CompletableFuture.completedFuture(KeyedOutcome.DECLINED);
    }
    int missingRunCount = scanAdmission.countMissingRuns(invocation, trace != null);
    if (missingRunCount > 0) {
      if (trace != null && missingRunCount <= TableScanAdmission.MIN_RUN_COUNT) {
        trace.markDataflowTemporary();
      }
      return CompletableFuture.completedFuture(KeyedOutcome.DECLINED);
    }
    return new StagedRun(stage -> runInTransaction(transaction, List.of(stage), trace))
        .runStages(invocation.withStatement(staged))
        .whenComplete(
            (outcome, _) -> {
              if (outcome.isDeclined()) {
                scanAdmission.recordDecline(invocation);
              }
            });
  }

  private CompletableFuture<KeyedOutcome> runInTransaction(
      Transaction transaction, List<RoutedStatement> statements, @Nullable TransactionTrace trace) {
    if (!statements.getFirst().getStatement().isReadOnly()) {
      if (trace != null) {
        statements.forEach(trace::addWrite);
      }
      return new CallBatch(statements, Messages.Mode.LOCKED, defaultFragment, scratch)
          .runCalls(transaction::execute);
    }
    return trace == null
        ? new CallBatch(statements, Messages.Mode.READ, defaultFragment, scratch)
            .runCalls(transaction::readSnapshot)
        : runTracedReads(transaction, statements, trace);
  }

  private CompletableFuture<KeyedOutcome> runTracedReads(
      Transaction transaction, List<RoutedStatement> statements, TransactionTrace trace) {
    boolean predictsWrite = true;
    boolean predictsUpdate = true;
    for (RoutedStatement statement : statements) {
      if (predictionsByShapeHash.size() >= MAX_PREDICTION_COUNT) {
        predictionsByShapeHash.clear();
      }
      WritePrediction prediction =
          predictionsByShapeHash.computeIfAbsent(
              statement.getStatement().getShapeHash(), _ -> new WritePrediction());
      predictsWrite &= trace.addRead(statement, prediction);
      predictsUpdate &= prediction.predictsUpdate();
    }
    Messages.Mode mode = predictsUpdate ? Messages.Mode.READ_BEFORE_UPDATE : Messages.Mode.READ;
    return predictsWrite
        ? new CallBatch(statements, mode, () -> trace.selectFragment(defaultFragment), scratch)
            .runCalls(transaction::readBeforeWrite)
        : runInTransaction(transaction, statements, null);
  }

  /**
   * Routes the statements that can travel with the first: none if it is declined or has stages.
   * They all read the snapshot or all take locks, and no write follows a statement that a fragment
   * may decline.
   */
  private static List<RoutedStatement> routeLeadingStatements(List<Invocation> invocations) {
    List<RoutedStatement> statements = new ArrayList<>();
    boolean isReadOnly = invocations.getFirst().statement().isReadOnly();
    long totalCost = 0;
    for (Invocation invocation : invocations) {
      if (invocation.statement().isSequential()) {
        break;
      }
      KeyedStatement.Traits traits = invocation.statement().getTraits();
      RoutedStatement statement = null;
      try {
        statement = traits.isReadOnly() == isReadOnly ? RoutedStatement.route(invocation) : null;
      } catch (DatabaseException failure) {
        if (statements.isEmpty()) {
          throw failure;
        }
      }
      boolean mayStopAfterWrites = invocation.statement().isDeclinable() && !isReadOnly;
      if (statement == null
          || totalCost + statement.cost() > RoutedStatement.MAX_COST
          || (mayStopAfterWrites && statement.shares().length > 1)) {
        break;
      }
      statements.add(statement);
      totalCost += statement.cost();
      if (mayStopAfterWrites) {
        break;
      }
    }
    return statements;
  }
}
