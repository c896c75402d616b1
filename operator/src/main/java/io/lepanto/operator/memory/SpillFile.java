package io.lepanto.operator.memory;

import io.lepanto.common.codec.Checksums;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A temporary file of encoded row batches. It never outlives its process, so lengths and checksums
 * stay in memory and the file needs no header or sync. Thread-safe.
 */
public final class SpillFile implements AutoCloseable {
  private final SpillSpace space;
  private final String path;
  private final DiskFile file;
  private final AtomicLong sizeBytes = new AtomicLong();

  /** The location and CRC32C of one batch. */
  public record Block(long position, int length, int checksum) {}

  SpillFile(SpillSpace space, String path, DiskFile file) {
    this.space = space;
    this.path = path;
    this.file = file;
  }

  /** Appends {@code bytes[0, length)}. */
  public Block appendBlock(byte[] bytes, int length) {
    space.checkSpace(length);
    long position = sizeBytes.getAndAdd(length);
    file.write(position, ByteBuffer.wrap(bytes, 0, length), IoPriority.QUERY);
    space.addSpilledBytes(length);
    return new Block(position, length, Checksums.computeChecksum(bytes, 0, length));
  }

  /** Reads {@code block} to the start of {@code bytes}, or fails with XX001. */
  public void readBlock(Block block, byte[] bytes) {
    file.read(block.position(), ByteBuffer.wrap(bytes, 0, block.length()), IoPriority.QUERY);
    int checksum = Checksums.computeChecksum(bytes, 0, block.length());
    if (checksum != block.checksum()) {
      throw new DatabaseException(
          SqlState.DATA_CORRUPTED,
          "spill file is corrupt: path=%s, position=%d, expectedChecksum=%08x, actualChecksum=%08x"
              .formatted(path, block.position(), block.checksum(), checksum));
    }
  }

  /** Deletes the file. */
  @Override
  public void close() {
    space.deleteFile(this, path, file);
  }
}
