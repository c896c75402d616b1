package io.lepanto.storage.engine;

import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskUse;
import io.lepanto.storage.file.DataFile;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Deletes files one step at a time, shortening large ones gradually, because a file system that
 * frees many blocks at once delays the log's syncs. Event loop only.
 */
final class FileDeleter {
  private static final long STEP_BYTES = 4 << 20;
  private static final long NANOS_PER_BYTE = 8;

  private final StoreFiles files;
  private final ArrayDeque<DataFile> pendingFiles = new ArrayDeque<>();
  private final boolean isPaced;
  private boolean isRunning;

  private record StepResult(boolean isDeleted, boolean needsPause) {}

  /** If {@code isPaced}, it pauses after each step unless disk space is low. */
  FileDeleter(StoreFiles files, boolean isPaced) {
    this.isPaced = isPaced;
    this.files = files;
  }

  /** Schedules the deletion of files that no reader uses. */
  void deleteFiles(List<DataFile> unused) {
    pendingFiles.addAll(unused);
    if (!isRunning) {
      deleteNextFile();
    }
  }

  /** Gives up the files whose deletion has not started. The next recovery deletes them. */
  List<DataFile> takePendingFiles() {
    List<DataFile> pending = List.copyOf(pendingFiles);
    pendingFiles.clear();
    return pending;
  }

  private void deleteNextFile() {
    DataFile file = pendingFiles.poll();
    isRunning = file != null;
    if (file != null) {
      shortenFile(file, file.getSize());
    }
  }

  private void shortenFile(DataFile file, long size) {
    if (files.isClosed()) {
      return;
    }
    long newSize = Math.max(0, size - STEP_BYTES);
    Duration pause = Duration.ofNanos((size - newSize) * NANOS_PER_BYTE);
    Runnable nextStep = () -> shortenFile(file, newSize);
    files.runTask(
        () -> new StepResult(file.shortenOrDelete(newSize), isPaced && !isSpaceLow()),
        step ->
            files
                .getDirectory()
                .environment()
                .eventLoop()
                .schedule(
                    step.needsPause() ? pause : Duration.ZERO,
                    step.isDeleted() ? this::deleteNextFile : nextStep),
        failure -> {
          files.reportFailure(failure);
          deleteNextFile();
        });
  }

  private boolean isSpaceLow() {
    Disk disk = files.getDirectory().getDisk();
    return disk.getAvailableBytes() < 2 * DiskUse.BULK_WRITE.getReservedBytes(disk);
  }
}
