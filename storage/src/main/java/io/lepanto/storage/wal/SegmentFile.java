package io.lepanto.storage.wal;

import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskFile;
import org.jspecify.annotations.Nullable;

/** The file behind successive log segments. It is opened, or created, on first use. Thread-safe. */
final class SegmentFile {
  private final Disk disk;
  private final String path;
  private final int capacityBytes;
  private final boolean isReusable;
  private @Nullable DiskFile file;
  private boolean isClosed;

  /** {@code isReusable} is false for a recovered file, which may have a second name in a store. */
  SegmentFile(Disk disk, String path, int capacityBytes, boolean isReusable) {
    this.isReusable = isReusable;
    this.disk = disk;
    this.path = path;
    this.capacityBytes = capacityBytes;
  }

  /** Returns the size after which the log moves to another file. One large entry may exceed it. */
  int getCapacityBytes() {
    return capacityBytes;
  }

  boolean isReusable() {
    return isReusable;
  }

  String getPath() {
    return path;
  }

  /** Returns the open file, whose name is durable. Blocks. */
  synchronized DiskFile getFile() {
    if (file == null) {
      if (isClosed) {
        throw new IllegalStateException("log segment is closed: path=" + path);
      }
      String directory = Disk.getParentPath(path);
      disk.createDirectories(directory);
      DiskFile openedFile = disk.exists(path) ? disk.openFile(path) : disk.createFile(path);
      disk.syncDirectory(directory);
      file = openedFile;
    }
    return file;
  }

  synchronized void close() {
    isClosed = true;
    if (file != null) {
      file.close();
      file = null;
    }
  }

  void delete() {
    close();
    disk.deletePath(path);
  }
}
