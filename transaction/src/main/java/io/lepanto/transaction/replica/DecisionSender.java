package io.lepanto.transaction.replica;

import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Acknowledgement;
import io.lepanto.transaction.protocol.Messages.CommitPrepared;
import io.lepanto.transaction.replica.OutcomeTable.Decision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Delivers a fragment's commit decisions until every prepared participant has applied them. */
final class DecisionSender {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final Term term;
  private List<TransactionId> deliveredIds = new ArrayList<>();

  DecisionSender(Term term) {
    this.term = term;
  }

  void deliverDecision(Decision decision) {
    if (!term.log().isOpen()) {
      return;
    }
    List<CompletableFuture<Acknowledgement>> acknowledgements = new ArrayList<>();
    for (int fragmentId : decision.fragmentIds()) {
      CommitPrepared request =
          new CommitPrepared(fragmentId, decision.transactionId(), decision.commitTimestamp());
      acknowledgements.add(term.node().router().sendIdempotent(Messages.COMMIT_PREPARED, request));
    }
    term.getScheduler()
        .addCallbacks(
            Futures.collectAll(acknowledgements),
            _ -> deliveredIds.add(decision.transactionId()),
            _ -> term.getScheduler().schedule(RETRY_DELAY, () -> deliverDecision(decision)));
  }

  /** Returns the decisions that the next commit record lets the fragment forget. */
  List<TransactionId> takeDeliveredIds() {
    List<TransactionId> taken = deliveredIds;
    deliveredIds = new ArrayList<>();
    return taken;
  }
}
