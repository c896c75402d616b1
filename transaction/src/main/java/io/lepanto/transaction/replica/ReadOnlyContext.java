package io.lepanto.transaction.replica;

import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.StoredRow;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureContext;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.replica.Participant.StoreRead;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a procedure at a timestamp, without locks.
 *
 * @param readListener sees every span on which the run depends, and may throw to end the run
 */
record ReadOnlyContext(
    int fragmentId,
    FragmentStore store,
    RepeatedRead reads,
    @Nullable WriteSet ownWrites,
    Consumer<KeySpan> readListener)
    implements ProcedureContext {

  @Override
  public int getFragmentId() {
    return fragmentId;
  }

  @Override
  public @Nullable List<@Nullable Object> getRow(long tableId, ByteString key, LockMode mode) {
    KeySpan span = KeySpan.createForKey(tableId, key);
    readListener.accept(span);
    return StoreReads.getOnlyRow(
        reads
            .readRows(
                new StoreRead(span, 1, false),
                timestamp -> store.readRow(tableId, key, timestamp, ownWrites))
            .rows());
  }

  @Override
  public List<List<@Nullable Object>> getRows(
      long tableId, KeyRange range, LockMode mode, int maxRowCount) {
    if (maxRowCount == 0 || range.low().compareTo(range.high()) >= 0) {
      return List.of();
    }
    KeySpan span = KeySpan.createForRange(tableId, range);
    List<StoredRow> rows =
        reads
            .readRows(
                new StoreRead(span, maxRowCount, range.isDescending()),
                timestamp -> store.readRange(tableId, range, maxRowCount, timestamp, ownWrites))
            .rows();
    if (rows.size() == maxRowCount) {
      ByteString lastKey = rows.getLast().key();
      span =
          range.isDescending()
              ? new KeySpan(tableId, lastKey, range.high())
              : new KeySpan(tableId, range.low(), KeySpan.computeNextKey(lastKey));
    }
    readListener.accept(span);
    return rows.stream().map(StoredRow::values).toList();
  }

  @Override
  public boolean insertRow(long tableId, ByteString key, List<@Nullable Object> row) {
    throw createWriteError(tableId);
  }

  @Override
  public void updateRow(long tableId, ByteString key, List<@Nullable Object> row) {
    throw createWriteError(tableId);
  }

  @Override
  public boolean deleteRow(long tableId, ByteString key) {
    throw createWriteError(tableId);
  }

  @Override
  public void discardWrites() {}

  @Override
  public void createTable(TableSchema schema) {
    throw createWriteError(schema.tableId());
  }

  @Override
  public void alterTable(TableSchema schema) {
    throw createWriteError(schema.tableId());
  }

  @Override
  public void dropTable(long tableId) {
    throw createWriteError(tableId);
  }

  private static IllegalStateException createWriteError(long tableId) {
    return new IllegalStateException("write in a read-only procedure: tableId=" + tableId);
  }
}
