package io.lepanto.common.io;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} in a directory of the local file system, with one limit for reads and writes. */
public final class LocalDisk implements Disk {
  /** How long the disk counts as full after a write has found no space. */
  private static final Duration FULL_PERIOD = Duration.ofSeconds(1);

  private final Path root;
  private final RateLimiter rateLimiter;
  private volatile long fullUntilNanos = System.nanoTime();

  /**
   * Opens {@code root}, creating it if necessary.
   *
   * @param bytesPerSecond the throttle, or {@link RateLimiter#UNLIMITED}
   */
  public LocalDisk(Path root, long bytesPerSecond) {
    this.root = root.toAbsolutePath();
    this.rateLimiter = new RateLimiter(SystemClock.INSTANCE, bytesPerSecond);
    createDirectoryDurably(this.root);
    DirectReadBatch.startReaders();
  }

  public RateLimiter getRateLimiter() {
    return rateLimiter;
  }

  @Override
  public DiskFile createFile(String path) {
    // Unlinking first keeps the old content intact for readers that still have it open.
    deletePath(path);
    return openPath(
        root.resolve(path),
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.READ,
        StandardOpenOption.WRITE);
  }

  @Override
  public DiskFile openFile(String path) {
    return openPath(root.resolve(path), StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  @Override
  public @Nullable ReadBatch tryCreateBatch(int readAheadDepth) {
    return DirectReadBatch.tryCreateBatch(rateLimiter, readAheadDepth);
  }

  @Override
  public boolean exists(String path) {
    return Files.exists(root.resolve(path));
  }

  @Override
  public boolean hasOtherLinks(String path) {
    try {
      return (Integer) Files.getAttribute(root.resolve(path), "unix:nlink") > 1;
    } catch (IOException failure) {
      throw createIoError("stat", root.resolve(path), failure);
    }
  }

  @Override
  public List<String> listDirectory(String path) {
    Path directory = root.resolve(path);
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(directory)) {
      return children.map(child -> child.getFileName().toString()).sorted().toList();
    } catch (IOException | UncheckedIOException failure) {
      throw createIoError("list", directory, failure);
    }
  }

  @Override
  public void createDirectories(String path) {
    createDirectoryDurably(root.resolve(path));
  }

  @Override
  public void renameFile(String sourcePath, String targetPath) {
    Path source = root.resolve(sourcePath);
    try {
      Files.move(source, root.resolve(targetPath), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      throw createIoError("rename", source, failure);
    }
  }

  @Override
  public void linkFile(String sourcePath, String targetPath) {
    Path source = root.resolve(sourcePath);
    Path target = root.resolve(targetPath);
    try {
      try {
        Files.createLink(target, source);
      } catch (FileSystemException | UnsupportedOperationException _) {
        // The paths are on different file systems, or on one without hard links.
        Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
        try (DiskFile copy = openFile(targetPath)) {
          copy.sync();
        }
      }
    } catch (IOException failure) {
      throw createIoError("link", source, failure);
    }
  }

  @Override
  public void deletePath(String path) {
    for (String childName : listDirectory(path)) {
      deletePath(path.isEmpty() ? childName : path + "/" + childName);
    }
    try {
      Files.deleteIfExists(root.resolve(path));
    } catch (IOException failure) {
      throw createIoError("delete", root.resolve(path), failure);
    }
  }

  @Override
  public void syncDirectory(String path) {
    syncDirectoryAt(root.resolve(path));
  }

  @Override
  public long getAvailableBytes() {
    // A quota can refuse writes while the file system reports free space.
    return System.nanoTime() - fullUntilNanos < 0 ? 0 : root.toFile().getUsableSpace();
  }

  @Override
  public long getTotalBytes() {
    return root.toFile().getTotalSpace();
  }

  private LocalFile openPath(Path path, OpenOption... options) {
    return new LocalFile(
        path,
        rateLimiter,
        () -> fullUntilNanos = System.nanoTime() + FULL_PERIOD.toNanos(),
        options);
  }

  private void createDirectoryDurably(Path directory) {
    Path parent = directory.getParent();
    if (parent == null || Files.isDirectory(directory)) {
      return;
    }
    createDirectoryDurably(parent);
    try {
      FileModes.createDirectory(directory);
    } catch (IOException failure) {
      throw createIoError("create", directory, failure);
    }
    syncDirectoryAt(parent);
  }

  private void syncDirectoryAt(Path directory) {
    try (LocalFile file = openPath(directory, StandardOpenOption.READ)) {
      file.syncWithMetadata();
    }
  }

  static DatabaseException createIoError(String operation, Path path, Throwable failure) {
    String reason = failure.toString();
    boolean isFull = reason.contains("No space left") || reason.contains("quota exceeded");
    return new DatabaseException(
        isFull ? SqlState.DISK_FULL : SqlState.IO_ERROR,
        "could not %s \"%s\": %s".formatted(operation, path, reason),
        failure);
  }
}
