package io.lepanto.operator;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.memory.MemoryReservation;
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

  /**
   * A writer partitions this many bytes of rows at once, at most, so that they fit the L2 cache.
   */
  private static final int MAX_STAGED_BYTES = 512 << 10;

  private static final int MIN_STAGED_BYTES = 128 << 10;

  /** The staged rows of all drivers get this fraction of the limit. */
  private static final int MEMORY_DIVISOR = 16;

  /**
   * The most rows of one block. It is no power of two, so that the lists fall into different cache
   * sets.
   */
  private static final int LIST_CAPACITY = 16 * 41;

  private final ChunkStore store;
  private final List<Representation> representations;
  private final int[] keyColumns;
  private final int hashShift;
  private final int stagedByteLimit;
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
    stagedByteLimit = Math.clamp(driverBytes, MIN_STAGED_BYTES, MAX_STAGED_BYTES);
    this.representations = representations;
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

  /** Collects rows, with a list of them for each partition, and writes each list as one block. */
  private final class Writer implements BatchConsumer {
    private final RowBatch stagedRows = RowBatch.create(representations);
    private final RowBatch blockRows = RowBatch.create(representations);
    private final BinaryWriter encoder = new BinaryWriter();
    private final int[] listSizes = new int[PARTITION_COUNT];
    private final int[] blockList = new int[LIST_CAPACITY];
    private int[] lists = new int[0];
    private long[] hashes = new long[0];
    private final MemoryReservation reservation =
        store.getContext().getMemoryAccount().createReservation();
    private long stagedBytes;

    @Override
    public void accept(RowBatch batch) {
      int rowCount = batch.getRowCount();
      if (rowCount == 0 || Batches.splitIfLarge(batch, this)) {
        return;
      }
      if (lists.length == 0) {
        lists = new int[PARTITION_COUNT * LIST_CAPACITY];
        reservation.forceReserve(2L * stagedByteLimit + (long) Integer.BYTES * lists.length);
      }
      hashes = Batches.ensureLength(hashes, rowCount);
      batch.computeHashes(keyColumns, hashes);
      int firstRow = stagedRows.getRowCount();
      stagedRows.appendRange(batch, 0, rowCount);
      for (int row = 0; (row = listRows(row, rowCount, firstRow)) < rowCount; ) {
        writeList(getPartitionIndex(hashes[row]));
      }
      long batchBytes = Math.max(batch.getSizeInBytes(), 2L * Long.BYTES * rowCount);
      stagedBytes += batchBytes;
      if (stagedBytes + batchBytes > stagedByteLimit) {
        writeLists();
      }
    }

    @Override
    public void finish() {
      writeLists();
      reservation.close();
    }

    private void writeLists() {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        writeList(partition);
      }
      stagedRows.clear();
      stagedBytes = 0;
    }

    /**
     * Lists rows of a batch from {@code start}; returns the first whose list is full, or the end.
     */
    private int listRows(int start, int end, int firstRow) {
      for (int row = start; row < end; row++) {
        int partition = getPartitionIndex(hashes[row]);
        int size = listSizes[partition];
        if (size == LIST_CAPACITY) {
          return row;
        }
        lists[partition * LIST_CAPACITY + size] = firstRow + row;
        listSizes[partition] = size + 1;
      }
      return end;
    }

    private int getPartitionIndex(long hash) {
      return (int) (hash >>> hashShift) & (PARTITION_COUNT - 1);
    }

    private void writeList(int partition) {
      if (listSizes[partition] > 0) {
        blockRows.clear();
        // A gather without offsets is faster by more than this copy costs.
        System.arraycopy(lists, partition * LIST_CAPACITY, blockList, 0, listSizes[partition]);
        blockRows.appendSelected(stagedRows, blockList, 0, listSizes[partition]);
        partitions[partition].appendBlock(blockRows, encoder, stagedByteLimit / 2);
        listSizes[partition] = 0;
      }
    }
  }
}
