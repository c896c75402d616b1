package io.lepanto.execution.operator;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.operator.ChunkStore.Chunk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Materialized rows, as a list of chunks that are in memory or spilled. Any number of writers may
 * append concurrently. After they have finished, the rows can be replayed any number of times, also
 * concurrently.
 */
public final class RowBuffer implements RowSource, AutoCloseable {
  /** A chunk ends at this many bytes for each row of its capacity, which bounds wide chunks. */
  private static final int CHUNK_BYTES_PER_ROW = 128;

  /** A first chunk has room for this many appends like the first, so small inputs stay small. */
  private static final int FIRST_CHUNK_GROWTH = 32;

  private final ChunkStore store;
  private final boolean ownsStore;
  private final List<Representation> representations;
  private final List<Chunk> chunks = new ArrayList<>();
  private long rowCount;
  private long sizeInBytes;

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
    return createWriter(chunkRowCount, (long) CHUNK_BYTES_PER_ROW * chunkRowCount);
  }

  /** Returns a writer whose chunks also end with the append that passes {@code chunkBytes}. */
  Writer createWriter(int chunkRowCount, long chunkBytes) {
    return new Writer(chunkRowCount, chunkBytes);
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

  public synchronized int getChunkCount() {
    return chunks.size();
  }

  public int getChunkRowCount(int chunkIndex) {
    return getChunk(chunkIndex).rowCount();
  }

  public long getChunkSizeInBytes(int chunkIndex) {
    return getChunk(chunkIndex).sizeInBytes();
  }

  /** Returns a non-empty chunk for reading. If it is spilled, it is read into {@code scratch}. */
  public RowBatch readChunk(int chunkIndex, RowBatch scratch) {
    return ChunkStore.readChunk(getChunk(chunkIndex), scratch);
  }

  @Override
  public void produce(Supplier<BatchConsumer> consumers) {
    RowSources.createParallel(
            store.getContext(),
            getChunkCount(),
            consumer -> {
              RowBatch scratch = RowBatch.create(representations);
              return chunkIndex -> consumer.accept(readChunk(chunkIndex, scratch));
            })
        .produce(consumers);
  }

  /** Replays on the calling thread, in the order of each writer, and finishes {@code consumer}. */
  public void replayInOrder(BatchConsumer consumer) {
    RowBatch scratch = RowBatch.create(representations);
    for (int index = 0; index < getChunkCount() && !consumer.isSatisfied(); index++) {
      store.getContext().checkpoint();
      consumer.accept(readChunk(index, scratch));
    }
    consumer.finish();
  }

  /** Moves the visible rows to a new buffer in the same store, while writers may continue. */
  public synchronized RowBuffer takeRows() {
    RowBuffer taken = new RowBuffer(store, representations);
    chunks.forEach(taken::addChunk);
    chunks.clear();
    rowCount = 0;
    sizeInBytes = 0;
    return taken;
  }

  /** Releases the rows before the query ends. */
  @Override
  public synchronized void close() {
    if (ownsStore) {
      store.close();
    } else {
      chunks.forEach(store::releaseChunk);
    }
    chunks.clear();
  }

  private synchronized Chunk getChunk(int chunkIndex) {
    return chunks.get(chunkIndex);
  }

  private synchronized void addChunk(Chunk chunk) {
    chunks.add(chunk);
    rowCount += chunk.rowCount();
    sizeInBytes += chunk.sizeInBytes();
  }

  /** Coalesces one driver's rows into chunks. */
  public final class Writer implements BatchConsumer {
    private final int chunkRowCount;
    private final long chunkBytes;
    private @Nullable RowBatch pending;

    /** The least capacity of a new chunk, which is the size of the previous one. */
    private int initialCapacity;

    private Writer(int chunkRowCount, long chunkBytes) {
      this.chunkBytes = chunkBytes;
      this.chunkRowCount = chunkRowCount;
    }

    @Override
    public void accept(RowBatch batch) {
      appendRows(batch, null, 0, batch.getRowCount());
    }

    /** Appends copies of the rows of {@code batch} at {@code indexes[start, end)}. */
    public void appendSelected(RowBatch batch, int[] indexes, int start, int end) {
      appendRows(batch, indexes, start, end);
    }

    @Override
    public void finish() {
      if (pending != null) {
        initialCapacity = pending.getRowCount();
        addChunk(store.addChunk(pending));
        pending = null;
      }
    }

    private void appendRows(RowBatch batch, int @Nullable [] indexes, int start, int end) {
      while (start < end) {
        if (pending == null) {
          pending =
              Batches.allocateBatch(
                  representations,
                  Math.clamp(
                      (long) FIRST_CHUNK_GROWTH * (end - start), initialCapacity, chunkRowCount));
        }
        int count = Math.min(end - start, chunkRowCount - pending.getRowCount());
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
