package io.lepanto.storage.file;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of a store. A new file may exist only in memory at first, and is readable from
 * there until {@link #persist} has written it. Thread-safe.
 */
public final class DataFile {
  private static final int VERIFY_BUFFER_BYTES = 256 << 10;

  private final StoreDirectory directory;
  private final FileDescription description;
  private final String path;
  private final ReentrantLock persistLock = new ReentrantLock();
  private volatile byte @Nullable [] content;
  private volatile @Nullable DiskFile handle;

  private DataFile(StoreDirectory directory, FileDescription description) {
    this.directory = directory;
    this.description = description;
    this.path = directory.resolveFileId(description.fileId());
  }

  /** Returns a new file that holds {@code content}, whose CRC32C is given. Does not block. */
  public static DataFile createInMemory(StoreDirectory directory, byte[] content, int checksum) {
    long fileId = directory.generateFileId();
    DataFile file = new DataFile(directory, new FileDescription(fileId, content.length, checksum));
    file.content = content;
    return file;
  }

  /** Opens a file, or fails with XX001 if it is missing or has another size. */
  public static DataFile open(StoreDirectory directory, FileDescription description) {
    DataFile file = new DataFile(directory, description);
    if (!directory.getDisk().exists(file.path)) {
      throw FileFormat.createDamageError(file.path, "it does not exist");
    }
    DiskFile handle = directory.getDisk().openFile(file.path);
    try {
      FileFormat.checkEqual(file.path, "size", handle.getSize(), description.size());
    } catch (DatabaseException failure) {
      handle.close();
      throw failure;
    }
    file.handle = handle;
    return file;
  }

  public FileDescription getDescription() {
    return description;
  }

  public long getFileId() {
    return description.fileId();
  }

  public long getSize() {
    return description.size();
  }

  public String getPath() {
    return path;
  }

  public BlockCache getBlockCache() {
    return directory.blockCache();
  }

  /** Returns whether the content is in memory only, so that reads do not block. */
  public boolean isInMemory() {
    return content != null;
  }

  /** Writes and syncs the file unless that has happened. The directory is not synced. */
  public void persist() {
    persistLock.lock();
    try {
      byte[] bytes = content;
      if (bytes != null) {
        try (DiskFile output = directory.getDisk().createFile(path)) {
          DataFileWriter.writeDurably(output, 0, bytes, bytes.length);
        }
        handle = directory.getDisk().openFile(path);
        content = null;
      }
    } finally {
      persistLock.unlock();
    }
  }

  /** Returns a verified copy of a block if the file is in memory, and otherwise null. */
  public byte @Nullable [] copyFromMemory(Block block) {
    byte[] bytes = content;
    if (bytes == null) {
      return null;
    }
    int offset = (int) block.offset();
    verifyBlock(block, bytes, offset);
    return Arrays.copyOfRange(bytes, offset, offset + block.length());
  }

  /** Reads a range without verifying it. */
  public void readBytes(long position, byte[] output, int offset, int length, IoPriority priority) {
    byte[] bytes = content;
    if (bytes != null) {
      System.arraycopy(bytes, (int) position, output, offset, length);
      return;
    }
    try {
      requireNonNull(handle).read(position, ByteBuffer.wrap(output, offset, length), priority);
    } catch (DatabaseException failure) {
      directory.damageListener().accept(failure);
      throw failure;
    }
  }

  /** Reads and verifies a block into the start of {@code output}. */
  public void readBlock(Block block, byte[] output, IoPriority priority) {
    readBytes(block.offset(), output, 0, block.length(), priority);
    verifyBlock(block, output, 0);
  }

  /** Reads and verifies the whole of a small file. */
  public byte[] readContent() {
    byte[] bytes = new byte[Math.toIntExact(getSize())];
    readBlock(new Block(0, bytes.length, description.checksum()), bytes, IoPriority.BACKGROUND);
    return bytes;
  }

  /** Fails with XX001 unless {@code data} holds the content of {@code block} at {@code offset}. */
  public void verifyBlock(Block block, byte[] data, int offset) {
    int checksum = FileFormat.computeChecksum(data, offset, block.length());
    checkChecksum(block.offset(), checksum, block.checksum());
  }

  /** Reads the whole file, and fails with XX001 unless it has the expected checksum. */
  public void verifyContent() {
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[(int) Math.min(getSize(), VERIFY_BUFFER_BYTES)];
    for (long position = 0; position < getSize(); position += buffer.length) {
      int length = (int) Math.min(buffer.length, getSize() - position);
      readBytes(position, buffer, 0, length, IoPriority.BACKGROUND);
      checksum.update(buffer, 0, length);
    }
    checkChecksum(0, (int) checksum.getValue(), description.checksum());
  }

  /** Releases the handle and any content. No reader may remain. */
  public void close() {
    content = null;
    DiskFile openHandle = handle;
    handle = null;
    if (openHandle != null) {
      openHandle.close();
    }
  }

  /** Closes and deletes the file. */
  public void delete() {
    close();
    directory.getDisk().deletePath(path);
  }

  /** Shortens a file without readers, or deletes it and returns true if nothing would remain. */
  public boolean shortenOrDelete(long newSize) {
    boolean isDeleted = newSize == 0 || isInMemory();
    if (isDeleted) {
      delete();
    } else {
      close();
      try (DiskFile file = directory.getDisk().openFile(path)) {
        file.truncate(newSize);
      }
    }
    return isDeleted;
  }

  private void checkChecksum(long offset, int actual, int expected) {
    if (actual != expected) {
      DatabaseException failure =
          FileFormat.createDamageError(
              path, "offset=%d, checksum=%08x, expected=%08x".formatted(offset, actual, expected));
      directory.damageListener().accept(failure);
      throw failure;
    }
  }
}
