package io.lepanto.keyed;

import io.lepanto.catalog.CatalogTable;
import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.ByteString;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.storage.KeyRange;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of a procedure: its access to the fragment, and its current statement's state. */
final class FragmentRun {
  /** Rows that are read count as work, which also bounds the size of the response. */
  private static final int READ_BYTES_PER_WORK_UNIT = 8;

  private final ProcedureContext fragment;
  private final boolean locksExclusively;
  private StatementContext context = StatementContext.DEFAULT;
  private int remainingRowCount;

  FragmentRun(ProcedureContext fragment, boolean locksExclusively) {
    this.locksExclusively = locksExclusively;
    this.fragment = fragment;
  }

  ProcedureContext getFragment() {
    return fragment;
  }

  StatementContext getContext() {
    return context;
  }

  void startStatement(StatementContext newContext) {
    context = newContext;
    remainingRowCount = Program.MAX_ROW_COUNT;
  }

  /** Fails with {@link SqlState#STALE_PLAN} if {@code relation} has changed. */
  void checkVersion(RelationVersion relation) {
    List<@Nullable Object> row =
        fragment.getRow(CatalogTable.SCHEMA.tableId(), relation.key(), LockMode.SHARED);
    relation.checkVersion(row == null ? null : row.get(CatalogTable.VERSION_COLUMN));
  }

  /**
   * Returns the rows whose leading key columns are {@code prefix}. If that is not the whole key,
   * the next key column must also lie in {@code range}.
   */
  List<List<@Nullable Object>> readRows(
      Program.Lookup lookup, List<Object> prefix, @Nullable ValueRange range) {
    TableSchema schema = lookup.schema();
    LockMode lockMode = locksExclusively ? LockMode.EXCLUSIVE : lookup.lockMode();
    if (range == null) {
      List<@Nullable Object> row =
          fragment.getRow(schema.tableId(), RowKeys.encodeKey(schema, prefix), lockMode);
      return row == null ? List.of() : chargeBytes(List.of(row));
    }
    ByteString low =
        encodeBound(schema, prefix, range.low(), range.low() != null && !range.includesLow());
    ByteString high =
        encodeBound(schema, prefix, range.high(), range.high() == null || range.includesHigh());
    if (low.compareTo(high) >= 0) {
      return List.of();
    }
    List<List<@Nullable Object>> rows =
        fragment.getRows(
            schema.tableId(), new KeyRange(low, high), lockMode, remainingRowCount + 1);
    remainingRowCount -= rows.size();
    if (remainingRowCount < 0) {
      throw new WorkMeter.BudgetExceededException();
    }
    return chargeBytes(rows);
  }

  private List<List<@Nullable Object>> chargeBytes(List<List<@Nullable Object>> rows) {
    for (List<@Nullable Object> row : rows) {
      WorkMeter.addWork(Rows.countBytes(row) / READ_BYTES_PER_WORK_UNIT);
    }
    return rows;
  }

  /** Returns the position before, or after, all keys that start with the prefix and the value. */
  private static ByteString encodeBound(
      TableSchema schema, List<Object> prefix, @Nullable Object value, boolean isAfter) {
    List<Object> values = new ArrayList<>(prefix);
    if (value != null) {
      values.add(value);
    }
    ByteString key = RowKeys.encodeKey(schema, values);
    return isAfter ? KeyRange.computeSuccessor(key) : key;
  }
}
