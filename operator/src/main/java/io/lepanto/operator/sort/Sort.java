package io.lepanto.operator.sort;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import io.lepanto.operator.ChunkReader;
import io.lepanto.operator.ChunkStore;
import io.lepanto.operator.Limit;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An external merge sort. Drivers sort runs in parallel, the runs spill as needed, and one driver
 * merges them.
 */
public final class Sort {
  /** Bounds the time between checkpoints, since one pass over a run cannot be interrupted. */
  private static final int MAX_RUN_ROW_COUNT = 1 << 18;

  private static final long MAX_RUN_BYTES = 64 << 20;

  /** A run without a grant ends at this size, even if its rows are few. */
  private static final long MAX_UNGRANTED_BYTES = 2 << 20;

  private static final int MIN_MERGE_FAN_IN = 8;
  private static final int MAX_MERGE_FAN_IN = 64;

  /** A merge holds one chunk of each run. */
  private static final int RUN_CHUNK_ROW_COUNT = 1024;

  /** Top-N holds up to twice this many rows for each driver. */
  private static final int MAX_TOP_ROW_COUNT = 10_000;

  private final OperatorContext context;
  private final List<Representation> representations;
  private final List<SortColumn> ordering;
  private final ChunkStore store;
  private final MemoryReservation reservation;
  private final List<RowBuffer> runs = Collections.synchronizedList(new ArrayList<>());

  private Sort(
      OperatorContext context, List<Representation> representations, List<SortColumn> ordering) {
    this.context = context;
    this.representations = representations;
    this.ordering = ordering;
    store = ChunkStore.createInMemory(context);
    reservation = context.getMemoryAccount().createReservation();
  }

  /** Consumes {@code input} and returns an ordered source of its rows. */
  public static RowSource sortRows(
      OperatorContext context,
      List<Representation> representations,
      List<SortColumn> ordering,
      RowSource input) {
    Sort sort = new Sort(context, representations, ordering);
    input.produce(() -> sort.new RunBuilder());
    int fanIn = sort.chooseFanIn();
    while (sort.runs.size() > fanIn) {
      sort.mergeGroupsOfRuns(fanIn);
    }
    return consumers -> {
      if (!sort.runs.isEmpty()) {
        sort.mergeRuns(sort.runs, consumers.get());
      }
      sort.runs.clear();
      sort.store.close();
    };
  }

  /** Consumes {@code input} and returns an ordered source of its first {@code count} rows. */
  public static RowSource selectTopRows(
      OperatorContext context,
      List<Representation> representations,
      List<SortColumn> ordering,
      long count,
      RowSource input) {
    RowSource candidates =
        count > MAX_TOP_ROW_COUNT || count == 0 || ordering.isEmpty()
            ? input
            : input.addOperator(
                downstream ->
                    new TopRowSelector(
                        context, representations, ordering, (int) count, downstream));
    return Limit.limitRows(sortRows(context, representations, ordering, candidates), 0, count);
  }

  private void mergeRuns(List<RowBuffer> inputs, BatchConsumer consumer) {
    if (inputs.size() == 1) {
      inputs.getFirst().replayInOrder(consumer);
    } else {
      SortedMerge.mergeRuns(
          context,
          representations,
          ordering,
          inputs.stream().map(this::openRun).toList(),
          consumer);
    }
  }

  private SortedMerge.Run openRun(RowBuffer run) {
    ChunkReader reader = new ChunkReader(representations);
    Iterator<Integer> chunkIndexes = IntStream.range(0, run.getChunkCount()).iterator();
    return target -> {
      if (!chunkIndexes.hasNext()) {
        return false;
      }
      RowBatch chunk = run.readChunk(chunkIndexes.next(), reader);
      target.clear();
      target.appendRange(chunk, 0, chunk.getRowCount());
      return true;
    };
  }

  /** Returns how many runs each driver can merge at once in a quarter of the memory limit. */
  private int chooseFanIn() {
    long chunkBytes = 1;
    for (RowBuffer run : runs) {
      for (int chunk = 0; chunk < run.getChunkCount(); chunk++) {
        chunkBytes = Math.max(chunkBytes, run.getChunkSizeInBytes(chunk));
      }
    }
    long driverBytes = context.getMemoryAccount().getLimitBytes() / 4 / context.getDriverCount();
    // A chunk is held both encoded and decoded.
    return Math.clamp(driverBytes / (2 * chunkBytes), MIN_MERGE_FAN_IN, MAX_MERGE_FAN_IN);
  }

  private void mergeGroupsOfRuns(int fanIn) {
    List<RowBuffer> inputs = List.copyOf(runs);
    runs.clear();
    for (int start = 0; start < inputs.size(); start += fanIn) {
      runs.add(new RowBuffer(store, representations));
    }
    context.runTasks(
        runs.size(),
        groupIndex -> {
          int start = groupIndex * fanIn;
          List<RowBuffer> group = inputs.subList(start, Math.min(inputs.size(), start + fanIn));
          mergeRuns(group, runs.get(groupIndex).createWriter(RUN_CHUNK_ROW_COUNT));
          group.forEach(RowBuffer::close);
        });
  }

  /** Collects one driver's rows, and writes a run whenever it gets no more memory. */
  private final class RunBuilder implements BatchConsumer {
    private RowBatch rows = RowBatch.create(representations);
    private long reservedBytes;

    @Override
    public void accept(RowBatch batch) {
      if (Batches.splitIfLarge(batch, this)) {
        return;
      }
      AllocationMeter.runUnmetered(() -> rows.appendRange(batch, 0, batch.getRowCount()));
      long requiredBytes = rows.getRetainedBytes() + BatchSorter.estimateBytes(rows.getRowCount());
      if (rows.getRowCount() < MAX_RUN_ROW_COUNT
          && requiredBytes < MAX_RUN_BYTES
          && reservation.tryReserve(requiredBytes - reservedBytes)) {
        reservedBytes = requiredBytes;
        return;
      }
      reservation.forceReserve(requiredBytes - reservedBytes);
      reservedBytes = requiredBytes;
      if (rows.getRowCount() >= RUN_CHUNK_ROW_COUNT || requiredBytes >= MAX_UNGRANTED_BYTES) {
        writeRun();
      }
    }

    @Override
    public void finish() {
      writeRun();
    }

    private void writeRun() {
      if (rows.getRowCount() > 0) {
        int[] sortedRows = BatchSorter.sortRows(rows, ordering, context::checkpoint);
        RowBuffer run = new RowBuffer(store, representations);
        RowBuffer.Writer writer = run.createWriter(RUN_CHUNK_ROW_COUNT);
        writer.appendSelected(rows, sortedRows, 0, sortedRows.length);
        writer.finish();
        runs.add(run);
        rows = RowBatch.create(representations);
      }
      reservation.release(reservedBytes);
      reservedBytes = 0;
    }
  }
}
