package io.lepanto.storage.file;

import io.lepanto.common.io.DiskFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Bounds a node's open {@link DataFile}s, whose number grows with its wide values, by closing those
 * that were opened first. The next read opens one again. Thread-safe.
 */
public final class OpenFiles {
  private static final int MIN_CAPACITY = 4;

  /** With three descriptors for each, this leaves most of a usual limit to connections. */
  private static final int MAX_CAPACITY = 2048;

  private static final long CACHE_BYTES_PER_FILE = 32 << 10;

  private final int capacity;
  private final SequencedSet<DataFile> files = new LinkedHashSet<>();

  /** A node with less memory keeps fewer files open. */
  public OpenFiles(long blockCacheBytes) {
    capacity = Math.clamp(blockCacheBytes / CACHE_BYTES_PER_FILE, MIN_CAPACITY, MAX_CAPACITY);
  }

  /** Records that {@code file} is open, and closes idle others that exceed the capacity. */
  void addFile(DataFile file) {
    List<DiskFile> released = new ArrayList<>();
    synchronized (this) {
      for (Iterator<DataFile> oldest = files.iterator();
          files.size() >= capacity && oldest.hasNext(); ) {
        DiskFile handle = oldest.next().takeIdleHandle();
        if (handle != null) {
          released.add(handle);
          oldest.remove();
        }
      }
      files.add(file);
    }
    released.forEach(DiskFile::close);
  }

  synchronized void removeFile(DataFile file) {
    files.remove(file);
  }
}
