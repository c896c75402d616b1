package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Outcome;
import io.lepanto.transaction.protocol.PrimaryRouter;
import io.lepanto.transaction.protocol.TransactionErrors;
import io.lepanto.transaction.replica.OutcomeTable.Proposal;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the commits that this fragment has proposed through their decision registers, and applies
 * what those choose. From its proposal on, the decider can neither commit nor abort by itself.
 */
final class ProposalService {
  private final Term term;
  private final ParticipantTable participants;
  private final DecisionSender decisions;

  /**
   * An attempt stays here until its outcome is applied, or until it is repeated after a failure.
   */
  private final Map<TransactionId, CompletableFuture<Outcome>> attempts = new HashMap<>();

  ProposalService(Term term, ParticipantTable participants, DecisionSender decisions) {
    this.term = term;
    this.participants = participants;
    this.decisions = decisions;
  }

  /** Returns the outcome of a pending {@code proposal}, or a refusal while it has no quorum. */
  CompletableFuture<Outcome> decideProposal(Proposal proposal) {
    CompletableFuture<Outcome> outcome = attempts.get(proposal.getId());
    return outcome == null ? startAttempt(proposal) : outcome;
  }

  private CompletableFuture<Outcome> startAttempt(Proposal proposal) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    attempts.put(proposal.getId(), outcome);
    term.getScheduler()
        .addCallbacks(
            new DecisionProposer(
                    term, proposal.commitId(), term.getFragmentId(), proposal.commitTimestamp())
                .startFirstBallot(term.state().getOutcomes().listUnfinishedTimestamps())
                // A deposed primary can win a ballot after the votes for an abort were deleted.
                .thenCompose(timestamp -> term.log().confirmEpoch().thenApply(_ -> timestamp)),
            chosenTimestamp -> onChosen(proposal, chosenTimestamp, outcome),
            error -> onFailure(proposal, error, outcome));
    return outcome;
  }

  private void onChosen(Proposal proposal, long timestamp, CompletableFuture<Outcome> outcome) {
    if (!term.log().isOpen()) {
      outcome.completeExceptionally(term.log().createNotPrimaryError());
      return;
    }
    Participant participant = getParticipant(proposal);
    participant.inDoubtError = null;
    CompletableFuture<Long> applied;
    if (timestamp == Messages.NO_TIMESTAMP) {
      applied = term.log().appendRecord(new LogRecord.EndPrepared(participant.id, timestamp));
      // Only the log proves it: a deposed primary gets an abort for a commit that is forgotten.
      term.getScheduler()
          .addCallbacks(
              applied, _ -> onAborted(participant, outcome), outcome::completeExceptionally);
    } else {
      decisions.deliverDecision(proposal.toDecision());
      applied = participants.commitParticipant(participant, timestamp);
      outcome.complete(new Outcome(timestamp, proposal.response()));
    }
    applied.thenRun(() -> attempts.remove(proposal.getId()));
  }

  private void onAborted(Participant participant, CompletableFuture<Outcome> outcome) {
    participants.abortParticipant(participant, term.createConflict("a temporary outage"));
    outcome.complete(Outcome.ABORTED);
  }

  private void onFailure(
      Proposal proposal, DatabaseException error, CompletableFuture<Outcome> outcome) {
    if (!term.log().isOpen()) {
      outcome.completeExceptionally(term.log().createNotPrimaryError());
      return;
    }
    DatabaseException refusal = TransactionErrors.createInDoubt(proposal.getId(), error);
    getParticipant(proposal).refuseWaiters(refusal);
    outcome.completeExceptionally(refusal);
    term.getScheduler().schedule(PrimaryRouter.OUTAGE_RETRY_DELAY, () -> startAttempt(proposal));
  }

  private Participant getParticipant(Proposal proposal) {
    return Objects.requireNonNull(participants.findParticipant(proposal.getId()));
  }
}
