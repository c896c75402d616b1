package io.lepanto.execution.operator.window;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.memory.MemoryReservation;
import io.lepanto.execution.operator.BatchConsumer;
import io.lepanto.execution.operator.Batches;
import io.lepanto.execution.operator.ChunkStore;
import io.lepanto.execution.operator.Columns;
import io.lepanto.execution.operator.ForwardingConsumer;
import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.PartitionedBuffer;
import io.lepanto.execution.operator.RowBuffer;
import io.lepanto.execution.operator.RowSource;
import io.lepanto.execution.operator.RowSources;
import io.lepanto.execution.operator.sort.RowComparator;
import io.lepanto.execution.operator.sort.Sort;
import io.lepanto.execution.operator.sort.SortColumn;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Evaluates window functions.
 *
 * <p>Rows are divided among drivers by the hash of their partition key and sorted, and both steps
 * spill. Each driver then evaluates blocks of whole partitions, so one window partition must fit in
 * memory.
 */
public final class Window extends ForwardingConsumer {
  /** The arrays of a {@link WindowBlock}, and the frames and tree of one call. */
  private static final int WORKING_BYTES_PER_ROW = 64;

  private static final int RESULT_BYTES_PER_ROW = 18;

  private final OperatorContext context;
  private final PlanNode.Window node;
  private final RowComparator partitionComparator;
  private final MemoryReservation reservation;
  private RowBatch rows;

  private Window(
      OperatorContext context,
      PlanNode.Window node,
      List<SortColumn> partitionKeys,
      BatchConsumer downstream) {
    super(downstream);
    this.context = context;
    this.node = node;
    partitionComparator = new RowComparator(partitionKeys);
    reservation = context.getMemoryAccount().createReservation();
    rows = RowBatch.create(Columns.getRepresentations(node.input().getOutputs()));
  }

  /**
   * Consumes {@code input}, which has whole partitions, and returns the outputs of {@code node}.
   */
  public static RowSource evaluate(OperatorContext context, PlanNode.Window node, RowSource input) {
    List<Column> columns = node.input().getOutputs();
    List<Representation> representations = Columns.getRepresentations(columns);
    int[] keyColumns = Columns.findIndexes(columns, node.partitionBy());
    List<SortColumn> partitionKeys =
        Arrays.stream(keyColumns).mapToObj(column -> new SortColumn(column, false, false)).toList();
    List<SortColumn> ordering =
        Stream.concat(partitionKeys.stream(), SortColumn.resolve(columns, node.orderBy()).stream())
            .toList();
    UnaryOperator<RowSource> evaluation =
        source ->
            Sort.sortRows(context, representations, ordering, source)
                .addOperator(downstream -> new Window(context, node, partitionKeys, downstream));
    if (keyColumns.length == 0 || context.getDriverCount() == 1) {
      return evaluation.apply(input);
    }
    PartitionedBuffer buckets =
        new PartitionedBuffer(ChunkStore.createInMemory(context), representations, keyColumns, 0);
    input.produce(buckets::createWriter);
    return consumers -> {
      RowSources.createParallel(
              context,
              PartitionedBuffer.PARTITION_COUNT,
              consumer ->
                  index -> {
                    RowBuffer bucket = buckets.getPartition(index);
                    RowSource results =
                        evaluation.apply(sortInputs -> bucket.replayInOrder(sortInputs.get()));
                    bucket.close();
                    results.produce(() -> keepOpen(consumer));
                  })
          .produce(consumers);
      buckets.close();
    };
  }

  /** Reserves memory that cannot spill, or fails with 53200. */
  static void reserveBytes(MemoryReservation reservation, long byteCount) {
    reservation.reserve(byteCount, "one window partition");
  }

  /** Fails with 53200 unless {@code byteCount} bytes are available for temporary use. */
  static void checkAvailableBytes(MemoryReservation reservation, long byteCount) {
    reserveBytes(reservation, byteCount);
    reservation.release(byteCount);
  }

  @Override
  public void accept(RowBatch batch) {
    int rowCount = batch.getRowCount();
    int lastStart = findLastPartitionStart(batch);
    if (lastStart >= 0 && rows.getRowCount() + lastStart >= RowBatch.TARGET_ROW_COUNT) {
      appendRows(batch, 0, lastStart);
      evaluateBlock();
      appendRows(batch, lastStart, rowCount - lastStart);
    } else {
      appendRows(batch, 0, rowCount);
    }
  }

  @Override
  public void finish() {
    if (rows.getRowCount() > 0 && !isSatisfied()) {
      evaluateBlock();
    }
    reservation.close();
    downstream.finish();
  }

  /** Returns the last row of {@code batch} that starts a partition, or -1. */
  private int findLastPartitionStart(RowBatch batch) {
    for (int row = batch.getRowCount() - 1; row > 0; row--) {
      if (partitionComparator.compareRows(batch, row - 1, batch, row) != 0) {
        return row;
      }
    }
    boolean hasRows = rows.getRowCount() > 0 && batch.getRowCount() > 0;
    return hasRows && partitionComparator.compareRows(rows, rows.getRowCount() - 1, batch, 0) != 0
        ? 0
        : -1;
  }

  private void appendRows(RowBatch batch, int start, int count) {
    long previousBytes = rows.getRetainedBytes();
    rows.appendRange(batch, start, count);
    long bytesPerRow = WORKING_BYTES_PER_ROW + (long) RESULT_BYTES_PER_ROW * node.calls().size();
    reserveBytes(reservation, rows.getRetainedBytes() - previousBytes + count * bytesPerRow);
  }

  private void evaluateBlock() {
    WindowBlock block = new WindowBlock(node, partitionComparator, rows);
    List<ColumnVector> results = new ArrayList<>();
    for (WindowCall call : node.calls()) {
      context.checkpoint();
      results.add(
          call.function().kind() == FunctionSignature.Kind.AGGREGATE
              ? FrameAggregator.aggregateFrames(context, reservation, block, call)
              : WindowFunctions.evaluateCall(block, call));
    }
    RowBatch output = Batches.appendColumns(rows, results);
    RowBatch slice = RowBatch.create(output.getRepresentations());
    for (int start = 0;
        start < rows.getRowCount() && !isSatisfied();
        start += slice.getRowCount()) {
      context.checkpoint();
      int[] indexes =
          IntStream.range(start, Math.min(rows.getRowCount(), start + RowBatch.TARGET_ROW_COUNT))
              .toArray();
      slice.gather(output, indexes, indexes.length);
      downstream.accept(slice);
    }
    rows = RowBatch.create(rows.getRepresentations());
    reservation.close();
  }

  /** Returns a view of {@code consumer} that ignores {@link BatchConsumer#finish}. */
  private static BatchConsumer keepOpen(BatchConsumer consumer) {
    return new ForwardingConsumer(consumer) {
      @Override
      public void accept(RowBatch batch) {
        downstream.accept(batch);
      }

      @Override
      public void finish() {}
    };
  }
}
