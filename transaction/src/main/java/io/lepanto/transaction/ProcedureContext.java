package io.lepanto.transaction;

import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run's access to a fragment. Reads see the transaction's own writes, those of this run too.
 *
 * <p>Keys come from {@code RowKeys}. A row is a list with one scalar, or null, for each column of
 * the table's current schema, and neither side modifies it after passing it. A read-only run takes
 * no locks, ignores lock modes and must not write. A table that does not exist gives 42P01.
 */
public interface ProcedureContext {
  int getFragmentId();

  /** Locks {@code key}, whether or not it has a row, and returns its row or null. */
  @Nullable List<@Nullable Object> getRow(long tableId, ByteString key, LockMode mode);

  /** Locks all of {@code range} and returns its first {@code maxRowCount} rows in key order. */
  List<List<@Nullable Object>> getRows(
      long tableId, KeyRange range, LockMode mode, int maxRowCount);

  /** Locks {@code key} and inserts {@code row}, or returns false if the key already has a row. */
  boolean insertRow(long tableId, ByteString key, List<@Nullable Object> row);

  /** Locks {@code key} and replaces its row, which must exist. */
  void updateRow(long tableId, ByteString key, List<@Nullable Object> row);

  /** Locks {@code key} and deletes its row, or returns false if it has none. */
  boolean deleteRow(long tableId, ByteString key);

  /** Undoes the writes of this run. Its locks remain. */
  void discardWrites();

  /** Creates an empty table. */
  void createTable(TableSchema schema);

  /** Replaces a table's schema with one that appends columns. */
  void alterTable(TableSchema schema);

  void dropTable(long tableId);
}
