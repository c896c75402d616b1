package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.Snapshot.PreparedWrite;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.HybridLogicalClock;
import io.lepanto.transaction.protocol.HybridLogicalClock.Reading;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.BarrierPosition;
import io.lepanto.transaction.protocol.Messages.CloseTimestamp;
import io.lepanto.transaction.protocol.Messages.GetTimestamp;
import io.lepanto.transaction.protocol.Messages.Push;
import io.lepanto.transaction.protocol.Messages.PushResult;
import io.lepanto.transaction.protocol.Messages.TimestampReport;
import io.lepanto.transaction.protocol.TransactionErrors;
import io.lepanto.transaction.replica.FragmentState.Prepared;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A primary's side of the snapshot protocol. It neither waits for an undecided transaction nor
 * aborts one: it pushes the decider's clock past the snapshot, which puts the commit after it. Only
 * if the decider is unavailable does it force a decision register to choose. A backdated commit
 * cannot be pushed, and is left to the {@link BackdatingGuard}.
 */
final class BarrierService {
  private final Term term;
  private final FragmentState state;
  private final CommitService commits;
  private final BackdatingGuard backdating;
  private final HybridLogicalClock nodeClock;
  private long advancingTimestamp;
  private CompletableFuture<?> advancement = CompletableFuture.allOf();

  BarrierService(Term term, CommitService commits, BackdatingGuard backdating) {
    this.backdating = backdating;
    this.term = term;
    this.commits = commits;
    state = term.state();
    nodeClock = term.node().clock();
    nodeClock.recordTakeover();
  }

  /** Reports a timestamp that covers every commit that this fragment has decided or applied. */
  CompletableFuture<TimestampReport> reportTimestamp(GetTimestamp request) {
    nodeClock.observeTimestamp(request.gatewayTimestamp());
    List<PreparedWrite> preparedWrites = new ArrayList<>();
    for (Prepared prepared : state.getPrepared()) {
      PreparedTransaction transaction = prepared.transaction();
      if (!transaction.writes().isEmpty()) {
        preparedWrites.add(
            new PreparedWrite(
                term.getFragmentId(),
                transaction.getId(),
                transaction.deciderFragmentId(),
                transaction.usesRegister()));
      }
    }
    long timestamp = state.getClock();
    return term.log()
        .confirmEpoch()
        .thenApply(_ -> new TimestampReport(timestamp, preparedWrites, nodeClock.takeReading()));
  }

  CompletableFuture<Reading> closeTimestamp(CloseTimestamp request) {
    nodeClock.observeTimestamp(request.gatewayTimestamp());
    return advanceClock(request.timestamp()).thenApply(_ -> nodeClock.takeReading());
  }

  /** Makes the fragment's state at the barrier's timestamp final. */
  CompletableFuture<BarrierPosition> establishBarrier(Messages.Barrier barrier) {
    long timestamp = barrier.timestamp();
    return advanceClock(timestamp)
        .thenCompose(_ -> backdating.admitView(barrier.targets(), timestamp, barrier.readerId()))
        .thenCompose(_ -> pushPrepared(timestamp))
        .thenApply(
            position -> {
              // The backup serves the snapshot only once it has applied the log that far.
              term.log().announceCommitIndex();
              return position;
            });
  }

  /** Answers a {@link Push} for a transaction that this fragment decides. */
  CompletableFuture<PushResult> pushDecision(TransactionId id, long timestamp) {
    return advanceClock(timestamp)
        .thenCompose(_ -> commits.findCommitTimestamp(id))
        .thenApply(PushResult::new);
  }

  /** Completes once every later record of the fragment lies above {@code timestamp}. */
  CompletableFuture<?> advanceClock(long timestamp) {
    nodeClock.observeTimestamp(timestamp);
    if (state.getClock() >= timestamp) {
      return CompletableFuture.allOf();
    }
    if (advancingTimestamp < timestamp) {
      advancingTimestamp = timestamp;
      advancement = term.log().appendRecord(new LogRecord.AdvanceClock(timestamp));
    }
    return advancement;
  }

  private CompletableFuture<BarrierPosition> pushPrepared(long timestamp) {
    List<TransactionId> inDoubtIds = new ArrayList<>();
    List<CompletableFuture<Boolean>> pushes = new ArrayList<>();
    for (Prepared prepared : List.copyOf(state.getPrepared())) {
      if (timestamp > state.getFinalTimestamp()
          && prepared.timestamp() <= timestamp
          && !prepared.transaction().writes().isEmpty()) {
        pushes.add(pushTransaction(prepared.transaction(), timestamp, inDoubtIds));
      }
    }
    if (pushes.isEmpty()) {
      return CompletableFuture.completedFuture(
          new BarrierPosition(state.getLastIndex(), inDoubtIds));
    }
    // A decider forgets a commit that a newer primary of this fragment has applied.
    return Futures.collectAll(pushes)
        .thenCompose(_ -> term.log().confirmEpoch())
        .thenApply(_ -> new BarrierPosition(state.getLastIndex(), inDoubtIds));
  }

  /** Fails with 57P03 if the transaction is in doubt. */
  private CompletableFuture<PushResult> sendPush(PreparedTransaction transaction, long timestamp) {
    int deciderId = transaction.deciderFragmentId();
    if (deciderId == term.getFragmentId()) {
      // Only this term's ProposalService may end a proposal, because it also delivers the decision.
      return pushDecision(transaction.getId(), timestamp)
          .exceptionally(
              failure -> {
                throw TransactionErrors.translateRefusal(DatabaseException.fromThrowable(failure));
              });
    }
    return term.node()
        .router()
        .sendIdempotent(Messages.PUSH, new Push(deciderId, transaction.getId(), timestamp))
        .exceptionallyCompose(
            failure ->
                DecisionRegister.requestRecovery(term, transaction, failure)
                    .thenApply(outcome -> new PushResult(outcome.commitTimestamp())));
  }

  private CompletableFuture<Boolean> pushTransaction(
      PreparedTransaction transaction, long timestamp, List<TransactionId> inDoubtIds) {
    TransactionId id = transaction.getId();
    return sendPush(transaction, timestamp)
        .exceptionally(
            failure -> {
              DatabaseException error = DatabaseException.fromThrowable(failure);
              if (error.getSqlState() != SqlState.CANNOT_CONNECT_NOW) {
                throw error;
              }
              inDoubtIds.add(id);
              return new PushResult(Messages.NO_TIMESTAMP);
            })
        .thenCompose(
            result ->
                result.commitTimestamp() == Messages.NO_TIMESTAMP
                        || result.commitTimestamp() > timestamp
                    ? CompletableFuture.completedFuture(true)
                    : commits.commitPrepared(id, result.commitTimestamp()).thenApply(_ -> true));
  }
}
