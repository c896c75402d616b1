package io.lepanto.storage.file;

import io.lepanto.common.codec.Checksums;
import io.lepanto.common.io.IoPriority;
import java.util.function.IntFunction;

/** How a reader obtains the blocks that are not in the {@link BlockCache}. */
public enum BlockAccess {
  /** Throws {@link ColdBlockException}. For the event loop. */
  NON_BLOCKING(IoPriority.FOREGROUND),
  /** The same, except for those that the operating system has in memory. */
  PAGE_CACHE(IoPriority.FOREGROUND),

  /** Reads and caches them, ahead of bulk transfers. For a point read that found a cold block. */
  FOREGROUND(IoPriority.FOREGROUND),
  /** Reads them. A segment offers those of its row groups to the {@link ScanCache}. */
  SCAN(IoPriority.QUERY),
  /** Reads them without caching. */
  BACKGROUND(IoPriority.BACKGROUND);

  /** A larger block is not worth allocating for a read that may miss. */
  private static final int MAX_NON_BLOCKING_BYTES = 64 << 10;

  private final IoPriority priority;

  BlockAccess(IoPriority priority) {
    this.priority = priority;
  }

  public IoPriority getPriority() {
    return priority;
  }

  public boolean isPointRead() {
    return priority == IoPriority.FOREGROUND;
  }

  public boolean mayBlock() {
    return this != NON_BLOCKING && this != PAGE_CACHE;
  }

  /** Reads a range that the caller then passes to {@link #verifyBlock}. */
  public void readBytes(DataFile file, long position, byte[] output, int offset, int length) {
    if (mayBlock()) {
      file.readBytes(position, output, offset, length, priority);
    } else if (!file.tryReadBytes(position, output, offset, length, this == PAGE_CACHE)) {
      throw new ColdBlockException();
    }
  }

  /** Checks {@code block} at {@code data[offset]}. Only a blocking read reports damage. */
  public void verifyBlock(DataFile file, Block block, byte[] data, int offset) {
    if (mayBlock()) {
      file.verifyBlock(block, data, offset);
    } else if (Checksums.computeChecksum(data, offset, block.length()) != block.checksum()) {
      throw new ColdBlockException();
    }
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
    if (!mayBlock() && block.length() > MAX_NON_BLOCKING_BYTES && !file.isInMemory()) {
      throw new ColdBlockException();
    }
    data = isAdmitted ? new byte[block.length()] : bufferSupplier.apply(block.length());
    readBytes(file, block.offset(), data, 0, block.length());
    verifyBlock(file, block, data, 0);
    if (isAdmitted) {
      cache.addBlock(file, block, data);
    }
    return data;
  }
}
