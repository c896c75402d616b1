package io.lepanto.keyed;

import static java.util.Objects.requireNonNull;

import io.lepanto.catalog.CatalogTable;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.storage.KeyRange;
import io.lepanto.transaction.Cancellation;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureContext;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Snapshot;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.TransactionManager;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Runs procedures on sorted maps, one transaction at a time, and records what it was asked. */
final class InMemoryCluster implements TransactionManager {
  static final int FRAGMENT_COUNT = 4;

  /** The kind and fragments of every batch of calls, such as {@code commit[1, 3]}. */
  final List<String> calls = new ArrayList<>();

  final List<String> locks = new ArrayList<>();
  final Map<Long, List<ScanConstraint>> recordedScans = new HashMap<>();
  int requestBytes;

  private record RowAddress(int fragmentId, long tableId, ByteString key) {}

  private TreeMap<RowAddress, List<Object>> committedRows =
      new TreeMap<>(
          Comparator.comparing(RowAddress::fragmentId)
              .thenComparing(RowAddress::tableId)
              .thenComparing(RowAddress::key));
  private KeyedProcedures procedures = new KeyedProcedures();

  void setVersion(String name, long version) {
    for (int fragmentId = 0; fragmentId < FRAGMENT_COUNT; fragmentId++) {
      committedRows.put(
          new RowAddress(fragmentId, CatalogTable.SCHEMA.tableId(), CatalogTable.encodeKey(name)),
          List.of(ByteString.encodeUtf8(name), version, ByteString.EMPTY));
    }
  }

  void forgetPrograms() {
    procedures = new KeyedProcedures();
  }

  List<List<Object>> listRows(int fragmentId, TableDescriptor table) {
    return committedRows.entrySet().stream()
        .filter(
            row ->
                row.getKey().fragmentId() == fragmentId
                    && row.getKey().tableId() == table.schema().tableId())
        .map(Map.Entry::getValue)
        .toList();
  }

  @Override
  public Transaction beginTransaction() {
    return new OpenTransaction();
  }

  @Override
  public CompletableFuture<Void> flushCommits() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long generatePriority() {
    return 1;
  }

  @Override
  public Transaction beginRetry(Transaction aborted) {
    return beginTransaction();
  }

  @Override
  public CompletableFuture<List<ProcedureResult>> executeAndCommit(
      List<ProcedureCall> batch, long priority, Cancellation cancellation) {
    OpenTransaction transaction = new OpenTransaction();
    CompletableFuture<List<ProcedureResult>> results = transaction.runCalls("commit", batch);
    if (results.join().stream().noneMatch(ProcedureResult::isFailed)) {
      transaction.commit();
    }
    return results;
  }

  @Override
  public CompletableFuture<ProcedureResult> readLatest(ProcedureCall call) {
    return new OpenTransaction().runCalls("read", List.of(call)).thenApply(List::getFirst);
  }

  @Override
  public CompletableFuture<ProcedureResult> readApplied(ProcedureCall call) {
    return readLatest(call);
  }

  private final class OpenTransaction implements Transaction {
    private final TreeMap<RowAddress, List<Object>> rows = new TreeMap<>(committedRows);

    CompletableFuture<List<ProcedureResult>> runCalls(String kind, List<ProcedureCall> batch) {
      calls.add(kind + batch.stream().map(ProcedureCall::fragmentId).toList());
      requestBytes = batch.stream().mapToInt(call -> call.request().length).sum();
      return CompletableFuture.completedFuture(
          batch.stream()
              .map(
                  call ->
                      procedures.runProcedure(
                          new Fragment(call.fragmentId(), rows), call.request()))
              .toList());
    }

    @Override
    public CompletableFuture<List<ProcedureResult>> execute(List<ProcedureCall> batch) {
      return runCalls("execute", batch);
    }

    @Override
    public CompletableFuture<List<ProcedureResult>> readSnapshot(List<ProcedureCall> batch) {
      return runCalls("snapshot", batch);
    }

    @Override
    public CompletableFuture<List<ProcedureResult>> readBeforeWrite(List<ProcedureCall> batch) {
      return runCalls("tentative", batch);
    }

    @Override
    public void recordScan(
        long tableId, ScanConstraint constraint, Collection<Integer> fragmentIds) {
      recordedScans.computeIfAbsent(tableId, _ -> new ArrayList<>()).add(constraint);
    }

    @Override
    public CompletableFuture<Void> commit() {
      committedRows = rows;
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void rollback() {}

    @Override
    public void setLockTimeout(int timeoutMillis) {}

    @Override
    public void yieldPrecedence() {}

    @Override
    public void beginStatement() {}

    @Override
    public CompletableFuture<Void> releaseStatementLocks() {
      return CompletableFuture.allOf();
    }

    @Override
    public void abortStatement() {}

    @Override
    public CompletableFuture<Integer> createSavepoint() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> rollbackToSavepoint(int savepointId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void allowPreemption() {}

    @Override
    public void takePrecedence(int level) {}

    @Override
    public CompletableFuture<Snapshot> getSnapshot() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<String> exportSnapshot() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> importSnapshot(String identifier) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<TransactionHandle> enlistFragments(Collection<Integer> fragmentIds) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<Integer>> replaceLostParticipants(
        Collection<Integer> fragmentIds) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<TransactionHandle> enlistLastFragment(int fragmentId) {
      return enlistFragments(List.of(fragmentId));
    }

    @Override
    public CompletableFuture<TransactionHandle> getHandle() {
      throw new UnsupportedOperationException();
    }
  }

  private final class Fragment implements ProcedureContext {
    private final int fragmentId;
    private final TreeMap<RowAddress, List<Object>> rows;

    private final TreeMap<RowAddress, List<Object>> initialRows;

    Fragment(int fragmentId, TreeMap<RowAddress, List<Object>> rows) {
      initialRows = new TreeMap<>(rows);
      this.fragmentId = fragmentId;
      this.rows = rows;
    }

    @Override
    public int getFragmentId() {
      return fragmentId;
    }

    @Override
    public List<Object> getRow(long tableId, ByteString key, LockMode mode) {
      locks.add(tableId + " " + mode);
      return rows.get(new RowAddress(fragmentId, tableId, key));
    }

    @Override
    public List<List<Object>> getRows(
        long tableId, KeyRange range, LockMode mode, int maxRowCount) {
      return rows
          .subMap(
              new RowAddress(fragmentId, tableId, range.low()),
              new RowAddress(fragmentId, tableId, range.high()))
          .entrySet()
          .stream()
          .sorted(Comparator.comparing(row -> row.getKey().key(), range.getOrder()))
          .map(Map.Entry::getValue)
          .limit(maxRowCount)
          .toList();
    }

    @Override
    public boolean insertRow(long tableId, ByteString key, List<Object> row) {
      return rows.putIfAbsent(new RowAddress(fragmentId, tableId, key), row) == null;
    }

    @Override
    public void updateRow(long tableId, ByteString key, List<Object> row) {
      requireNonNull(rows.put(new RowAddress(fragmentId, tableId, key), row));
    }

    @Override
    public boolean deleteRow(long tableId, ByteString key) {
      return rows.remove(new RowAddress(fragmentId, tableId, key)) != null;
    }

    @Override
    public void discardWrites() {
      rows.clear();
      rows.putAll(initialRows);
    }

    @Override
    public void createTable(TableSchema schema) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void alterTable(TableSchema schema) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void dropTable(long tableId) {
      throw new UnsupportedOperationException();
    }
  }
}
