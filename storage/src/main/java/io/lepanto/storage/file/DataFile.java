package io.lepanto.storage.file;

import io.lepanto.common.codec.Checksums;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import io.lepanto.storage.wal.SharedLogFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of a store. A new file may exist only in memory at first, and is readable from
 * there until {@link #persist} has written it. Likewise, a file of wide values may be a part of the
 * log at first, until {@link #persist} links it into the store's directory. Thread-safe.
 */
public final class DataFile {
  private static final int VERIFY_BUFFER_BYTES = 256 << 10;

  private final StoreDirectory directory;

  private final String path;
  private final ReentrantLock persistLock = new ReentrantLock();
  private volatile FileDescription description;
  private volatile byte @Nullable [] content;

  /** Null until the first read, and whenever {@link OpenFiles} has closed it. */
  private @Nullable DiskFile handle;

  private int handleUseCount;
  private volatile boolean isStoreClosed;
  private final AtomicLong metadataBytes = new AtomicLong();

  /** The pinned log file, until this one is linked or closed. */
  private volatile @Nullable SharedLogFile logFile;

  private DataFile(StoreDirectory directory, FileDescription description) {
    this.directory = directory;
    this.description = description;
    this.path = directory.resolveFileId(description.fileId());
  }

  /** Returns a new file that holds {@code content}, whose CRC32C is given. Does not block. */
  public static DataFile createInMemory(StoreDirectory directory, byte[] content, int checksum) {
    long fileId = directory.generateFileId();
    DataFile file =
        new DataFile(directory, new FileDescription(fileId, content.length, checksum, false));
    file.content = content;
    return file;
  }

  /**
   * Returns a new file that reads from {@code pinnedFile}, and takes over the pin. Does not block.
   */
  public static DataFile createInLog(StoreDirectory directory, SharedLogFile pinnedFile) {
    DataFile file =
        new DataFile(directory, new FileDescription(directory.generateFileId(), 0, 0, true));
    file.logFile = pinnedFile;
    return file;
  }

  /** Opens a file, or fails with XX001 if it is missing or has another size. */
  public static DataFile open(StoreDirectory directory, FileDescription description) {
    DataFile file = new DataFile(directory, description);
    DiskFile handle = file.acquireHandle();
    try {
      long size = handle.getSize();
      FileFormat.checkEqual(
          file.path,
          "size",
          description.isLogFile() ? Math.min(size, description.size()) : size,
          description.size());
    } catch (DatabaseException failure) {
      file.close();
      throw failure;
    }
    file.releaseHandle();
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

  public Disk getDisk() {
    return directory.getDisk();
  }

  public BlockCache getBlockCache() {
    return directory.blockCache();
  }

  /** Charges the cache with the heap that describes this file, until the next call or its close. */
  public void setMetadataBytes(long byteCount) {
    getBlockCache().addMetadataBytes(byteCount - metadataBytes.getAndSet(byteCount));
  }

  /** Returns whether reading {@code block} needs no device. */
  public boolean isCached(Block block) {
    return isInMemory() || callWithHandle(file -> file.isCached(block.offset(), block.length()));
  }

  /** Reads {@code block} without verifying it, past the operating system's cache if possible. */
  public void readUncached(Block block, byte[] output) {
    try (BlockBatch batch = isInMemory() ? null : BlockBatch.tryCreateBatch(this, 0)) {
      if (batch != null) {
        batch.addBlocks(this, List.of(block));
        batch.submitBlocks();
        if (batch.tryCopyBlock(block, output)) {
          return;
        }
      }
    }
    readBytes(block.offset(), output, 0, block.length(), IoPriority.QUERY);
  }

  /** Returns whether the content is in memory only, so that reads do not block. */
  public boolean isInMemory() {
    return content != null;
  }

  /** Records that the store keeps the first {@code size} bytes of the log file for good. */
  public void keepLogFile(int size) {
    description = new FileDescription(getFileId(), size, 0, true);
  }

  /** Returns whether this is a log file that a flush must copy its values from. */
  public boolean isTransient() {
    return description.isLogFile() && getSize() == 0;
  }

  /**
   * Writes and syncs the file, or links it, unless that has happened. The directory is not synced.
   */
  public void persist() {
    persistLock.lock();
    try {
      byte[] bytes = content;
      if (bytes != null) {
        try (DiskFile output = directory.getDisk().createFile(path)) {
          DataFileWriter.writeDurably(output, 0, bytes, bytes.length);
        }
        content = null;
      }
      SharedLogFile source = logFile;
      if (source != null) {
        directory.getDisk().linkFile(source.getPath(), path);
        releaseLogFile();
      }
    } finally {
      persistLock.unlock();
    }
  }

  /**
   * Reads a range, without verifying it, if that does not block. Returns whether it did.
   *
   * @param usesPageCache whether to ask the operating system, for a file that is not in memory
   */
  boolean tryReadBytes(
      long position, byte[] output, int offset, int length, boolean usesPageCache) {
    byte[] bytes = content;
    if (bytes != null) {
      System.arraycopy(bytes, (int) position, output, offset, length);
      return true;
    }
    DiskFile openHandle = usesPageCache ? findHandle() : null;
    if (openHandle == null) {
      return false;
    }
    try {
      return openHandle.tryReadCached(position, output, offset, length);
    } finally {
      releaseHandle();
    }
  }

  /** Reads a range without verifying it. */
  public void readBytes(long position, byte[] output, int offset, int length, IoPriority priority) {
    byte[] bytes = content;
    if (bytes != null) {
      System.arraycopy(bytes, (int) position, output, offset, length);
      return;
    }
    useHandle(file -> file.read(position, ByteBuffer.wrap(output, offset, length), priority));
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
    int checksum = Checksums.computeChecksum(data, offset, block.length());
    checkChecksum(block.offset(), checksum, block.checksum());
  }

  /** Reads the whole file, and fails with XX001 unless it has the expected checksum. */
  public void verifyContent() {
    CRC32C checksum = new CRC32C();
    long position = 0;
    do {
      position += verifyPart(position, checksum);
    } while (position < getSize());
  }

  /**
   * Adds the next part of the file to {@code checksum}, which covers all before {@code position},
   * and returns its length. After the last part it fails with XX001 unless the file is intact.
   */
  public long verifyPart(long position, CRC32C checksum) {
    if (description.isLogFile()) {
      verifyLogFile();
      return getSize();
    }
    byte[] buffer = new byte[(int) Math.min(getSize() - position, VERIFY_BUFFER_BYTES)];
    readUncached(new Block(position, buffer.length, 0), buffer);
    checksum.update(buffer);
    if (position + buffer.length == getSize()) {
      checkChecksum(0, (int) checksum.getValue(), description.checksum());
    }
    return buffer.length;
  }

  /** Releases the handle and any content. No reader may remain. */
  public void close() {
    setMetadataBytes(0);
    content = null;
    DiskFile openHandle = takeHandle();
    directory.openFiles().removeFile(this);
    if (openHandle != null) {
      openHandle.close();
    }
    releaseLogFile();
  }

  /** Closes and deletes the file. */
  public void delete() {
    close();
    directory.getDisk().deletePath(path);
  }

  /** Shortens a file without readers, or deletes it and returns true if nothing would remain. */
  public boolean shortenOrDelete(long newSize) {
    // The log, or an operator's copy, may still read the same blocks under another name.
    boolean isDeleted =
        newSize == 0
            || isInMemory()
            || description.isLogFile()
            || directory.getDisk().hasOtherLinks(path);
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

  /** From now on the directory may be deleted, which is no damage. */
  public void markStoreClosed() {
    isStoreClosed = true;
  }

  /** Gives the handle to the caller, unless it is in use or the file has no name of its own yet. */
  synchronized @Nullable DiskFile takeIdleHandle() {
    return handleUseCount == 0 && logFile == null && !isStoreClosed ? takeHandle() : null;
  }

  private synchronized @Nullable DiskFile takeHandle() {
    DiskFile openHandle = handle;
    handle = null;
    return openHandle;
  }

  private void useHandle(Consumer<DiskFile> reader) {
    callWithHandle(
        file -> {
          reader.accept(file);
          return true;
        });
  }

  /** Returns the open file, which stays so until {@link #releaseHandle}. */
  DiskFile pinHandle() {
    return callWithHandle(_ -> acquireHandle());
  }

  /** Applies {@code reader} to the open file, and reports its failure as damage. */
  private <T> T callWithHandle(Function<DiskFile, T> reader) {
    try {
      DiskFile openHandle = acquireHandle();
      try {
        return reader.apply(openHandle);
      } finally {
        releaseHandle();
      }
    } catch (DatabaseException failure) {
      if (isStoreClosed) {
        throw new DatabaseException(
            SqlState.CANNOT_CONNECT_NOW, "store is closed: directory=" + directory.path(), failure);
      }
      directory.damageListener().accept(failure);
      throw failure;
    }
  }

  /** Returns the handle if the file is open. It then stays so until {@link #releaseHandle}. */
  private synchronized @Nullable DiskFile findHandle() {
    handleUseCount += handle == null ? 0 : 1;
    return handle;
  }

  synchronized void releaseHandle() {
    handleUseCount--;
  }

  /** Like {@link #findHandle}, but opens the file if necessary. */
  private DiskFile acquireHandle() {
    DiskFile openHandle = findHandle();
    if (openHandle != null) {
      return openHandle;
    }
    persistLock.lock();
    try {
      openHandle = findHandle();
      return openHandle == null ? openFile() : openHandle;
    } finally {
      persistLock.unlock();
    }
  }

  private DiskFile openFile() {
    SharedLogFile pinnedFile = logFile;
    String currentPath = pinnedFile == null ? path : pinnedFile.getPath();
    if (!directory.getDisk().exists(currentPath)) {
      throw FileFormat.createDamageError(currentPath, "it does not exist");
    }
    DiskFile opened = directory.getDisk().openFile(currentPath);
    synchronized (this) {
      handle = opened;
      handleUseCount++;
    }
    directory.openFiles().addFile(this);
    return opened;
  }

  private void releaseLogFile() {
    SharedLogFile pinnedFile = logFile;
    logFile = null;
    if (pinnedFile != null) {
      pinnedFile.unpin();
    }
  }

  private void verifyLogFile() {
    if (!isTransient()) {
      useHandle(
          file -> {
            if (!SharedLogFile.isIntact(file, getSize())) {
              throw FileFormat.createDamageError(path, "a log record has an invalid checksum");
            }
          });
    }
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
