package io.lepanto.operator.aggregate;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.ChunkReader;
import io.lepanto.operator.ChunkStore;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.PartitionedBuffer;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.RowSources;
import io.lepanto.operator.aggregate.RowSink.Kind;
import io.lepanto.operator.memory.MemoryReservation;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Raw rows and state rows, divided by the hash of their key so that one driver can merge a
 * partition in a table that fits its cache. Partitions spill as needed, and one whose table does
 * not fit in memory is divided again.
 *
 * <p>A partition that grows large is compacted into state rows, so that many rows in few groups
 * need memory in proportion to the groups.
 */
final class AggregationPartitions implements AutoCloseable {
  private static final int PARTITION_COUNT = PartitionedBuffer.PARTITION_COUNT;
  private static final long MIN_COMPACTION_BYTES = 256 << 10;
  private static final long MAX_FIRST_COMPACTION_BYTES = 4 << 20;

  /** A partition is compacted again when it is this many times as large as after the last time. */
  private static final int COMPACTION_GROWTH = 6;

  private final OperatorContext context;
  private final AggregationSpecification specification;
  private final MemoryReservation tableReservation;
  private final int level;
  private final ChunkStore store;
  private final PartitionedBuffer rawRows;
  private final PartitionedBuffer stateRows;

  /** For each partition, its size at the next compaction; the maximum while one runs. */
  private final AtomicLongArray compactionBytes = new AtomicLongArray(PARTITION_COUNT);

  private volatile boolean hasRows;

  /** Receives a table that has all rows of its groups. */
  @FunctionalInterface
  interface TableConsumer {
    void acceptTable(AccountedTable groups);
  }

  /** The first {@code level} is 0. Later ones exist for lack of memory, and are on disk. */
  AggregationPartitions(
      OperatorContext context,
      AggregationSpecification specification,
      MemoryReservation tableReservation,
      int level) {
    this.context = context;
    this.specification = specification;
    this.tableReservation = tableReservation;
    this.level = level;
    store = level == 0 ? ChunkStore.createInMemory(context) : ChunkStore.createOnDisk(context);
    AggregationTable layout = new AggregationTable(specification);
    List<Representation> stateRepresentations = layout.getStateRepresentations();
    int[] keyColumns = specification.groupColumns();
    rawRows = new PartitionedBuffer(store, specification.inputRepresentations(), keyColumns, level);
    stateRows =
        new PartitionedBuffer(
            store, stateRepresentations, IntStream.range(0, keyColumns.length).toArray(), level);
    long shareBytes = context.getMemoryAccount().getAvailableBytes() / 4 / PARTITION_COUNT;
    for (int index = 0; index < PARTITION_COUNT; index++) {
      compactionBytes.set(
          index,
          level == 0 && !layout.collectsRows()
              ? Math.clamp(shareBytes, MIN_COMPACTION_BYTES, MAX_FIRST_COMPACTION_BYTES)
              : Long.MAX_VALUE);
    }
  }

  boolean hasRows() {
    return hasRows;
  }

  boolean hasSpilled() {
    return store.hasSpilled();
  }

  /** Returns a sink for one driver. Its rows are visible after it has finished. */
  RowSink createWriter() {
    BatchConsumer rawWriter = rawRows.createWriter();
    BatchConsumer stateWriter = stateRows.createWriter();
    AccountedTable compactionTable = createTable();
    AtomicInteger batchCount = new AtomicInteger();
    return new RowSink() {
      @Override
      public void accept(RowBatch batch, Kind kind) {
        hasRows = true;
        (kind == Kind.RAW ? rawWriter : stateWriter).accept(batch);
        compactIfLarge(batchCount.getAndIncrement() % PARTITION_COUNT, compactionTable);
      }

      @Override
      public boolean isStreaming() {
        return false;
      }

      @Override
      public void finish() {
        rawWriter.finish();
        stateWriter.finish();
        compactionTable.releaseTable();
      }
    };
  }

  /**
   * Returns a source that merges the partitions in parallel.
   *
   * @param emitters given the consumer of a driver, returns what passes a merged table to it
   */
  RowSource mergePartitions(Function<BatchConsumer, TableConsumer> emitters) {
    return RowSources.createParallel(
        context,
        hasRows ? PARTITION_COUNT : 0,
        consumer -> {
          AccountedTable groups = createTable();
          TableConsumer emitter = emitters.apply(consumer);
          return index -> mergeRows(takeRows(index), groups, emitter);
        });
  }

  @Override
  public void close() {
    rawRows.close();
    stateRows.close();
  }

  private AccountedTable createTable() {
    return new AccountedTable(context, specification, tableReservation);
  }

  private void compactIfLarge(int index, AccountedTable groups) {
    RowBuffer states = stateRows.getPartition(index);
    long threshold = compactionBytes.get(index);
    if (rawRows.getPartition(index).getStoredBytes() + states.getStoredBytes() >= threshold
        && compactionBytes.compareAndSet(index, threshold, Long.MAX_VALUE)) {
      BatchConsumer writer = states.createWriter();
      mergeRows(takeRows(index), groups, merged -> merged.emitStates(writer::accept));
      writer.finish();
      compactionBytes.set(index, Math.max(threshold, COMPACTION_GROWTH * states.getStoredBytes()));
    }
  }

  private Map<Kind, RowBuffer> takeRows(int index) {
    Map<Kind, RowBuffer> rows = new EnumMap<>(Kind.class);
    rows.put(Kind.RAW, rawRows.getPartition(index).takeRows());
    rows.put(Kind.STATE, stateRows.getPartition(index).takeRows());
    return rows;
  }

  private void mergeRows(Map<Kind, RowBuffer> rows, AccountedTable groups, TableConsumer emitter) {
    if (rows.values().stream().allMatch(buffer -> buffer.getRowCount() == 0)) {
      return;
    }
    groups.getTable().clear();
    if (rows.keySet().stream()
        .allMatch(kind -> tryAddRows(requireNonNull(rows.get(kind)), kind, groups))) {
      rows.values().forEach(RowBuffer::close);
      emitter.acceptTable(groups);
      return;
    }
    groups.releaseTable();
    try (AggregationPartitions parts =
        new AggregationPartitions(context, specification, tableReservation, level + 1)) {
      rows.forEach(
          (kind, buffer) -> {
            buffer.replayInOrder(
                (kind == Kind.RAW ? parts.rawRows : parts.stateRows).createWriter());
            buffer.close();
          });
      for (int index = 0; index < PARTITION_COUNT; index++) {
        parts.mergeRows(parts.takeRows(index), groups, emitter);
      }
    }
  }

  /** Returns false if the table outgrew its memory and its groups can still be divided. */
  private boolean tryAddRows(RowBuffer rows, Kind kind, AccountedTable groups) {
    ChunkReader reader = groups.getReader(kind);
    for (int chunk = 0, chunkCount = rows.getChunkCount(); chunk < chunkCount; chunk++) {
      context.checkpoint();
      groups.getTable().addRows(rows.readChunk(chunk, reader), kind);
      if (!groups.tryReserveGrowth()) {
        if (groups.getTable().getGroupCount() > 1 && level + 1 < PartitionedBuffer.LEVEL_COUNT) {
          return false;
        }
        groups.reserveGrowth();
      }
    }
    return true;
  }
}
