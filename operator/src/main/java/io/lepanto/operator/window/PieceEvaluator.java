package io.lepanto.operator.window;

import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.ChunkReader;
import io.lepanto.operator.Columns;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.RowSources;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.operator.sort.BatchSorter;
import io.lepanto.operator.sort.RowComparator;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.operator.window.PieceStore.Field;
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
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Evaluates a window over this node's pieces of large partitions, a few consecutive pieces at a
 * time. A block has the rows of those pieces, the rows of every piece in which one of their frames
 * ends or from which they read a value, and one summary row for each other piece of the partition.
 * So memory does not depend on the size of the partition or of a frame. If the targets of a block
 * read more pieces than fit in memory, each half of them gets a block of its own.
 *
 * <p>Call {@link #findMissingPieces} {@link #countProbeRounds} times, and add the pieces that it
 * names to the store each time, before producing the results.
 */
public final class PieceEvaluator {
  /** A block of up to this many times the block size is a working set, which is never refused. */
  private static final int WORKING_SET_FACTOR = 4;

  /** For one target, a call reads at most the pieces of two frame bounds and of one value. */
  private static final int PIECES_PER_CALL = 3;

  private final PieceStore store;
  private final BlockEvaluator evaluator;
  private final OperatorContext context;
  private final PlanNode.Window node;
  private final int inputColumnCount;

  /** The summaries of all nodes, in window order. A piece is named by its index here. */
  private final RowBatch summaries;

  /** For each piece the position of its first row among all pieces, and then their row count. */
  private final long[] piecePositions;

  private final List<Task> tasks = new ArrayList<>();
  private int completedRoundCount;

  /**
   * The targets at the positions {@code [targetStart, targetEnd)}, which lie in the pieces {@code
   * [partitionStart, partitionEnd)}.
   *
   * @param loadedPieces the pieces whose rows the block has, which include the targets
   */
  private record Task(
      int partitionStart,
      int partitionEnd,
      long targetStart,
      long targetEnd,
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
    piecePositions = new long[order.length + 1];
    for (int piece = 0; piece < order.length; piece++) {
      piecePositions[piece + 1] = piecePositions[piece] + getField(piece, Field.ROW_COUNT);
    }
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
    context.runTasks(tasks.size(), index -> probeTask(tasks.get(index), completedRoundCount));
    completedRoundCount++;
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
      for (int round = 0; round < countProbeRounds(); round++) {
        probeTask(tasks.get(index), round);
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
        tasks.add(
            createTask(partitionStart, partitionEnd, piecePositions[start], piecePositions[end]));
      }
    }
  }

  private Task createTask(int partitionStart, int partitionEnd, long targetStart, long targetEnd) {
    Set<Integer> targetPieces =
        IntStream.rangeClosed(findPieceAt(targetStart), findPieceAt(targetEnd - 1))
            .boxed()
            .collect(Collectors.toCollection(HashSet::new));
    return new Task(partitionStart, partitionEnd, targetStart, targetEnd, targetPieces);
  }

  /** Adds the pieces that {@code task} misses after {@code roundCount} earlier probes. */
  private void probeTask(Task task, int roundCount) {
    BitSet missedPieces = new BitSet();
    visitBlocks(task, roundCount, missedPieces::set, evaluator::probeBlock);
    missedPieces.stream().forEach(task.loadedPieces()::add);
  }

  private void evaluateTask(Task task, BatchConsumer consumer) {
    IntConsumer missListener =
        piece -> {
          throw new IllegalStateException(
              "a window read a piece that no probe found: piece=" + piece);
        };
    visitBlocks(
        task, countProbeRounds(), missListener, block -> evaluator.evaluateBlock(block, consumer));
  }

  /** Visits, in window order, blocks that fit in memory and together have the task's targets. */
  private void visitBlocks(
      Task task, int roundCount, IntConsumer missListener, Consumer<WindowBlock> visitor) {
    context.checkpoint();
    try (MemoryReservation reservation = context.getMemoryAccount().createReservation()) {
      if (tryReserveBlock(task, reservation)) {
        visitor.accept(buildBlock(task, missListener));
        return;
      }
    }
    long[] bounds = {
      task.targetStart(), (task.targetStart() + task.targetEnd()) / 2, task.targetEnd()
    };
    for (int index = 0; index < 2; index++) {
      Task half =
          createTask(task.partitionStart(), task.partitionEnd(), bounds[index], bounds[index + 1]);
      for (int round = 0; round < roundCount; round++) {
        probeTask(half, round);
        // A probe that misses a frame bound can also name a piece that is not read, nor stored.
        half.loadedPieces().retainAll(task.loadedPieces());
      }
      visitBlocks(half, roundCount, missListener, visitor);
    }
  }

  /**
   * Reserves the memory of the task's block; returns false if the task must be divided instead.
   * Fails with 53200 if the memory is not available and fewer targets would need as many pieces.
   */
  private boolean tryReserveBlock(Task task, MemoryReservation reservation) {
    List<RowBuffer> pieces = task.loadedPieces().stream().map(this::getPiece).toList();
    long rowCount = pieces.stream().mapToLong(RowBuffer::getRowCount).sum();
    long sizeInBytes = pieces.stream().mapToLong(RowBuffer::getSizeInBytes).sum();
    long byteCount = evaluator.estimateBytes(rowCount, sizeInBytes);
    if (BlockEvaluator.measureSize(rowCount, sizeInBytes)
        <= (long) WORKING_SET_FACTOR * evaluator.getBlockSize()) {
      reservation.forceReserve(byteCount);
    } else if (task.targetEnd() - task.targetStart() > 1
        && pieces.size() > 1 + PIECES_PER_CALL * node.calls().size()) {
      return reservation.tryReserve(byteCount);
    } else {
      Window.reserveBytes(reservation, byteCount);
    }
    return true;
  }

  private WindowBlock buildBlock(Task task, IntConsumer missListener) {
    int[] summarizedPieces =
        IntStream.range(task.partitionStart(), task.partitionEnd())
            .filter(piece -> !task.loadedPieces().contains(piece))
            .toArray();
    int[] rowIndexes = new int[summarizedPieces.length];
    RowBatch rows = RowBatch.create(Columns.getRepresentations(node.input().getOutputs()));
    ChunkReader reader = new ChunkReader(rows.getRepresentations());
    int firstTargetPiece = findPieceAt(task.targetStart());
    int targetStart = (int) (task.targetStart() - piecePositions[firstTargetPiece]);
    for (int piece = task.partitionStart(), summaryCount = 0;
        piece < task.partitionEnd();
        piece++) {
      targetStart += piece == firstTargetPiece ? rows.getRowCount() : 0;
      if (summaryCount < rowIndexes.length && summarizedPieces[summaryCount] == piece) {
        rowIndexes[summaryCount++] = rows.getRowCount();
        rows.appendRange(summaries, piece, 1);
        continue;
      }
      RowBuffer buffer = getPiece(piece);

      for (int chunkIndex = 0; chunkIndex < buffer.getChunkCount(); chunkIndex++) {
        RowBatch chunk = buffer.readChunk(chunkIndex, reader);
        rows.appendRange(chunk, 0, chunk.getRowCount());
      }
    }
    return new WindowBlock(
        node,
        rows,
        targetStart,
        targetStart + (int) (task.targetEnd() - task.targetStart()),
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

  private int findPieceAt(long position) {
    int index = Arrays.binarySearch(piecePositions, position);
    return index >= 0 ? index : -index - 2;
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
