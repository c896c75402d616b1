package io.lepanto.transaction.replica;

import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.ReadResult;
import io.lepanto.storage.RowWrite;
import io.lepanto.storage.TableWrites;
import io.lepanto.storage.WriteLayer;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.ReadSet.ScanRead;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Conflict tests on uncommitted writes. They never block, and err towards a conflict. */
final class WriteSets {
  private WriteSets() {}

  /** Returns whether {@code writes} may insert or delete a key of {@code span}. */
  static boolean mayWriteKey(WriteSet writes, KeySpan span) {
    TableWrites table = writes.findTable(span.tableId());
    if (table == null) {
      return false;
    }
    for (WriteLayer layer : table.getLayers()) {
      if (!(layer instanceof WriteLayer.BufferedRows rows)) {
        return true;
      }
      ByteString key = rows.writes().ceilingKey(span.low());
      if (key != null && span.overlaps(KeySpan.createForKey(span.tableId(), key))) {
        return true;
      }
    }
    return table.isDropped();
  }

  /**
   * Returns whether a buffered write adds or removes a row that one of {@code scans} depends on.
   * The writer's locks keep the rows that it replaces in {@code store}.
   */
  static boolean mayAffectScan(FragmentStore store, WriteSet writes, List<ScanRead> scans) {
    for (ScanRead scan : scans) {
      TableWrites table = writes.findTable(scan.tableId());
      if (table != null && (table.isDropped() || mayAffectScan(store, table, scan))) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayAffectScan(FragmentStore store, TableWrites table, ScanRead scan) {
    for (WriteLayer layer : table.getLayers()) {
      if (layer instanceof WriteLayer.BufferedRows rows) {
        for (Map.Entry<ByteString, RowWrite> entry : rows.writes().entrySet()) {
          List<@Nullable Object> values = entry.getValue().values();
          if ((values != null && mayAllowRow(scan.constraint(), values))
              || (entry.getValue().replacesRow()
                  && mayAllowStoredRow(store, scan, entry.getKey()))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static boolean mayAllowStoredRow(FragmentStore store, ScanRead scan, ByteString key) {
    if (store.findSchema(scan.tableId(), null) == null) {
      return false;
    }
    ReadResult result = store.readRow(scan.tableId(), key, FragmentStore.LATEST, null);
    return !(result instanceof ReadResult.Rows stored)
        || stored.rows().stream().anyMatch(row -> mayAllowRow(scan.constraint(), row.values()));
  }

  /** A row may predate a column that the constraint names. */
  private static boolean mayAllowRow(ScanConstraint constraint, List<@Nullable Object> row) {
    return constraint.columns().stream().anyMatch(column -> column.columnIndex() >= row.size())
        || constraint.allowsRow(row::get);
  }
}
