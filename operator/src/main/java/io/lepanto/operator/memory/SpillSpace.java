package io.lepanto.operator.memory;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.DiskUse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The temporary files of one query on one node, in a directory that is created on first use and
 * deleted by {@link #close}. Thread-safe.
 */
public final class SpillSpace implements AutoCloseable {
  private final Disk disk;
  private final String directory;
  private final Set<SpillFile> openFiles = new HashSet<>();
  private final AtomicLong spilledBytes = new AtomicLong();
  private int createdFileCount;
  private boolean isClosed;

  /** No other query may use {@code directory}. */
  public SpillSpace(Disk disk, String directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Creates an empty file. */
  public synchronized SpillFile createFile() {
    if (isClosed) {
      throw new DatabaseException(
          SqlState.QUERY_CANCELED, "the query has ended: spillDirectory=" + directory);
    }
    if (createdFileCount == 0) {
      disk.createDirectories(directory);
    }
    String path = directory + "/" + createdFileCount++;
    SpillFile file = new SpillFile(this, path, disk.createFile(path));
    openFiles.add(file);
    return file;
  }

  /** Returns the bytes written so far, including those of deleted files. */
  public long getSpilledBytes() {
    return spilledBytes.get();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    List.copyOf(openFiles).forEach(SpillFile::close);
    if (createdFileCount > 0) {
      disk.deletePath(directory);
    }
  }

  void addSpilledBytes(long byteCount) {
    spilledBytes.addAndGet(byteCount);
  }

  synchronized void deleteFile(SpillFile file, String path, DiskFile handle) {
    if (openFiles.remove(file)) {
      handle.close();
      disk.deletePath(path);
    }
  }

  /** Fails with 53100 unless {@code byteCount} more bytes leave the disk's reserve free. */
  void checkSpace(int byteCount) {
    DiskUse.SPILL.checkSpace(disk, byteCount);
  }
}
