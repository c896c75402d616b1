package io.lepanto.transaction.replica;

import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.DecisionProtocol;
import io.lepanto.transaction.protocol.DecisionProtocol.FindPrepared;
import io.lepanto.transaction.protocol.DecisionProtocol.PreparedIds;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Resolve;
import io.lepanto.transaction.protocol.PrimaryRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Deletes the votes of an acceptor that a recovery has contested. Such a vote is garbage once the
 * decider has an outcome, so that it proposes nothing more, and no fragment holds the transaction
 * as prepared, so that nobody can apply what a later ballot chooses.
 */
final class VoteCollector {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final Term term;
  private final PrimaryRouter router;
  private boolean isRunning;

  VoteCollector(Term term) {
    this.term = term;
    router = term.node().router();
  }

  /** Schedules collections until no contested vote remains, or the term ends. */
  void ensureRunning() {
    if (!isRunning && term.log().isOpen() && !term.state().getVotes().listContested().isEmpty()) {
      isRunning = true;
      term.getScheduler().schedule(INTERVAL, this::runCollection);
    }
  }

  private void runCollection() {
    term.getScheduler()
        .addCallbacks(deleteFinishedVotes(), _ -> finishCollection(), _ -> finishCollection());
  }

  private void finishCollection() {
    isRunning = false;
    ensureRunning();
  }

  private CompletableFuture<?> deleteFinishedVotes() {
    if (!term.log().isOpen() || !streamFragmentIds().allMatch(router::canHavePrimary)) {
      return CompletableFuture.allOf();
    }
    List<TransactionId> ids = new ArrayList<>();
    List<CompletableFuture<Messages.Outcome>> outcomes = new ArrayList<>();
    for (VoteTable.Entry entry : term.state().getVotes().listContested()) {
      ids.add(entry.commitId().transactionId());
      Resolve request = new Resolve(entry.deciderFragmentId(), entry.commitId());
      outcomes.add(router.sendIdempotent(Messages.RESOLVE, request, PrimaryRouter.RESEND_TIMEOUT));
    }
    return Futures.collectAll(outcomes)
        .thenCompose(_ -> selectUnprepared(ids))
        .thenCompose(
            finishedIds ->
                finishedIds.isEmpty()
                    ? CompletableFuture.completedFuture(0L)
                    : term.log().appendRecord(new LogRecord.DeleteVotes(finishedIds)));
  }

  private CompletableFuture<List<TransactionId>> selectUnprepared(List<TransactionId> ids) {
    List<CompletableFuture<PreparedIds>> answers =
        streamFragmentIds()
            .mapToObj(
                fragmentId ->
                    router.sendIdempotent(
                        DecisionProtocol.FIND_PREPARED,
                        new FindPrepared(fragmentId, ids),
                        PrimaryRouter.RESEND_TIMEOUT))
            .toList();
    return Futures.collectAll(answers)
        .thenApply(
            all -> {
              List<TransactionId> unpreparedIds = new ArrayList<>(ids);
              all.forEach(prepared -> unpreparedIds.removeAll(prepared.transactionIds()));
              return unpreparedIds;
            });
  }

  private IntStream streamFragmentIds() {
    return IntStream.range(0, term.node().environment().nodeCount());
  }
}
