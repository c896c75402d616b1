package io.lepanto.operator.window;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Evaluates the calls of a window over blocks. Thread-safe. */
record BlockEvaluator(OperatorContext context, PlanNode.Window node) {
  /** The arrays of a {@link WindowBlock}, and the frames and tree of one call. */
  private static final int WORKING_BYTES_PER_ROW = 80;

  private static final int RESULT_BYTES_PER_ROW = 18;

  /** Sizes are counted in rows, and a row that is wider than this counts as several. */
  private static final int NOMINAL_ROW_BYTES = 128;

  private static final int MAX_BLOCK_SIZE = 8 * RowBatch.TARGET_ROW_COUNT;

  /** Returns the size of {@code rows} in nominal rows. */
  static long measureSize(RowBatch rows) {
    return measureSize(rows.getRowCount(), rows.getSizeInBytes());
  }

  static long measureSize(long rowCount, long sizeInBytes) {
    return Math.max(rowCount, sizeInBytes / NOMINAL_ROW_BYTES);
  }

  /** Returns the size, in nominal rows, above which a partition is evaluated in several blocks. */
  int getBlockSize() {
    long driverBytes = context.getMemoryAccount().getLimitBytes() / context.getDriverCount();
    return Math.clamp(
        driverBytes / 16 / NOMINAL_ROW_BYTES, RowBatch.TARGET_ROW_COUNT, MAX_BLOCK_SIZE);
  }

  /** Returns the memory that a block of these rows needs during its evaluation. */
  long estimateBytes(long rowCount, long sizeInBytes) {
    return sizeInBytes
        + rowCount * (WORKING_BYTES_PER_ROW + (long) RESULT_BYTES_PER_ROW * node.calls().size());
  }

  /** Emits the targets of {@code block} with their results. */
  void evaluateBlock(WindowBlock block, BatchConsumer consumer) {
    try (MemoryReservation reservation = context.getMemoryAccount().createReservation()) {
      List<ColumnVector> resultColumns = new ArrayList<>();
      for (WindowCall call : node.calls()) {
        context.checkpoint();
        resultColumns.add(
            FrameAggregator.isAggregate(call)
                ? FrameAggregator.aggregateFrames(context, reservation, node, block, call)
                : WindowFunctions.evaluateCall(block, call));
      }
      emitTargets(block, resultColumns, consumer);
    }
  }

  private void emitTargets(
      WindowBlock block, List<ColumnVector> resultColumns, BatchConsumer consumer) {
    int targetCount = block.getTargetEnd() - block.getTargetStart();
    if (targetCount == block.getRows().getRowCount() && targetCount <= RowBatch.TARGET_ROW_COUNT) {
      consumer.accept(Batches.appendColumns(block.getRows(), resultColumns));
      return;
    }
    RowBatch results = new RowBatch(resultColumns.toArray(ColumnVector[]::new), targetCount);
    RowBatch rowSlice = RowBatch.create(block.getRows().getRepresentations());
    RowBatch resultSlice = RowBatch.create(results.getRepresentations());
    for (int start = 0;
        start < targetCount && !consumer.isSatisfied();
        start += RowBatch.TARGET_ROW_COUNT) {
      context.checkpoint();
      int count = Math.min(RowBatch.TARGET_ROW_COUNT, targetCount - start);
      rowSlice.clear();
      rowSlice.appendRange(block.getRows(), block.getTargetStart() + start, count);
      resultSlice.clear();
      resultSlice.appendRange(results, start, count);
      consumer.accept(
          Batches.appendColumns(
              rowSlice,
              IntStream.range(0, resultColumns.size()).mapToObj(resultSlice::getColumn).toList()));
    }
  }

  /**
   * Returns how many rounds of {@link #probeBlock} find every piece that a block reads: one for
   * frame bounds and shifted rows, and a second for rows at a distance from such a bound.
   */
  int countProbeRounds() {
    int roundCount = 0;
    for (WindowCall call : node.calls()) {
      int boundRounds = hasOffset(call.frame()) ? 1 : 0;
      int valueRounds =
          !FrameAggregator.isAggregate(call) && WindowFunctions.readsValues(call) ? 1 : 0;
      roundCount = Math.max(roundCount, boundRounds + valueRounds);
    }
    return roundCount;
  }

  /** Makes {@code block} report the pieces that an evaluation would miss. */
  void probeBlock(WindowBlock block) {
    for (WindowCall call : node.calls()) {
      if (!FrameAggregator.isAggregate(call)) {
        WindowFunctions.evaluateCall(block, call);
      } else if (hasOffset(call.frame())) {
        block.computeFrames(call.frame());
      }
    }
  }

  private static boolean hasOffset(WindowCall.Frame frame) {
    return frame.start().operand() != null || frame.end().operand() != null;
  }
}
