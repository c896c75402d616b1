package io.lepanto.transaction.replica;

import static io.lepanto.transaction.replica.ScenarioCluster.createAppend;
import static io.lepanto.transaction.replica.ScenarioCluster.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.replica.Ledger.RowId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer whose scanned rows have changed is serialized at its snapshot, if nobody can tell. */
class BackdatedCommitTest {
  private static final RowId SALE = new RowId(0, 0, 0);
  private static final RowId WINNER = new RowId(3, 0, 0);
  private static final RowId OTHER_WINNER = new RowId(3, 0, 1);

  private final ScenarioCluster cluster = new ScenarioCluster(1);
  private final Transaction settlement = cluster.beginTransaction(1);

  /** Until then, a snapshot would lie below the primaries' takeover. */
  @BeforeEach
  void commitUnrelatedRow() {
    cluster.awaitResult(cluster.startCommit(2, createAppend(new RowId(1, 0, 0), 0)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void precedesSaleThatItMissedInEverySnapshot(boolean isStaged) {
    scanBeforeSale();
    Transaction query = cluster.beginTransaction(4);
    assertThat(cluster.readSnapshotWriters(query, SALE)).containsExactly(2);
    assertThat(cluster.readSnapshotWriters(query, OTHER_WINNER)).isEmpty();
    writeWinner(isStaged);

    cluster.awaitResult(settlement.commit());

    assertThat(cluster.readSnapshotWriters(query, WINNER)).containsExactly(1);
    assertThat(cluster.awaitResult(cluster.scanGeneration(query, WINNER, 4))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsAfterKeyedReadOfWrittenRow(boolean isStaged) {
    scanBeforeSale();
    assertThat(cluster.readWriters(4, WINNER)).isEmpty();
    writeWinner(isStaged);

    cluster.awaitError("40001", settlement.commit());
  }

  @Test
  void precedesSaleInKeyRangeThatItReadOnItsSnapshot() {
    ProcedureCall rangeRead =
        Ledger.createCall(
            SALE.fragmentId(), List.of(new Ledger.Operation.ReadGeneration(SALE.generation())));
    cluster.awaitResult(settlement.readSnapshot(List.of(rangeRead)));
    cluster.awaitResult(cluster.startCommit(2, createAppend(SALE, 2)));
    writeWinner(false);

    cluster.awaitResult(settlement.commit());

    assertThat(cluster.readWriters(4, WINNER)).containsExactly(1);
  }

  @Test
  void failsAfterReadThatWasEvictedFromTimestampCache() {
    scanBeforeSale();
    for (int generation = 0; generation < 300; generation++) {
      cluster.readWriters(4, new RowId(3, generation, 0));
    }
    writeWinner(false);

    cluster.awaitError("40001", settlement.commit());
  }

  @Test
  void failsAfterScanOfWrittenTableOnBackup() {
    scanBeforeSale();
    writeWinner(false);
    assertThat(cluster.awaitResult(cluster.scanGeneration(cluster.beginTransaction(4), WINNER, 4)))
        .isEmpty();

    cluster.awaitError("40001", settlement.commit());
  }

  @Test
  void failsWhileStagedKeyIsLocked() {
    scanBeforeSale();
    writeWinner(true);
    cluster.executeCall(cluster.beginTransaction(4), createRead(WINNER));

    cluster.awaitError("40001", settlement.commit());
  }

  @Test
  void failsWhileCommittedInsertOfStagedKeyIsUnapplied() {
    scanBeforeSale();
    writeWinner(true);
    cluster.awaitResult(cluster.startCommit(2, createAppend(WINNER, 3), createAppend(SALE, 3)));

    cluster.awaitError("40001", settlement.commit());
  }

  @Test
  void failsAfterReadAtEarlierPrimary() {
    scanBeforeSale();
    assertThat(cluster.readWriters(4, WINNER)).isEmpty();
    cluster.getNode(3).kill();
    cluster.runFor(Duration.ofSeconds(1));
    writeWinner(false);

    cluster.awaitError("40001", settlement.commit());
  }

  @Test
  void failsOnImportedSnapshot() {
    String identifier = cluster.awaitResult(cluster.beginTransaction(2).exportSnapshot());
    cluster.awaitResult(settlement.importSnapshot(identifier));
    scanBeforeSale();
    writeWinner(false);

    cluster.awaitError("40001", settlement.commit());
  }

  @Test
  void newPrimaryKeepsFenceOfPreparedCommit() {
    scanBeforeSale();
    Transaction query = cluster.beginTransaction(5);
    cluster.awaitResult(query.getSnapshot());
    writeWinner(false);
    cluster.executeCall(settlement, createAppend(new RowId(0, 1, 0), 1));
    // The decider cannot deliver its decision to either copy.
    cluster.getNetwork().blockLink(0, 3);
    cluster.getNetwork().blockLink(0, 4);
    cluster.awaitResult(settlement.commit());
    cluster.getNode(3).kill();
    cluster.runFor(Duration.ofMillis(200));

    CompletableFuture<List<Ledger.Row>> rows = cluster.scanGeneration(query, WINNER, 4);
    cluster.runLater(Duration.ofMillis(100), cluster.getNetwork()::healPartitions);

    assertThat(cluster.awaitResult(rows)).hasSize(1);
  }

  private void scanBeforeSale() {
    assertThat(cluster.awaitResult(cluster.scanGeneration(settlement, SALE, 0))).isEmpty();
    cluster.awaitResult(cluster.startCommit(2, createAppend(SALE, 2)));
  }

  private void writeWinner(boolean isStaged) {
    if (isStaged) {
      assertThat(cluster.stageInsert(settlement, WINNER, 1)).isEmpty();
    } else {
      cluster.executeCall(settlement, createAppend(WINNER, 1));
    }
  }
}
