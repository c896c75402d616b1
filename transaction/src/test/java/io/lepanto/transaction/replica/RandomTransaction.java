package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.replica.History.Status;
import io.lepanto.transaction.replica.Ledger.Operation;
import io.lepanto.transaction.replica.Ledger.Row;
import io.lepanto.transaction.replica.Ledger.RowId;
import io.lepanto.transaction.replica.TransactionCluster.BulkWrite;
import io.lepanto.transaction.replica.TransactionCluster.Process;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One randomly drawn transaction on the rows of one generation, recorded in a {@link History}. The
 * amounts that it appends sum to zero.
 */
final class RandomTransaction {
  private static final int MAX_STATEMENT_COUNT = 4;

  /** A planned write; a claim requires that the row does not exist. */
  private record Write(RowId id, long amount, boolean isClaim) {}

  enum Kind {
    ONE_SHOT,
    LATEST_READ,
    QUERY,
    INTERACTIVE,
    SETTLEMENT,
    PURCHASE
  }

  /**
   * The shares of one run's transactions. Each run draws its own, since a rare race shows best in a
   * run that does little else.
   */
  record Mix(List<Kind> kinds, double claimShare, double bulkShare) {
    static Mix draw(RandomGenerator random) {
      List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
      Kind favorite = kinds.get(random.nextInt(kinds.size()));
      kinds.addAll(Collections.nCopies(random.nextInt(8), favorite));
      kinds.addAll(Collections.nCopies(random.nextInt(3), Kind.ONE_SHOT));
      return new Mix(kinds, random.nextInt(4) == 0 ? 0.8 : 0.1, random.nextDouble());
    }
  }

  private final TransactionCluster cluster;
  private final Mix mix;
  private final Process process;
  private final TransactionManager gateway;
  private final History.Entry entry;
  private final int generation;
  private final RandomGenerator random;
  private final Set<RowId> finishedWrites = new HashSet<>();

  RandomTransaction(
      TransactionCluster cluster, Mix mix, Process process, History.Entry entry, int generation) {
    this.mix = mix;
    this.cluster = cluster;
    this.process = process;
    this.entry = entry;
    this.generation = generation;
    gateway = process.service().getTransactionManager();
    random = cluster.getSimulation().getRandom();
  }

  /** Runs the transaction. The future fails with whatever error ended it. */
  CompletableFuture<?> run() {
    CompletableFuture<?> result =
        switch (mix.kinds().get(random.nextInt(mix.kinds().size()))) {
          case ONE_SHOT -> runOneShot();
          case LATEST_READ -> runLatestRead();
          case QUERY -> runQuery();
          case INTERACTIVE -> runInteractive();
          case SETTLEMENT -> runSettlement();
          case PURCHASE -> runPurchase();
        };
    return recordOutcome(result);
  }

  /** Like {@link #run}, for a transaction that only writes {@code id}. */
  CompletableFuture<?> runAppend(RowId id) {
    entry.writtenRows.add(id);
    entry.setStatus(Status.UNKNOWN);
    ProcedureCall call = ScenarioCluster.createAppend(id, entry.number);
    return recordOutcome(gateway.executeAndCommit(List.of(call)).thenAccept(this::recordResults));
  }

  /** Like {@link #run}, for a transaction that reads {@code ids} some time after its snapshot. */
  CompletableFuture<?> runSnapshotRead(List<RowId> ids) {
    Transaction transaction = gateway.beginTransaction();
    List<ProcedureCall> calls = ids.stream().map(ScenarioCluster::createRead).toList();
    return recordOutcome(
        transaction
            .getSnapshot()
            .thenCompose(_ -> sleepBriefly())
            .thenCompose(_ -> readSnapshot(transaction, calls))
            .whenComplete((_, _) -> transaction.rollback()));
  }

  private CompletableFuture<?> recordOutcome(CompletableFuture<?> result) {
    return result.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            entry.setStatus(Status.COMMITTED);
          } else if (DatabaseException.fromThrowable(failure).getSqlState()
              != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
            entry.setStatus(Status.ABORTED);
          }
        });
  }

  private CompletableFuture<?> runOneShot() {
    List<Write> writes = planWrites();
    List<Integer> fragmentIds = new ArrayList<>(List.of(drawFragmentId()));
    if (random.nextBoolean()) {
      fragmentIds.set(0, writes.getFirst().id().fragmentId());
    }
    writes.forEach(write -> fragmentIds.add(write.id().fragmentId()));
    Collections.shuffle(fragmentIds, random);
    List<ProcedureCall> calls = new ArrayList<>();
    for (int fragmentId : fragmentIds.stream().distinct().toList()) {
      List<Operation> operations = new ArrayList<>();
      if (random.nextBoolean()) {
        operations.add(drawRead(fragmentId));
      }
      writes.stream()
          .filter(write -> write.id().fragmentId() == fragmentId)
          .forEach(write -> operations.add(createOperation(write)));
      calls.add(Ledger.createCall(fragmentId, operations));
    }
    entry.setStatus(Status.UNKNOWN);
    return gateway.executeAndCommit(calls).thenAccept(this::recordResults);
  }

  private CompletableFuture<?> runLatestRead() {
    return gateway.readLatest(drawReadCall()).thenAccept(result -> recordResults(List.of(result)));
  }

  /** Scans every fragment, sometimes on the exported snapshot of an ended transaction. */
  private CompletableFuture<?> runQuery() {
    Transaction transaction = gateway.beginTransaction();
    if (random.nextInt(4) > 0) {
      return sumBalances(transaction);
    }
    Transaction exporter = gateway.beginTransaction();
    return exporter
        .exportSnapshot()
        .whenComplete((_, _) -> exporter.rollback())
        .thenCompose(transaction::importSnapshot)
        .thenCompose(_ -> sumBalances(transaction));
  }

  private CompletableFuture<?> sumBalances(Transaction transaction) {
    List<CompletableFuture<List<Row>>> scans =
        IntStream.range(0, cluster.getNodeCount())
            .mapToObj(id -> sleepBriefly().thenCompose(_ -> scanFragment(transaction, id)))
            .toList();
    return Futures.collectAll(scans)
        .thenAccept(
            rows ->
                Invariant.RUNNING_SUM.check(
                    rows.stream().flatMap(List::stream).mapToLong(Row::balance).sum() == 0,
                    "number=%d, rows=%s",
                    entry.number,
                    rows))
        .whenComplete((_, _) -> transaction.rollback());
  }

  private CompletableFuture<?> runInteractive() {
    Transaction transaction = gateway.beginTransaction();
    List<Supplier<CompletableFuture<?>>> statements = new ArrayList<>();
    if (random.nextInt(5) > 0) {
      planWrites().forEach(write -> statements.add(() -> runWrite(transaction, write)));
    }
    for (int count = random.nextInt(MAX_STATEMENT_COUNT); count > 0; count--) {
      statements.add(() -> runRead(transaction));
    }
    Collections.shuffle(statements, random);
    if (random.nextInt(10) == 0) {
      statements.add(() -> runFailingRead(transaction));
    }
    return runStatements(transaction, statements);
  }

  /** Reads under tentative locks, and mostly goes on to write. */
  private CompletableFuture<?> runPurchase() {
    Transaction transaction = gateway.beginTransaction();
    List<Supplier<CompletableFuture<?>>> statements = new ArrayList<>();
    for (int count = 1 + random.nextInt(MAX_STATEMENT_COUNT); count > 0; count--) {
      statements.add(
          () ->
              transaction.readBeforeWrite(List.of(drawReadCall())).thenAccept(this::recordResults));
    }
    if (random.nextInt(3) > 0) {
      planWrites().forEach(write -> statements.add(() -> runWrite(transaction, write)));
    }
    return runStatements(transaction, statements);
  }

  /** Pauses after a scan, so that the scanned rows often change and the commit is backdated. */
  private CompletableFuture<?> runSettlement() {
    Transaction transaction = gateway.beginTransaction();
    List<Supplier<CompletableFuture<?>>> statements = new ArrayList<>();
    statements.add(() -> scanFragment(transaction, drawFragmentId()));
    statements.add(this::sleepBriefly);
    planWrites().forEach(write -> statements.add(() -> runWrite(transaction, write)));
    return runStatements(transaction, statements);
  }

  private CompletableFuture<?> runStatements(
      Transaction transaction, List<Supplier<CompletableFuture<?>>> statements) {
    CompletableFuture<?> progress = CompletableFuture.allOf();
    for (Supplier<CompletableFuture<?>> statement : statements) {
      progress = progress.thenCompose(_ -> statement.get()).thenCompose(_ -> sleepBriefly());
    }
    return progress
        .thenCompose(
            _ -> {
              if (random.nextInt(20) == 0) {
                transaction.rollback();
              }
              entry.setStatus(Status.UNKNOWN);
              return transaction.commit();
            })
        .whenComplete((_, _) -> transaction.rollback());
  }

  private CompletableFuture<?> runRead(Transaction transaction) {
    return switch (random.nextInt(4)) {
      case 0 -> runLockingRead(transaction);
      case 2 ->
          transaction.readBeforeWrite(List.of(drawReadCall())).thenAccept(this::recordResults);
      case 1 -> readSnapshot(transaction, List.of(drawReadCall()));
      default -> scanFragment(transaction, drawFragmentId());
    };
  }

  private CompletableFuture<?> readSnapshot(Transaction transaction, List<ProcedureCall> calls) {
    return transaction
        .readSnapshot(calls)
        .thenAccept(
            results -> results.forEach(result -> recordSnapshotReads(Ledger.decodeRows(result))));
  }

  /** Reads up to three fragments in one statement. */
  private CompletableFuture<?> runLockingRead(Transaction transaction) {
    List<ProcedureCall> calls =
        IntStream.rangeClosed(0, random.nextInt(3))
            .map(_ -> drawFragmentId())
            .distinct()
            .mapToObj(fragmentId -> Ledger.createCall(fragmentId, List.of(drawRead(fragmentId))))
            .toList();
    return transaction.execute(calls).thenAccept(this::recordResults);
  }

  /** Runs a statement whose error tells the client what it has read. */
  private CompletableFuture<?> runFailingRead(Transaction transaction) {
    int fragmentId = drawFragmentId();
    List<Operation> operations = List.of(drawRead(fragmentId), new Operation.RaiseError());
    return transaction
        .execute(List.of(Ledger.createCall(fragmentId, operations)))
        .exceptionally(
            failure -> {
              DatabaseException error = DatabaseException.fromThrowable(failure);
              if (error.getSqlState() == SqlState.DIVISION_BY_ZERO) {
                Ledger.decodeRows(error).forEach(this::recordRead);
              }
              throw error;
            });
  }

  private CompletableFuture<?> runWrite(Transaction transaction, Write write) {
    int fragmentId = write.id().fragmentId();
    CompletableFuture<?> written;
    if (random.nextDouble() >= mix.bulkShare()) {
      ProcedureCall call = Ledger.createCall(fragmentId, List.of(createOperation(write)));
      written = transaction.execute(List.of(call)).thenAccept(this::recordResults);
    } else if (write.isClaim()) {
      Row missing = Row.createMissing(write.id());
      written = writeInBulk(transaction, missing, write.amount());
    } else {
      written =
          scanFragment(transaction, fragmentId)
              .thenCompose(
                  rows ->
                      writeInBulk(transaction, Ledger.findRow(write.id(), rows), write.amount()));
    }
    return written.thenRun(() -> finishedWrites.add(write.id()));
  }

  private CompletableFuture<?> writeInBulk(Transaction transaction, Row row, long amount) {
    BulkWrite write =
        new BulkWrite(
            row.id().fragmentId(),
            row.exists() ? List.of(row.id()) : List.of(),
            List.of(row.appendWriter(entry.number, amount)),
            random.nextInt(3) > 0);
    return transaction
        .enlistFragments(List.of(write.fragmentId()))
        .thenCompose(handle -> cluster.writeRows(handle, write))
        .thenAccept(duplicate -> failIfDuplicate(duplicate.isPresent()));
  }

  private CompletableFuture<List<Row>> scanFragment(Transaction transaction, int fragmentId) {
    transaction.recordScan(
        Ledger.TABLE_ID, Ledger.createConstraint(generation), List.of(fragmentId));
    return transaction
        .getHandle()
        .thenCompose(
            handle ->
                cluster.scanRows(
                    chooseReader(handle, fragmentId),
                    handle,
                    fragmentId,
                    Ledger.createConstraint(generation)))
        .thenApply(
            existingRows -> {
              List<Row> rows = Ledger.completeGeneration(fragmentId, generation, existingRows);
              recordSnapshotReads(rows);
              return rows;
            });
  }

  /** Sometimes picks a home node whatever its state, as a gateway with an old placement would. */
  private int chooseReader(TransactionHandle handle, int fragmentId) {
    List<Integer> nodeIds = process.getPlacement().getReaderNodeIds(fragmentId);
    if (nodeIds.isEmpty() || random.nextInt(4) == 0) {
      nodeIds = List.of(fragmentId, (fragmentId + 1) % cluster.getNodeCount());
    }
    Map<Integer, Integer> participantNodeIds = handle.participantNodeIds();
    return participantNodeIds.getOrDefault(fragmentId, nodeIds.get(random.nextInt(nodeIds.size())));
  }

  private List<Write> planWrites() {
    List<RowId> ids =
        IntStream.rangeClosed(0, random.nextInt(3))
            .mapToObj(_ -> drawRowId(drawFragmentId()))
            .distinct()
            .toList();
    List<Write> writes = new ArrayList<>();
    for (RowId id : ids) {
      long amount = writes.isEmpty() ? 1 - ids.size() : 1;
      writes.add(
          new Write(id, amount * (entry.number + 1), random.nextDouble() < mix.claimShare()));
    }
    entry.writtenRows.addAll(ids);
    return writes;
  }

  private Operation createOperation(Write write) {
    return write.isClaim()
        ? new Operation.Claim(write.id(), entry.number, write.amount())
        : new Operation.Append(write.id(), entry.number, write.amount());
  }

  private ProcedureCall drawReadCall() {
    int fragmentId = drawFragmentId();
    return Ledger.createCall(fragmentId, List.of(drawRead(fragmentId)));
  }

  private Operation drawRead(int fragmentId) {
    return random.nextBoolean()
        ? new Operation.ReadRow(drawRowId(fragmentId))
        : new Operation.ReadGeneration(generation);
  }

  private RowId drawRowId(int fragmentId) {
    return new RowId(fragmentId, generation, random.nextInt(Ledger.SLOT_COUNT));
  }

  /** Prefers the same few fragments throughout a generation, so that transactions conflict. */
  private int drawFragmentId() {
    int offset = random.nextInt(1 + random.nextInt(cluster.getNodeCount()));
    return (generation + offset) % cluster.getNodeCount();
  }

  private void recordResults(List<ProcedureResult> results) {
    results.forEach(result -> Ledger.decodeRows(result).forEach(this::recordRead));
    failIfDuplicate(results.stream().anyMatch(ProcedureResult::isFailed));
  }

  private void recordRead(Row row) {
    entry.recordRead(row, finishedWrites.contains(row.id()));
  }

  private void recordSnapshotReads(List<Row> rows) {
    rows.forEach(row -> entry.recordSnapshotRead(row, finishedWrites.contains(row.id())));
  }

  private CompletableFuture<Boolean> sleepBriefly() {
    CompletableFuture<Boolean> woken = new CompletableFuture<>();
    Duration delay = Duration.ofNanos(random.nextLong(1L << random.nextInt(16, 27)));
    process.environment().eventLoop().schedule(delay, () -> woken.complete(true));
    return woken;
  }

  private static void failIfDuplicate(boolean isDuplicate) {
    if (isDuplicate) {
      throw new DatabaseException(SqlState.UNIQUE_VIOLATION, "duplicate key");
    }
  }
}
