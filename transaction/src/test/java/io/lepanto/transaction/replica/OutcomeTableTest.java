package io.lepanto.transaction.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.Messages.Outcome;
import io.lepanto.transaction.replica.OutcomeTable.Decision;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomeTableTest {
  private static final long INCARNATION = 42;
  private static final CommitId COMMIT_ID = new CommitId(new TransactionId(0, INCARNATION, 9), 5);
  private static final Outcome COMMITTED = new Outcome(100, null);

  private final OutcomeTable outcomes = new OutcomeTable();

  @Test
  void keepsUndeliveredDecisionBelowWatermark() {
    outcomes.addOutcome(COMMIT_ID, COMMITTED);
    outcomes.addDecision(new Decision(COMMIT_ID.transactionId(), 100, List.of(1)));
    outcomes.advanceWatermark(INCARNATION, 6);

    assertThat(outcomes.findOutcome(COMMIT_ID)).isEqualTo(COMMITTED);
  }

  @Test
  void reportsUndecidedCommitAsAbortedOnlyBelowWatermark() {
    outcomes.advanceWatermark(INCARNATION, 5);
    assertThat(outcomes.findOutcome(COMMIT_ID)).isNull();

    outcomes.advanceWatermark(INCARNATION, 6);
    assertThat(outcomes.findOutcome(COMMIT_ID)).isEqualTo(Outcome.ABORTED);
  }
}
