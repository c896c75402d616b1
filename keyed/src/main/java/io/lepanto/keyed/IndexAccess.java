package io.lepanto.keyed;

import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How to find the rows of a table that satisfy a conjunction through a secondary index.
 *
 * @param entries a scan of the index, with the columns of the table's scan
 * @param access its residual may use columns that the entries lack, unless they are covering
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
    KeyAccess primary = KeyAccess.derive(scan, conjuncts);
    TableSchema schema = scan.table().schema();
    return listAccesses(scan, conjuncts, locksRows)
        .filter(choice -> choice.access.hasKey(choice.index.table().schema()))
        .filter(choice -> !primary.hasKey(schema) || choice.isNarrowerThan(primary, schema))
        .max(PREFERENCE)
        .orElse(null);
  }

  /** Returns an access by each index that has an entry for every matching row. */
  static Stream<IndexAccess> listAccesses(
      PlanNode.Scan scan, List<Expression> conjuncts, boolean locksRows) {
    return scan.table().listValidIndexes().stream()
        .map(index -> findForIndex(index, scan, conjuncts, locksRows))
        .filter(Objects::nonNull);
  }

  boolean isPoint() {
    return access.isPoint(index.table().schema());
  }

  /** Returns a scan of the entries into columns of their own, beside those of the table's row. */
  PlanNode.Scan createEntryScan() {
    List<Column> copies =
        entries.columns().stream()
            .map(
                column ->
                    new Column(FIRST_ENTRY_COLUMN_ID - column.id(), column.name(), column.type()))
            .toList();
    return new PlanNode.Scan(index.table(), copies, copies, null);
  }

  /** Returns an entry's values of the table columns {@code columnIndexes}. */
  List<Expression> listEntryValues(List<Integer> columnIndexes) {
    return Expressions.selectReferences(
        createEntryScan().columns(),
        columnIndexes.stream().map(index.storedColumns()::indexOf).toList());
  }

  /** Returns that a row of {@code scan} equals its entry in the indexed columns. */
  Expression createEntryTest(PlanNode.Scan scan) {
    List<Expression> rowValues = Expressions.selectReferences(scan.tableColumns(), index.columns());
    List<Expression> equalities = new ArrayList<>();
    for (Expression value : listEntryValues(index.columns())) {
      equalities.add(
          new Expression.Comparison(
              Expression.ComparisonOperator.EQUAL, rowValues.get(equalities.size()), value));
    }
    return Expressions.combineOperands(true, equalities);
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
    KeyAccess access = KeyAccess.derive(entries, usable);
    // A row with a NULL in an indexed column has no entry, so a bound must exclude that.
    boolean mayLackEntry =
        index.columns().stream()
            .skip(Math.ceilDiv(countBounds(access), 2))
            .anyMatch(column -> table.columns().get(column).isNullable());
    boolean isCovering =
        !locksRows && usable.size() == conjuncts.size() && stored.containsAll(scan.columns());
    if (mayLackEntry
        || !(isCovering || index.storedColumns().containsAll(table.schema().keyColumns()))) {
      return null;
    }
    List<Expression> residual = new ArrayList<>(access.residual());
    conjuncts.stream().filter(conjunct -> !usable.contains(conjunct)).forEach(residual::add);
    return new IndexAccess(
        index,
        entries,
        new KeyAccess(access.prefix(), access.low(), access.high(), residual),
        isCovering);
  }
}
