package io.lepanto.common.io;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory. Paths are relative and separated by {@code /}; the empty path is the
 * root. Every method blocks, so none may be called on the event loop. Thread-safe.
 *
 * <p>After a crash, a file holds what was written before its last {@link DiskFile#sync}; any part
 * of a later write may be lost or torn. A creation, rename or deletion is durable only after {@link
 * #syncDirectory} on the parent.
 *
 * <p>A failure is a {@code DatabaseException}: 53100 for a full disk and 58030 otherwise.
 */
public interface Disk {
  /** Creates an empty file in an existing directory, replacing any file at {@code path}. */
  DiskFile createFile(String path);

  /** Opens an existing file for reading and writing. It stays readable after its deletion. */
  DiskFile openFile(String path);

  /**
   * Returns an empty batch, or null if no buffer is free for it.
   *
   * @param readAheadDepth 0 if the caller waits for it at once, and otherwise how many batches the
   *     caller will then hold. It gets at most half of the free ones.
   */
  default @Nullable ReadBatch tryCreateBatch(int readAheadDepth) {
    return null;
  }

  /** Returns whether a file or directory exists at {@code path}. */
  boolean exists(String path);

  /** Returns whether the file is known to have a hard link besides {@code path}. */
  default boolean hasOtherLinks(String path) {
    return false;
  }

  /** Returns the sorted names of the children of {@code path}, or none if it does not exist. */
  List<String> listDirectory(String path);

  /** Durably creates the directory and its missing ancestors. */
  void createDirectories(String path);

  /** Atomically renames a file, replacing any file at {@code targetPath}. */
  void renameFile(String sourcePath, String targetPath);

  /**
   * Gives the content of a synced file that is no longer written a second name, as a creation does.
   * The two names share their blocks if the file system allows, and are deleted independently.
   */
  void linkFile(String sourcePath, String targetPath);

  /** Deletes a file, or a directory with its contents. Does nothing if {@code path} is absent. */
  void deletePath(String path);

  /** Makes earlier creations, renames and deletions of the children of {@code path} durable. */
  void syncDirectory(String path);

  /** Returns the number of bytes that can still be written. */
  long getAvailableBytes();

  /** Returns the size of the file system. */
  long getTotalBytes();

  /** Returns the content of a small file. */
  default byte[] readFile(String path, IoPriority priority) {
    try (DiskFile file = openFile(path)) {
      byte[] content = new byte[Math.toIntExact(file.getSize())];
      file.read(0, ByteBuffer.wrap(content), priority);
      return content;
    }
  }

  /**
   * Durably replaces the file at {@code path}. A crash leaves either the old or the new content,
   * and possibly a file named {@code path + ".tmp"}.
   */
  default void replaceFile(String path, byte[] content, IoPriority priority) {
    String temporaryPath = path + ".tmp";
    try (DiskFile file = createFile(temporaryPath)) {
      file.write(0, ByteBuffer.wrap(content), priority);
      file.sync();
    }
    renameFile(temporaryPath, path);
    syncDirectory(getParentPath(path));
  }

  /** Returns the directory that contains {@code path}. */
  static String getParentPath(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
