package io.lepanto.keyed;

import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How to find the rows of a table that satisfy a conjunction through a secondary index.
 *
 * @param entries a scan of the index. If it is covering, it has the columns of the table's scan.
 * @param isCovering whether the entries have every column that the statement reads
 */
record IndexAccess(
    IndexDescriptor index, PlanNode.Scan entries, KeyAccess access, boolean isCovering) {
  /** Plans have no negative column ids, and programs use -1 and -2. */
  private static final int FIRST_ENTRY_COLUMN_ID = -3;

  private static final Comparator<IndexAccess> PREFERENCE =
      Comparator.comparing(IndexAccess::isPoint)
          .thenComparingInt(choice -> countBounds(choice.access))
          .thenComparing(IndexAccess::isCovering);

  /**
   * Returns the best access by an index, or null if none is better than that by the primary key.
   *
   * @param locksRows whether the rows themselves must be read, even if an index has their columns
   */
  static @Nullable IndexAccess find(
      PlanNode.Scan scan, List<Expression> conjuncts, boolean locksRows) {
    KeyAccess primary = KeyAccess.find(scan, conjuncts);
    return scan.table().listValidIndexes().stream()
        .map(index -> findForIndex(index, scan, conjuncts, locksRows))
        .filter(Objects::nonNull)
        .filter(choice -> primary == null || choice.isNarrowerThan(primary, scan.table().schema()))
        .max(PREFERENCE)
        .orElse(null);
  }

  boolean isPoint() {
    return access.isPoint(index.table().schema());
  }

  /**
   * Returns that a row of {@code scan} equals its entry in the table columns {@code columnIndexes}.
   */
  List<Expression> createEqualities(PlanNode.Scan scan, List<Integer> columnIndexes) {
    return columnIndexes.stream()
        .<Expression>map(
            column ->
                new Expression.Comparison(
                    Expression.ComparisonOperator.EQUAL,
                    new Expression.ColumnReference(scan.tableColumns().get(column)),
                    new Expression.ColumnReference(
                        entries.tableColumns().get(index.storedColumns().indexOf(column)))))
        .toList();
  }

  private boolean isNarrowerThan(KeyAccess primary, TableSchema schema) {
    boolean fixesSameColumns =
        index
            .storedColumns()
            .subList(0, access.prefix().size())
            .containsAll(schema.keyColumns().subList(0, primary.prefix().size()));
    return !primary.isPoint(schema)
        && (isPoint() || (fixesSameColumns && countBounds(access) > countBounds(primary)));
  }

  private static int countBounds(KeyAccess access) {
    return 2 * access.prefix().size() + (access.low() == null && access.high() == null ? 0 : 1);
  }

  private static @Nullable IndexAccess findForIndex(
      IndexDescriptor index, PlanNode.Scan scan, List<Expression> conjuncts, boolean locksRows) {
    TableDescriptor table = scan.table();
    List<Column> stored = index.storedColumns().stream().map(scan.tableColumns()::get).toList();
    List<Column> missing =
        scan.tableColumns().stream().filter(column -> !stored.contains(column)).toList();
    List<Expression> usable =
        conjuncts.stream().filter(conjunct -> !Expressions.usesAny(conjunct, missing)).toList();
    PlanNode.Scan entries = new PlanNode.Scan(index.table(), stored, stored, null);
    KeyAccess access = KeyAccess.find(entries, usable);
    // A row with a NULL in an indexed column has no entry, so a bound must exclude that.
    if (access == null
        || index.columns().stream()
            .skip(Math.ceilDiv(countBounds(access), 2))
            .anyMatch(column -> table.columns().get(column).isNullable())) {
      return null;
    }
    if (!locksRows && usable.size() == conjuncts.size() && stored.containsAll(scan.columns())) {
      return new IndexAccess(index, entries, access, true);
    }
    if (!index.storedColumns().containsAll(table.schema().keyColumns())) {
      return null;
    }
    List<Column> copies =
        stored.stream()
            .map(
                column ->
                    new Column(FIRST_ENTRY_COLUMN_ID - column.id(), column.name(), column.type()))
            .toList();
    return new IndexAccess(
        index,
        new PlanNode.Scan(index.table(), copies, copies, null),
        new KeyAccess(access.prefix(), access.low(), access.high(), List.of()),
        false);
  }
}
