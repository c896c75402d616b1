package io.lepanto.operator;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.ChunkStore.Block;
import io.lepanto.operator.memory.MemoryFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Materialized rows, as a list of chunks. A chunk is one or more blocks of packed rows, each in
 * memory or spilled. Any number of writers may append concurrently. After they have finished, the
 * rows can be replayed any number of times, also concurrently.
 */
public final class RowBuffer implements RowSource, AutoCloseable {
  /** A chunk ends at this many bytes for each row of its capacity, which bounds wide chunks. */
  private static final int CHUNK_BYTES_PER_ROW = 128;

  private final ChunkStore store;
  private final boolean ownsStore;
  private final List<Representation> representations;
  private final List<Chunk> chunks = new ArrayList<>();

  /** The part of {@link #sizeInBytes} that each column has; empty until there is a row. */
  private long[] columnBytes = new long[0];

  private long rowCount;
  private long sizeInBytes;
  private long storedBytes;
  private @Nullable MemoryFile memoryFile;

  /** Consecutive blocks that are read as one batch. Only the last chunk changes. */
  private static final class Chunk {
    private final List<Block> blocks = new ArrayList<>(1);
    private int rowCount;
    private long sizeInBytes;
  }

  public RowBuffer(OperatorContext context, List<Representation> representations) {
    this(ChunkStore.createInMemory(context), true, representations);
  }

  /** Creates a buffer in a store that the caller closes. */
  public RowBuffer(ChunkStore store, List<Representation> representations) {
    this(store, false, representations);
  }

  private RowBuffer(ChunkStore store, boolean ownsStore, List<Representation> representations) {
    this.store = store;
    this.ownsStore = ownsStore;
    this.representations = representations;
  }

  /** Consumes {@code source} into a new buffer. */
  public static RowBuffer materialize(
      OperatorContext context, List<Representation> representations, RowSource source) {
    RowBuffer buffer = new RowBuffer(context, representations);
    source.produce(buffer::createWriter);
    return buffer;
  }

  /** Returns a consumer that appends copies of its rows. All are visible after it has finished. */
  public Writer createWriter() {
    return createWriter(RowBatch.TARGET_ROW_COUNT);
  }

  /** Returns a writer whose chunks have at most {@code chunkRowCount} rows. */
  public Writer createWriter(int chunkRowCount) {
    return new Writer(chunkRowCount);
  }

  public List<Representation> getRepresentations() {
    return representations;
  }

  public synchronized long getRowCount() {
    return rowCount;
  }

  /** Returns the sum of {@link RowBatch#getSizeInBytes} over all rows, spilled or not. */
  public synchronized long getSizeInBytes() {
    return sizeInBytes;
  }

  /** Returns the bytes of all rows in packed form, spilled or not. */
  public synchronized long getStoredBytes() {
    return storedBytes;
  }

  public synchronized int getChunkCount() {
    return chunks.size();
  }

  public int getChunkRowCount(int chunkIndex) {
    return getChunk(chunkIndex).rowCount;
  }

  public long getChunkSizeInBytes(int chunkIndex) {
    return getChunk(chunkIndex).sizeInBytes;
  }

  /** Returns an empty batch that holds {@code capacity} rows of the mean width without growing. */
  public synchronized RowBatch allocateBatch(int capacity) {
    RowBatch batch = Batches.allocateBatch(representations, capacity);
    for (int column = 0; column < columnBytes.length; column++) {
      if (batch.getColumn(column) instanceof BytesVector strings) {
        strings.expectDataBytes((long) ((double) columnBytes[column] / rowCount * capacity));
      }
    }
    return batch;
  }

  /** Returns a non-empty chunk for reading, which is valid until {@code reader} is used again. */
  public RowBatch readChunk(int chunkIndex, ChunkReader reader) {
    return reader.readBlocks(getChunk(chunkIndex).blocks, store.getStringPool());
  }

  @Override
  public void produce(Supplier<BatchConsumer> consumers) {
    RowSources.createParallel(
            store.getContext(),
            getChunkCount(),
            consumer -> {
              ChunkReader reader = new ChunkReader(representations);
              return chunkIndex -> consumer.accept(readChunk(chunkIndex, reader));
            })
        .produce(consumers);
  }

  /** Replays on the calling thread, in the order of each writer, and finishes {@code consumer}. */
  public void replayInOrder(BatchConsumer consumer) {
    ChunkReader reader = new ChunkReader(representations);
    for (int index = 0; index < getChunkCount() && !consumer.isSatisfied(); index++) {
      store.getContext().checkpoint();
      consumer.accept(readChunk(index, reader));
    }
    consumer.finish();
  }

  /** Moves the visible rows to a new buffer in the same store, while writers may continue. */
  public synchronized RowBuffer takeRows() {
    RowBuffer taken = new RowBuffer(store, representations);
    taken.chunks.addAll(chunks);
    taken.rowCount = rowCount;
    taken.sizeInBytes = sizeInBytes;
    taken.storedBytes = storedBytes;
    taken.memoryFile = memoryFile;
    taken.columnBytes = columnBytes;
    columnBytes = new long[0];
    chunks.clear();
    memoryFile = null;
    storedBytes = 0;
    rowCount = 0;
    sizeInBytes = 0;
    return taken;
  }

  /** Releases the rows before the query ends. */
  @Override
  public synchronized void close() {
    if (ownsStore) {
      store.close();
    } else if (memoryFile != null) {
      store.closeMemoryFile(memoryFile);
    }
    memoryFile = null;
    chunks.clear();
  }

  private synchronized Chunk getChunk(int chunkIndex) {
    return chunks.get(chunkIndex);
  }

  /**
   * Appends a non-empty batch as one block.
   *
   * @param encoder a working buffer
   * @param chunkBytes the size up to which the block may join the last chunk
   */
  void appendBlock(RowBatch batch, BinaryWriter encoder, long chunkBytes) {
    encoder.truncate(0);
    batch.write(encoder, store.getStringPool());
    if (!store.prefersMemory() || !tryAppendResident(batch, encoder, chunkBytes)) {
      addBlock(store.spillBlock(encoder.getBuffer(), encoder.getSize()), batch, chunkBytes);
    }
  }

  private synchronized boolean tryAppendResident(
      RowBatch batch, BinaryWriter encoded, long chunkBytes) {
    if (memoryFile == null) {
      memoryFile = store.createMemoryFile();
    }
    long position = memoryFile.tryAppend(encoded.getBuffer(), encoded.getSize());
    if (position != MemoryFile.NO_MEMORY) {
      addBlock(new ChunkStore.Resident(memoryFile, position, encoded.getSize()), batch, chunkBytes);
    }
    return position != MemoryFile.NO_MEMORY;
  }

  private synchronized void addBlock(Block block, RowBatch batch, long chunkBytes) {
    if (columnBytes.length == 0) {
      columnBytes = new long[batch.getColumnCount()];
    }
    long batchBytes = 0;
    for (int column = 0; column < columnBytes.length; column++) {
      long byteCount = batch.getColumn(column).getSizeInBytes();
      columnBytes[column] += byteCount;
      batchBytes += byteCount;
    }
    if (chunks.isEmpty()
        || chunks.getLast().rowCount + batch.getRowCount() > RowBatch.TARGET_ROW_COUNT
        || chunks.getLast().sizeInBytes + batchBytes >= chunkBytes) {
      chunks.add(new Chunk());
    }
    Chunk chunk = chunks.getLast();
    chunk.blocks.add(block);
    chunk.rowCount += batch.getRowCount();
    chunk.sizeInBytes += batchBytes;
    rowCount += batch.getRowCount();
    sizeInBytes += batchBytes;
    storedBytes += block.getLength();
  }

  /** Coalesces one driver's rows into chunks. */
  public final class Writer implements BatchConsumer {
    private final int chunkRowCount;
    private final long chunkBytes;
    private final RowBatch pending = RowBatch.create(representations);
    private final BinaryWriter encoder = new BinaryWriter();

    private Writer(int chunkRowCount) {
      this.chunkBytes = (long) CHUNK_BYTES_PER_ROW * chunkRowCount;
      this.chunkRowCount = chunkRowCount;
    }

    @Override
    public void accept(RowBatch batch) {

      int count = batch.getRowCount();
      if (count > chunkRowCount / 2
          && count <= chunkRowCount
          && batch.getSizeInBytes() <= chunkBytes) {
        finish();
        appendBlock(batch, encoder, 0);
      } else {
        appendRows(batch, null, 0, count);
      }
    }

    /** Appends copies of the rows of {@code batch} at {@code indexes[start, end)}. */
    public void appendSelected(RowBatch batch, int[] indexes, int start, int end) {
      appendRows(batch, indexes, start, end);
    }

    @Override
    public void finish() {
      if (pending.getRowCount() > 0) {
        appendBlock(pending, encoder, 0);
        pending.clear();
      }
    }

    private void appendRows(RowBatch batch, int @Nullable [] indexes, int start, int end) {
      // A selection from many rows has their mean width, so a block ends near its size.
      int stepRowCount =
          Math.clamp(
              chunkBytes * batch.getRowCount() / (batch.getSizeInBytes() + 1), 1, chunkRowCount);
      while (start < end) {
        int count =
            Math.min(Math.min(end - start, stepRowCount), chunkRowCount - pending.getRowCount());
        if (indexes == null) {
          pending.appendRange(batch, start, count);
        } else {
          pending.appendSelected(batch, indexes, start, count);
        }
        start += count;

        if (pending.getRowCount() == chunkRowCount
            || (pending.getRetainedBytes() > chunkBytes && pending.getSizeInBytes() > chunkBytes)) {
          finish();
        }
      }
    }
  }
}
