package io.lepanto.common.io;

import io.lepanto.common.error.DatabaseException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.OpenOption;

/**
 * Turns the appends to a file into writes of whole blocks from aligned memory, as {@code O_DIRECT}
 * requires. It remembers the last partial block, which the next append writes again. One thread
 * uses it at a time. See journal/purchase-cost.md.
 */
final class DirectAppender {
  private static final int BLOCK_BYTES = 4096;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(BUFFER_BYTES, BLOCK_BYTES).asByteBuffer());

  private final DiskFile bufferedFile;
  private final DiskFile directFile;

  /** The start of the block that contains {@link #endPosition}. */
  private final byte[] partialBlock = new byte[BLOCK_BYTES];

  private long endPosition;

  /** Both arguments are the same file. The appender closes {@code directFile}. */
  DirectAppender(DiskFile bufferedFile, DiskFile directFile) {
    this.bufferedFile = bufferedFile;
    this.directFile = directFile;
  }

  /** Returns the JDK's option for {@code O_DIRECT}, which javac would flag as internal API. */
  static OpenOption findDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  /** See {@link DiskFile#appendUncached}. */
  void appendBytes(long position, ByteBuffer source, IoPriority priority) {
    if (position != endPosition) {
      endPosition = -1; // A failed read leaves the block undefined.
      int partialBytes = (int) (position % BLOCK_BYTES);
      bufferedFile.read(
          position - partialBytes, ByteBuffer.wrap(partialBlock, 0, partialBytes), priority);
      endPosition = position;
    }
    ByteBuffer buffer = BUFFERS.get();
    while (source.hasRemaining()) {
      int partialBytes = (int) (endPosition % BLOCK_BYTES);
      int newBytes = Math.min(source.remaining(), BUFFER_BYTES - partialBytes);
      int usedBytes = partialBytes + newBytes;
      buffer
          .clear()
          .put(partialBlock, 0, partialBytes)
          .put(source.slice(source.position(), newBytes));
      buffer.put(ZERO_BLOCK, 0, Math.floorMod(-usedBytes, BLOCK_BYTES));
      writeBlocks(endPosition - partialBytes, buffer.flip(), priority);
      buffer.get(usedBytes - usedBytes % BLOCK_BYTES, partialBlock, 0, usedBytes % BLOCK_BYTES);
      source.position(source.position() + newBytes);
      endPosition += newBytes;
    }
  }

  void close() {
    directFile.close();
  }

  private void writeBlocks(long position, ByteBuffer blocks, IoPriority priority) {
    try {
      directFile.write(position, blocks, priority);
    } catch (DatabaseException _) {
      // The device may need larger blocks. Any other cause fails this write too, or the next sync.
      bufferedFile.write(position, blocks.rewind(), priority);
    }
  }
}
