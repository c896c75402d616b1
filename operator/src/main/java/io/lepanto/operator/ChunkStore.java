package io.lepanto.operator;

import io.lepanto.common.vector.StringPool;
import io.lepanto.operator.memory.MemoryFile;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.operator.memory.SpillFile;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The memory reservation and spill file that related {@link RowBuffer}s share. Thread-safe. */
public final class ChunkStore implements AutoCloseable {
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final boolean prefersMemory;
  private final StringPool stringPool = StringPool.getCurrent();
  private final Set<MemoryFile> memoryFiles = ConcurrentHashMap.newKeySet();
  private volatile @Nullable SpillFile file;

  /** The encoded form of one batch. */
  sealed interface Block {
    int getLength();

    /** Copies the bytes to the start of {@code target}. */
    void readBytes(byte[] target);
  }

  record Resident(MemoryFile file, long position, int length) implements Block {
    @Override
    public int getLength() {
      return length;
    }

    @Override
    public void readBytes(byte[] target) {
      file.readBytes(position, target, length);
    }
  }

  private record Spilled(SpillFile file, SpillFile.Block block) implements Block {
    @Override
    public int getLength() {
      return block.length();
    }

    @Override
    public void readBytes(byte[] target) {
      file.readBlock(block, target);
    }
  }

  private ChunkStore(OperatorContext context, boolean prefersMemory) {
    this.context = context;
    this.reservation = context.getMemoryAccount().createReservation();
    this.prefersMemory = prefersMemory;
  }

  /** Returns a store that spills only the blocks for which it gets no memory. */
  public static ChunkStore createInMemory(OperatorContext context) {
    return new ChunkStore(context, true);
  }

  /** Returns a store that spills every block, for an operator that needs the memory otherwise. */
  public static ChunkStore createOnDisk(OperatorContext context) {
    return new ChunkStore(context, false);
  }

  public boolean hasSpilled() {
    return file != null;
  }

  OperatorContext getContext() {
    return context;
  }

  boolean prefersMemory() {
    return prefersMemory;
  }

  /** Returns the pool whose strings the blocks refer to by code. */
  StringPool getStringPool() {
    return stringPool;
  }

  MemoryFile createMemoryFile() {
    MemoryFile memoryFile = reservation.createFile();
    memoryFiles.add(memoryFile);
    return memoryFile;
  }

  void closeMemoryFile(MemoryFile memoryFile) {
    memoryFiles.remove(memoryFile);
    memoryFile.close();
  }

  Block spillBlock(byte[] bytes, int length) {
    SpillFile spillFile = openFile();
    return new Spilled(spillFile, spillFile.appendBlock(bytes, length));
  }

  @Override
  public synchronized void close() {
    memoryFiles.forEach(this::closeMemoryFile);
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
