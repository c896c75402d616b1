package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.DecisionProtocol;
import io.lepanto.transaction.protocol.DecisionProtocol.Ballot;
import io.lepanto.transaction.protocol.DecisionProtocol.PaxosPhase;
import io.lepanto.transaction.protocol.DecisionProtocol.Vote;
import io.lepanto.transaction.protocol.DecisionProtocol.VoteRequest;
import io.lepanto.transaction.protocol.PrimaryRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Runs ballots of the {@link DecisionProtocol} for one transaction until a value is chosen. */
final class DecisionProposer {

  /** The backoff after a refusal is random, and its limit doubles from 1 ms with each round. */
  private static final int MAX_BACKOFF_DOUBLINGS = 9;

  private final Term term;
  private final CommitId commitId;
  private final int deciderFragmentId;
  private final long preferredTimestamp;
  private final List<Integer> acceptorIds;
  private final RandomGenerator random;

  /** Yields the chosen value, or fails with 57P03 without a quorum or at the end of the term. */
  private final CompletableFuture<Long> chosenTimestamp = new CompletableFuture<>();

  /** Proposes {@code preferredTimestamp} unless another value may have been chosen. */
  DecisionProposer(Term term, CommitId commitId, int deciderFragmentId, long preferredTimestamp) {
    this.term = term;
    this.commitId = commitId;
    this.deciderFragmentId = deciderFragmentId;
    this.preferredTimestamp = preferredTimestamp;
    acceptorIds = term.listAcceptorIds(deciderFragmentId);
    random = term.node().environment().random();
  }

  /** Only for the decider, whose log fixes the one value that the first ballot can have. */
  CompletableFuture<Long> startFirstBallot(List<Long> unfinishedTimestamps) {
    new PhaseRequests(new PaxosPhase.Accept(Ballot.FIRST, preferredTimestamp, unfinishedTimestamps))
        .sendRequests();
    return chosenTimestamp;
  }

  CompletableFuture<Long> startBallotAfter(Ballot previous) {
    new PhaseRequests(new PaxosPhase.Promise(new Ballot(previous.round() + 1, random.nextLong())))
        .sendRequests();
    return chosenTimestamp;
  }

  /** Returns the value of the latest ballot that one of {@code promises} has accepted, if any. */
  private long selectValue(List<Vote> promises) {
    Ballot latestBallot = null;
    long value = preferredTimestamp;
    for (Vote promise : promises) {
      Ballot ballot = promise.acceptedBallot();
      if (ballot != null && (latestBallot == null || latestBallot.isBefore(ballot))) {
        latestBallot = ballot;
        value = promise.commitTimestamp();
      }
    }
    return value;
  }

  /** The requests and answers of one phase of one ballot. */
  private final class PhaseRequests {
    private final PaxosPhase phase;
    private final List<Vote> grantedVotes = new ArrayList<>();
    private int failureCount;
    private boolean isFinished;

    PhaseRequests(PaxosPhase phase) {
      this.phase = phase;
    }

    void sendRequests() {
      if (!term.log().isOpen()) {
        chosenTimestamp.completeExceptionally(term.log().createNotPrimaryError());
        return;
      }
      for (int acceptorId : acceptorIds) {
        VoteRequest request = new VoteRequest(acceptorId, commitId, deciderFragmentId, phase);
        term.getScheduler()
            .addCallbacks(
                term.node()
                    .router()
                    .sendIdempotent(DecisionProtocol.VOTE, request, PrimaryRouter.RESEND_TIMEOUT),
                this::onVote,
                this::onFailure);
      }
    }

    private void onVote(Vote vote) {
      if (isFinished) {
        return;
      }
      Ballot ballot = phase.ballot();
      boolean isPromise = phase instanceof PaxosPhase.Promise;
      if (!ballot.equals(isPromise ? vote.promisedBallot() : vote.acceptedBallot())) {
        isFinished = true;
        retryAfter(ballot.isBefore(vote.promisedBallot()) ? vote.promisedBallot() : ballot);
        return;
      }
      grantedVotes.add(vote);
      if (grantedVotes.size() < DecisionProtocol.QUORUM_SIZE) {
        return;
      }
      isFinished = true;
      if (isPromise) {
        new PhaseRequests(new PaxosPhase.Accept(ballot, selectValue(grantedVotes), List.of()))
            .sendRequests();
      } else {
        chosenTimestamp.complete(vote.commitTimestamp());
      }
    }

    private void onFailure(DatabaseException error) {
      if (!isFinished && acceptorIds.size() - ++failureCount < DecisionProtocol.QUORUM_SIZE) {
        isFinished = true;
        chosenTimestamp.completeExceptionally(error);
      }
    }

    private void retryAfter(Ballot latest) {
      long backoffMillis = random.nextLong(1L << Math.min(latest.round(), MAX_BACKOFF_DOUBLINGS));
      term.getScheduler()
          .schedule(Duration.ofMillis(backoffMillis), () -> startBallotAfter(latest));
    }
  }
}
