package io.lepanto.transaction.replica;

import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.CommitPrepared;
import io.lepanto.transaction.protocol.PrimaryRouter;
import io.lepanto.transaction.replica.OutcomeTable.Decision;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Delivers a fragment's commit decisions until every prepared participant has applied them. */
final class DecisionSender {

  private final Term term;
  private List<TransactionId> deliveredIds = new ArrayList<>();

  DecisionSender(Term term) {
    this.term = term;
  }

  void deliverDecision(Decision decision) {
    Set<Integer> pendingFragmentIds = new HashSet<>(decision.fragmentIds());
    if (pendingFragmentIds.isEmpty()) {
      deliveredIds.add(decision.transactionId());
    }
    term.node()
        .router()
        .sendRound(
            () ->
                decision
                    .fragmentIds()
                    .forEach(id -> sendDecision(decision, id, pendingFragmentIds)));
  }

  /** Returns the decisions that the next commit record lets the fragment forget. */
  List<TransactionId> takeDeliveredIds() {
    List<TransactionId> taken = deliveredIds;
    deliveredIds = new ArrayList<>();
    return taken;
  }

  /**
   * Repeats only to {@code fragmentId}, so that its outage costs the other participants nothing.
   */
  private void sendDecision(Decision decision, int fragmentId, Set<Integer> pendingFragmentIds) {
    if (!term.log().isOpen()) {
      return;
    }
    CommitPrepared request =
        new CommitPrepared(fragmentId, decision.transactionId(), decision.commitTimestamp());
    Runnable retry = () -> sendDecision(decision, fragmentId, pendingFragmentIds);
    term.getScheduler()
        .addCallbacks(
            term.node().router().sendIdempotent(Messages.COMMIT_PREPARED, request),
            _ -> {
              pendingFragmentIds.remove(fragmentId);
              if (pendingFragmentIds.isEmpty()) {
                deliveredIds.add(decision.transactionId());
              }
            },
            _ -> term.getScheduler().schedule(PrimaryRouter.OUTAGE_RETRY_DELAY, retry));
  }
}
