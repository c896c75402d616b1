package io.lepanto.catalog;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Values;
import io.lepanto.storage.KeyRange;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The fragment's side of an {@link IndexBackfill}. */
final class BackfillProcedures {
  /** These bound the time for which a batch occupies an event loop and holds its locks. */
  private static final int MAX_BATCH_ROW_COUNT = 256;

  private static final long MAX_BATCH_BYTES = 1 << 20;

  private BackfillProcedures() {}

  static CatalogRequest.RangeEnd findBatchEnd(
      ProcedureContext context, CatalogRequest.FindBatchEnd request) {
    TableSchema table = request.table();
    int rowCount = 0;
    long byteCount = 0;
    for (List<@Nullable Object> row :
        context.getRows(table.tableId(), request.range(), LockMode.SHARED, MAX_BATCH_ROW_COUNT)) {
      for (Object value : row) {
        byteCount += value instanceof ByteString bytes ? bytes.getLength() : Long.BYTES;
      }
      if (++rowCount == MAX_BATCH_ROW_COUNT || byteCount >= MAX_BATCH_BYTES) {
        return new CatalogRequest.RangeEnd(
            KeyRange.computeSuccessor(RowKeys.encodeKey(table, selectKey(table, row))));
      }
    }
    return new CatalogRequest.RangeEnd(rowCount == 0 ? null : request.range().high());
  }

  static CatalogRequest.Entries readEntries(
      ProcedureContext context, CatalogRequest.ReadEntries request) {
    List<List<@Nullable Object>> entries = new ArrayList<>();
    for (List<@Nullable Object> row :
        context.getRows(request.tableId(), request.range(), LockMode.SHARED, Integer.MAX_VALUE)) {
      List<@Nullable Object> entry = new ArrayList<>(request.columns().size());
      request.columns().forEach(column -> entry.add(row.get(column)));
      entries.add(entry);
    }
    return new CatalogRequest.Entries(entries);
  }

  static CatalogRequest.Entries insertEntries(
      ProcedureContext context, CatalogRequest.InsertEntries request) {
    // The lock waits until this fragment has applied the DDL that created the index.
    context.getRow(
        CatalogTable.SCHEMA.tableId(),
        CatalogTable.encodeKey(request.tableName()),
        LockMode.SHARED);
    TableSchema index = request.index();
    List<List<@Nullable Object>> duplicates = new ArrayList<>();
    for (List<@Nullable Object> entry : request.entries().rows()) {
      ByteString key = RowKeys.encodeKey(index, selectKey(index, entry));
      if (!context.insertRow(index.tableId(), key, entry)
          && !isEqual(
              entry, requireNonNull(context.getRow(index.tableId(), key, LockMode.SHARED)))) {
        duplicates.add(entry);
      }
    }
    return new CatalogRequest.Entries(duplicates);
  }

  /** Returns the key values of {@code row} that are not NULL. */
  static List<Object> selectKey(TableSchema schema, List<@Nullable Object> row) {
    List<Object> values = new ArrayList<>(schema.keyColumns().size());
    for (int columnIndex : schema.keyColumns()) {
      Object value = row.get(columnIndex);
      if (value != null) {
        values.add(value);
      }
    }
    return values;
  }

  private static boolean isEqual(List<@Nullable Object> entry, List<@Nullable Object> other) {
    for (int index = 0; index < entry.size(); index++) {
      Object left = entry.get(index);
      Object right = other.get(index);
      if ((left == null || right == null)
          ? !Objects.equals(left, right)
          : Values.compare(left, right) != 0) {
        return false;
      }
    }
    return true;
  }
}
