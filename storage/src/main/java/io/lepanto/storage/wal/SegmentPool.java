package io.lepanto.storage.wal;

import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.Clock;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.EventLoop;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.io.NodeEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supplies a log with files whose blocks are already written, so that a sync never waits for the
 * file system's journal. Files start small and grow while the log is busy. While stores keep the
 * files for their wide values, new ones are not filled first, since that would write every byte
 * twice, unless the log is so slow that this costs nothing. Runs on the event loop.
 */
final class SegmentPool {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentPool.class);
  private static final int MAX_SPARE_FILES = 8;

  /** On a small disk, the spare files of one log take at most this fraction, or one file. */
  private static final int SPARE_DISK_DIVISOR = 64;

  private static final int GROWTH_FACTOR = 4;
  private static final int INITIAL_SIZE_DIVISOR = 64;

  /** Bounds the dirty data behind which a concurrent log sync may have to wait. */
  private static final int FILL_CHUNK_BYTES = 1 << 20;

  /**
   * The page cache sizes its folios by the write, and a later small write costs CPU for each page.
   */
  private static final int FILL_WRITE_BYTES = 32 << 10;

  /** The pause after a deletion, since freeing many blocks at once delays the log's syncs. */
  private static final long DELETION_NANOS_PER_BYTE = 8;

  /** A log that takes longer for each byte, so below 5 MB/s, has all its files filled. */
  private static final long SLOW_LOG_NANOS_PER_BYTE = 200;

  private final Clock clock;
  private final Disk disk;
  private final EventLoop eventLoop;
  private final RandomGenerator random;
  private final BlockingTasks backgroundTasks;
  private final String directory;
  private final int maxFileBytes;
  private final int maxSpareCount;
  private final Deque<SegmentFile> spareFiles = new ArrayDeque<>();
  private final List<SharedLogFile> discardedFiles = new ArrayList<>();
  private final Deque<SegmentFile> unusedFiles = new ArrayDeque<>();
  private int fileBytes;
  private boolean isFilling;
  private long lastTakeNanos;

  SegmentPool(NodeEnvironment environment, String directory, int maxFileBytes) {
    clock = environment.clock();
    lastTakeNanos = clock.getNanos();
    disk = environment.disk();
    eventLoop = environment.eventLoop();
    random = environment.random();
    backgroundTasks = BlockingTasks.createForBackground(environment);
    this.directory = directory;
    this.maxFileBytes = maxFileBytes;
    maxSpareCount =
        Math.clamp(disk.getTotalBytes() / SPARE_DISK_DIVISOR / maxFileBytes, 1, MAX_SPARE_FILES);
    fileBytes = maxFileBytes / INITIAL_SIZE_DIVISOR;
  }

  /** Returns a spare file, or one that grows as it is written if none is ready. */
  SegmentFile takeFile(@Nullable SharedLogFile fullFile) {
    if (fullFile != null) {
      fileBytes = Math.min(maxFileBytes, GROWTH_FACTOR * fileBytes);
    }
    SegmentFile file = spareFiles.isEmpty() ? createFile() : spareFiles.removeFirst();
    long elapsedNanos = clock.getNanos() - lastTakeNanos;
    lastTakeNanos += elapsedNanos;
    ensureSpareFile(
        fullFile == null
            || !fullFile.holdsMostlyValues()
            || elapsedNanos > SLOW_LOG_NANOS_PER_BYTE * fullFile.getFile().getCapacityBytes());
    return file;
  }

  /** Takes back a file, which {@link #reclaimFiles} reuses or deletes once no store pins it. */
  void discardFile(SharedLogFile file) {
    file.markDiscarded();
    discardedFiles.add(file);
  }

  void reclaimFiles() {
    for (Iterator<SharedLogFile> files = discardedFiles.iterator(); files.hasNext(); ) {
      SharedLogFile file = files.next();
      if (!file.isPinned()) {
        files.remove();
        if (file.isKept()) {
          submitDeletion(file.getFile(), () -> {}); // The store's link keeps the blocks.
        } else {
          recycleFile(file.getFile());
        }
      }
    }
  }

  /** The old entries of a reused file are harmless, because later segments supersede them. */
  private void recycleFile(SegmentFile file) {
    if (file.isReusable()
        && file.getCapacityBytes() == fileBytes
        && spareFiles.size() < maxSpareCount) {
      spareFiles.addLast(file);
    } else {
      deleteFile(file);
    }
  }

  /** Returns to the initial file size, and frees the space of larger files. */
  void shrinkFiles() {
    fileBytes = maxFileBytes / INITIAL_SIZE_DIVISOR;
    for (int count = spareFiles.size(); count > 0; count--) {
      recycleFile(spareFiles.removeFirst());
    }
  }

  void ensureSpareFile() {
    ensureSpareFile(true);
  }

  /** Even an empty file is worth preparing, since its creation syncs the directory. */
  private void ensureSpareFile(boolean fillsFile) {
    if (isFilling || !spareFiles.isEmpty()) {
      return;
    }
    isFilling = true;
    SegmentFile file = createFile();
    backgroundTasks.submitAction(
        fillsFile ? () -> fillFile(file) : file::getFile,
        () -> {
          isFilling = false;
          spareFiles.addLast(file);
        },
        failure -> {
          LOGGER.warn("Could not prepare a log segment: {}", failure.getMessage());
          isFilling = false;
          deleteFile(file);
        });
  }

  void close() {
    spareFiles.forEach(SegmentFile::close);
    unusedFiles.forEach(SegmentFile::close);
    discardedFiles.forEach(file -> file.getFile().close());
  }

  private SegmentFile createFile() {
    String name = HexFormat.of().toHexDigits(random.nextLong()) + ".log";
    return new SegmentFile(disk, directory + "/" + name, fileBytes, true);
  }

  /** Deletes one file at a time. The next recovery discards those that remain at a restart. */
  private void deleteFile(SegmentFile file) {
    unusedFiles.addLast(file);
    if (unusedFiles.size() == 1) {
      deleteFirstUnusedFile();
    }
  }

  private void deleteFirstUnusedFile() {
    SegmentFile file = unusedFiles.getFirst();
    Runnable deleteNextFile =
        () -> {
          unusedFiles.removeFirst();
          if (!unusedFiles.isEmpty()) {
            deleteFirstUnusedFile();
          }
        };
    Duration pause = Duration.ofNanos(DELETION_NANOS_PER_BYTE * file.getCapacityBytes());
    submitDeletion(file, () -> eventLoop.schedule(pause, deleteNextFile));
  }

  private void submitDeletion(SegmentFile file, Runnable onEnd) {
    backgroundTasks.submitAction(
        file::delete,
        onEnd,
        failure -> {
          LOGGER.warn("Could not delete a log segment: {}", failure.getMessage());
          onEnd.run();
        });
  }

  private static void fillFile(SegmentFile file) {
    DiskFile diskFile = file.getFile();
    int capacityBytes = file.getCapacityBytes();
    byte[] zeros = new byte[Math.min(capacityBytes, FILL_WRITE_BYTES)];
    for (int offset = 0; offset < capacityBytes; offset += zeros.length) {
      int length = Math.min(zeros.length, capacityBytes - offset);
      diskFile.write(offset, ByteBuffer.wrap(zeros, 0, length), IoPriority.BACKGROUND);
      if ((offset + length) % FILL_CHUNK_BYTES == 0 || offset + length == capacityBytes) {
        diskFile.sync();
      }
    }
  }
}
