package io.lepanto.transaction.replica;

import static io.lepanto.transaction.protocol.Messages.NO_TIMESTAMP;

import io.lepanto.common.table.TableSchema;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureHandler;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.Messages.Execute;
import io.lepanto.transaction.protocol.Messages.Executed;
import io.lepanto.transaction.protocol.Messages.Outcome;
import io.lepanto.transaction.protocol.Messages.ProtocolStep;
import io.lepanto.transaction.protocol.Messages.ValidityInterval;
import io.lepanto.transaction.replica.FragmentState.Prepared;
import io.lepanto.transaction.replica.OutcomeTable.Decision;
import io.lepanto.transaction.replica.OutcomeTable.Proposal;
import io.lepanto.transaction.replica.Participant.Phase;
import io.lepanto.transaction.replica.PreparedTransaction.HeldLock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A primary's side of the commit protocol. Every answer follows a log record or a confirmation of
 * the epoch, or shows only a state that is recent enough for its transaction, so a deposed primary
 * reports nothing stale.
 */
final class CommitService {
  private final Term term;
  private final ParticipantTable participants;
  private final LockingRunner runner;
  private final Validator validator;
  private final DecisionSender decisions;
  private final ProposalService proposals;
  private final CommitFence fence;
  private final ProcedureHandler handler;
  private final EarlyAborts earlyAborts = new EarlyAborts();

  CommitService(Term term, ParticipantTable participants, ProcedureHandler handler) {
    this.term = term;
    this.participants = participants;
    this.handler = handler;
    runner = new LockingRunner(term, participants);
    validator = new Validator(term, participants, runner);
    decisions = new DecisionSender(term);
    proposals = new ProposalService(term, participants, decisions);
    fence = new CommitFence(term.state().getOutcomes());
  }

  /** Takes over the work that earlier primaries left in the log. */
  void recoverTransactions() {
    FragmentState state = term.state();
    state.getPrepared().forEach(entry -> participants.restoreParticipant(entry.transaction()));
    List.copyOf(state.getOutcomes().getDecisions()).forEach(decisions::deliverDecision);
    List.copyOf(state.getOutcomes().getProposals()).forEach(proposals::decideProposal);
    List<Long> abandonedIds = state.getUnpreparedStagedIds();
    if (!abandonedIds.isEmpty()) {
      term.log().appendRecord(new LogRecord.DiscardStaged(abandonedIds));
    }
  }

  CompletableFuture<Executed> executeRequest(Execute request) {
    if (earlyAborts.isAborted(request.transactionId())) {
      throw term.createConflict("an abort request");
    }
    Participant participant =
        request.isFirst()
            ? participants.addParticipant(request.transactionId(), request.priority())
            : participants.getOpenParticipant(request.transactionId());
    participant.beginRequest(request);
    Execution execution = new Execution(request, participant);
    execution.start();
    return execution.answer;
  }

  /** Returns the outcome of a commit that this fragment decides, aborting it if it has none. */
  CompletableFuture<Outcome> resolveCommit(CommitId commitId) {
    OutcomeTable outcomes = term.state().getOutcomes();
    Outcome outcome = outcomes.findOutcome(commitId);
    if (outcome != null) {
      return CompletableFuture.completedFuture(outcome);
    }
    Proposal proposal = outcomes.findProposal(commitId.transactionId());
    if (proposal != null) {
      return proposals.decideProposal(proposal);
    }
    abortTransaction(commitId.transactionId());
    fence.onAbortAppended(commitId);
    return term.log()
        .appendRecord(new LogRecord.AbortUndecided(commitId))
        .thenCompose(
            _ -> {
              fence.onAbortApplied(commitId);
              return resolveCommit(commitId); // It now has an outcome or a proposal.
            });
  }

  /**
   * Yields the timestamp of an undelivered commit, or else {@code NO_TIMESTAMP}. Aborts nothing.
   */
  CompletableFuture<Long> findCommitTimestamp(TransactionId id) {
    OutcomeTable outcomes = term.state().getOutcomes();
    Proposal proposal = outcomes.findProposal(id);
    if (proposal != null) {
      return proposals.decideProposal(proposal).thenApply(Outcome::commitTimestamp);
    }
    Decision decision = outcomes.findDecision(id);
    return CompletableFuture.completedFuture(
        decision == null ? NO_TIMESTAMP : decision.commitTimestamp());
  }

  /** Completes once the commit of a transaction that prepared here has been applied. */
  CompletableFuture<?> commitPrepared(TransactionId id, long commitTimestamp) {
    Participant participant = participants.findParticipant(id);
    if (participant == null || term.state().findPrepared(id) == null) {
      // It has been applied before, unless this primary was deposed before it prepared.
      return term.log().confirmEpoch();
    }
    return participants.commitParticipant(participant, commitTimestamp);
  }

  /** Handles the gateway's abort, after which the transaction makes no further request. */
  void handleAbort(TransactionId id) {
    if (participants.findParticipant(id) == null) {
      earlyAborts.addAbort(id);
    }
    abortTransaction(id);
  }

  /** Like {@link #commitPrepared}, for a decision that its client already knows. */
  CompletableFuture<?> receiveDecision(TransactionId id, long commitTimestamp) {
    Participant participant = participants.findParticipant(id);
    Prepared prepared = term.state().findPrepared(id);
    if (participant == null
        || prepared == null
        || prepared.transaction().usesRegister()
        || !participant.waits.isEmpty()) {
      return commitPrepared(id, commitTimestamp);
    }
    return participants.deferCommit(participant, commitTimestamp);
  }

  /** Ends the participant of a transaction that will not commit, unless its log says otherwise. */
  void abortTransaction(TransactionId id) {
    Participant participant = participants.findParticipant(id);
    if (participant != null
        && participant.getPhase() != Phase.PROPOSING
        && participant.getPhase() != Phase.COMMITTING) {
      participants.abortParticipant(participant, term.createConflict("an abort request"));
    }
  }

  /** The progress of one {@link Execute} request. */
  private final class Execution {
    private final Execute request;
    private final Participant participant;
    private final CompletableFuture<Executed> answer;
    private @Nullable ProcedureResult result;
    private boolean requiresRegister;

    Execution(Execute request, Participant participant) {
      this.request = request;
      this.participant = participant;
      answer = participant.beginOperation();
    }

    void start() {
      byte[] procedure = request.procedure();
      if (procedure == null) {
        takeStep();
        return;
      }
      runner.runWork(
          participant,
          context -> handler.runProcedure(context, procedure),
          procedureResult -> {
            result = procedureResult;
            if (procedureResult.isFailed()) {
              finishWithoutRecord();
            } else {
              takeStep();
            }
          });
    }

    private void takeStep() {
      switch (request.step()) {
        case ProtocolStep.Continue step
            when result == null || hasReadSnapshot(step) || hasReadConfirmedLog() ->
            sendAnswer(NO_TIMESTAMP);
        case ProtocolStep.Continue _ ->
            afterConfirmation(
                () -> {
                  participant.isEpochConfirmed = true;
                  sendAnswer(NO_TIMESTAMP);
                });
        case ProtocolStep.Discard _ -> finishWithoutRecord();
        case ProtocolStep.Validate _ -> validate(() -> sendAnswer(NO_TIMESTAMP));
        case ProtocolStep.Prepare step -> validate(() -> prepare(step));
        case ProtocolStep.Commit step -> validate(() -> commit(step));
      }
    }

    /**
     * A run fails at any row that has changed since the snapshot, and waits for prepared writes. So
     * on a copy that has applied the log up to the snapshot, it returns that snapshot's rows.
     */
    private boolean hasReadSnapshot(ProtocolStep.Continue step) {
      return step.hasCompleteSnapshot()
          && term.state().getClock() >= request.snapshotTimestamp()
          && !hasUnappliedAbort();
    }

    /**
     * After one confirmation, the applied log has all that was acknowledged before the transaction
     * began. The gateway compares the answer's validity interval with its other reads.
     */
    private boolean hasReadConfirmedLog() {
      Participant.AppendedRecord dependency = participant.dependency;
      return participant.isEpochConfirmed
          && request.snapshotTimestamp() == NO_TIMESTAMP
          && (dependency == null || dependency.applied().state() == Future.State.SUCCESS)
          && !hasUnappliedAbort();
    }

    /**
     * Returns whether a prepared transaction has lost its locks before its abort is applied. On a
     * deposed primary it may have committed: a decider reports a forgotten commit as aborted.
     */
    private boolean hasUnappliedAbort() {
      for (Prepared prepared : term.state().getPrepared()) {
        if (participants.findParticipant(prepared.transaction().getId()) == null) {
          return true;
        }
      }
      return false;
    }

    private void validate(Runnable next) {
      validator.validateParticipant(participant, request.reads(), next);
    }

    private void prepare(ProtocolStep.Prepare step) {
      requiresRegister = hasWideLocks();
      participant.transitionTo(Phase.PREPARING);
      participants.continueAfter(
          participant,
          term.log()
              .appendRecord(
                  createPrepare(step.commitSequence(), step.deciderFragmentId(), requiresRegister)),
          _ -> {
            participant.transitionTo(Phase.PREPARED);
            sendAnswer(term.state().getClock());
          });
    }

    /** Returns whether it would block, while in doubt, more than single rows of this fragment. */
    private boolean hasWideLocks() {
      for (Lock lock : participant.locks.values()) {
        // A shared lock on a replicated table blocks only its writers, who need every fragment.
        boolean isRange = lock.span.high() != null;
        if (lock.mode == LockMode.EXCLUSIVE
            ? isRange || lock.span.isSchema() || isReplicated(lock.span.tableId())
            : isRange && !isReplicated(lock.span.tableId())) {
          return true;
        }
      }
      return participant.footprint != null || participant.isBackdated;
    }

    private boolean isReplicated(long tableId) {
      TableSchema schema = term.getStore().findSchema(tableId, null);
      return schema != null && schema.isReplicated();
    }

    private LogRecord.Prepare createPrepare(
        long commitSequence, int deciderFragmentId, boolean usesRegister) {
      List<HeldLock> locks = new ArrayList<>(participant.locks.size());
      participant.locks.values().forEach(lock -> locks.add(new HeldLock(lock.span, lock.mode)));
      PreparedTransaction transaction =
          new PreparedTransaction(
              new CommitId(participant.id, commitSequence),
              deciderFragmentId,
              participant.priority,
              participant.writes,
              locks,
              request.reads().scanReads(),
              usesRegister,
              participant.isBackdated ? participant.snapshotTimestamp + 1 : NO_TIMESTAMP);
      return new LogRecord.Prepare(transaction, term.node().clock().proposeTimestamp());
    }

    private void commit(ProtocolStep.Commit step) {
      if (participant.writes.isEmpty() && step.preparedFragmentIds().isEmpty()) {
        finishWithoutRecord();
        return;
      }
      CommitId commitId = new CommitId(participant.id, step.commitSequence());
      if (!fence.admitCommit(commitId, step.watermark())) {
        participants.abortParticipant(participant, term.createConflict("an abort request"));
        return;
      }
      term.node().clock().observeTimestamp(step.minimumTimestamp());
      if (step.usesRegister()) {
        propose(step);
        return;
      }
      LogRecord record =
          new LogRecord.Commit(
              commitId,
              step.watermark(),
              term.node().clock().proposeTimestamp(),
              participant.writes,
              result == null ? null : result.response(),
              step.preparedFragmentIds(),
              decisions.takeDeliveredIds());
      participant.transitionTo(Phase.COMMITTING);
      CompletableFuture<Long> applied = appendDecisionRecord(record);
      participants.releaseLocksEarly(participant, applied);
      participants.continueAfter(participant, applied, _ -> onCommitApplied(commitId));
    }

    private void propose(ProtocolStep.Commit step) {
      LogRecord record =
          new LogRecord.Propose(
              createPrepare(step.commitSequence(), term.getFragmentId(), true),
              step.watermark(),
              result == null ? null : result.response(),
              step.preparedFragmentIds(),
              decisions.takeDeliveredIds());
      participant.transitionTo(Phase.PROPOSING);
      participants.continueAfter(
          participant,
          appendDecisionRecord(record),
          _ ->
              term.getScheduler()
                  .addCallbacks(
                      resolveCommit(new CommitId(participant.id, step.commitSequence())),
                      outcome -> {
                        if (outcome.isCommitted()) { // An abort has already failed the answer.
                          sendAnswer(outcome.commitTimestamp());
                        }
                      },
                      error -> participant.failOperations(error.withUnknownOutcome())));
    }

    private CompletableFuture<Long> appendDecisionRecord(LogRecord record) {
      CompletableFuture<Long> applied = term.log().appendRecord(record);
      participant.decisionRecord =
          new Participant.AppendedRecord(term.log().getLastIndex(), applied);
      if (participant.isShort) {
        long appendNanos = term.getScheduler().getNanos();
        applied.thenRun(() -> term.getScheduler().recordCommit(appendNanos));
      }
      return applied;
    }

    private void onCommitApplied(CommitId commitId) {
      OutcomeTable outcomes = term.state().getOutcomes();
      Outcome outcome = Objects.requireNonNull(outcomes.findOutcome(commitId));
      participant.commitTimestamp = outcome.commitTimestamp();
      participants.endParticipant(participant);
      Decision decision = outcomes.findDecision(participant.id);
      sendAnswer(outcome.commitTimestamp());
      if (decision != null) {
        decisions.deliverDecision(decision);
      }
    }

    /** Answers without writing. Unless the participant runs last, its gateway ends it. */
    private void finishWithoutRecord() {
      participants.finishParticipant(
          participant,
          () -> {
            sendAnswer(NO_TIMESTAMP);
            if (!participant.runsLast || participant.isEnded()) {
              return;
            }
            if (participant.operations.isEmpty() && participant.stagedIds.isEmpty()) {
              participants.endParticipant(participant); // This spares the common case an exception.
            } else {
              participants.abortParticipant(participant, term.createConflict("a failed statement"));
            }
          });
    }

    private void afterConfirmation(Runnable next) {
      participants.continueAfter(
          participant, participants.confirmReads(participant), _ -> next.run());
    }

    private void sendAnswer(long timestamp) {
      if (participant.isTentative()) {
        participant.idleSinceNanos = term.getScheduler().getNanos();
      }
      long clock = term.state().getClock();
      ValidityInterval validity =
          new ValidityInterval(Math.min(participant.maxVersionTimestamp, clock), clock);
      participant.completeOperation(
          answer,
          new Executed(term.node().getNodeId(), result, timestamp, validity, requiresRegister));
    }
  }
}
