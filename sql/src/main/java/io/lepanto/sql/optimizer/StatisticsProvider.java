package io.lepanto.sql.optimizer;

import io.lepanto.sql.catalog.TableDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The source of the statistics that join ordering uses. They never affect a result. */
@FunctionalInterface
public interface StatisticsProvider {

  /**
   * Returns the statistics of {@code table}, or null if there are none. It may block. The optimizer
   * calls it only for plans that join two tables.
   */
  @Nullable TableEstimate findEstimate(TableDescriptor table);

  /** Returns the row count of {@link #findEstimate} at less cost, or infinity if it is unknown. */
  default double estimateRowCount(TableDescriptor table) {
    TableEstimate estimate = findEstimate(table);
    return estimate == null ? Double.POSITIVE_INFINITY : estimate.rowCount();
  }

  /**
   * The approximate content of a table over the whole cluster, counting a replicated table once.
   *
   * @param columns by column index; columns beyond the end of the list are unknown
   */
  record TableEstimate(double rowCount, List<ColumnEstimate> columns) {}

  /**
   * The approximate content of a column.
   *
   * @param distinctCount the number of distinct values other than NULL, or 0 if it is unknown
   * @param minimum a scalar in the column's representation, or null if it is unknown
   * @param maximum like {@code minimum}
   */
  record ColumnEstimate(
      double distinctCount,
      double nullFraction,
      @Nullable Object minimum,
      @Nullable Object maximum) {}
}
