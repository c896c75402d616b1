package io.lepanto.transaction.replica;

import static io.lepanto.transaction.replica.ScenarioCluster.createAppend;
import static io.lepanto.transaction.replica.ScenarioCluster.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.replica.Ledger.Operation;
import io.lepanto.transaction.replica.Ledger.RowId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a transaction is told after it has lost a lock without its gateway's knowledge. */
class OpacityTest {
  private static final RowId FIRST = new RowId(0, 0, 0);
  private static final RowId SECOND = new RowId(3, 0, 0);

  private final ScenarioCluster cluster = new ScenarioCluster(1);
  private final Transaction older = cluster.beginTransaction(1);
  private final Transaction reader = cluster.beginTransaction(5);

  @Test
  void woundedTransactionCannotLockRowOfItsRival() {
    woundReader();

    cluster.awaitError("40001", reader.execute(List.of(createRead(SECOND))));
  }

  @Test
  void woundedTransactionCannotTakeSnapshot() {
    woundReader();

    cluster.awaitError("40001", reader.getSnapshot());
  }

  @Test
  void woundedTransactionGetsNoDuplicateKeyFromItsRival() {
    woundReader();

    cluster.awaitError("40001", reader.execute(List.of(createClaim(SECOND))));
  }

  @Test
  void woundedTransactionGetsNoErrorFromRowOfItsRival() {
    woundReader();

    cluster.awaitError("40001", reader.execute(List.of(createFailingRead(SECOND))));
  }

  @Test
  void statementOnTwoFragmentsDoesNotShowHalfOfCommit() {
    cluster.executeCall(older, createAppend(SECOND, 1));
    CompletableFuture<?> read = reader.execute(List.of(createRead(FIRST), createRead(SECOND)));
    cluster.runFor(Duration.ofMillis(10));
    cluster.executeCall(older, createAppend(FIRST, 1));
    cluster.awaitResult(older.commit());

    cluster.awaitError("40001", read);
  }

  @Test
  void transactionThatLostLockInFailoverSeesNoLaterCommit() {
    cluster.executeCall(reader, createRead(FIRST));
    cluster.getNode(0).kill();
    cluster.runFor(Duration.ofMillis(200));
    commitBothRows();

    cluster.awaitError("40001", reader.execute(List.of(createRead(SECOND))));
  }

  @Test
  void duplicateKeysOnTwoFragmentsAreNoConflict() {
    cluster.awaitResult(cluster.startCommit(2, createAppend(FIRST, 1)));
    cluster.awaitResult(cluster.startCommit(2, createAppend(SECOND, 2)));

    assertThat(
            cluster.awaitResult(reader.execute(List.of(createClaim(FIRST), createClaim(SECOND)))))
        .extracting(ProcedureResult::isFailed)
        .containsExactly(true, true);
  }

  @Test
  void errorsOnTwoFragmentsAreNoConflict() {
    cluster.awaitResult(reader.execute(List.of(createRead(FIRST), createRead(SECOND))));

    cluster.awaitError(
        "22012", reader.execute(List.of(createFailingRead(FIRST), createFailingRead(SECOND))));
  }

  @Test
  void readOfOlderVersionSendsNothingToEarlierFragments() {
    cluster.awaitResult(cluster.startCommit(2, createAppend(SECOND, 1)));
    cluster.awaitResult(cluster.startCommit(2, createAppend(FIRST, 2)));
    cluster.executeCall(reader, createRead(FIRST));
    cluster.getNetwork().blockConnection(5, 0, TrafficClass.COMMIT);

    List<ProcedureResult> results =
        cluster.awaitWithin(Duration.ofMillis(10), reader.execute(List.of(createRead(SECOND))));
    assertThat(ScenarioCluster.getWriters(results.getFirst())).containsExactly(1);
  }

  @Test
  void rollbackDuringConfirmationEnlistsNoFurtherFragment() {
    for (int delayMicros = 0; delayMicros < 8_000; delayMicros += 200) {
      Transaction transaction = cluster.beginTransaction(5);
      cluster.executeCall(transaction, createRead(FIRST));
      cluster.awaitResult(cluster.startCommit(2, createAppend(SECOND, delayMicros)));
      transaction.enlistFragments(List.of(SECOND.fragmentId()));
      cluster.runFor(Duration.ofNanos(1_000L * delayMicros));
      transaction.rollback();
    }
    cluster.runFor(Duration.ofMillis(100));

    assertThat(cluster.countParticipants(SECOND.fragmentId())).isZero();
  }

  private void woundReader() {
    cluster.executeCall(reader, createRead(FIRST));
    commitBothRows();
  }

  private void commitBothRows() {
    cluster.awaitResult(older.execute(List.of(createAppend(FIRST, 1), createAppend(SECOND, 1))));
    cluster.awaitResult(older.commit());
  }

  private static ProcedureCall createClaim(RowId id) {
    return Ledger.createCall(id.fragmentId(), List.of(new Operation.Claim(id, 9, 0)));
  }

  private static ProcedureCall createFailingRead(RowId id) {
    return Ledger.createCall(
        id.fragmentId(), List.of(new Operation.ReadRow(id), new Operation.RaiseError()));
  }
}
