package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.storage.ReadResult;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.StatementScope;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Execute;
import io.lepanto.transaction.protocol.Messages.ProtocolStep;
import io.lepanto.transaction.protocol.TransactionErrors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One transaction's volatile state at a fragment's primary. Confined to the event loop. */
final class Participant {
  /** {@link #transitionTo} defines the order. */
  enum Phase {
    /** Running statements. */
    ACTIVE,
    /** Its writes and reads are final, and later transactions check themselves against them. */
    SEALED,
    /** Its prepare record is on the way to the disks. Only its decider or gateway can abort it. */
    PREPARING,
    PREPARED,
    /** It is the decider and has proposed a commit. Only its decision register can end it. */
    PROPOSING,
    /** The record that commits it is on the way to the disks. */
    COMMITTING,
    ENDED
  }

  /**
   * A wait for this participant's end.
   *
   * @param waiter null for a read that takes no locks
   */
  record Wait(@Nullable Participant waiter, CompletableFuture<Boolean> ended, long startNanos) {}

  /** A read of {@code span}. {@code maxRowCount} is 0 for one that needs only the key. */
  record StoreRead(KeySpan span, int maxRowCount, boolean isDescending) {}

  /** A commit record, and the future of its application. */
  record AppendedRecord(long index, CompletableFuture<Long> applied) {}

  final TransactionId id;
  long priority;

  /** The strongest lock on each span, in the order of the first ones. */
  final SequencedMap<KeySpan, Lock> locks = new LinkedHashMap<>();

  final List<Wait> waits = new ArrayList<>(0);

  /** The futures of requests in progress, which an abort fails. */
  final List<CompletableFuture<?>> operations = new ArrayList<>(1);

  /** Every segment that it has started to stage, including those of an unfinished statement. */
  final List<Long> stagedIds = new ArrayList<>(0);

  private Phase phase = Phase.ACTIVE;
  private StatementScope scope = StatementScope.DEFAULT;
  private @Nullable UndoLog undoLog;

  /** The rollbacks to a savepoint so far. Each ends the work that began before it. */
  int rollbackCount;

  WriteSet writes = new WriteSet();
  long snapshotTimestamp = Messages.NO_TIMESTAMP;

  /** Set once it is known to commit. */
  long commitTimestamp = Messages.NO_TIMESTAMP;

  /** Whether its writes get the timestamp that follows {@link #snapshotTimestamp}. */
  boolean isBackdated;

  /**
   * The reads that went to the disk since its last complete run. Its locks keep their results
   * valid, so a run that reads more than the block cache holds still makes progress.
   */
  @Nullable Map<StoreRead, CompletableFuture<ReadResult.Rows>> coldReads;

  /** The record by which this fragment decides its commit, and so fixes its timestamp. */
  @Nullable AppendedRecord decisionRecord;

  /** Whether it has failed or has nothing to commit, and takes no further request. */
  boolean isFinished;

  /**
   * Whether the transaction's other fragments have all answered before its current request. If not,
   * it keeps its locks after a failure, so that the gateway can confirm them.
   */
  boolean runsLast;

  /**
   * At least the timestamp of every version that its current request has read. That of an unapplied
   * commit is not assigned yet, and counts as {@code Long.MAX_VALUE}.
   */
  long maxVersionTimestamp;

  /** The statement of its latest request, or -1 once that has released its locks. */
  long statementNumber;

  /** How many of its {@link #locks} it held before that statement. */
  int earlierLockCount;

  /** For a decider, whether no dataflow took part, so that its client cannot wait. */
  boolean isShort = true;

  /** Whether it waits to be sealed until some scans of rows that it writes have ended. */
  boolean awaitsScanners;

  @Nullable Lock lockRequest;

  /** When it first had to wait during its current request; valid with a {@link #lockRequest}. */
  long blockedSinceNanos;

  /** Its scans and staged segments, from the time it is sealed. */
  @Nullable Footprint footprint;

  /** Completes when the decision that has been delivered to it is applied. */
  @Nullable CompletableFuture<Long> appliedDecision;

  /**
   * The record that commits it, from when it is appended, if all its writes are rows in memory. Its
   * locks then exclude nobody: whoever takes them reads its rows and follows it in the log.
   */
  @Nullable AppendedRecord commitRecord;

  /** The latest unapplied record whose rows it has read. */
  @Nullable AppendedRecord dependency;

  /** The supervisor's tick at which the gateway last showed that it is active. */
  long contactTick;

  /**
   * The supervisor's ticks that the gateway may need to reach the transaction's other fragments.
   */
  int gracePeriodTicks;

  /** The supervisor's tick at which it sent the outstanding probe, or -1. */
  long probeTick = -1;

  /** Whether the epoch has been confirmed since its transaction began. */
  boolean isEpochConfirmed;

  /** When its last request was answered. */
  long idleSinceNanos;

  boolean isResolving;

  /** The error for waiters, while its decision is unavailable. */
  @Nullable DatabaseException inDoubtError;

  Participant(TransactionId id, long priority) {
    this.id = id;
    this.priority = priority;
  }

  /** Priorities are unique on each gateway, and a retry is younger than its earlier attempts. */
  boolean isOlderThan(Participant other) {
    if (priority != other.priority) {
      return priority < other.priority;
    }
    return id.gatewayNodeId() != other.id.gatewayNodeId()
        ? id.gatewayNodeId() < other.id.gatewayNodeId()
        : id.sequence() < other.id.sequence();
  }

  Phase getPhase() {
    return phase;
  }

  void transitionTo(Phase next) {
    boolean isAllowed =
        switch (next) {
          case ACTIVE -> false;
          case SEALED -> phase == Phase.ACTIVE;
          case PREPARING, PROPOSING -> phase == Phase.SEALED;
          // A new primary restores a prepared participant without another record.
          case PREPARED -> phase == Phase.PREPARING || phase == Phase.SEALED;
          case COMMITTING ->
              phase == Phase.SEALED || phase == Phase.PREPARED || phase == Phase.PROPOSING;
          case ENDED -> phase != Phase.ENDED;
        };
    if (!isAllowed) {
      throw new IllegalStateException(
          "illegal transition: id=%s, phase=%s, next=%s".formatted(id, phase, next));
    }
    phase = next;
  }

  /** Fails its current and later waiters with {@code refusal}, until its outcome is known. */
  void refuseWaiters(DatabaseException refusal) {
    inDoubtError = refusal;
    List<Wait> refusedWaits = List.copyOf(waits);
    waits.clear();
    refusedWaits.forEach(wait -> wait.ended().completeExceptionally(refusal));
  }

  /** Returns whether this primary may abort it without asking anyone. */
  boolean isAbortable() {
    return phase == Phase.ACTIVE || phase == Phase.SEALED;
  }

  /** Returns whether its transaction had not written at its last request. */
  boolean isTentative() {
    return priority >= Messages.TENTATIVE_PRIORITY_OFFSET;
  }

  boolean isCommitted() {
    return commitTimestamp != Messages.NO_TIMESTAMP;
  }

  boolean isEnded() {
    return phase == Phase.ENDED;
  }

  /**
   * Locks and writes may be added only before other transactions have been checked against them.
   */
  void checkActive() {
    if (phase != Phase.ACTIVE) {
      throw new IllegalStateException(
          "participant is not active: id=%s, phase=%s".formatted(id, phase));
    }
  }

  /** Returns whether work that began at {@code startRollbackCount} may continue. */
  boolean canContinue(int startRollbackCount) {
    return !isEnded() && rollbackCount == startRollbackCount;
  }

  StatementScope getScope() {
    return scope;
  }

  /** Fails with 57014 for a late request of a statement that has been rolled back. */
  void enterScope(StatementScope newScope) {
    if (newScope.subtransactionId() < scope.subtransactionId()) {
      throw TransactionErrors.createStatementAbort();
    }
    scope = newScope;
  }

  /** Returns whether its current request may be undone by a rollback to a savepoint. */
  boolean isInSubtransaction() {
    return scope.subtransactionId() > 0;
  }

  UndoLog getUndoLog() {
    if (undoLog == null) {
      undoLog = new UndoLog();
    }
    return undoLog;
  }

  void addUndoAction(Runnable action) {
    getUndoLog().addAction(scope.subtransactionId(), action);
  }

  /** Adds {@code later}, which the caller no longer uses, to its writes. */
  void appendWrites(WriteSet later) {
    if (isInSubtransaction() && !later.isEmpty()) {
      getUndoLog().appendWrites(scope.subtransactionId(), writes, later);
    } else if (writes.isEmpty()) {
      writes = later;
    } else {
      writes.appendWrites(later);
    }
  }

  /** Counts undone writes too, since their lock still keeps others from dropping the table. */
  boolean hasWrittenTable(long tableId) {
    return writes.findTable(tableId) != null
        || (undoLog != null && undoLog.hasUndoneTable(tableId));
  }

  void beginRequest(Execute request) {
    enterScope(request.scope());
    priority = request.priority();
    snapshotTimestamp = request.snapshotTimestamp();
    isBackdated = request.isBackdated();
    runsLast =
        request.step() instanceof ProtocolStep.Commit
            || request.step() instanceof ProtocolStep.Discard;
    maxVersionTimestamp = 0;
    isShort &= !(request.step() instanceof ProtocolStep.Validate);
    if (request.step() instanceof ProtocolStep.Continue step
        && step.statementNumber() != statementNumber) {
      statementNumber = step.statementNumber();
      earlierLockCount = locks.size();
    }
  }

  /** Returns a future for a request's result, to be passed to {@link #completeOperation}. */
  <T> CompletableFuture<T> beginOperation() {
    CompletableFuture<T> operation = new CompletableFuture<>();
    operations.add(operation);
    return operation;
  }

  @SuppressWarnings("UndefinedEquals") // Futures compare by identity.
  <T> void completeOperation(CompletableFuture<T> operation, T result) {
    operations.remove(operation);
    operation.complete(result);
  }

  void failOperations(DatabaseException error) {
    List<CompletableFuture<?>> failed = List.copyOf(operations);
    operations.clear();
    failed.forEach(operation -> operation.completeExceptionally(error));
  }
}
