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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Conflict tests on uncommitted writes. They never block, and err towards a conflict. */
final class WriteSets {
  private WriteSets() {}

  static boolean changesSchema(WriteSet writes) {
    for (TableWrites table : writes.getTables()) {
      if (table.getSchema() != null || table.isDropped()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the writes to a table of a write set that has no staged segments. */
  static NavigableMap<ByteString, RowWrite> getBufferedRows(WriteSet writes, long tableId) {
    TableWrites table = writes.findTable(tableId);
    return table == null || table.getLayers().isEmpty()
        ? Collections.emptyNavigableMap()
        : ((WriteLayer.BufferedRows) table.getLayers().getFirst()).writes();
  }

  /** Returns whether {@code writes} may insert or delete a key of {@code span}. */
  static boolean mayWriteKey(WriteSet writes, KeySpan span) {
    return writesKey(writes, span, true);
  }

  /** Like {@link #mayWriteKey}, but ignores staged segments. */
  static boolean writesBufferedKey(WriteSet writes, KeySpan span) {
    return writesKey(writes, span, false);
  }

  /** Returns true only if {@code span} is one key, which had no row and gets one. */
  static boolean insertsKey(WriteSet writes, KeySpan span) {
    TableWrites table = writes.findTable(span.tableId());
    if (span.high() != null
        || table == null
        || table.getLayers().size() != 1
        || !(table.getLayers().getFirst() instanceof WriteLayer.BufferedRows rows)) {
      return false;
    }
    RowWrite write = rows.writes().get(span.low());
    return write != null && write.values() != null && !write.replacesRow();
  }

  private static boolean writesKey(WriteSet writes, KeySpan span, boolean countsSegments) {
    TableWrites table = writes.findTable(span.tableId());
    if (table == null) {
      return false;
    }
    for (WriteLayer layer : table.getLayers()) {
      if (layer instanceof WriteLayer.BufferedRows rows) {
        ByteString key = rows.writes().ceilingKey(span.low());
        if (key != null && span.overlaps(KeySpan.createForKey(span.tableId(), key))) {
          return true;
        }
      } else if (countsSegments) {
        return true;
      }
    }
    return table.isDropped();
  }

  /**
   * Returns whether a buffered write adds or removes a row that one of {@code scans} depends on. A
   * replaced row that is not in {@code store} yet is tested as its own writer's new row.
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
    return mayAllowStoredRow(
        scan.constraint(), store.readRow(scan.tableId(), key, FragmentStore.LATEST, null));
  }

  /** Returns true also if {@code result} is null or has not been cached. */
  static boolean mayAllowStoredRow(ScanConstraint constraint, @Nullable ReadResult result) {
    return !(result instanceof ReadResult.Rows stored)
        || stored.rows().stream().anyMatch(row -> mayAllowRow(constraint, row.values()));
  }

  /** A row may predate a column that the constraint names. */
  static boolean mayAllowRow(ScanConstraint constraint, List<@Nullable Object> row) {
    return constraint.columns().stream().anyMatch(column -> column.columnIndex() >= row.size())
        || constraint.allowsRow(row::get);
  }
}
