package io.lepanto.execution.operator;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import java.util.Arrays;
import java.util.List;

/**
 * Rows divided by the hash of their key, so that each partition can be processed by itself. Each
 * level of recursion uses its own six of the 28 hash bits that placement leaves independent.
 */
public final class PartitionedBuffer implements AutoCloseable {
  /** The number of times that rows can be partitioned. */
  public static final int LEVEL_COUNT = 4;

  private static final int PARTITION_BITS = 6;
  public static final int PARTITION_COUNT = 1 << PARTITION_BITS;

  private static final int MAX_CHUNK_ROW_COUNT = 1024;
  private static final int MIN_CHUNK_BYTES = 2 << 10;
  private static final int MAX_CHUNK_BYTES = 128 << 10;

  /** The incomplete chunks, one for each driver and partition, get this fraction of the limit. */
  private static final int MEMORY_DIVISOR = 16;

  private final ChunkStore store;
  private final int[] keyColumns;
  private final int hashShift;
  private final int chunkBytes;
  private final int chunkRowCount;
  private final RowBuffer[] partitions = new RowBuffer[PARTITION_COUNT];

  /** Takes ownership of {@code store}. The first {@code level} is 0. */
  public PartitionedBuffer(
      ChunkStore store, List<Representation> representations, int[] keyColumns, int level) {
    this.store = store;
    this.keyColumns = keyColumns;
    this.hashShift = level * PARTITION_BITS;
    OperatorContext context = store.getContext();
    long driverBytes =
        context.getMemoryAccount().getLimitBytes() / MEMORY_DIVISOR / context.getDriverCount();
    chunkBytes = Math.clamp(driverBytes / PARTITION_COUNT, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    chunkRowCount =
        Math.clamp(
            chunkBytes / Long.BYTES / Math.max(1, representations.size()), 1, MAX_CHUNK_ROW_COUNT);
    Arrays.setAll(partitions, _ -> new RowBuffer(store, representations));
  }

  /** Returns a consumer that appends copies of its rows. All are visible after it has finished. */
  public BatchConsumer createWriter() {
    return new Writer();
  }

  public RowBuffer getPartition(int partitionIndex) {
    return partitions[partitionIndex];
  }

  @Override
  public void close() {
    for (RowBuffer partition : partitions) {
      partition.close();
    }
    store.close();
  }

  private final class Writer implements BatchConsumer {
    private final RowBuffer.Writer[] writers = new RowBuffer.Writer[PARTITION_COUNT];
    private final int[] offsets = new int[PARTITION_COUNT];
    private long[] hashes = new long[0];
    private int[] sortedRows = new int[0];

    Writer() {
      Arrays.setAll(writers, index -> partitions[index].createWriter(chunkRowCount, chunkBytes));
    }

    @Override
    public void accept(RowBatch batch) {
      int rowCount = batch.getRowCount();
      hashes = Batches.ensureLength(hashes, rowCount);
      sortedRows = Batches.ensureLength(sortedRows, rowCount);
      batch.computeHashes(keyColumns, hashes);
      sortByPartition(rowCount);
      int start = 0;
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        writers[partition].appendSelected(batch, sortedRows, start, offsets[partition]);
        start = offsets[partition];
      }
    }

    /** A counting sort, which leaves the end of each partition in {@code offsets}. */
    private void sortByPartition(int rowCount) {
      Arrays.fill(offsets, 0);
      for (int row = 0; row < rowCount; row++) {
        offsets[(int) (hashes[row] >>> hashShift) & (PARTITION_COUNT - 1)]++;
      }
      int start = 0;
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        int partitionRowCount = offsets[partition];
        offsets[partition] = start;
        start += partitionRowCount;
      }
      for (int row = 0; row < rowCount; row++) {
        sortedRows[offsets[(int) (hashes[row] >>> hashShift) & (PARTITION_COUNT - 1)]++] = row;
      }
    }

    @Override
    public void finish() {
      for (RowBuffer.Writer writer : writers) {
        writer.finish();
      }
    }
  }
}
