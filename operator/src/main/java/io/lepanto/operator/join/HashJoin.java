package io.lepanto.operator.join;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.ChunkReader;
import io.lepanto.operator.ChunkStore;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.PartitionedBuffer;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.RowSources;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.sql.plan.JoinType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins a streamed probe side with a materialized build side.
 *
 * <p>If the table does not fit in memory, both sides are partitioned to disk and joined partition
 * by partition, recursively. A partition that hashing does not shrink, because one key dominates
 * it, is joined in blocks: each block of build rows is probed with all probe rows of the partition.
 */
public final class HashJoin {
  /** A table of this size is built even without a grant, so that a join always makes progress. */
  private static final long MIN_TABLE_BYTES = 128 << 10;

  /** Keeps row indexes and the bytes of each column within the range of an int. */
  private static final long MAX_TABLE_BYTES = 3L << 30;

  private final OperatorContext context;
  private final JoinSpecification specification;
  private final Supplier<BatchConsumer> consumers;
  private final MemoryReservation reservation;

  private HashJoin(
      OperatorContext context, JoinSpecification specification, Supplier<BatchConsumer> consumers) {
    this.context = context;
    this.specification = specification;
    this.consumers = consumers;
    reservation = context.getMemoryAccount().createReservation();
  }

  /**
   * Returns the lazily evaluated join. It produces {@code probe} exactly once, even if {@code
   * build} is empty. The caller closes {@code build} afterwards.
   */
  public static RowSource join(
      OperatorContext context, JoinSpecification specification, RowBuffer build, RowSource probe) {
    return consumers -> new HashJoin(context, specification, consumers).joinRows(build, probe, 0);
  }

  /**
   * A join of one build side with successive probe sides, which share its table if that fits in
   * memory. Its type must not track the matches of build rows.
   */
  public static final class Reusable implements AutoCloseable {
    private final HashJoin builder;
    private final RowBuffer build;
    private @Nullable JoinTable table;

    public Reusable(OperatorContext context, JoinSpecification specification, RowBuffer build) {
      this.build = build;
      builder = new HashJoin(context, specification, () -> new BatchSink(_ -> {}));
    }

    /** Returns the lazily evaluated join with {@code probe}. */
    public RowSource joinWith(RowSource probe) {
      return consumers -> {
        JoinTable shared = findTable();
        if (shared == null) {
          join(builder.context, builder.specification, build, probe).produce(consumers);
        } else {
          probe.produce(
              () -> new JoinProbe(builder.context, builder.specification, shared, consumers.get()));
        }
      };
    }

    @Override
    public synchronized void close() {
      table = null;
      builder.reservation.close();
    }

    private synchronized @Nullable JoinTable findTable() {
      if (table == null && builder.fitsInMemory(build)) {
        table = builder.buildTable(build, 0, build.getChunkCount());
      }
      return table;
    }
  }

  private boolean fitsInMemory(RowBuffer build) {
    return JoinTable.estimateBytes(build.getRowCount(), build.getSizeInBytes())
        <= getTableLimitBytes();
  }

  private void joinRows(RowBuffer build, RowSource probe, int level) {
    if (fitsInMemory(build)) {
      JoinTable table = buildTable(build, 0, build.getChunkCount());
      probe.produce(() -> new JoinProbe(context, specification, table, consumers.get()));
      finishTable(table);
    } else if (specification.keys().isEmpty() || level == PartitionedBuffer.LEVEL_COUNT) {
      if (probe instanceof RowBuffer buffered) {
        joinBlocks(build, buffered);
      } else {
        try (ChunkStore store = ChunkStore.createOnDisk(context)) {
          RowBuffer buffered = new RowBuffer(store, specification.probeRepresentations());
          probe.produce(buffered::createWriter);
          joinBlocks(build, buffered);
        }
      }
    } else {
      joinPartitions(build, probe, level);
    }
  }

  private long getTableLimitBytes() {
    return Math.clamp(reservation.getGrantableBytes(), MIN_TABLE_BYTES, MAX_TABLE_BYTES);
  }

  private void joinPartitions(RowBuffer build, RowSource probe, int level) {
    try (PartitionedBuffer buildPartitions =
            partitionRows(
                build, build.getRepresentations(), specification.getBuildKeyColumns(), level);
        PartitionedBuffer probePartitions =
            partitionRows(
                probe,
                specification.probeRepresentations(),
                specification.getProbeKeyColumns(),
                level)) {
      for (int index = 0; index < PartitionedBuffer.PARTITION_COUNT; index++) {
        RowBuffer buildPartition = buildPartitions.getPartition(index);
        RowBuffer probePartition = probePartitions.getPartition(index);
        if (probePartition.getRowCount() > 0 || specification.type().tracksRightMatches()) {
          boolean isDominant = buildPartition.getRowCount() > build.getRowCount() / 8 * 7;
          joinRows(
              buildPartition,
              probePartition,
              isDominant ? PartitionedBuffer.LEVEL_COUNT : level + 1);
        }
      }
    }
  }

  private PartitionedBuffer partitionRows(
      RowSource rows, List<Representation> representations, int[] keyColumns, int level) {
    PartitionedBuffer partitions =
        new PartitionedBuffer(ChunkStore.createOnDisk(context), representations, keyColumns, level);
    rows.produce(partitions::createWriter);
    return partitions;
  }

  private void joinBlocks(RowBuffer build, RowBuffer probe) {
    BitSet[] matchedRows = new BitSet[probe.getChunkCount()];
    Arrays.setAll(matchedRows, _ -> new BitSet());
    int endChunk = 0;
    while (endChunk < build.getChunkCount()) {
      reservation.forceReserve(probe.getRowCount() / Byte.SIZE);
      int startChunk = endChunk;
      long remainingBytes = getTableLimitBytes();
      do {
        remainingBytes -= estimateChunkBytes(build, endChunk++);
      } while (endChunk < build.getChunkCount()
          && estimateChunkBytes(build, endChunk) <= remainingBytes);
      boolean isLastBlock = endChunk == build.getChunkCount();
      JoinTable table = buildTable(build, startChunk, endChunk);
      RowSources.createParallel(
              context,
              probe.getChunkCount(),
              consumer -> {
                JoinProbe joinProbe = new JoinProbe(context, specification, table, consumer);
                ChunkReader reader = new ChunkReader(probe.getRepresentations());
                return chunk ->
                    joinProbe.probeBlock(
                        probe.readChunk(chunk, reader), matchedRows[chunk], isLastBlock);
              })
          .produce(consumers);
      finishTable(table);
    }
  }

  private static long estimateChunkBytes(RowBuffer build, int chunk) {
    return JoinTable.estimateBytes(build.getChunkRowCount(chunk), build.getChunkSizeInBytes(chunk));
  }

  private JoinTable buildTable(RowBuffer build, int startChunk, int endChunk) {
    reservation.forceReserve(
        IntStream.range(startChunk, endChunk)
            .mapToLong(chunk -> estimateChunkBytes(build, chunk))
            .sum());
    int rowCount = IntStream.range(startChunk, endChunk).map(build::getChunkRowCount).sum();
    RowBatch rows = AllocationMeter.callUnmetered(() -> build.allocateBatch(rowCount));
    ChunkReader reader = new ChunkReader(build.getRepresentations());
    for (int chunk = startChunk; chunk < endChunk; chunk++) {
      context.checkpoint();
      RowBatch batch = build.readChunk(chunk, reader);
      AllocationMeter.runUnmetered(() -> rows.appendRange(batch, 0, batch.getRowCount()));
    }
    return new JoinTable(context, specification, rows);
  }

  /** Emits the rows that depend on whether a build row had any match, and releases the table. */
  private void finishTable(JoinTable table) {
    boolean[] isMatched = table.getMatchFlags();
    boolean expectedFlag = specification.type() == JoinType.RIGHT_SEMI;
    RowSources.createParallel(
            context,
            Math.ceilDiv(isMatched.length, RowBatch.TARGET_ROW_COUNT),
            consumer -> {
              JoinProjection output =
                  new JoinProjection(
                      specification.outputColumns(),
                      specification.probeRepresentations(),
                      table.getRows());
              int[] selection = new int[Math.min(isMatched.length, RowBatch.TARGET_ROW_COUNT)];
              return taskIndex -> {
                int start = taskIndex * RowBatch.TARGET_ROW_COUNT;
                int end = Math.min(isMatched.length, start + RowBatch.TARGET_ROW_COUNT);
                int count = 0;
                for (int row = start; row < end; row++) {
                  selection[count] = row;
                  count += isMatched[row] == expectedFlag ? 1 : 0;
                }
                consumer.accept(output.projectRows(null, null, selection, count));
              };
            })
        .produce(consumers);
    reservation.close();
  }
}
