package io.lepanto.execution.operator;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.memory.MemoryReservation;
import io.lepanto.execution.memory.SpillFile;
import org.jspecify.annotations.Nullable;

/** The memory reservation and spill file that related {@link RowBuffer}s share. Thread-safe. */
public final class ChunkStore implements AutoCloseable {
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final boolean prefersMemory;
  private volatile @Nullable SpillFile file;

  /** An immutable batch of rows. */
  sealed interface Chunk {
    int rowCount();

    long sizeInBytes();
  }

  private record Resident(RowBatch batch, int rowCount, long sizeInBytes) implements Chunk {}

  private record Spilled(SpillFile file, SpillFile.Block block, int rowCount, long sizeInBytes)
      implements Chunk {}

  private ChunkStore(OperatorContext context, boolean prefersMemory) {
    this.context = context;
    this.reservation = context.getMemoryAccount().createReservation();
    this.prefersMemory = prefersMemory;
  }

  /** Returns a store that spills only the chunks for which it gets no memory. */
  public static ChunkStore createInMemory(OperatorContext context) {
    return new ChunkStore(context, true);
  }

  /** Returns a store that spills every chunk, for an operator that needs the memory otherwise. */
  public static ChunkStore createOnDisk(OperatorContext context) {
    return new ChunkStore(context, false);
  }

  public boolean hasSpilled() {
    return file != null;
  }

  OperatorContext getContext() {
    return context;
  }

  /** Takes ownership of {@code batch}. */
  Chunk addChunk(RowBatch batch) {
    if (prefersMemory && reservation.tryReserve(batch.getRetainedBytes())) {
      return new Resident(batch, batch.getRowCount(), batch.getSizeInBytes());
    }
    SpillFile spillFile = openFile();
    return new Spilled(
        spillFile, spillFile.appendBatch(batch), batch.getRowCount(), batch.getSizeInBytes());
  }

  /**
   * Returns the rows of {@code chunk} for reading; a spilled chunk is read into {@code scratch}.
   */
  static RowBatch readChunk(Chunk chunk, RowBatch scratch) {
    return switch (chunk) {
      case Resident resident -> resident.batch();
      case Spilled spilled -> {
        spilled.file().readBatch(spilled.block(), scratch);
        yield scratch;
      }
    };
  }

  /** Releases the memory of a chunk that nothing refers to any more. */
  void releaseChunk(Chunk chunk) {
    if (chunk instanceof Resident resident) {
      reservation.release(resident.batch().getRetainedBytes());
    }
  }

  @Override
  public synchronized void close() {
    reservation.close();
    if (file != null) {
      file.close();
    }
  }

  private synchronized SpillFile openFile() {
    if (file == null) {
      file = context.getSpillSpace().createFile();
    }
    return file;
  }
}
