package io.lepanto.catalog;

import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.operator.write.RowValidator;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.storage.KeyRange;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.protocol.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the entries of a table's existing rows to an index that writers already maintain. Each batch
 * is a short transaction that locks its rows, so it never adds the entry of a row that has changed.
 * Its methods block and are interruptible.
 */
public record IndexBackfill(
    TransactionManager transactions, int fragmentCount, TableSchema table, IndexDescriptor index) {
  private static final int FRAGMENTS_PER_BATCH = 4;
  private static final int MAX_ATTEMPT_COUNT = 32;

  /** Runs {@code work} in a transaction of its own, and repeats it after a conflict. */
  public static void runTransaction(TransactionManager transactions, Consumer<Transaction> work) {
    Transaction transaction = transactions.beginTransaction();
    for (int attempt = 1; ; attempt++) {
      try {
        work.accept(transaction);
        Futures.awaitResult(transaction.commit());
        return;
      } catch (DatabaseException error) {

        if (error.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
          // Whatever the outcome of this step, the statement has not taken effect.
          throw new DatabaseException(
                  SqlState.CANNOT_CONNECT_NOW,
                  "an index build lost a fragment: " + error.getMessage())
              .withCause(error);
        } else if (error.getSqlState() != SqlState.SERIALIZATION_FAILURE
            || attempt == MAX_ATTEMPT_COUNT) {
          throw error;
        }
      } finally {
        transaction.rollback();
      }
      transaction = transactions.beginRetry(transaction);
    }
  }

  /** Fails with 23505 if the index is unique and two rows have the same key. */
  public void addEntries() {
    // A writer of a replicated table locks all copies, so a lock on one excludes it.
    int sourceCount = table.isReplicated() ? 1 : fragmentCount;
    for (int firstId = 0; firstId < sourceCount; firstId += FRAGMENTS_PER_BATCH) {
      for (int slice = 0; slice < Partitioning.SLICE_COUNT; slice++) {
        ByteString prefix = RowKeys.encodeKey(slice, List.of());
        ByteString sliceEnd = KeyRange.computeSuccessor(prefix);
        Map<Integer, KeyRange> batch = new TreeMap<>();
        for (int id = firstId; id < Math.min(sourceCount, firstId + FRAGMENTS_PER_BATCH); id++) {
          batch.put(id, new KeyRange(prefix, prefix));
        }
        while (advanceRanges(batch, sliceEnd)) {
          runTransaction(transactions, transaction -> copyBatch(transaction, batch));
        }
      }
    }
  }

  /** Replaces each fragment's range by the following one, and returns whether any remains. */
  private boolean advanceRanges(Map<Integer, KeyRange> batch, ByteString sliceEnd) {
    batch.values().removeIf(range -> range.high().equals(sliceEnd));
    Map<Integer, CompletableFuture<ProcedureResult>> results = new TreeMap<>();
    batch.forEach(
        (id, range) ->
            results.put(
                id,
                transactions.readLatest(
                    createCall(
                        id,
                        new CatalogRequest.FindBatchEnd(
                            table, new KeyRange(range.high(), sliceEnd))))));
    results.forEach(
        (id, result) -> {
          ByteString end =
              RecordCodec.of(CatalogRequest.RangeEnd.class)
                  .decode(Futures.awaitResult(result).response())
                  .key();
          batch.computeIfPresent(
              id, (_, range) -> end == null ? null : new KeyRange(range.high(), end));
        });
    return !batch.isEmpty();
  }

  private void copyBatch(Transaction transaction, Map<Integer, KeyRange> batch) {
    TableSchema schema = index.table().schema();
    List<ProcedureCall> reads = new ArrayList<>();
    batch.forEach(
        (id, range) ->
            reads.add(
                createCall(
                    id,
                    new CatalogRequest.ReadEntries(
                        table.tableId(), range, index.storedColumns()))));
    Map<Integer, List<List<@Nullable Object>>> entriesByFragment = new TreeMap<>();
    for (List<@Nullable Object> entry : runCalls(transaction, reads)) {
      List<Object> key = BackfillProcedures.selectKey(schema, entry);
      if (key.size() == schema.keyColumns().size()) {
        IntStream fragmentIds =
            schema.isReplicated()
                ? IntStream.range(0, fragmentCount)
                : IntStream.of(
                    Partitioning.getFragment(
                        RowKeys.hashDistributionKey(schema, key), fragmentCount));
        fragmentIds.forEach(
            id -> entriesByFragment.computeIfAbsent(id, _ -> new ArrayList<>()).add(entry));
      }
    }
    List<ProcedureCall> inserts = new ArrayList<>();
    for (Map.Entry<Integer, List<List<@Nullable Object>>> fragment : entriesByFragment.entrySet()) {
      CatalogRequest.Entries entries = new CatalogRequest.Entries(fragment.getValue());
      inserts.add(
          createCall(
              fragment.getKey(),
              new CatalogRequest.InsertEntries(index.table().name(), schema, entries)));
    }
    if (inserts.isEmpty()) {
      return;
    }
    List<List<@Nullable Object>> duplicates = runCalls(transaction, inserts);
    if (!duplicates.isEmpty()) {
      throw RowValidator.createDuplicateKeyError(
          index.table(), duplicates.getFirst(), StatementContext.DEFAULT);
    }
  }

  private static List<List<@Nullable Object>> runCalls(
      Transaction transaction, List<ProcedureCall> calls) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (ProcedureResult result : Futures.awaitResult(transaction.execute(calls))) {
      rows.addAll(RecordCodec.of(CatalogRequest.Entries.class).decode(result.response()).rows());
    }
    return rows;
  }

  private static ProcedureCall createCall(int fragmentId, CatalogRequest request) {
    return new ProcedureCall(fragmentId, CatalogProcedures.encodeRequest(request));
  }
}
