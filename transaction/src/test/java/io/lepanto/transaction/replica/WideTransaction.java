package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.replica.Ledger.Operation;
import io.lepanto.transaction.replica.Ledger.Row;
import io.lepanto.transaction.replica.Ledger.RowId;
import io.lepanto.transaction.replica.TransactionCluster.BulkWrite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction with one kind of wide lock, which inserts a row of its own generation on every
 * fragment. Everything that is learned about its outcome must agree.
 */
final class WideTransaction {
  enum Kind {
    REPLICATED_ROW,
    DDL,
    RANGE_LOCK,
    SCAN,
    BULK_WRITE
  }

  private static final int WRITER = 1;

  /** Lies above the generations of a {@link RandomWorkload}. */
  private static final int FIRST_GENERATION = 1_000;

  private final TransactionCluster cluster;
  private final Kind kind;
  private final Transaction transaction;
  private final List<Integer> fragmentIds;

  /** Also the id of its replicated table. */
  private final int generation;

  private CompletableFuture<Void> commit = new CompletableFuture<>();
  private @Nullable Boolean isCommitted;

  WideTransaction(
      TransactionCluster cluster, int index, Kind kind, int gatewayNodeId, int deciderFragmentId) {
    this.cluster = cluster;
    this.kind = kind;
    generation = FIRST_GENERATION + index;
    transaction = cluster.getGateway(gatewayNodeId).beginTransaction();
    fragmentIds =
        IntStream.rangeClosed(1, cluster.getNodeCount())
            .mapToObj(offset -> (deciderFragmentId + offset) % cluster.getNodeCount())
            .toList();
  }

  /** Runs its statements in a healthy cluster. */
  void runStatements() {
    Operation creation = new Operation.CreateReplicatedTable(generation);
    CompletableFuture<?> statements =
        switch (kind) {
          case REPLICATED_ROW -> {
            cluster.commitWithRetries(
                cluster.getGateway(0),
                fragmentIds.stream().map(id -> Ledger.createCall(id, List.of(creation))).toList());
            // There is no catalog whose lock would delay a read until the table exists.
            cluster.getSimulation().runFor(Duration.ofMillis(100));
            yield insertRows(new Operation.LockReplicatedRow(generation));
          }
          case DDL -> insertRows(creation);
          case RANGE_LOCK -> insertRows(new Operation.ReadGeneration(generation));
          case SCAN -> {
            transaction.recordScan(
                Ledger.TABLE_ID, Ledger.createConstraint(generation), fragmentIds);
            yield transaction.getHandle().thenCompose(_ -> insertRows());
          }
          case BULK_WRITE -> transaction.enlistFragments(fragmentIds).thenCompose(this::stageRows);
        };
    cluster.awaitResult(statements);
  }

  void startCommit() {
    commit = transaction.commit();
  }

  RowId getRowId(int fragmentId) {
    return new RowId(fragmentId, generation, 0);
  }

  /** Records what its commit has told the client, if anything. */
  void recordAnswer() {
    if (commit.isCompletedExceptionally()) {
      DatabaseException error = DatabaseException.fromThrowable(commit.exceptionNow());
      if (error.getSqlState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
        recordOutcome(false, error);
      }
    } else if (commit.isDone()) {
      recordOutcome(true, "acknowledgement");
    }
  }

  /** Records a version of one of its rows that was read after its end. */
  void recordRow(Row row) {
    recordOutcome(row.writers().contains(WRITER), row);
  }

  @Override
  public String toString() {
    return "kind=%s, generation=%d, deciderFragmentId=%d"
        .formatted(kind, generation, fragmentIds.getLast());
  }

  private void recordOutcome(boolean showsCommit, Object evidence) {
    Invariant.ATOMICITY.check(
        isCommitted == null || isCommitted == showsCommit, "%s, evidence=%s", this, evidence);
    isCommitted = showsCommit;
  }

  private CompletableFuture<?> insertRows(Operation... firstOperations) {
    List<ProcedureCall> calls = new ArrayList<>();
    for (int fragmentId : fragmentIds) {
      List<Operation> operations = new ArrayList<>(List.of(firstOperations));
      operations.add(new Operation.Append(getRowId(fragmentId), WRITER, 0));
      calls.add(Ledger.createCall(fragmentId, operations));
    }
    return transaction.execute(calls);
  }

  private CompletableFuture<?> stageRows(TransactionHandle handle) {
    return Futures.collectAll(
        fragmentIds.stream()
            .map(id -> Row.createMissing(getRowId(id)).appendWriter(WRITER, 0))
            .map(row -> new BulkWrite(row.id().fragmentId(), List.of(), List.of(row), true))
            .map(write -> cluster.writeRows(handle, write))
            .toList());
  }
}
