package io.lepanto.storage.engine;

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
  private boolean isRunning;

  FileDeleter(StoreFiles files) {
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
        () -> file.shortenOrDelete(newSize),
        isDeleted ->
            files
                .getDirectory()
                .environment()
                .eventLoop()
                .schedule(pause, isDeleted ? this::deleteNextFile : nextStep),
        failure -> {
          files.reportFailure(failure);
          deleteNextFile();
        });
  }
}
