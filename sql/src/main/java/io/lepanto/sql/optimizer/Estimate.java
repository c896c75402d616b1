package io.lepanto.sql.optimizer;

import io.lepanto.sql.optimizer.StatisticsProvider.ColumnEstimate;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import java.util.List;
import java.util.Map;

/**
 * The predicted size and placement of the rows of a plan.
 *
 * @param columns what is known about the outputs. A distinct count is the size of the domain that
 *     the values are drawn from, so it can exceed the row count.
 * @param distribution the columns whose hash places the rows, or an empty list if there are none
 */
record Estimate(
    double rowCount,
    Map<Column, ColumnEstimate> columns,
    List<Column> distribution,
    boolean isReplicated) {
  static final ColumnEstimate UNKNOWN_COLUMN = new ColumnEstimate(0, 0.1, null, null);

  Estimate {
    rowCount = Math.clamp(rowCount, 1, 1e30);
  }

  Estimate(double rowCount) {
    this(rowCount, Map.of(), List.of(), false);
  }

  ColumnEstimate getColumn(Column column) {
    return columns.getOrDefault(column, UNKNOWN_COLUMN);
  }

  /** Returns the size of the domain of {@code expression}, or 0 if it is unknown. */
  double getDistinctCount(Expression expression) {
    return expression instanceof ColumnReference reference
        ? getColumn(reference.column()).distinctCount()
        : 0;
  }
}
