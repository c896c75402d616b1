package io.lepanto.dataflow.join;

import io.lepanto.common.type.Representation;
import io.lepanto.operator.Columns;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.sql.plan.Column;
import java.util.List;

/**
 * This node's rows of one side of a join.
 *
 * @param weight what {@link JoinCosts#weighRows} gives for them, or at least {@link
 *     #UNKNOWN_WEIGHT}
 */
record JoinInput(List<Column> columns, RowSource rows, long weight) {
  static final long UNKNOWN_WEIGHT = 1L << 56;

  /** Returns an input whose weight is known if {@code rows} is a buffer. */
  static JoinInput of(List<Column> columns, RowSource rows) {
    return new JoinInput(
        columns,
        rows,
        rows instanceof RowBuffer buffer
            ? JoinCosts.weighRows(buffer.getRowCount(), buffer.getSizeInBytes())
            : UNKNOWN_WEIGHT);
  }

  List<Representation> getRepresentations() {
    return Columns.getRepresentations(columns);
  }

  /** Returns this input with {@code subset} of its rows. */
  JoinInput withSubset(RowSource subset) {
    return new JoinInput(columns, subset, weight);
  }

  /** Returns this input followed by {@code extraRows}. */
  JoinInput appendRows(RowBuffer extraRows) {
    return extraRows.getRowCount() == 0
        ? this
        : new JoinInput(
            columns,
            LocalJoins.concatenate(List.of(rows, extraRows)),
            weight + of(columns, extraRows).weight);
  }
}
