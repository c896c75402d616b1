package io.lepanto.keyed;

import io.lepanto.catalog.CatalogTable;
import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.storage.KeyRange;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run of a procedure: its access to the fragment, and its current statement's state. */
final class FragmentRun {
  /** Rows that are read count as work, which also bounds the size of the response. */
  private static final int READ_BYTES_PER_WORK_UNIT = 8;

  private final @Nullable ProcedureContext fragment;
  private final Deque<List<List<@Nullable Object>>> outerRows = new ArrayDeque<>(0);
  private final boolean locksExclusively;
  private StatementContext context = StatementContext.DEFAULT;
  private int rangeRowCount;
  private int rowIdCount;

  /** {@code fragment} is null at the gateway, whose stages use no table. */
  FragmentRun(@Nullable ProcedureContext fragment, boolean locksExclusively) {
    this.locksExclusively = locksExclusively;
    this.fragment = fragment;
  }

  ProcedureContext getFragment() {
    return Objects.requireNonNull(fragment);
  }

  StatementContext getContext() {
    return context;
  }

  void startStatement(StatementContext newContext) {
    context = newContext;
    rangeRowCount = 0;
  }

  /** Fails with {@link SqlState#STALE_PLAN} if {@code relation} has changed. */
  void checkVersion(RelationVersion relation) {
    List<@Nullable Object> row =
        getFragment().getRow(CatalogTable.SCHEMA.tableId(), relation.key(), LockMode.SHARED);
    relation.checkVersion(row == null ? null : row.get(CatalogTable.VERSION_COLUMN));
  }

  /** Returns an id that no other row has, on any fragment or at the gateway. */
  long generateRowId() {
    return ((fragment == null ? -1L : fragment.getFragmentId()) << Integer.SIZE) + rowIdCount++;
  }

  /** Returns the rows of each join that has begun and not ended, the innermost first. */
  Deque<List<List<@Nullable Object>>> getOuterRows() {
    return outerRows;
  }

  /** Returns the row of {@code key}, if there is one. */
  List<List<@Nullable Object>> readRow(Program.Lookup lookup, List<Object> key) {
    TableSchema schema = lookup.schema();
    List<@Nullable Object> row =
        getFragment().getRow(schema.tableId(), RowKeys.encodeKey(schema, key), getLockMode(lookup));
    return row == null ? List.of() : chargeBytes(List.of(row));
  }

  List<List<@Nullable Object>> readRange(Program.Lookup lookup, KeyRange range, int maxRowCount) {
    if (range.low().compareTo(range.high()) >= 0) {
      return List.of();
    }
    int rowCount = Math.min(maxRowCount, Program.MAX_ROW_COUNT - rangeRowCount + 1);
    List<List<@Nullable Object>> rows =
        getFragment().getRows(lookup.schema().tableId(), range, getLockMode(lookup), rowCount);
    rangeRowCount += rows.size();
    Rows.checkRowCount(rangeRowCount);
    return chargeBytes(rows);
  }

  private LockMode getLockMode(Program.Lookup lookup) {
    return locksExclusively ? LockMode.EXCLUSIVE : lookup.lockMode();
  }

  private List<List<@Nullable Object>> chargeBytes(List<List<@Nullable Object>> rows) {
    for (List<@Nullable Object> row : rows) {
      WorkMeter.addWork(Rows.countBytes(row) / READ_BYTES_PER_WORK_UNIT);
    }
    return rows;
  }
}
