package io.lepanto.execution.operator.window;

import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.memory.MemoryReservation;
import io.lepanto.execution.operator.BatchConsumer;
import io.lepanto.execution.operator.ChunkReader;
import io.lepanto.execution.operator.Columns;
import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.RowBuffer;
import io.lepanto.execution.operator.RowSource;
import io.lepanto.execution.operator.RowSources;
import io.lepanto.execution.operator.sort.BatchSorter;
import io.lepanto.execution.operator.sort.RowComparator;
import io.lepanto.execution.operator.sort.SortColumn;
import io.lepanto.execution.operator.window.PieceStore.Field;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Evaluates a window over this node's pieces of large partitions, a few consecutive pieces at a
 * time. A block has the rows of those pieces, the rows of every piece in which one of their frames
 * ends or from which they read a value, and one summary row for each other piece of the partition.
 * So memory does not depend on the size of the partition or of a frame.
 *
 * <p>Call {@link #findMissingPieces} {@link #countProbeRounds} times, and add the pieces that it
 * names to the store each time, before producing the results.
 */
public final class PieceEvaluator {
  private final PieceStore store;
  private final BlockEvaluator evaluator;
  private final OperatorContext context;
  private final PlanNode.Window node;
  private final int inputColumnCount;

  /** The summaries of all nodes, in window order. A piece is named by its index here. */
  private final RowBatch summaries;

  private final List<Task> tasks = new ArrayList<>();

  /**
   * The pieces of one block.
   *
   * @param loadedPieces the pieces whose rows the block has, which include the targets
   */
  private record Task(
      int partitionStart,
      int partitionEnd,
      int targetStart,
      int targetEnd,
      Set<Integer> loadedPieces) {}

  /** Creates an evaluator from the summaries of every node's store, in any order. */
  public PieceEvaluator(PieceStore store, List<RowBatch> allSummaries) {
    this.store = store;
    evaluator = store.getEvaluator();
    context = evaluator.context();
    node = evaluator.node();
    inputColumnCount = node.input().getOutputs().size();
    RowBatch unordered = RowBatch.create(store.getSummaries().getRepresentations());
    allSummaries.forEach(batch -> unordered.appendRange(batch, 0, batch.getRowCount()));
    List<SortColumn> ordering = new ArrayList<>(WindowOrder.resolvePartitionKeys(node));
    RowComparator partitionComparator = new RowComparator(ordering);
    for (Field field : List.of(Field.RANGE_INDEX, Field.PIECE_ID)) {
      ordering.add(new SortColumn(inputColumnCount + field.ordinal(), false, false));
    }
    int[] order = BatchSorter.sortRows(unordered, ordering, context::checkpoint);
    summaries = RowBatch.create(unordered.getRepresentations());
    summaries.gather(unordered, order, order.length);
    for (int start = 0, end; start < order.length; start = end) {
      end = WindowOrder.findUpperBound(partitionComparator, summaries, summaries, start);
      addTasks(start, end);
    }
  }

  /** Returns how often {@link #findMissingPieces} must be called. It depends only on the plan. */
  public int countProbeRounds() {
    return evaluator.countProbeRounds();
  }

  /**
   * Extends each block by the pieces that it reads. Returns the ids of those that the store lacks.
   */
  public Set<Long> findMissingPieces() {
    context.runTasks(tasks.size(), index -> probeTask(tasks.get(index)));
    return tasks.stream()
        .flatMap(task -> task.loadedPieces().stream())
        .map(piece -> getField(piece, Field.PIECE_ID))
        .filter(pieceId -> store.findPiece(pieceId) == null)
        .collect(Collectors.toSet());
  }

  /** Returns the outputs of the window for this node's pieces, which all drivers compute. */
  public RowSource evaluateInParallel() {
    return RowSources.createParallel(
        context, tasks.size(), consumer -> index -> evaluateTask(tasks.get(index), consumer));
  }

  /** Emits the outputs in window order on the calling thread. The store must have every piece. */
  void evaluateInOrder(BatchConsumer consumer) {
    for (int index = 0; index < tasks.size() && !consumer.isSatisfied(); index++) {
      for (int round = countProbeRounds(); round > 0; round--) {
        probeTask(tasks.get(index));
      }
      evaluateTask(tasks.get(index), consumer);
    }
  }

  private void addTasks(int partitionStart, int partitionEnd) {
    for (int start = partitionStart, end; start < partitionEnd; start = end) {
      long size = 0;
      for (end = start;
          end < partitionEnd
              && size < evaluator.getBlockSize()
              && store.isOwner(getField(end, Field.PIECE_ID));
          end++) {
        RowBuffer piece = getPiece(end);
        size += BlockEvaluator.measureSize(piece.getRowCount(), piece.getSizeInBytes());
      }
      if (end == start) {
        end++;
      } else {
        Set<Integer> loadedPieces = new HashSet<>(IntStream.range(start, end).boxed().toList());
        tasks.add(new Task(partitionStart, partitionEnd, start, end, loadedPieces));
      }
    }
  }

  private void probeTask(Task task) {
    BitSet missedPieces = new BitSet();
    try (MemoryReservation reservation = context.getMemoryAccount().createReservation()) {
      evaluator.probeBlock(buildBlock(task, reservation, missedPieces::set));
    }
    missedPieces.stream().forEach(task.loadedPieces()::add);
  }

  private void evaluateTask(Task task, BatchConsumer consumer) {
    IntConsumer missListener =
        piece -> {
          throw new IllegalStateException(
              "a window read a piece that no probe found: piece=" + piece);
        };
    try (MemoryReservation reservation = context.getMemoryAccount().createReservation()) {
      evaluator.evaluateBlock(buildBlock(task, reservation, missListener), reservation, consumer);
    }
  }

  private WindowBlock buildBlock(
      Task task, MemoryReservation reservation, IntConsumer missListener) {
    int[] summarizedPieces =
        IntStream.range(task.partitionStart(), task.partitionEnd())
            .filter(piece -> !task.loadedPieces().contains(piece))
            .toArray();
    int[] rowIndexes = new int[summarizedPieces.length];
    RowBatch rows = RowBatch.create(Columns.getRepresentations(node.input().getOutputs()));
    ChunkReader reader = new ChunkReader(rows.getRepresentations());
    int targetStart = 0;
    int targetEnd = 0;
    for (int piece = task.partitionStart(), summaryCount = 0;
        piece < task.partitionEnd();
        piece++) {
      targetStart = piece == task.targetStart() ? rows.getRowCount() : targetStart;
      if (summaryCount < rowIndexes.length && summarizedPieces[summaryCount] == piece) {
        rowIndexes[summaryCount++] = rows.getRowCount();
        rows.appendRange(summaries, piece, 1);
        continue;
      }
      RowBuffer buffer = getPiece(piece);
      Window.reserveBytes(
          reservation, evaluator.estimateBytes(buffer.getRowCount(), buffer.getSizeInBytes()));
      for (int chunkIndex = 0; chunkIndex < buffer.getChunkCount(); chunkIndex++) {
        RowBatch chunk = buffer.readChunk(chunkIndex, reader);
        rows.appendRange(chunk, 0, chunk.getRowCount());
      }
      targetEnd = piece < task.targetEnd() ? rows.getRowCount() : targetEnd;
    }
    return new WindowBlock(
        node,
        rows,
        targetStart,
        targetEnd,
        new WindowBlock.Summaries(
            rowIndexes,
            getCounts(summarizedPieces, Field.ROW_COUNT),
            getCounts(summarizedPieces, Field.GROUP_COUNT),
            selectStates(summarizedPieces),
            index -> missListener.accept(summarizedPieces[index])));
  }

  private Map<WindowCall, RowBatch> selectStates(int[] pieces) {
    Map<WindowCall, RowBatch> states = new HashMap<>();
    int firstColumn = inputColumnCount + Field.values().length;
    for (WindowCall call : node.calls()) {
      if (FrameAggregator.isAggregate(call)) {
        RowBatch selected =
            RowBatch.create(
                FrameAggregator.createAccumulator(node, call).getStateRepresentations());
        int endColumn = firstColumn + selected.getColumnCount();
        selected.gather(
            summaries.selectColumns(IntStream.range(firstColumn, endColumn).toArray()),
            pieces,
            pieces.length);
        states.put(call, selected);
        firstColumn = endColumn;
      }
    }
    return states;
  }

  private RowBuffer getPiece(int piece) {
    return Objects.requireNonNull(store.findPiece(getField(piece, Field.PIECE_ID)));
  }

  private int[] getCounts(int[] pieces, Field field) {
    return Arrays.stream(pieces).map(piece -> (int) getField(piece, field)).toArray();
  }

  private long getField(int piece, Field field) {
    return ((LongVector) summaries.getColumn(inputColumnCount + field.ordinal()))
        .getValues()[piece];
  }
}
