package io.lepanto.storage.engine;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.storage.file.DataFile;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/**
 * One pass over the checksums of a store's files, in small steps with pauses. A pass over a large
 * store takes hours, so it holds no lease between steps, and skips files that are retired
 * meanwhile. Event loop only.
 */
final class StoreVerifier {
  private static final double MIN_BYTES_PER_NANO = 0.004;

  /** However large the store, a paced pass pauses for this multiple of each step's duration. */
  private static final int MIN_PAUSE_RATIO = 4;

  private final StoreFiles files;
  private final NodeEnvironment environment;
  private final Queue<DataFile> remainingFiles;
  private final boolean isPaced;
  private final double bytesPerNano;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final CRC32C checksum = new CRC32C();
  private long position;
  private long verifiedBytes;

  /** Prepares a pass that takes about {@code duration}, or has no pauses if that is zero. */
  StoreVerifier(StoreFiles files, Duration duration) {
    this.files = files;
    environment = files.getDirectory().environment();
    remainingFiles = new ArrayDeque<>(files.getLiveFiles());
    isPaced = duration.isPositive();
    bytesPerNano =
        Math.max(MIN_BYTES_PER_NANO, (double) files.getTotalBytes() / (duration.toNanos() + 1.0));
  }

  /** Yields the bytes verified, or fails with XX001 after reporting the damage. */
  CompletableFuture<Long> verifyFiles() {
    files.runTask(
        () -> Manifest.readFile(files.getDirectory()),
        _ -> runStep(),
        failure -> {
          files.getDirectory().damageListener().accept(failure);
          result.completeExceptionally(failure);
        });
    return result;
  }

  private void runStep() {
    while (!remainingFiles.isEmpty() && !files.isLive(remainingFiles.element())) {
      advanceToNextFile();
    }
    DataFile file = remainingFiles.peek();
    if (file == null || files.isClosed()) {
      result.complete(verifiedBytes);
      return;
    }
    long startNanos = environment.clock().getNanos();
    files.runTask(
        () -> file.verifyPart(position, checksum),
        byteCount -> finishStep(file, byteCount, environment.clock().getNanos() - startNanos),
        result::completeExceptionally);
  }

  private void finishStep(DataFile file, long byteCount, long stepNanos) {
    verifiedBytes += byteCount;
    position += byteCount;
    if (position >= file.getSize() || byteCount == 0) {
      advanceToNextFile();
    }
    long pauseNanos = Math.max(MIN_PAUSE_RATIO * stepNanos, (long) (byteCount / bytesPerNano));
    environment.eventLoop().schedule(Duration.ofNanos(isPaced ? pauseNanos : 0), this::runStep);
  }

  private void advanceToNextFile() {
    remainingFiles.remove();
    checksum.reset();
    position = 0;
  }
}
