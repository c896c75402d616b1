package io.lepanto.transaction.replica;

import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.DecisionProtocol;
import io.lepanto.transaction.protocol.DecisionProtocol.Ballot;
import io.lepanto.transaction.protocol.DecisionProtocol.FindPrepared;
import io.lepanto.transaction.protocol.DecisionProtocol.PreparedIds;
import io.lepanto.transaction.protocol.DecisionProtocol.RecoverDecision;
import io.lepanto.transaction.protocol.DecisionProtocol.Vote;
import io.lepanto.transaction.protocol.DecisionProtocol.VoteRequest;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Outcome;
import io.lepanto.transaction.protocol.PrimaryRouter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A primary's part in the {@link DecisionProtocol}, as an acceptor and in place of a decider. */
final class DecisionRegister {
  private final Term term;
  private final VoteCollector collector;
  private final Map<TransactionId, CompletableFuture<Long>> recoveries = new HashMap<>();

  DecisionRegister(Term term) {
    this.term = term;
    collector = new VoteCollector(term);
    collector.ensureRunning();
  }

  /**
   * Returns the outcome of {@code prepared} without its decider, or else fails with {@code
   * deciderFailure}. All participants ask the same acceptor, so that they do not compete.
   */
  static CompletableFuture<Outcome> requestRecovery(
      Term term, PreparedTransaction prepared, Throwable deciderFailure) {
    if (!prepared.usesRegister()) {
      return CompletableFuture.failedFuture(deciderFailure);
    }
    int deciderId = prepared.deciderFragmentId();
    RecoverDecision request =
        new RecoverDecision(term.listAcceptorIds(deciderId).get(1), prepared.commitId(), deciderId);
    return term.node()
        .router()
        .sendIdempotent(DecisionProtocol.RECOVER_DECISION, request, PrimaryRouter.RESEND_TIMEOUT)
        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(deciderFailure));
  }

  CompletableFuture<Vote> castVote(VoteRequest request) {
    TransactionId id = request.commitId().transactionId();
    return term.log()
        .appendRecord(
            new LogRecord.CastVote(
                request.commitId(), request.deciderFragmentId(), request.phase()))
        .thenRun(collector::ensureRunning)
        .thenApply(_ -> term.state().getVotes().getVote(id));
  }

  CompletableFuture<PreparedIds> findPrepared(FindPrepared request) {
    List<TransactionId> preparedIds =
        request.transactionIds().stream()
            .filter(id -> term.state().findPrepared(id) != null)
            .toList();
    return term.log().confirmEpoch().thenApply(_ -> new PreparedIds(preparedIds));
  }

  CompletableFuture<Outcome> recoverDecision(RecoverDecision request) {
    TransactionId id = request.commitId().transactionId();
    CompletableFuture<Long> recovery = recoveries.get(id);
    if (recovery == null) {
      recovery =
          new DecisionProposer(
                  term, request.commitId(), request.deciderFragmentId(), Messages.NO_TIMESTAMP)
              .startBallotAfter(Ballot.FIRST);
      recoveries.put(id, recovery);
      recovery.whenComplete((_, _) -> recoveries.remove(id));
    }
    return recovery.thenApply(commitTimestamp -> new Outcome(commitTimestamp, null));
  }
}
