package io.lepanto.dataflow.join;

import io.lepanto.dataflow.QueryOptions.JoinDistribution;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Distribution.Hashed;
import io.lepanto.dataflow.distribution.Distribution.Layout;
import io.lepanto.dataflow.exchange.Measurement;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.RowBuffer;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The buffered build side of a join, and what all nodes know of its size. */
final class BuildSide {
  private static final int SCANNED_ROWS_INDEX = 0;
  private static final int MEMORY_LIMIT_INDEX = 1;

  private final TaskState task;
  private final LocalJoins joins;
  private final List<Column> columns;
  private final LongSupplier probeScanRowCount;
  private @Nullable RowBuffer rows;

  /** Not null until the rows of all own slices are buffered. */
  private @Nullable SlicedBuildSide sliced;

  private Distribution distribution;
  private @Nullable Measurement size;

  /**
   * Buffers {@code input}, or if it is sliced, defers that until all its rows are needed.
   *
   * @param probeScanRowCount gives the rows of this node's largest scan on the probe side
   */
  BuildSide(
      TaskState task, LocalJoins joins, DistributedRows input, LongSupplier probeScanRowCount) {
    this.task = task;
    this.joins = joins;
    this.probeScanRowCount = probeScanRowCount;
    columns = input.columns();
    if (input.sliced() == null) {
      rows = joins.bufferRows(columns, input.source());
    } else {
      sliced = new SlicedBuildSide(task.getContext(), input.getRepresentations(), input.sliced());
    }
    distribution = input.distribution();
  }

  List<Column> getColumns() {
    return columns;
  }

  /** Returns the rows by slice, or null if they are not sliced or {@link #getRows} was called. */
  @Nullable SlicedBuildSide getSliced() {
    return sliced;
  }

  RowBuffer getRows() {
    if (sliced != null) {
      rows = joins.addBuffer(sliced.takeRows(task.getOwnSlices()));
      sliced.releaseInput();
      sliced = null;
    }
    return Objects.requireNonNull(rows);
  }

  /** Returns the layout of the rows if they are hashed, and otherwise that of stored tables. */
  Layout getLayout() {
    return distribution instanceof Hashed hashed ? hashed.layout() : Layout.SLICES;
  }

  Distribution getDistribution() {
    return distribution;
  }

  JoinInput toInput() {
    return JoinInput.of(columns, getRows());
  }

  /** Returns those of {@code keys} on which the rows are partitioned, or null if they are not. */
  @Nullable List<JoinKey> matchKeys(List<JoinKey> keys) {
    return distribution instanceof Hashed hashed ? hashed.matchKey(keys, JoinKey::right) : null;
  }

  /** Returns the size over all nodes. The first call of this or a later getter is collective. */
  Measurement getSize() {
    if (size == null) {
      size =
          task.getExchange()
              .measureRows(
                  getRows(),
                  task.getOptions().joinDistribution() != JoinDistribution.REPARTITION,
                  probeScanRowCount.getAsLong(),
                  task.getContext().getMemoryAccount().getLimitBytes());
    }
    return size;
  }

  long getWeight() {
    return JoinCosts.weighRows(getSize().rowCount(), getSize().byteCount());
  }

  /** Returns the rows, over all nodes, that the probe side's largest scan keeps after zone maps. */
  long getProbeScanRowCount() {
    return getSize().sums()[SCANNED_ROWS_INDEX];
  }

  /** Returns the query's mean memory limit, which unlike a node's own is the same everywhere. */
  long getMemoryLimitBytes() {
    return getSize().sums()[MEMORY_LIMIT_INDEX] / task.getAssignment().nodeIds().size();
  }

  /** Returns a copy of the rows of all nodes. It is collective. */
  RowBuffer copyAllRows() {
    return task.getExchange()
        .broadcast(getRows(), getSize(), source -> joins.bufferRows(columns, source));
  }

  /** Gives every node all rows. It is collective. */
  void broadcastRows() {
    RowBuffer allRows = copyAllRows();
    getRows().close();
    rows = allRows;
    distribution = Fixed.REPLICATED;
  }
}
