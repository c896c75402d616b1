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
import org.jspecify.annotations.Nullable;

/**
 * The output of a plan node, as one task sees it.
 *
 * @param source this node's share of the rows, evaluated lazily and at most once
 * @param sliced the same rows by slice, if they have that form. It is null on all nodes or on none,
 *     and either it or {@code source} is used.
 */
public record DistributedRows(
    List<Column> columns,
    RowSource source,
    Distribution distribution,
    @Nullable SlicedRows sliced) {
  public DistributedRows(List<Column> columns, RowSource source, Distribution distribution) {
    this(columns, source, distribution, null);
  }

  /** Returns rows of which this node's share is that of {@code localSlices}. */
  public static DistributedRows createSliced(
      List<Column> columns, SlicedRows sliced, SliceSet localSlices, Distribution distribution) {
    return new DistributedRows(
        columns,
        sliced.releaseAfter(consumers -> sliced.readSlices(localSlices).produce(consumers)),
        distribution,
        sliced);
  }

  /** Applies a lazy {@code operator} whose result for a slice depends on no other slice. */
  public DistributedRows addOperator(UnaryOperator<RowSource> operator) {
    return new DistributedRows(
        columns,
        operator.apply(source),
        distribution,
        sliced == null ? null : sliced.addOperator(operator));
  }

  /** Returns these rows, after whose production {@code action} runs. */
  public DistributedRows addReleaseAction(Runnable action) {
    return new DistributedRows(
        columns,
        consumers -> {
          source.produce(consumers);
          action.run();
        },
        distribution,
        sliced == null ? null : sliced.addReleaseAction(action));
  }

  public DistributedRows withColumns(List<Column> newColumns, Distribution newDistribution) {
    return new DistributedRows(newColumns, source, newDistribution, sliced);
  }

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
    return withColumns(newColumns, distribution.renameColumns(columns, newColumns));
  }

  /** Returns a source in which each driver passes its batches through its own function. */
  public RowSource mapBatches(Supplier<UnaryOperator<RowBatch>> functions) {
    return mapBatches(source, functions);
  }

  /** Like the other overload, for any {@code source}. */
  public static RowSource mapBatches(
      RowSource source, Supplier<UnaryOperator<RowBatch>> functions) {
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
