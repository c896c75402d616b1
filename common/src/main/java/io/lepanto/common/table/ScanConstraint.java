package io.lepanto.common.table;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A conjunction of column constraints that every row of interest satisfies. It is a superset of a
 * scan's filter, and serves for zone-map pruning, key seeks and precision locks.
 */
public record ScanConstraint(List<ColumnConstraint> columns) {
  public static final ScanConstraint ALL_ROWS = new ScanConstraint(List.of());

  public ScanConstraint {
    columns = List.copyOf(columns);
  }

  /**
   * Returns the weaker constraint for rows that have only the first {@code columnCount} columns.
   */
  public ScanConstraint restrictToLeadingColumns(int columnCount) {
    return new ScanConstraint(
        columns.stream().filter(column -> column.columnIndex() < columnCount).toList());
  }

  /** Tests the row whose scalar at each column index {@code row} returns. */
  public boolean allowsRow(IntFunction<@Nullable Object> row) {
    for (ColumnConstraint column : columns) {
      if (!column.allowsValue(row.apply(column.columnIndex()))) {
        return false;
      }
    }
    return true;
  }
}
