package io.lepanto.dataflow.window;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Distribution.Hashed;
import io.lepanto.dataflow.distribution.Distribution.Layout;
import io.lepanto.dataflow.distribution.Redistributor;
import io.lepanto.dataflow.exchange.Exchange;
import io.lepanto.dataflow.exchange.RowRouter;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.ChunkReader;
import io.lepanto.operator.Columns;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.sort.Sort;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.operator.window.PieceEvaluator;
import io.lepanto.operator.window.PieceStore;
import io.lepanto.operator.window.RankFilter;
import io.lepanto.operator.window.Window;
import io.lepanto.operator.window.WindowOrder;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Runs one window across the cluster. Ordinary partitions are repartitioned by hash. A partition
 * that a sample shows to be large, which includes the only one of a window without PARTITION BY, is
 * divided into ranges of its sort key instead. Each node sorts its ranges and cuts them into
 * pieces; the nodes then exchange a summary of every piece, and the few pieces in which a frame of
 * another node ends. Every method is collective.
 */
public final class WindowExecutor {
  /** A partition with fewer rows is evaluated by one driver. */
  private static final long MIN_LARGE_PARTITION_ROWS = 32_768;

  private static final int MIN_SAMPLES_PER_DRIVER = 256;
  private static final int MAX_SAMPLE_COUNT = 32_768;
  private static final int INPUT_ROWS_PER_SAMPLE = 4096;

  private final TaskState task;
  private final OperatorContext context;
  private final Exchange exchange;
  private final Redistributor redistributor;
  private final PlanNode.Window window;

  public WindowExecutor(TaskState task, PlanNode.Window window) {
    this.task = task;
    this.window = window;
    context = task.getContext();
    exchange = task.getExchange();
    redistributor = task.getRedistributor();
  }

  public DistributedRows evaluateWindow(DistributedRows allRows) {
    if (ValueQuantizer.isQuantization(window)) {
      return new ValueQuantizer(task, window, allRows).quantizeValues();
    }
    DistributedRows input =
        window.maxRank() > 0
            ? allRows.withSource(
                allRows.source().addOperator(consumer -> new RankFilter(context, window, consumer)))
            : allRows;
    if (input.distribution() == Fixed.GATEWAY
        || input.distribution() == Fixed.REPLICATED
        || !(task.getOptions().handlesSkew() || window.partitionBy().isEmpty())) {
      return evaluateWholePartitions(input);
    }
    RowBuffer buffer = redistributor.materialize(input, input.source());
    DistributedRows rows = input.withSource(Redistributor.produceOnce(buffer));
    long[] totals = exchange.sumValues(buffer.getRowCount(), context.getDriverCount());
    if (totals[0] < MIN_LARGE_PARTITION_ROWS) {
      return evaluateWholePartitions(rows);
    }
    WindowRanges ranges = chooseRanges(buffer, totals[0], (int) totals[1]);
    if (ranges.getRangeCount() == 0) {
      return evaluateWholePartitions(rows);
    }
    task.getStatistics(window)
        .addDecision(
            "divide %d large partitions into %d ranges"
                .formatted(ranges.getLargePartitionCount(), ranges.getRangeCount()));
    DistributedRows replayableRows = input.withSource(buffer);
    RowSource largeResults =
        evaluateLargePartitions(
            replayableRows.withSource(replayableRows.mapBatches(ranges::createLargeRowFilter)),
            ranges);
    if (window.partitionBy().isEmpty()) {
      buffer.close();
      return new DistributedRows(window.getOutputs(), largeResults, Fixed.ARBITRARY);
    }
    RowSource smallResults =
        evaluateWholePartitions(rows.withSource(rows.mapBatches(ranges::createSmallRowFilter)))
            .source();
    return new DistributedRows(
        window.getOutputs(),
        consumers -> {
          largeResults.produce(consumers);
          smallResults.produce(consumers);
        },
        Fixed.ARBITRARY);
  }

  private DistributedRows evaluateWholePartitions(DistributedRows input) {
    List<Column> key = window.partitionBy();
    Function<RowSource, RowSource> evaluate = source -> Window.evaluate(context, window, source);
    List<Column> columns = window.getOutputs();
    if (input.distribution().groupsBy(key)) {
      return new DistributedRows(columns, evaluate.apply(input.source()), input.distribution());
    }
    if (key.isEmpty()) {
      return new DistributedRows(columns, redistributor.gather(input, evaluate), Fixed.GATEWAY);
    }
    Layout layout = redistributor.chooseLayout();
    return new DistributedRows(
        columns,
        redistributor.repartition(input, key, layout, evaluate),
        Hashed.createOn(key, layout));
  }

  /** Every node derives the same ranges, because it sorts the same sample. */
  private WindowRanges chooseRanges(RowBuffer buffer, long totalRowCount, int totalDriverCount) {
    long sampleCount =
        Math.min(
            MAX_SAMPLE_COUNT,
            Math.max(
                (long) MIN_SAMPLES_PER_DRIVER * totalDriverCount,
                totalRowCount / INPUT_ROWS_PER_SAMPLE));
    int stride = (int) Math.max(1, totalRowCount / sampleCount);
    int[] keyColumns =
        WindowOrder.resolveSortKeys(window).stream().mapToInt(SortColumn::columnIndex).toArray();
    RowBatch sample =
        RowBatch.create(Columns.selectRepresentations(buffer.getRepresentations(), keyColumns));
    ChunkReader scratch = new ChunkReader(buffer.getRepresentations());
    // A fixed stride could follow a period of the data.
    SplittableRandom random = new SplittableRandom(task.getNodeId());
    long row = random.nextInt(stride);
    for (int chunkIndex = 0; chunkIndex < buffer.getChunkCount(); chunkIndex++) {
      int rowCount = buffer.getChunkRowCount(chunkIndex);
      if (row < rowCount) {
        context.checkpoint();
        RowBatch keys = buffer.readChunk(chunkIndex, scratch).selectColumns(keyColumns);
        for (; row < rowCount; row += 1 + random.nextInt(2 * stride - 1)) {
          sample.appendRange(keys, (int) row, 1);
        }
      }
      row -= rowCount;
    }
    List<RowBatch> samples = exchange.shareRows(sample);
    RowBatch allSamples = RowBatch.create(sample.getRepresentations());
    samples.forEach(batch -> allSamples.appendRange(batch, 0, batch.getRowCount()));
    long minRowCount =
        Math.max(MIN_LARGE_PARTITION_ROWS / 2, totalRowCount / (4L * totalDriverCount));
    return new WindowRanges(
        window, allSamples, stride, minRowCount, totalDriverCount, task.getAssignment().nodeIds());
  }

  /** If the window has an order, the batches of {@code routedRows} end with their range index. */
  private RowSource evaluateLargePartitions(DistributedRows routedRows, WindowRanges ranges) {
    PieceStore store = new PieceStore(context, window, task.getNodeId());
    List<Representation> representations = routedRows.getRepresentations();
    if (window.orderBy().isEmpty()) {
      // All rows of a partition are peers, so any division of them is in order and none must move.
      writeUnorderedPieces(store, routedRows, ranges);
    } else {
      try (RangeBuffers buffers =
          new RangeBuffers(context, representations, ranges.getRangeCount())) {
        exchange.route(
            new Exchange.Input(appendBigints(representations, 1), routedRows.source()),
            () -> createRouter(representations.size(), ranges::getNodeId),
            source -> {
              source.produce(buffers::createWriter);
              return buffers;
            });
        context.runTasks(
            ranges.getRangeCount(),
            range -> {
              RowBuffer rows = buffers.getRange(range);
              RowSource sorted =
                  sortRows(representations, inputs -> rows.replayInOrder(inputs.get()));
              rows.close();
              sorted.produce(() -> store.createWriter(range, ranges.estimateLargeRowCount()));
            });
      }
    }
    PieceEvaluator evaluator = new PieceEvaluator(store, exchange.shareRows(store.getSummaries()));
    for (int round = evaluator.countProbeRounds(); round > 0; round--) {
      fetchPieces(store, evaluator.findMissingPieces(), representations);
    }
    return consumers -> {
      try (store) {
        evaluator.evaluateInParallel().produce(consumers);
      }
    };
  }

  private void writeUnorderedPieces(PieceStore store, DistributedRows rows, WindowRanges ranges) {
    RowSource grouped =
        window.partitionBy().isEmpty()
            ? rows.source()
            : sortRows(rows.getRepresentations(), rows.source());
    grouped.produce(() -> store.createWriter(0, ranges.estimateLargeRowCount()));
  }

  private RowSource sortRows(List<Representation> representations, RowSource rows) {
    return Sort.sortRows(context, representations, WindowOrder.resolveSortKeys(window), rows);
  }

  /** Copies pieces from their owners. Each travels as one value, which keeps its rows in order. */
  private void fetchPieces(
      PieceStore store, Set<Long> pieceIds, List<Representation> representations) {
    RowBatch requests = RowBatch.create(appendBigints(List.of(), 2));
    pieceIds.forEach(pieceId -> requests.appendValues(List.of((long) task.getNodeId(), pieceId)));
    List<RowBatch> allRequests = exchange.shareRows(requests);
    List<Representation> replyRepresentations = appendBigints(List.of(Representation.BYTES), 2);
    RowSource replies =
        consumers -> {
          BatchConsumer consumer = consumers.get();
          for (RowBatch batch : allRequests) {
            for (int row = 0; row < batch.getRowCount(); row++) {
              long pieceId = getLong(batch, 1, row);
              if (PieceStore.getOwnerId(pieceId) == task.getNodeId()) {
                RowBatch reply = RowBatch.create(replyRepresentations);
                reply.appendValues(
                    List.of(encodePiece(store, pieceId), getLong(batch, 0, row), pieceId));
                consumer.accept(reply);
              }
            }
          }
          consumer.finish();
        };
    BatchSink decoder =
        new BatchSink(
            batch -> {
              for (int row = 0; row < batch.getRowCount(); row++) {
                RowBatch rows = RowBatch.create(representations);
                ByteString encoded =
                    (ByteString) Objects.requireNonNull(batch.getColumn(0).getValue(row));
                rows.read(new BinaryReader(encoded.getBytes()));
                store.addCopy(getLong(batch, 2, row), RowSource.of(rows));
              }
            });
    exchange.route(
        new Exchange.Input(replyRepresentations, replies),
        () -> createRouter(1, nodeId -> nodeId),
        source -> {
          source.produce(() -> decoder);
          return decoder;
        });
  }

  private RowRouter createRouter(int columnIndex, IntUnaryOperator nodeIds) {
    return new ColumnRouter(task.getAssignment().getFragmentCount(), columnIndex, nodeIds);
  }

  private static ByteString encodePiece(PieceStore store, long pieceId) {
    RowBuffer piece = Objects.requireNonNull(store.findPiece(pieceId));
    RowBatch rows = RowBatch.create(piece.getRepresentations());
    piece.replayInOrder(new BatchSink(chunk -> rows.appendRange(chunk, 0, chunk.getRowCount())));
    BinaryWriter writer = new BinaryWriter();
    rows.write(writer);
    return ByteString.wrap(writer.toByteArray());
  }

  private static long getLong(RowBatch batch, int columnIndex, int row) {
    return ((LongVector) batch.getColumn(columnIndex)).getValues()[row];
  }

  private static List<Representation> appendBigints(
      List<Representation> representations, int count) {
    return Stream.concat(
            representations.stream(), Collections.nCopies(count, Representation.LONG).stream())
        .toList();
  }
}
