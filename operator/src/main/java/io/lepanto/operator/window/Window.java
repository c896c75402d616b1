package io.lepanto.operator.window;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.ChunkStore;
import io.lepanto.operator.Columns;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.PartitionedBuffer;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.RowSources;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.operator.sort.RowComparator;
import io.lepanto.operator.sort.Sort;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates window functions over partitions that are wholly on this node.
 *
 * <p>Rows are divided among drivers by the hash of their partition key and sorted, and both steps
 * spill. Each driver then evaluates blocks of whole partitions. A partition that is larger than a
 * block goes to a {@link PieceStore}, which spills too.
 */
public final class Window extends ForwardingConsumer {
  private static final long MAX_REUSED_BYTES = 1 << 20;

  private final BlockEvaluator evaluator;
  private final RowComparator partitionComparator;

  /** The rows of the next block, or the first rows of the partition in {@link #largePartition}. */
  private RowBatch rows;

  private @Nullable LargePartition largePartition;

  private record LargePartition(PieceStore store, PieceWriter writer) {}

  private Window(OperatorContext context, PlanNode.Window node, BatchConsumer downstream) {
    super(downstream);
    evaluator = new BlockEvaluator(context, node);
    partitionComparator = new RowComparator(WindowOrder.resolvePartitionKeys(node));
    rows = RowBatch.create(Columns.getRepresentations(node.input().getOutputs()));
  }

  /**
   * Consumes {@code input}, which has whole partitions, and returns the outputs of {@code node}.
   */
  public static RowSource evaluate(OperatorContext context, PlanNode.Window node, RowSource input) {
    List<Column> columns = node.input().getOutputs();
    List<Representation> representations = Columns.getRepresentations(columns);
    int[] keyColumns = Columns.findIndexes(columns, node.partitionBy());
    UnaryOperator<RowSource> evaluation =
        source ->
            Sort.sortRows(context, representations, WindowOrder.resolveSortKeys(node), source)
                .addOperator(downstream -> new Window(context, node, downstream));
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
    reservation.reserve(byteCount, "the frames of a window");
  }

  /** Fails with 53200 unless {@code byteCount} bytes are available for temporary use. */
  static void checkAvailableBytes(MemoryReservation reservation, long byteCount) {
    reserveBytes(reservation, byteCount);
    reservation.release(byteCount);
  }

  @Override
  public void accept(RowBatch batch) {
    int rowCount = batch.getRowCount();
    int start = 0;
    if (largePartition != null) {
      start = WindowOrder.findUpperBound(partitionComparator, batch, rows, 0);
      largePartition.writer().appendRows(batch, 0, start);
      if (start < rowCount) {
        evaluateRows();
      }
    }
    if (start == rowCount) {
      return;
    }
    int lastStart = WindowOrder.findLowerBound(partitionComparator, batch, batch, rowCount - 1);
    rows.appendRange(batch, start, lastStart - start);
    int bufferedCount = rows.getRowCount();
    if (bufferedCount > 0
        && partitionComparator.compareRows(rows, bufferedCount - 1, batch, lastStart) != 0) {
      evaluateRows();
    }
    // From here on, the buffered rows belong to one partition.
    rows.appendRange(batch, lastStart, rowCount - lastStart);
    if (BlockEvaluator.measureSize(rows) > evaluator.getBlockSize()) {
      PieceStore store = new PieceStore(evaluator.context(), evaluator.node(), 0);
      largePartition = new LargePartition(store, new PieceWriter(store, evaluator, 0, 0));
      largePartition.writer().accept(rows);
    }
  }

  @Override
  public void finish() {
    if (rows.getRowCount() > 0) {
      evaluateRows();
    }
    downstream.finish();
  }

  private void evaluateRows() {
    if (largePartition != null) {
      largePartition.writer().finish();
      try (PieceStore store = largePartition.store()) {
        new PieceEvaluator(store, List.of(store.getSummaries())).evaluateInOrder(downstream);
      }
      largePartition = null;
    } else if (!isSatisfied()) {
      try (MemoryReservation reservation =
          evaluator.context().getMemoryAccount().createReservation()) {
        reservation.forceReserve(
            evaluator.estimateBytes(rows.getRowCount(), rows.getRetainedBytes()));
        evaluator.evaluateBlock(new WindowBlock(evaluator.node(), rows), downstream);
      }
    }
    if (rows.getRetainedBytes() > MAX_REUSED_BYTES) {
      rows = RowBatch.create(rows.getRepresentations());
    }
    rows.clear();
  }

  /** Returns a view of {@code consumer} that ignores {@link BatchConsumer#finish}. */
  static BatchConsumer keepOpen(BatchConsumer consumer) {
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
