package io.lepanto.dataflow.distribution;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.exchange.Exchange;
import io.lepanto.operator.Columns;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.RowSource;
import io.lepanto.sql.plan.Column;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The output of a plan node, as one task sees it.
 *
 * @param source this node's share of the rows, evaluated lazily and at most once
 */
public record DistributedRows(List<Column> columns, RowSource source, Distribution distribution) {
  public List<Representation> getRepresentations() {
    return Columns.getRepresentations(columns);
  }

  public int[] findIndexes(List<Column> selectedColumns) {
    return Columns.findIndexes(columns, selectedColumns);
  }

  Exchange.Input toExchangeInput() {
    return new Exchange.Input(getRepresentations(), source);
  }

  public DistributedRows withSource(RowSource newSource) {
    return new DistributedRows(columns, newSource, distribution);
  }

  /** Returns the same rows under the names {@code newColumns}, by position. */
  public DistributedRows renameColumns(List<Column> newColumns) {
    return new DistributedRows(newColumns, source, distribution.renameColumns(columns, newColumns));
  }

  /** Returns a source in which each driver passes its batches through its own function. */
  public RowSource mapBatches(Supplier<UnaryOperator<RowBatch>> functions) {
    return source.addOperator(
        consumer -> {
          UnaryOperator<RowBatch> function = functions.get();
          return new ForwardingConsumer(consumer) {
            @Override
            public void accept(RowBatch batch) {
              RowBatch result = function.apply(batch);
              if (result.getRowCount() > 0) {
                downstream.accept(result);
              }
            }
          };
        });
  }
}
