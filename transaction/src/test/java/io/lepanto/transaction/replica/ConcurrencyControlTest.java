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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Scripted conflicts on a healthy cluster. All durations are simulated. */
class ConcurrencyControlTest {
  private static final RowId FIRST = new RowId(0, 0, 0);
  private static final RowId NEIGHBOR = new RowId(0, 0, 1);
  private static final RowId UNRELATED = new RowId(0, 1, 0);
  private static final RowId REMOTE = new RowId(3, 0, 0);
  private static final Duration PURCHASE_LIMIT = Duration.ofMillis(200);

  private final ScenarioCluster cluster = new ScenarioCluster(1);

  @Test
  void failedResultAbortsEveryFragmentAndReturnsAllResults() {
    cluster.awaitResult(cluster.startCommit(1, createAppend(FIRST, 1)));
    ProcedureCall claim = Ledger.createCall(0, List.of(new Operation.Claim(FIRST, 2, 0)));

    assertThat(cluster.awaitResult(cluster.startCommit(1, claim, createAppend(REMOTE, 2))))
        .extracting(ProcedureResult::isFailed)
        .containsExactly(true, false);
    assertThat(cluster.awaitResult(cluster.startCommit(1, createAppend(REMOTE, 2), claim)))
        .extracting(ProcedureResult::isFailed)
        .containsExactly(false, true);
    assertThat(cluster.readWriters(2, REMOTE)).isEmpty();
  }

  /**
   * A snapshot may show the first commit without the second. A read that begins after the second
   * was acknowledged must therefore include the first.
   */
  @Test
  void latestReadIncludesCommitThatPrecedesAnAcknowledgedOne() {
    cluster.getNode(0).stallDisk(Duration.ofMillis(40));
    CompletableFuture<?> first = cluster.startCommit(2, createAppend(FIRST, 1));
    cluster.runFor(Duration.ofMillis(5));
    cluster.awaitResult(cluster.startCommit(2, createAppend(REMOTE, 2)));
    assertThat(first).isNotDone();

    assertThat(cluster.readWriters(2, UNRELATED)).isEmpty();
    assertThat(first).isNotDone();
    assertThat(cluster.readWriters(2, FIRST)).containsExactly(1);
  }

  @Test
  void latestReadOfHotRowWaitsOnlyForEarlierCommits() {
    cluster.getNetwork().setLatency(Duration.ofMillis(2));
    for (int index = 0; index < 200; index++) {
      int writer = index;
      cluster.runLater(
          Duration.ofMillis(index),
          () -> cluster.getGateway(2).executeAndCommit(List.of(createAppend(FIRST, writer))));
    }
    cluster.runFor(Duration.ofMillis(20));

    cluster.awaitWithin(Duration.ofMillis(50), cluster.getGateway(3).readLatest(createRead(FIRST)));
  }

  @Test
  void youngerTransactionWaitsForOlder() {
    Transaction older = cluster.beginTransaction(1);
    cluster.executeCall(older, createAppend(FIRST, 1));
    CompletableFuture<?> younger = cluster.startCommit(2, createAppend(FIRST, 2));
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(younger).isNotDone();

    cluster.awaitResult(older.commit());
    cluster.awaitResult(younger);
    assertThat(cluster.readWriters(3, FIRST)).containsExactly(1, 2);
  }

  @Test
  void retryKeepsItsPriorityAndWoundsYoungerTransaction() {
    Transaction aborted = cluster.beginTransaction(1);
    aborted.rollback();
    Transaction younger = cluster.beginTransaction(2);
    cluster.executeCall(younger, createAppend(FIRST, 2));

    Transaction retry = cluster.getGateway(1).beginRetry(aborted);
    cluster.executeCall(retry, createAppend(FIRST, 1));
    cluster.awaitResult(retry.commit());
    cluster.awaitError("40001", younger.commit());
    assertThat(cluster.readWriters(3, FIRST)).containsExactly(1);
  }

  @Test
  void writersOfHotRowShareReplicationRounds() {
    cluster.getNetwork().setLatency(Duration.ofMillis(2));
    List<CompletableFuture<?>> commits = new ArrayList<>();
    for (int writer = 0; writer < 100; writer++) {
      ProcedureCall insert = createAppend(new RowId(3, writer, 0), writer);
      commits.add(cluster.startCommit(writer % 6, insert, createAppend(FIRST, writer)));
    }

    // In series they would take at least 400 ms.
    cluster.awaitWithin(
        Duration.ofMillis(100),
        CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new)));
    assertThat(cluster.readWriters(1, FIRST)).hasSize(100).doesNotHaveDuplicates();
  }

  @Test
  void duplicateRequestsDoNotHoldHotRow() {
    cluster.awaitResult(cluster.startCommit(1, createAppend(REMOTE, 0)));
    cluster.getNetwork().setLatency(Duration.ofMillis(2));
    ProcedureCall duplicate = Ledger.createCall(3, List.of(new Operation.Claim(REMOTE, 1, 0)));
    for (int index = 0; index < 100; index++) {
      cluster.startCommit(index % 6, duplicate, createAppend(FIRST, 1));
    }

    cluster.awaitWithin(Duration.ofMillis(100), cluster.startCommit(1, createAppend(FIRST, 2)));
    assertThat(cluster.readWriters(1, FIRST)).containsExactly(2);
  }

  @Test
  void lockWaitTimesOut() {
    cluster.executeCall(cluster.beginTransaction(1), createAppend(FIRST, 1));

    assertThat(cluster.awaitError("40001", cluster.startCommit(2, createAppend(FIRST, 2))))
        .hasMessageContaining("lock timeout");
  }

  @Test
  void idleReaderDoesNotStallReadersQueuedBehindWriter() {
    Transaction idleReader = cluster.beginTransaction(1);
    cluster.executeCall(idleReader, createRead(FIRST));
    CompletableFuture<?> writer = cluster.startCommit(2, createAppend(FIRST, 2));
    cluster.runFor(Duration.ofMillis(5));

    CompletableFuture<List<ProcedureResult>> reader = cluster.startCommit(3, createRead(FIRST));
    cluster.awaitWithin(PURCHASE_LIMIT, CompletableFuture.allOf(writer, reader));
    assertThat(Ledger.decodeRows(reader.resultNow().getFirst()).getFirst().writers())
        .containsExactly(2);
    cluster.awaitError("40001", idleReader.commit());
  }

  @Test
  void tentativeLockYieldsToYoungerWriter() {
    Transaction reader = cluster.beginTransaction(1);
    Transaction updater = cluster.beginTransaction(1);
    cluster.awaitResult(reader.readBeforeWrite(List.of(createRead(FIRST))));
    cluster.awaitResult(updater.readBeforeWrite(List.of(createRead(FIRST))));

    cluster.awaitWithin(Duration.ofMillis(10), cluster.startCommit(2, createAppend(FIRST, 2)));

    cluster.awaitResult(reader.commit());
    cluster.executeCall(updater, createAppend(REMOTE, 1));
    cluster.awaitError("40001", updater.commit());
  }

  @Test
  void readBeforeWriteNeedsNoOtherFragment() {
    cluster.getNode(3).pause();
    cluster.getNode(4).pause();
    Transaction transaction = cluster.beginTransaction(1);

    cluster.awaitWithin(
        Duration.ofMillis(20),
        transaction
            .readBeforeWrite(List.of(createRead(FIRST)))
            .thenCompose(_ -> transaction.execute(List.of(createAppend(FIRST, 1))))
            .thenCompose(_ -> transaction.commit()));

    assertThat(cluster.readWriters(1, FIRST)).containsExactly(1);
  }

  @Test
  void rangeLockBlocksOnlyKeysInRange() {
    Transaction reader = cluster.beginTransaction(1);
    cluster.executeCall(reader, Ledger.createCall(0, List.of(new Operation.ReadGeneration(0))));
    CompletableFuture<?> phantom = cluster.startCommit(2, createAppend(NEIGHBOR, 2));

    cluster.awaitWithin(PURCHASE_LIMIT, cluster.startCommit(2, createAppend(UNRELATED, 3)));
    assertThat(phantom).isNotDone();
  }

  @Test
  void statementReleasesOnlyItsOwnLocks() {
    Transaction transaction = cluster.beginTransaction(1);
    cluster.executeCall(transaction, createRead(UNRELATED));
    transaction.beginStatement();
    cluster.executeCall(transaction, createRead(UNRELATED));
    cluster.executeCall(
        transaction, Ledger.createCall(0, List.of(new Operation.ReadGeneration(0))));
    CompletableFuture<?> released = cluster.startCommit(2, createAppend(NEIGHBOR, 2));
    CompletableFuture<?> blocked = cluster.startCommit(2, createAppend(UNRELATED, 3));
    cluster.awaitResult(transaction.releaseStatementLocks());
    cluster.awaitWithin(PURCHASE_LIMIT, released);
    assertThat(blocked).isNotDone();
    cluster.awaitResult(transaction.commit());
  }

  /** Each scanner prepares on the writer's decider, and then waits for it on the other fragment. */
  @Test
  void writerDoesNotStarveBehindSuccessiveScanners() {
    Transaction writer = cluster.beginTransaction(1);
    cluster.executeCall(writer, createAppend(FIRST, 1));
    cluster.executeCall(writer, createAppend(REMOTE, 1));
    List<Transaction> scanners = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      Transaction scanner = cluster.beginTransaction(2);
      cluster.awaitResult(scanner.getHandle());
      scanner.recordScan(Ledger.TABLE_ID, Ledger.createConstraint(0), List.of(0, 3));
      cluster.executeCall(scanner, createAppend(new RowId(5, index, 0), 2));
      scanners.add(scanner);
    }
    cluster.getNetwork().setLatency(Duration.ofMillis(2));
    for (int index = 0; index < scanners.size(); index++) {
      cluster.runLater(Duration.ofMillis(4L * index), scanners.get(index)::commit);
    }
    cluster.runFor(Duration.ofMillis(10));
    cluster.awaitWithin(PURCHASE_LIMIT, writer.commit());
  }

  @Test
  void scanConflictsOnlyWithMatchingRows() {
    Transaction unaffected = cluster.beginTransaction(1);
    cluster.awaitResult(cluster.scanGeneration(unaffected, FIRST, 1));
    cluster.readWriters(2, REMOTE); // This rules out a backdated commit.
    cluster.executeCall(unaffected, createAppend(REMOTE, 1));
    cluster.awaitResult(cluster.startCommit(2, createAppend(UNRELATED, 2)));
    cluster.awaitResult(unaffected.commit());

    Transaction affected = cluster.beginTransaction(1);
    cluster.awaitResult(cluster.scanGeneration(affected, FIRST, 1));
    cluster.readWriters(2, REMOTE);
    cluster.executeCall(affected, createAppend(REMOTE, 3));
    cluster.awaitResult(cluster.startCommit(2, createAppend(NEIGHBOR, 4)));
    cluster.awaitError("40001", affected.commit());
  }

  @Test
  void writeSkewOnSnapshotReadsAbortsOneTransaction() {
    Transaction first = cluster.beginTransaction(1);
    Transaction second = cluster.beginTransaction(2);
    cluster.readSnapshotWriters(first, REMOTE);
    cluster.readSnapshotWriters(second, FIRST);
    cluster.executeCall(first, createAppend(FIRST, 1));
    cluster.executeCall(second, createAppend(REMOTE, 2));

    CompletableFuture<?> secondCommit = second.commit();
    cluster.awaitResult(first.commit());
    cluster.awaitError("40001", secondCommit);
  }

  @Test
  void stagedInsertReportsDuplicateKey() {
    cluster.awaitResult(cluster.startCommit(1, createAppend(FIRST, 1)));

    assertThat(cluster.stageInsert(cluster.beginTransaction(1), FIRST, 2))
        .contains(FIRST.getKeyValues());
  }

  @Test
  void stagedInsertSeesCommitThatItsFragmentHasNotAppliedYet() {
    cluster.getNetwork().blockLink(3, 0);
    cluster.awaitResult(cluster.startCommit(1, createAppend(FIRST, 1), createAppend(REMOTE, 1)));
    Transaction load = cluster.beginTransaction(1);
    cluster.awaitResult(load.getSnapshot());
    cluster.runLater(Duration.ofMillis(30), cluster.getNetwork()::healPartitions);

    assertThat(cluster.stageInsert(load, FIRST, 2)).contains(FIRST.getKeyValues());
  }

  @Test
  void concurrentLoadsCommitUnlessTheyShareKey() {
    Transaction first = cluster.beginTransaction(1);
    Transaction disjoint = cluster.beginTransaction(2);
    Transaction overlapping = cluster.beginTransaction(3);
    cluster.stageInsert(first, FIRST, 1);
    cluster.stageInsert(disjoint, NEIGHBOR, 2);
    cluster.stageInsert(overlapping, FIRST, 3);

    CompletableFuture<?> overlappingCommit = overlapping.commit();
    CompletableFuture<?> firstCommit = first.commit();
    cluster.awaitResult(disjoint.commit());
    // The older one wins unless its request arrives after the other has committed.
    boolean hasFirstWon = cluster.awaitResult(firstCommit.handle((_, failure) -> failure == null));
    cluster.awaitResult(CompletableFuture.allOf(hasFirstWon ? firstCommit : overlappingCommit));
    cluster.awaitError("40001", hasFirstWon ? overlappingCommit : firstCommit);
    assertThat(cluster.readWriters(4, FIRST)).containsExactly(hasFirstWon ? 1 : 3);
    assertThat(cluster.readWriters(4, NEIGHBOR)).containsExactly(2);
  }

  @Test
  void olderLoadWoundsPreparedLoadThatSharesKey() {
    Transaction older = cluster.beginTransaction(1);
    cluster.stageInsert(older, FIRST, 1);
    Transaction younger = cluster.beginTransaction(5);
    cluster.stageInsert(younger, FIRST, 2);
    cluster.executeCall(younger, createAppend(REMOTE, 2));
    // The younger load prepares on the first fragment, and cannot reach its decider.
    cluster.getNetwork().blockConnection(5, 3, TrafficClass.COMMIT);
    CompletableFuture<?> youngerCommit = younger.commit();
    cluster.runFor(Duration.ofMillis(50));

    cluster.awaitWithin(PURCHASE_LIMIT, older.commit());

    cluster.getNetwork().healPartitions();
    cluster.awaitError("40001", youngerCommit);
    assertThat(cluster.readWriters(4, FIRST)).containsExactly(1);
    assertThat(cluster.readWriters(4, REMOTE)).isEmpty();
  }

  @Test
  void snapshotNeitherWaitsForNorAbortsPreparedTransaction() {
    Transaction holder = cluster.beginTransaction(1);
    cluster.executeCall(holder, createAppend(REMOTE, 1));
    CompletableFuture<?> prepared =
        cluster.startCommit(2, createAppend(FIRST, 2), createAppend(REMOTE, 2));
    cluster.runFor(Duration.ofMillis(50));

    Transaction query = cluster.beginTransaction(4);
    assertThat(cluster.awaitWithin(PURCHASE_LIMIT, cluster.scanGeneration(query, FIRST, 1)))
        .isEmpty();
    cluster.awaitResult(holder.commit());
    cluster.awaitResult(prepared);
    assertThat(cluster.readSnapshotWriters(query, FIRST)).isEmpty();
    assertThat(cluster.readSnapshotWriters(query, REMOTE)).isEmpty();
  }

  @Test
  void dropWaitsForWriterOfTable() {
    Transaction writer = cluster.beginTransaction(1);
    cluster.stageInsert(writer, FIRST, 1);
    CompletableFuture<?> drop =
        cluster.startCommit(2, Ledger.createCall(0, List.of(new Operation.DropTable())));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(drop).isNotDone();

    cluster.awaitResult(writer.commit());
    cluster.awaitResult(drop);
    cluster.awaitError("42P01", cluster.startCommit(2, createAppend(FIRST, 2)));
  }
}
