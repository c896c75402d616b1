package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.ReadView;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.LocksHeld;
import io.lepanto.transaction.protocol.ReadSet.ScanRead;
import io.lepanto.transaction.protocol.Scheduler;
import io.lepanto.transaction.protocol.TransactionErrors;
import io.lepanto.transaction.replica.Participant.AppendedRecord;
import io.lepanto.transaction.replica.Participant.Phase;
import io.lepanto.transaction.replica.Participant.Wait;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The participants at a primary, and the conflicts between them.
 *
 * <p>Conflicts follow wound-wait: an older transaction aborts a younger rival, and a younger one
 * waits. A rival that has prepared cannot be aborted here, so even an older transaction waits, and
 * the {@link Supervisor} asks the rival's decider to abort it. A rival that has appended its commit
 * record makes nobody wait, so a hot row is written at the rate of group commit.
 */
final class ParticipantTable {
  private static final int MAX_PARTICIPANT_COUNT = 10_000;

  private final Term term;
  private final Scheduler scheduler;
  private final LockTable locks = new LockTable();
  private final BackdatingGuard backdating;
  private final Map<TransactionId, Participant> participants = new LinkedHashMap<>();
  private final Set<Participant> blockers = new LinkedHashSet<>();
  private final List<Participant> footprintOwners = new ArrayList<>();

  private Runnable emptyListener = () -> {};

  ParticipantTable(Term term) {
    this.term = term;
    scheduler = term.getScheduler();
    backdating = new BackdatingGuard(term, this);
  }

  BackdatingGuard getBackdatingGuard() {
    return backdating;
  }

  /** Sets the action that runs whenever the last participant has ended. */
  void setEmptyListener(Runnable listener) {
    emptyListener = listener;
  }

  /** Admits a new transaction, or refuses it under overload. */
  Participant addParticipant(TransactionId id, long priority) {
    if (participants.size() >= MAX_PARTICIPANT_COUNT) {
      throw TransactionErrors.createRefusal(
              "fragment %d is overloaded: transactionCount=%d"
                  .formatted(term.getFragmentId(), participants.size()))
          .withField(ErrorField.ROUTINE, "RefuseFragmentOverload");
    }
    Participant participant = new Participant(id, priority);
    registerParticipant(participant);
    return participant;
  }

  /** Restores a transaction that prepared under an earlier primary. */
  void restoreParticipant(PreparedTransaction prepared) {
    Participant participant = new Participant(prepared.getId(), prepared.priority());
    registerParticipant(participant);
    participant.writes = prepared.writes();
    prepared.locks().forEach(lock -> grantLock(participant, lock.span(), lock.mode()));
    sealParticipant(participant, prepared.scanReads());
    if (prepared.isBackdated()) {
      participant.isBackdated = true;
      participant.snapshotTimestamp = prepared.backdatedTimestamp() - 1;
      backdating.addFence(participant);
    }
    participant.transitionTo(
        prepared.deciderFragmentId() == term.getFragmentId() ? Phase.PROPOSING : Phase.PREPARED);
  }

  @Nullable Participant findParticipant(TransactionId id) {
    return participants.get(id);
  }

  /** Returns a participant that can take another request, or fails with 40001. */
  Participant getOpenParticipant(TransactionId id) {
    Participant participant = participants.get(id);
    if (participant == null || !participant.isAbortable() || participant.isFinished) {
      throw createLostLocksError();
    }
    return participant;
  }

  Collection<Participant> getParticipants() {
    return participants.values();
  }

  /** Returns the participants for which someone waits. */
  List<Participant> listBlockers() {
    blockers.removeIf(blocker -> blocker.waits.isEmpty());
    return List.copyOf(blockers);
  }

  List<Participant> getFootprintOwners() {
    return footprintOwners;
  }

  /** Grants a lock, or throws the {@link RunSuspension} after which the caller may try again. */
  void acquireLock(Participant requester, KeySpan span, LockMode mode) {
    Lock held = requester.locks.get(span);
    if (held != null && (held.mode == LockMode.EXCLUSIVE || mode == LockMode.SHARED)) {
      return;
    }
    boolean wasBlocked = requester.lockRequest != null;
    withdrawLockRequest(requester);
    List<Participant> rivals = locks.findRivals(requester, span, mode);
    Participant blocker = null;
    if (!rivals.isEmpty()) {
      rivals.removeIf(rival -> rival.commitRecord != null);
      blocker = woundOrFindBlocker(requester, rivals);
    }
    if (blocker != null) {
      requester.lockRequest = new Lock(requester, span, mode, false);
      locks.addLock(requester.lockRequest);
      if (!wasBlocked) {
        requester.blockedSinceNanos = scheduler.getNanos();
      }
      throw new RunSuspension(awaitEnd(blocker, requester));
    }
    grantLock(requester, span, mode);
    if (!footprintOwners.isEmpty()) {
      checkStagedKeys(requester, span);
    }
  }

  /** Returns the last transaction whose unapplied commit record writes a key of {@code span}. */
  @Nullable Participant findPendingWriter(Participant reader, KeySpan span) {
    Participant lastWriter = null;
    long lastIndex = 0;
    for (Participant writer : locks.findWriters(reader, span)) {
      AppendedRecord record = writer.commitRecord;
      if (record != null
          && record.index() > lastIndex
          && !record.applied().isDone()
          && WriteSets.mayWriteKey(writer.writes, span)) {
        lastWriter = writer;
        lastIndex = record.index();
      }
    }
    return lastWriter;
  }

  /** Lets others take the locks of a participant whose commit record has just been appended. */
  void releaseLocksEarly(Participant participant, CompletableFuture<Long> applied) {
    if (participant.footprint == null
        && !applied.isDone()
        && !WriteSets.changesSchema(participant.writes)) {
      participant.commitRecord = new AppendedRecord(term.log().getLastIndex(), applied);
      wakeWaiters(participant);
    }
  }

  /** Completes once what a participant has read is durable and known to be current. */
  CompletableFuture<Void> confirmReads(Participant participant) {
    AppendedRecord dependency = participant.dependency;
    return dependency == null
        ? term.log().confirmEpoch()
        : dependency.applied().thenCompose(_ -> term.log().confirmEpoch());
  }

  /** Closes a participant that will log nothing, and runs {@code next} once it may answer. */
  void finishParticipant(Participant participant, Runnable next) {
    participant.isFinished = true;
    if (participant.runsLast) {
      releaseLocks(participant);
    } else {
      withdrawLockRequest(participant);
    }
    continueAfter(participant, confirmReads(participant), _ -> next.run());
  }

  /** Answers {@link Messages.ConfirmLocks}. */
  CompletableFuture<LocksHeld> confirmLocks(TransactionId id) {
    Participant participant = participants.get(id);
    if (participant == null || (participant.isFinished && participant.runsLast)) {
      throw createLostLocksError();
    }
    LocksHeld answer = new LocksHeld(term.state().getClock());
    return term.log().confirmEpoch().thenApply(_ -> answer);
  }

  void withdrawLockRequest(Participant participant) {
    if (participant.lockRequest != null) {
      locks.removeLock(participant.lockRequest);
      participant.lockRequest = null;
    }
  }

  /** Makes a participant's writes final, and publishes its footprint if it has one. */
  void sealParticipant(Participant participant, List<ScanRead> scanReads) {
    participant.transitionTo(Phase.SEALED);
    List<Long> stagedIds = participant.writes.getStagedIds();
    if (!scanReads.isEmpty() || !stagedIds.isEmpty()) {
      participant.footprint = new Footprint(term.getStore(), scanReads, stagedIds);
      footprintOwners.add(participant);
    }
  }

  /**
   * Returns the rival that {@code requester} must wait for, or aborts them all and returns null. It
   * picks the youngest, so that the waiters for one key form a chain and each end wakes only one.
   */
  @Nullable Participant woundOrFindBlocker(Participant requester, List<Participant> rivals) {
    Participant blocker = null;
    for (Participant rival : rivals) {
      boolean mustWait = !rival.isEnded() && (!rival.isAbortable() || rival.isOlderThan(requester));
      if (mustWait && (blocker == null || blocker.isOlderThan(rival))) {
        blocker = rival;
      }
    }
    if (blocker == null) {
      for (Participant rival : rivals) {
        abortParticipant(rival, term.createConflict("a conflict with an older transaction"));
      }
    }
    return blocker;
  }

  /** Completes once all of {@code rivals} have ended or have been wounded. */
  CompletableFuture<Boolean> outlastRivals(Participant requester, List<Participant> rivals) {
    Participant blocker = requester.isEnded() ? null : woundOrFindBlocker(requester, rivals);
    return blocker == null
        ? CompletableFuture.completedFuture(true)
        : awaitEnd(blocker, requester).thenCompose(_ -> outlastRivals(requester, rivals));
  }

  /** Completes when {@code blocker} ends or releases its locks; the supervisor bounds the wait. */
  CompletableFuture<Boolean> awaitEnd(Participant blocker, @Nullable Participant waiter) {
    if (blocker.inDoubtError != null) {
      return CompletableFuture.failedFuture(blocker.inDoubtError);
    }
    term.log().appendDeferredRecords(); // One of them may be what ends the blocker.
    Wait wait = new Wait(waiter, new CompletableFuture<>(), scheduler.getNanos());
    blocker.waits.add(wait);
    blockers.add(blocker);
    return wait.ended();
  }

  /** Runs a blocking {@code check} on a view of the latest state; completes on the event loop. */
  <T> CompletableFuture<T> checkInBackground(Function<ReadView, T> check) {
    return checkInBackground(term.getStore().createView(FragmentStore.LATEST, null), check);
  }

  /** Like {@link #checkInBackground(Function)}, on {@code view}, which it closes. */
  <T> CompletableFuture<T> checkInBackground(ReadView view, Function<ReadView, T> check) {
    return scheduler.callInBackground(
        () -> {
          try (view) {
            return check.apply(view);
          }
        });
  }

  /**
   * Runs {@code next} after {@code future} unless the participant has ended or rolled back. A
   * failure ends it, except for a lock timeout in a subtransaction.
   */
  <T> void continueAfter(Participant participant, CompletableFuture<T> future, Consumer<T> next) {
    int rollbackCount = participant.rollbackCount;
    scheduler.addCallbacks(
        future,
        value -> {
          if (participant.canContinue(rollbackCount)) {
            next.accept(value);
          }
        },
        error -> {
          if (participant.canContinue(rollbackCount)) {
            handleFailure(participant, error);
          }
        });
  }

  private void handleFailure(Participant participant, DatabaseException error) {
    if (error.getSqlState() == SqlState.LOCK_TIMEOUT && participant.isInSubtransaction()) {
      abortStatement(participant, error);
    } else {
      abortParticipant(participant, error);
    }
  }

  /** Ends a participant's work in progress. It takes no request but an undo afterwards. */
  private void abortStatement(Participant participant, DatabaseException error) {
    participant.rollbackCount++;
    participant.isFinished = true;
    participant.coldReads = null;
    withdrawLockRequest(participant);
    wakeWaiters(participant);
    blockers.forEach(blocker -> blocker.waits.removeIf(wait -> participant.equals(wait.waiter())));
    participant.failOperations(error);
  }

  /** Answers {@link Messages.ReleaseLocks}. */
  CompletableFuture<Messages.Acknowledgement> releaseStatementLocks(Messages.ReleaseLocks request) {
    Participant participant = participants.get(request.transactionId());
    if (participant != null && participant.statementNumber == request.statementNumber()) {
      participant.statementNumber = -1; // A duplicate must not release the locks of a dataflow.
      while (participant.locks.size() > participant.earlierLockCount) {
        locks.removeLock(participant.locks.pollLastEntry().getValue());
      }
      wakeWaiters(participant);
    }
    return CompletableFuture.completedFuture(new Messages.Acknowledgement());
  }

  /** Answers {@link Messages.UndoWrites}. */
  CompletableFuture<Messages.WritesUndone> undoWrites(Messages.UndoWrites request) {
    Participant participant = participants.get(request.transactionId());
    if (participant == null || participant.getPhase() != Phase.ACTIVE) {
      throw createLostLocksError();
    }
    participant.enterScope(request.scope());
    abortStatement(participant, TransactionErrors.createStatementAbort());
    CompletableFuture<Messages.WritesUndone> answer = participant.beginOperation();
    runUndoStep(participant, request.savepointId(), answer);
    return answer;
  }

  private void runUndoStep(
      Participant participant, int savepointId, CompletableFuture<Messages.WritesUndone> answer) {
    if (answer.isDone()) {
      return;
    }
    UndoLog undoLog = participant.getUndoLog();
    if (undoLog.undoStep(savepointId)) {
      participant.isFinished = false;
      wakeWaiters(participant);
      participant.completeOperation(
          answer,
          new Messages.WritesUndone(term.node().getNodeId(), undoLog.listUndoneStagedTableIds()));
    } else {
      scheduler.execute(() -> runUndoStep(participant, savepointId, answer));
    }
  }

  /** Logs the commit of a participant that has prepared, once, and ends it when that is applied. */
  CompletableFuture<Long> commitParticipant(Participant participant, long commitTimestamp) {
    CompletableFuture<Long> applied = deferCommit(participant, commitTimestamp);
    term.log().appendDeferredRecords();
    return applied;
  }

  /** Like {@link #commitParticipant}, but the record may wait for another, or for a waiter. */
  CompletableFuture<Long> deferCommit(Participant participant, long commitTimestamp) {
    CompletableFuture<Long> applied = participant.appliedDecision;
    if (applied == null) {
      participant.commitTimestamp = commitTimestamp;
      participant.transitionTo(Phase.COMMITTING);
      applied = term.log().deferRecord(new LogRecord.EndPrepared(participant.id, commitTimestamp));
      participant.appliedDecision = applied;
      continueAfter(participant, applied, _ -> endParticipant(participant));
    }
    return applied;
  }

  /** Ends a participant whose transaction will not commit, and logs what that requires. */
  void abortParticipant(Participant participant, DatabaseException error) {
    if (participant.isEnded()) {
      return;
    }
    if (participant.getPhase() == Phase.PREPARING || participant.getPhase() == Phase.PREPARED) {
      // Its locks can go at once: whoever takes them next follows this record in the log.
      term.log().appendRecord(new LogRecord.EndPrepared(participant.id, Messages.NO_TIMESTAMP));
    }
    if (!participant.stagedIds.isEmpty()) {
      term.log().appendRecord(new LogRecord.DiscardStaged(participant.stagedIds));
    }
    endParticipant(participant);
    participant.failOperations(error);
  }

  /** Releases everything that a participant holds, and wakes its waiters in a later task. */
  void endParticipant(Participant participant) {
    participant.transitionTo(Phase.ENDED);
    participants.remove(participant.id);
    if (participants.isEmpty()) {
      emptyListener.run();
    }
    releaseLocks(participant);
    if (participant.footprint != null) {
      participant.footprint.close();
      footprintOwners.remove(participant);
    }
  }

  void releaseLocks(Participant participant) {
    backdating.recordRelease(participant);
    withdrawLockRequest(participant);
    participant.locks.values().forEach(locks::removeLock);
    participant.locks.clear();
    wakeWaiters(participant);
  }

  /** Drops every participant once the log is closed. Those that prepared live on in the log. */
  void dropParticipants() {
    DatabaseException notPrimary = term.log().createNotPrimaryError();
    DatabaseException unknown =
        new DatabaseException(SqlState.STATEMENT_COMPLETION_UNKNOWN, notPrimary.getMessage());
    for (Participant participant : List.copyOf(participants.values())) {
      abortParticipant(participant, participant.isAbortable() ? notPrimary : unknown);
    }
  }

  private void registerParticipant(Participant participant) {
    if (participants.putIfAbsent(participant.id, participant) != null) {
      throw new IllegalStateException("participant exists already: id=" + participant.id);
    }
  }

  private DatabaseException createLostLocksError() {
    return term.log().isOpen()
        ? term.createConflict("a conflicting transaction or a failover")
        : TransactionErrors.createFailover(term.getFragmentId());
  }

  private void wakeWaiters(Participant blocker) {
    if (!blocker.waits.isEmpty()) {
      // One task each, so that a long queue does not hold up the event loop.
      blocker.waits.forEach(wait -> scheduler.execute(() -> wait.ended().complete(true)));
      blocker.waits.clear();
      blockers.remove(blocker);
    }
  }

  private void grantLock(Participant owner, KeySpan span, LockMode mode) {
    owner.checkActive();
    Lock lock = new Lock(owner, span, mode, true);
    Lock weaker = owner.locks.put(span, lock);
    if (weaker != null) {
      locks.removeLock(weaker);
    }
    locks.addLock(lock);
    if (mode == LockMode.EXCLUSIVE && owner.isInSubtransaction()) {
      owner.addUndoAction(
          () -> {
            if (owner.locks.containsKey(span)) {
              grantLock(owner, span, LockMode.SHARED);
            }
          });
    }
  }

  /** Suspends the new holder of {@code span} until no sealed transaction stages a key of it. */
  private void checkStagedKeys(Participant requester, KeySpan span) {
    Map<Participant, Footprint> candidates = new LinkedHashMap<>();
    for (Participant owner : footprintOwners) {
      Footprint footprint = Objects.requireNonNull(owner.footprint);
      if (footprint.mayWriteKey(span)) {
        candidates.put(owner, footprint);
      }
    }
    if (!candidates.isEmpty()) {
      CompletableFuture<List<Participant>> rivals =
          checkInBackground(
              view -> {
                candidates.values().removeIf(other -> !other.writesKey(view, List.of(span)));
                return List.copyOf(candidates.keySet());
              });
      throw new RunSuspension(rivals.thenCompose(found -> outlastRivals(requester, found)));
    }
  }
}
