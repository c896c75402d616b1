package io.lepanto.transaction.gateway;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Snapshot;
import io.lepanto.transaction.StatementScope;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.gateway.CommitCoordinator.Validation;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Abort;
import io.lepanto.transaction.protocol.Messages.ConfirmLocks;
import io.lepanto.transaction.protocol.Messages.Execute;
import io.lepanto.transaction.protocol.Messages.Executed;
import io.lepanto.transaction.protocol.Messages.ProtocolStep;
import io.lepanto.transaction.protocol.Messages.Read;
import io.lepanto.transaction.protocol.NodeContext;
import io.lepanto.transaction.protocol.PrimaryRouter;
import io.lepanto.transaction.protocol.ReadSet;
import io.lepanto.transaction.protocol.ReadSet.ScanRead;
import io.lepanto.transaction.protocol.Scheduler;
import io.lepanto.transaction.protocol.TransactionErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's state of a transaction with several requests. All of it is confined to the event
 * loop. An error aborts the transaction, or only its statement if it has a savepoint.
 */
final class OpenTransaction implements Transaction {
  private static final Duration LONG_ATTEMPT_DURATION = Duration.ofSeconds(1);

  /** The priorities of one level of precedence, which is more than any timestamp. */
  private static final long PRIORITIES_PER_LEVEL = 1L << 59;

  /** Phases occur in this order, and {@code LAST_STATEMENT} may be skipped. */
  private enum Phase {
    OPEN,
    /** Its snapshot may cover only the participants, so no further statement can start. */
    LAST_STATEMENT,
    /** It has aborted, or a {@link CommitCoordinator} has taken over. */
    ENDED
  }

  private final NodeContext node;
  private final Scheduler scheduler;
  private final GatewayState state;
  private final SnapshotService snapshots;
  private final TransactionId id;

  private final long startNanos;
  private final boolean isLongRetry;
  private final LockedReadValidator lockedReads;
  private final TransactionSnapshot snapshot;
  private final Subtransactions subtransactions = new Subtransactions();

  /** The fragments that have been sent an {@link Execute}, the most recent last. */
  private final SequencedSet<Integer> participantFragmentIds = new LinkedHashSet<>();

  /** The participants that hold nothing but the writes of the latest dataflow statement. */
  private final Set<Integer> replaceableFragmentIds = new HashSet<>();

  private final Map<Integer, Integer> participantNodeIds = new TreeMap<>();
  private final SnapshotReads snapshotReads = new SnapshotReads();
  private final List<CompletableFuture<?>> pendingOperations = new ArrayList<>();
  private volatile long priority;
  private volatile int lockTimeoutMillis;
  private Phase phase = Phase.OPEN;

  private long statementNumber;

  /** Whether a call has taken locks since {@link #statementNumber} changed. */
  private boolean hasStatementLocks;

  /** The most fragments that one statement has involved. */
  private int maxFanOut;

  /** Whether other nodes may have scanned or written for this transaction. */
  private boolean hasHandle;

  /** Whether it may have written. Until then its locks are tentative. */
  private boolean isWriter;

  /** The error of every further operation; null until {@link Phase#ENDED}. */
  private @Nullable DatabaseException endError;

  OpenTransaction(NodeContext node, GatewayState state, SnapshotService snapshots) {
    this(node, state, snapshots, node.clock().generateTimestamp(), false);
  }

  private OpenTransaction(
      NodeContext node,
      GatewayState state,
      SnapshotService snapshots,
      long priority,
      boolean isLongRetry) {
    this.node = node;
    this.state = state;
    this.snapshots = snapshots;
    this.priority = priority;
    scheduler = node.scheduler();
    id = state.createTransactionId();
    startNanos = scheduler.getNanos();
    this.isLongRetry = isLongRetry;
    lockedReads = new LockedReadValidator(node.router(), id);
    snapshot = new TransactionSnapshot(node, snapshots, lockedReads, this::checkOpen);
  }

  /** Returns the next attempt of this transaction, which keeps its priority. */
  OpenTransaction createRetry() {
    boolean wasLong = isLongRetry || scheduler.hasElapsed(startNanos, LONG_ATTEMPT_DURATION);
    return new OpenTransaction(node, state, snapshots, priority, wasLong);
  }

  @Override
  public CompletableFuture<Snapshot> getSnapshot() {
    return runOperation(snapshot::ensureSnapshot);
  }

  @Override
  public boolean hasSnapshot() {
    return snapshot.isAcquired();
  }

  @Override
  public CompletableFuture<String> exportSnapshot() {
    return runOperation(snapshot::exportSnapshot);
  }

  @Override
  public CompletableFuture<Void> importSnapshot(String identifier) {
    return runOperation(
        () -> {
          if (snapshot.isRequested() || !participantFragmentIds.isEmpty()) {
            throw new DatabaseException(
                SqlState.ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION SNAPSHOT must be called before any query");
          }
          return snapshot.importSnapshot(identifier);
        });
  }

  @Override
  public CompletableFuture<List<ProcedureResult>> execute(List<ProcedureCall> calls) {
    return runOperation(
        () -> {
          isWriter = true;
          return runUnderLocks(calls);
        });
  }

  @Override
  public CompletableFuture<List<ProcedureResult>> readBeforeWrite(List<ProcedureCall> calls) {
    return runOperation(() -> snapshot.isRequested() ? runOnSnapshot(calls) : runUnderLocks(calls));
  }

  @Override
  public CompletableFuture<List<ProcedureResult>> readSnapshot(List<ProcedureCall> calls) {
    return runOperation(() -> runOnSnapshot(calls));
  }

  @Override
  public void recordScan(long tableId, ScanConstraint constraint, Collection<Integer> fragmentIds) {
    ScanRead read = new ScanRead(tableId, constraint);
    List<Integer> copiedIds = List.copyOf(fragmentIds);
    scheduler.dispatch(
        () ->
            copiedIds.forEach(
                fragmentId -> snapshotReads.getRecorder(fragmentId).addScanRead(read)));
  }

  @Override
  public CompletableFuture<TransactionHandle> enlistFragments(Collection<Integer> fragmentIds) {
    List<Integer> copiedIds = List.copyOf(fragmentIds);
    return runOperation(
        () ->
            snapshot.ensureSnapshot().thenCompose(current -> addParticipants(copiedIds, current)));
  }

  @Override
  public CompletableFuture<TransactionHandle> enlistLastFragment(int fragmentId) {
    return runOperation(
        () -> {
          transitionTo(Phase.LAST_STATEMENT);
          SequencedSet<Integer> fragmentIds = new LinkedHashSet<>(participantFragmentIds);
          fragmentIds.add(fragmentId);
          return snapshot
              .ensurePartialSnapshot(fragmentIds, participantNodeIds.values())
              .thenCompose(current -> addParticipants(List.of(fragmentId), current));
        });
  }

  private CompletableFuture<TransactionHandle> addParticipants(
      List<Integer> fragmentIds, Snapshot current) {
    hasHandle = true;
    if (!fragmentIds.isEmpty()) {
      isWriter = true;
      replaceableFragmentIds.clear();
    }
    maxFanOut = Math.max(maxFanOut, fragmentIds.size());
    List<CompletableFuture<Executed>> answers = new ArrayList<>();
    node.router()
        .sendRound(
            () -> {
              for (int fragmentId : fragmentIds) {
                if (!participantFragmentIds.contains(fragmentId)) {
                  replaceableFragmentIds.add(fragmentId);
                  answers.add(sendExecute(fragmentId, null));
                }
                subtransactions.addParticipant(fragmentId);
              }
            });
    // A query that begins before the first write must not see it, however late it opens a view.
    Map<Integer, Integer> writerNodeIds = isWriter ? participantNodeIds : Map.of();
    StatementScope scope = createScope();
    return Futures.collectAll(answers)
        .thenApply(_ -> new TransactionHandle(id, current, writerNodeIds, List.of(), scope));
  }

  @Override
  public CompletableFuture<List<Integer>> replaceLostParticipants(Collection<Integer> fragmentIds) {
    List<Integer> copiedIds = List.copyOf(fragmentIds);
    List<Integer> replacedIds = new ArrayList<>();
    return runOperation(
        () ->
            Futures.collectAll(
                    copiedIds.stream()
                        .filter(replaceableFragmentIds::contains)
                        .map(fragmentId -> replaceIfLost(fragmentId, replacedIds))
                        .toList())
                .thenApply(_ -> replacedIds));
  }

  private CompletableFuture<Void> replaceIfLost(int fragmentId, List<Integer> replacedIds) {
    return node.router()
        .sendIdempotent(Messages.CONFIRM_LOCKS, new ConfirmLocks(fragmentId, id))
        .thenRun(() -> {})
        .exceptionallyCompose(
            failure -> {
              if (DatabaseException.fromThrowable(failure).getSqlState()
                  != SqlState.SERIALIZATION_FAILURE) {
                return CompletableFuture.failedFuture(failure);
              }
              participantFragmentIds.remove(fragmentId);
              return sendExecute(fragmentId, null).thenRun(() -> replacedIds.add(fragmentId));
            });
  }

  @Override
  public CompletableFuture<TransactionHandle> getHandle() {
    return enlistFragments(List.of());
  }

  @Override
  public void allowPreemption() {
    scheduler.dispatch(
        () -> {
          if (phase != Phase.ENDED) {
            state.allowPreemption(id);
          }
        });
  }

  @Override
  public void takePrecedence(int level) {
    long levelStart = -level * PRIORITIES_PER_LEVEL;
    if (priority > levelStart) {
      priority = levelStart - node.clock().generateTimestamp();
    }
  }

  @Override
  public void yieldPrecedence() {
    priority = node.clock().generateTimestamp() + PRIORITIES_PER_LEVEL;
  }

  @Override
  public void setLockTimeout(int timeoutMillis) {
    lockTimeoutMillis = timeoutMillis;
  }

  @Override
  public void beginStatement() {
    scheduler.dispatch(
        () -> {
          statementNumber++;
          hasStatementLocks = false;
        });
  }

  @Override
  public CompletableFuture<Void> releaseStatementLocks() {
    return runOperation(
        () -> {
          List<CompletableFuture<Messages.Acknowledgement>> answers = new ArrayList<>();
          for (int fragmentId : hasStatementLocks ? participantFragmentIds : Set.<Integer>of()) {
            Messages.ReleaseLocks request =
                new Messages.ReleaseLocks(fragmentId, id, statementNumber);
            answers.add(node.router().sendIdempotent(Messages.RELEASE_LOCKS, request));
          }
          beginStatement();
          return Futures.collectAll(answers).thenRun(() -> {});
        });
  }

  @Override
  public CompletableFuture<Integer> createSavepoint() {
    return runOperation(
        () -> CompletableFuture.completedFuture(subtransactions.beginSubtransaction()));
  }

  @Override
  public void abortStatement() {
    scheduler.dispatch(() -> abortStatement(TransactionErrors.createStatementAbort()));
  }

  private void abortStatement(DatabaseException error) {
    subtransactions.abortSubtransaction();
    failOperations(error);
  }

  @Override
  public CompletableFuture<Void> rollbackToSavepoint(int savepointId) {
    return startOperation(
        () -> subtransactions.rollbackTo(savepointId, ids -> undoWrites(ids, savepointId)));
  }

  private CompletableFuture<?> undoWrites(List<Integer> fragmentIds, int savepointId) {
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    node.router()
        .sendRound(
            () ->
                fragmentIds.forEach(fragmentId -> answers.add(sendUndo(fragmentId, savepointId))));
    return Futures.collectAll(answers);
  }

  private CompletableFuture<Void> sendUndo(int fragmentId, int savepointId) {
    Messages.UndoWrites request =
        new Messages.UndoWrites(fragmentId, id, savepointId, createScope());
    return node.router()
        .sendOnce(Messages.UNDO_WRITES, request, PrimaryRouter.REQUEST_TIMEOUT)
        .thenAccept(
            answer -> {
              participantNodeIds.put(fragmentId, answer.nodeId());
              for (long tableId : answer.stagedTableIds()) {
                recordScan(tableId, ScanConstraint.ALL_ROWS, List.of(fragmentId));
              }
            });
  }

  private StatementScope createScope() {
    return new StatementScope(subtransactions.getCurrentId(), lockTimeoutMillis);
  }

  @Override
  public CompletableFuture<Void> commit() {
    return scheduler.callOnLoop(this::startCommit);
  }

  @Override
  public void rollback() {
    scheduler.dispatch(
        () -> abort(new DatabaseException(SqlState.QUERY_CANCELED, "transaction was rolled back")));
  }

  private CompletableFuture<Void> startCommit() {
    if (!pendingOperations.isEmpty() || subtransactions.isAborted()) {
      abort(new DatabaseException(SqlState.INTERNAL_ERROR, "commit during a statement"));
    }
    if (endError != null) {
      return CompletableFuture.failedFuture(endError);
    }
    endTransaction(
        new DatabaseException(SqlState.NO_ACTIVE_SQL_TRANSACTION, "transaction has ended"));
    if (!isWriter) {
      // It is serialized at its snapshot, at its last read of its only fragment, or else now.
      CompletableFuture<?> validation =
          !snapshot.isAcquired() && participantFragmentIds.size() > 1
              ? lockedReads.validateUnknownReads()
              : CompletableFuture.allOf();
      return validation.whenComplete((_, _) -> releaseResources()).thenRun(() -> {});
    }
    return chooseValidation()
        .thenCompose(
            validation -> {
              if (validation == Validation.BACKDATED) {
                snapshotReads.discardReads();
              }
              return new CommitCoordinator(
                      node,
                      state,
                      id,
                      priority,
                      snapshot.getTimestamp(),
                      validation,
                      snapshotReads.createParts(participantFragmentIds),
                      createScope())
                  .commit();
            })
        .whenComplete((_, _) -> snapshot.releaseSnapshot())
        .thenRun(() -> {});
  }

  /**
   * Backdates only a transaction whose scans can no longer be valid at a later timestamp. Either
   * choice is safe. An imported snapshot may precede the transaction's start, and a skipped
   * fragment has not closed the snapshot, so neither can be its serialization point.
   */
  private CompletableFuture<Validation> chooseValidation() {
    Validation current = hasHandle ? Validation.FOOTPRINT : Validation.KEYS;
    if (snapshot.isImported() || !snapshot.coversAllFragments()) {
      return CompletableFuture.completedFuture(current);
    }
    return snapshotReads
        .checkScans(node.router(), snapshot.getTimestamp())
        .thenApply(hasChanges -> hasChanges ? Validation.BACKDATED : current);
  }

  private <T> CompletableFuture<T> runOperation(Supplier<CompletableFuture<T>> operation) {
    return startOperation(
        () -> {
          subtransactions.checkActive();
          if (phase == Phase.LAST_STATEMENT) {
            throw DatabaseException.createUnsupported(
                "a statement after COPY with FRAGMENT in the same implicit transaction");
          }
          return operation.get();
        });
  }

  @SuppressWarnings("UndefinedEquals") // Futures compare by identity.
  private <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    scheduler.dispatch(
        () -> {
          pendingOperations.add(result);
          try {
            checkOpen();
            scheduler.addCallbacks(
                subtransactions.trackOperation(operation.get()),
                value -> {
                  pendingOperations.remove(result);
                  result.complete(value);
                },
                error -> handleFailure(result, error));
          } catch (DatabaseException error) {
            handleFailure(result, error);
          }
        });
    return result;
  }

  private void handleFailure(CompletableFuture<?> operation, DatabaseException error) {
    if (operation.isDone()) {
      return; // Its statement was aborted. A rollback finds out whether a participant was lost.
    }
    if (subtransactions.getCurrentId() > 0 && TransactionErrors.mayDependOnReads(error)) {
      abortStatement(error);
    } else {
      abort(error);
    }
  }

  /** Fails with {@code failure}, or with 40001 if it may follow from an inconsistent state. */
  private <T> CompletableFuture<T> validateError(Throwable failure) {
    return phase != Phase.ENDED
            && TransactionErrors.mayDependOnReads(DatabaseException.fromThrowable(failure))
        ? lockedReads
            .validateUnknownReads()
            .thenCompose(_ -> CompletableFuture.failedFuture(failure))
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<List<ProcedureResult>> runOnSnapshot(List<ProcedureCall> calls) {
    return snapshot
        .ensureSnapshot()
        .thenCompose(current -> runCalls(calls, call -> readCall(call, current)));
  }

  private CompletableFuture<List<ProcedureResult>> runUnderLocks(List<ProcedureCall> calls) {
    return executeCalls(calls)
        .exceptionallyCompose(this::validateError)
        .thenCompose(results -> lockedReads.validateNewReads().thenApply(_ -> results));
  }

  private CompletableFuture<List<ProcedureResult>> executeCalls(List<ProcedureCall> calls) {
    hasStatementLocks = true;
    replaceableFragmentIds.clear();
    maxFanOut = Math.max(maxFanOut, calls.size());
    if (!state.getFanOutPolicy().needsLockOrder(calls.size())) {
      return runCalls(calls, this::executeCall);
    }
    return executeCall(calls.getFirst())
        .thenCompose(
            first ->
                runCalls(calls.subList(1, calls.size()), this::executeCall)
                    .thenApply(
                        others -> Stream.concat(Stream.of(first), others.stream()).toList()));
  }

  private CompletableFuture<List<ProcedureResult>> runCalls(
      List<ProcedureCall> calls,
      Function<ProcedureCall, CompletableFuture<ProcedureResult>> runner) {
    List<CompletableFuture<ProcedureResult>> results = new ArrayList<>();
    node.router().sendRound(() -> calls.forEach(call -> results.add(runner.apply(call))));
    return Futures.collectAll(results);
  }

  private CompletableFuture<ProcedureResult> executeCall(ProcedureCall call) {
    return sendExecute(call.fragmentId(), call.request())
        .thenApply(
            answer -> {
              lockedReads.addReads(call.fragmentId(), answer.validity());
              return Objects.requireNonNull(answer.result());
            });
  }

  private CompletableFuture<ProcedureResult> readCall(ProcedureCall call, Snapshot current) {
    int fragmentId = call.fragmentId();
    boolean isParticipant = participantFragmentIds.contains(fragmentId);
    return node.router()
        .sendIdempotent(
            Messages.READ,
            new Read(
                fragmentId,
                call.request(),
                current,
                id,
                isParticipant,
                Messages.ReadMode.SERIALIZABLE))
        .thenApply(
            answer -> {
              snapshotReads.getRecorder(fragmentId).addKeyReads(answer.keyReads());
              return answer.result();
            });
  }

  private CompletableFuture<Executed> sendExecute(int fragmentId, byte @Nullable [] procedure) {
    checkOpen(); // It may have been rolled back during an earlier step of the operation.
    subtransactions.addParticipant(fragmentId);
    boolean isFirst = !participantFragmentIds.contains(fragmentId);
    participantFragmentIds.addLast(fragmentId);
    state.activateTransaction(id);
    Execute request =
        new Execute(
            fragmentId,
            id,
            isWriter ? priority : priority + Messages.TENTATIVE_PRIORITY_OFFSET,
            isFirst,
            snapshot.getTimestamp(),
            procedure,
            ReadSet.EMPTY,
            false,
            new ProtocolStep.Continue(
                snapshot.coversAllFragments(),
                isLongRetry,
                state.getFanOutPolicy().getGracePeriodMillis(maxFanOut),
                statementNumber),
            createScope());
    return node.router()
        .sendOnce(Messages.EXECUTE, request, PrimaryRouter.REQUEST_TIMEOUT)
        .thenApply(
            answer -> {
              participantNodeIds.put(fragmentId, answer.nodeId());
              return answer;
            });
  }

  private void transitionTo(Phase next) {
    if (next.compareTo(phase) <= 0) {
      throw new IllegalStateException(
          "illegal transaction transition: id=%s, phase=%s, next=%s".formatted(id, phase, next));
    }
    phase = next;
  }

  private void endTransaction(DatabaseException error) {
    transitionTo(Phase.ENDED);
    endError = error;
  }

  private void checkOpen() {
    if (endError != null) {
      throw endError;
    }
  }

  private void releaseResources() {
    state.deactivateTransaction(id);
    snapshot.releaseSnapshot();
    node.router()
        .sendRound(
            () -> {
              for (int fragmentId : participantFragmentIds) {
                node.router().sendIdempotent(Messages.ABORT, new Abort(fragmentId, id));
              }
            });
  }

  /** Ends the transaction if it is open, and fails the operations in progress. */
  private void abort(DatabaseException cause) {
    DatabaseException error =
        endError == null ? GatewayErrors.translateLostContact(cause) : endError;
    if (phase != Phase.ENDED) {
      endTransaction(error);
      state.getFanOutPolicy().recordAbort(maxFanOut, cause);
      releaseResources();
    }
    failOperations(error);
  }

  private void failOperations(DatabaseException error) {
    List<CompletableFuture<?>> failed = List.copyOf(pendingOperations);
    pendingOperations.clear();
    failed.forEach(operation -> operation.completeExceptionally(error));
  }
}
