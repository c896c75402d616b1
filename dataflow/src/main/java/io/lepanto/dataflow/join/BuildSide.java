package io.lepanto.dataflow.join;

import io.lepanto.dataflow.QueryOptions.JoinDistribution;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Distribution.Hashed;
import io.lepanto.dataflow.exchange.Measurement;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.RowBuffer;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import java.util.List;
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
  private RowBuffer rows;
  private Distribution distribution;
  private @Nullable Measurement size;

  /**
   * Buffers {@code input}.
   *
   * @param probeScanRowCount gives the rows of this node's largest scan on the probe side
   */
  BuildSide(
      TaskState task, LocalJoins joins, DistributedRows input, LongSupplier probeScanRowCount) {
    this.task = task;
    this.joins = joins;
    this.probeScanRowCount = probeScanRowCount;
    columns = input.columns();
    rows = joins.bufferRows(columns, input.source());
    distribution = input.distribution();
  }

  List<Column> getColumns() {
    return columns;
  }

  RowBuffer getRows() {
    return rows;
  }

  Distribution getDistribution() {
    return distribution;
  }

  JoinInput toInput() {
    return JoinInput.of(columns, rows);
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
                  rows,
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
        .broadcast(rows, getSize(), source -> joins.bufferRows(columns, source));
  }

  /** Gives every node all rows. It is collective. */
  void broadcastRows() {
    RowBuffer allRows = copyAllRows();
    rows.close();
    rows = allRows;
    distribution = Fixed.REPLICATED;
  }
}
