package io.lepanto.storage.file;

import io.lepanto.common.io.IoPriority;
import java.util.function.IntFunction;

/** How a reader obtains the blocks that are not in the {@link BlockCache}. */
public enum BlockAccess {
  /** Throws {@link ColdBlockException}. For the event loop. */
  NON_BLOCKING(IoPriority.FOREGROUND),
  /** Reads and caches them, ahead of bulk transfers. For a point read that found a cold block. */
  FOREGROUND(IoPriority.FOREGROUND),
  /** Reads them. A segment offers those of its row groups to the {@link ScanCache}. */
  SCAN(IoPriority.QUERY),
  /** Reads them without caching. */
  BACKGROUND(IoPriority.BACKGROUND);

  private final IoPriority priority;

  BlockAccess(IoPriority priority) {
    this.priority = priority;
  }

  public IoPriority getPriority() {
    return priority;
  }

  public boolean isPointRead() {
    return this == NON_BLOCKING || this == FOREGROUND;
  }

  /**
   * Returns an array that starts with the verified content of {@code block}: either a cached one,
   * or one of at least the given length from {@code bufferSupplier}.
   */
  public byte[] loadBlock(DataFile file, Block block, IntFunction<byte[]> bufferSupplier) {
    BlockCache cache = file.getBlockCache();
    byte[] data = cache.findBlock(file, block);
    if (data != null) {
      return data;
    }
    boolean isAdmitted = isPointRead();
    if (this == NON_BLOCKING) {
      data = file.copyFromMemory(block);
      if (data == null) {
        throw new ColdBlockException();
      }
    } else {
      data = isAdmitted ? new byte[block.length()] : bufferSupplier.apply(block.length());
      file.readBlock(block, data, priority);
    }
    if (isAdmitted) {
      cache.addBlock(file, block, data);
    }
    return data;
  }
}
