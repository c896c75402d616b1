package io.lepanto.operator.window;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.ChunkStore;
import io.lepanto.operator.Columns;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The pieces of large window partitions that one node holds, in memory or spilled, with a summary
 * of each. The id of a piece is unique in the query. Thread-safe.
 *
 * <p>A summary is the first row of its piece, the {@link Field}s, and the state of each aggregate
 * call over the piece.
 */
public final class PieceStore implements AutoCloseable {
  private static final int SEQUENCE_BITS = 40;

  /** The bigint columns of a summary that follow the columns of the input. */
  enum Field {
    RANGE_INDEX,
    PIECE_ID,
    ROW_COUNT,
    GROUP_COUNT
  }

  private final BlockEvaluator evaluator;
  private final int nodeId;
  private final List<Representation> representations;
  private final ChunkStore chunks;
  private final MemoryReservation summaryReservation;
  private final RowBatch summaries;
  private final Map<Long, RowBuffer> pieces = new ConcurrentHashMap<>();

  public PieceStore(OperatorContext context, PlanNode.Window node, int nodeId) {
    this.nodeId = nodeId;
    evaluator = new BlockEvaluator(context, node);
    representations = Columns.getRepresentations(node.input().getOutputs());
    chunks = ChunkStore.createInMemory(context);
    summaryReservation = context.getMemoryAccount().createReservation();
    List<Representation> summaryRepresentations = new ArrayList<>(representations);
    summaryRepresentations.addAll(Collections.nCopies(Field.values().length, Representation.LONG));
    FrameAggregator.createAccumulators(node)
        .forEach(
            accumulator -> summaryRepresentations.addAll(accumulator.getStateRepresentations()));
    summaries = RowBatch.create(summaryRepresentations);
  }

  /** Returns the node that wrote a piece. */
  public static int getOwnerId(long pieceId) {
    return (int) (pieceId >>> SEQUENCE_BITS);
  }

  /**
   * Returns a consumer of the sorted rows of one range. Within a partition, no row of a range may
   * be before a row of a range with a lower index.
   *
   * @param expectedRowCount the rows in all ranges on all nodes, or 0 if unknown
   */
  public BatchConsumer createWriter(int rangeIndex, long expectedRowCount) {
    return new PieceWriter(this, evaluator, rangeIndex, expectedRowCount);
  }

  /** Returns the summaries of the pieces that this node's writers have finished. */
  public synchronized RowBatch getSummaries() {
    return summaries;
  }

  /** Returns the rows of a piece, or null if this node does not have them. */
  public @Nullable RowBuffer findPiece(long pieceId) {
    return pieces.get(pieceId);
  }

  /** Keeps a copy of another node's piece. */
  public void addCopy(long pieceId, RowSource orderedRows) {
    RowBuffer buffer = new RowBuffer(chunks, representations);
    orderedRows.produce(buffer::createWriter);
    pieces.put(pieceId, buffer);
  }

  @Override
  public void close() {
    pieces.clear();
    chunks.close();
    summaryReservation.close();
  }

  BlockEvaluator getEvaluator() {
    return evaluator;
  }

  boolean isOwner(long pieceId) {
    return getOwnerId(pieceId) == nodeId;
  }

  /** Takes ownership of {@code rows}. The ids of one writer's pieces ascend. */
  void addPiece(int rangeIndex, RowBatch rows, int groupCount, List<@Nullable Object> states) {
    long pieceId;
    synchronized (this) {
      pieceId = ((long) nodeId << SEQUENCE_BITS) + summaries.getRowCount();
      List<@Nullable Object> summary = rows.getRow(0);
      summary.addAll(
          List.of((long) rangeIndex, pieceId, (long) rows.getRowCount(), (long) groupCount));
      summary.addAll(states);
      long previousBytes = summaries.getRetainedBytes();
      summaries.appendValues(summary);
      summaryReservation.reserve(
          summaries.getRetainedBytes() - previousBytes, "the summaries of a window partition");
    }
    addCopy(
        pieceId,
        consumers -> {
          BatchConsumer writer = consumers.get();
          writer.accept(rows);
          writer.finish();
        });
  }
}
