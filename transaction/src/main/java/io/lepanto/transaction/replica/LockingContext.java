package io.lepanto.transaction.replica;

import static io.lepanto.storage.FragmentStore.LATEST;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.ReadResult;
import io.lepanto.storage.RowWrite;
import io.lepanto.storage.StoredRow;
import io.lepanto.storage.TableWrites;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureContext;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.replica.Participant.AppendedRecord;
import io.lepanto.transaction.replica.Participant.StoreRead;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a procedure on the latest rows, under locks. Locks outlive the run, but its writes
 * reach the participant only through {@link #publishWrites}.
 */
final class LockingContext implements ProcedureContext {
  /** The limit on a transaction's heap for writes by key to one fragment. */
  private static final long MAX_BUFFERED_BYTES = 64 << 20;

  /** In place of a row count, marks a read that ignores the transaction's own writes. */
  private static final int REVALIDATION = -1;

  private static final long NO_TABLE = Long.MIN_VALUE;

  private final Term term;
  private final FragmentStore store;
  private final ParticipantTable participants;
  private final Participant participant;
  private final @Nullable WriteSet earlierWrites;
  private WriteSet runWrites = new WriteSet();

  /** The table whose schema this run has locked last. Consecutive rows mostly share it. */
  private long lockedTableId = NO_TABLE;

  LockingContext(Term term, ParticipantTable participants, Participant participant) {
    this.term = term;
    this.participants = participants;
    this.participant = participant;
    store = term.getStore();
    earlierWrites = participant.writes.isEmpty() ? null : participant.writes;
  }

  @Override
  public int getFragmentId() {
    return term.getFragmentId();
  }

  @Override
  public @Nullable List<@Nullable Object> getRow(long tableId, ByteString key, LockMode mode) {
    return lockRow(tableId, key, mode, true);
  }

  @Override
  public List<List<@Nullable Object>> getRows(
      long tableId, KeyRange range, LockMode mode, int maxRowCount) {
    if (range.low().compareTo(range.high()) >= 0) {
      return List.of();
    }
    KeySpan span = KeySpan.createForRange(tableId, range);
    participants.acquireLock(participant, span, mode);
    awaitPendingWrites(span);
    Map<ByteString, RowWrite> overlay =
        WriteSets.getBufferedRows(runWrites, tableId).subMap(range.low(), range.high());
    TreeMap<ByteString, List<@Nullable Object>> rows = new TreeMap<>(range.getOrder());
    if (!isCreatedInRun(tableId)) {
      int readCount = Math.clamp((long) maxRowCount + overlay.size(), 0, Integer.MAX_VALUE);
      checkUnchanged(
              readLocked(
                  new StoreRead(span, readCount, range.isDescending()),
                  () -> store.readRange(tableId, range, readCount, LATEST, earlierWrites)))
          .forEach(row -> rows.put(row.key(), row.values()));
    }
    overlay.forEach((key, write) -> rows.compute(key, (_, _) -> write.values()));
    return rows.values().stream().limit(maxRowCount).toList();
  }

  @Override
  public boolean insertRow(long tableId, ByteString key, List<@Nullable Object> row) {
    lockSchema(tableId, LockMode.SHARED);
    if (lockRow(tableId, key, LockMode.EXCLUSIVE, false) != null) {
      return false;
    }
    runWrites.insertRow(tableId, key, row);
    return true;
  }

  @Override
  public void updateRow(long tableId, ByteString key, List<@Nullable Object> row) {
    lockSchema(tableId, LockMode.SHARED);
    if (lockRow(tableId, key, LockMode.EXCLUSIVE, false) == null) {
      throw new IllegalStateException("no row to update: tableId=" + tableId + ", key=" + key);
    }
    runWrites.putRow(tableId, key, row);
  }

  @Override
  public boolean deleteRow(long tableId, ByteString key) {
    lockSchema(tableId, LockMode.SHARED);
    if (lockRow(tableId, key, LockMode.EXCLUSIVE, false) == null) {
      return false;
    }
    runWrites.deleteRow(tableId, key);
    return true;
  }

  @Override
  public void discardWrites() {
    runWrites = new WriteSet();
  }

  @Override
  public void createTable(TableSchema schema) {
    lockSchema(schema.tableId(), LockMode.EXCLUSIVE);
    if (store.findSchema(schema.tableId(), earlierWrites) != null) {
      throw new DatabaseException(
          SqlState.DUPLICATE_TABLE, "table already exists: tableId=" + schema.tableId());
    }
    runWrites.putSchema(schema);
  }

  @Override
  public void alterTable(TableSchema schema) {
    lockTable(schema.tableId(), LockMode.EXCLUSIVE);
    runWrites.putSchema(schema);
  }

  @Override
  public void dropTable(long tableId) {
    lockTable(tableId, LockMode.EXCLUSIVE);
    runWrites.dropTable(tableId);
  }

  /** Locks the schema of a table that must exist, and returns it. */
  TableSchema lockTable(long tableId, LockMode mode) {
    lockSchema(tableId, mode);
    TableSchema schema =
        store.findSchema(tableId, isCreatedInRun(tableId) ? runWrites : earlierWrites);
    if (schema == null) {
      throw new DatabaseException(
          SqlState.UNDEFINED_TABLE, "table does not exist: tableId=" + tableId);
    }
    return schema;
  }

  /** Locks what the transaction read from its snapshot, and fails if it has changed since. */
  void revalidateRead(KeySpan span) {
    long tableId = span.tableId();
    participants.acquireLock(participant, span, LockMode.SHARED);
    awaitPendingWrites(span);
    if (store.findSchema(tableId, null) != null) {
      checkUnchanged(
          readLocked(
              new StoreRead(span, REVALIDATION, false),
              () ->
                  span.high() == null
                      ? store.readKey(tableId, span.low(), LATEST, null)
                      : store.readRange(tableId, span.toRange(), Integer.MAX_VALUE, LATEST, null)));
    } else if (!participant.hasWrittenTable(tableId)) {
      throw term.createConflict("a concurrent drop of a table");
    }
  }

  /** Adds the run's writes to the transaction's. */
  void publishWrites() {
    participant.checkActive();
    participant.coldReads = null;
    participant.appendWrites(runWrites);
    if (participant.writes.getBufferedBytes() > MAX_BUFFERED_BYTES) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "transaction writes too many rows by key, use COPY: bufferedBytes=%d, limitBytes=%d"
              .formatted(participant.writes.getBufferedBytes(), MAX_BUFFERED_BYTES));
    }
  }

  /** Writers hold this lock in shared mode, so that a commit never meets a dropped table. */
  private void lockSchema(long tableId, LockMode mode) {
    if (tableId != lockedTableId || mode == LockMode.EXCLUSIVE) {
      participants.acquireLock(participant, KeySpan.createForSchema(tableId), mode);
      lockedTableId = tableId;
    }
  }

  private @Nullable List<@Nullable Object> lockRow(
      long tableId, ByteString key, LockMode mode, boolean needsValues) {
    KeySpan span = KeySpan.createForKey(tableId, key);
    participants.acquireLock(participant, span, mode);
    RowWrite write = WriteSets.getBufferedRows(runWrites, tableId).get(key);
    if (write == null) {
      write = readPendingWrite(span);
    }
    if (write != null) {
      return write.values();
    }
    if (isCreatedInRun(tableId)) {
      return null;
    }
    return StoreReads.getOnlyRow(
        checkUnchanged(
            readLocked(
                new StoreRead(span, needsValues ? 1 : 0, false),
                () ->
                    needsValues
                        ? store.readRow(tableId, key, LATEST, earlierWrites)
                        : store.readKey(tableId, key, LATEST, earlierWrites))));
  }

  /** Reads a span that is locked and has no pending write, unless an earlier run has loaded it. */
  private ReadResult readLocked(StoreRead request, Supplier<ReadResult> read) {
    if (participant.coldReads != null) {
      CompletableFuture<ReadResult.Rows> loaded = participant.coldReads.get(request);
      if (loaded != null && loaded.state() == Future.State.SUCCESS) {
        return loaded.resultNow();
      }
    }
    ReadResult result = read.get();
    if (result instanceof ReadResult.Cold cold) {
      if (participant.coldReads == null) {
        participant.coldReads = new HashMap<>();
      }
      participant.coldReads.put(request, cold.loaded());
    }
    return result;
  }

  /** Suspends the run until the store has every committed write to {@code span}. */
  private void awaitPendingWrites(KeySpan span) {
    Participant writer = participants.findPendingWriter(participant, span);
    if (writer != null) {
      throw new RunSuspension(Objects.requireNonNull(writer.commitRecord).applied());
    }
  }

  /** Returns the last committed write to a key that the store does not have yet, if any. */
  private @Nullable RowWrite readPendingWrite(KeySpan span) {
    if (participant.snapshotTimestamp != Messages.NO_TIMESTAMP || earlierWrites != null) {
      // The run needs the write's timestamp, or may have altered the table.
      awaitPendingWrites(span);
      return null;
    }
    Participant writer = participants.findPendingWriter(participant, span);
    if (writer == null) {
      return null;
    }
    AppendedRecord record = Objects.requireNonNull(writer.commitRecord);
    if (participant.dependency == null || participant.dependency.index() < record.index()) {
      participant.dependency = record;
    }
    participant.maxVersionTimestamp = Long.MAX_VALUE;
    return WriteSets.getBufferedRows(writer.writes, span.tableId()).get(span.low());
  }

  private boolean isCreatedInRun(long tableId) {
    TableWrites table = runWrites.findTable(tableId);
    return table != null
        && table.getSchema() != null
        && store.findSchema(tableId, earlierWrites) == null;
  }

  /** Returns the rows, unless they differ from those of the transaction's snapshot. */
  private List<StoredRow> checkUnchanged(ReadResult result) {
    ReadResult.Rows rows = StoreReads.requireCached(result);
    long snapshotTimestamp = participant.snapshotTimestamp;
    long versionTimestamp = Math.max(rows.lastChangeTimestamp(), store.getHorizon());
    if (snapshotTimestamp != Messages.NO_TIMESTAMP && versionTimestamp > snapshotTimestamp) {
      throw term.createConflict("concurrent update");
    }
    participant.maxVersionTimestamp = Math.max(participant.maxVersionTimestamp, versionTimestamp);
    return rows.rows();
  }
}
