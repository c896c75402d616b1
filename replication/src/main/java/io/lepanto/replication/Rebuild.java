package io.lepanto.replication;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.io.RateLimiter;
import io.lepanto.replication.ReplicaProtocol.CheckpointListing;
import io.lepanto.replication.ReplicaProtocol.ChunkRequest;
import io.lepanto.replication.ReplicaProtocol.DamageReport;
import io.lepanto.replication.ReplicaProtocol.FileInfo;
import io.lepanto.replication.ReplicaProtocol.ListingRequest;
import io.lepanto.replication.ReplicaProtocol.Retention;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to copy a peer's checkpoint, at a limited rate, and to install it. The local state
 * stays as it is until the copy is complete. A later attempt, even after a restart, keeps the files
 * that were finished.
 */
final class Rebuild {
  private static final Logger LOGGER = LoggerFactory.getLogger(Rebuild.class);
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration RETENTION_INTERVAL = Duration.ofSeconds(1);

  /** Lets the source release its checkpoint, or it would keep its log for as long as this fails. */
  private static final Duration LOCAL_FAILURE_DELAY = CheckpointSource.IDLE_TIMEOUT.multipliedBy(2);

  private static final int CHUNK_BYTES = 1 << 20;
  private static final String PARTIAL_FILE_NAME = "rebuild.partial";

  /** A temporary backup copies the state only if this many times its size are free. */
  private static final int TEMPORARY_SPACE_FACTOR = 3;

  private record Download(String directory, CheckpointListing listing, Queue<FileInfo> files) {}

  private final ReplicaContext context;
  private final Disk disk;
  private final int sourceNodeId;
  private final RateLimiter rateLimiter;
  private long copiedBytes;
  private long totalBytes;
  private boolean isCancelled;
  private boolean isWorking = true;
  private boolean isFinished;

  Rebuild(ReplicaContext context, int sourceNodeId) {
    this.context = context;
    this.sourceNodeId = sourceNodeId;
    disk = context.environment().disk();
    rateLimiter =
        new RateLimiter(context.environment().clock(), context.options().rebuildBytesPerSecond());
  }

  void start() {
    ListingRequest request =
        new ListingRequest(context.getFragmentId(), context.store().getLog().getBaseIndex());
    context.sendRequest(
        sourceNodeId,
        ReplicaProtocol.LIST_CHECKPOINT,
        request,
        LISTING_TIMEOUT,
        this::startDownload);
    retainCheckpoint();
  }

  /** Stops at the next step. Nothing is installed afterwards. */
  void cancel() {
    isCancelled = true;
  }

  /** Returns whether the attempt has ended and no longer writes to the disk. */
  boolean isFinished() {
    return isFinished;
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Verifying and opening a large checkpoint takes long, and sends the source no other request. */
  private void retainCheckpoint() {
    if (!isCancelled && (isWorking || context.store().isChangingState())) {
      context
          .rpc()
          .sendMessage(
              sourceNodeId,
              ReplicaProtocol.RETAIN_CHECKPOINT,
              new Retention(context.getFragmentId()));
      context.environment().eventLoop().schedule(RETENTION_INTERVAL, this::retainCheckpoint);
    }
  }

  private void startDownload(@Nullable CheckpointListing listing) {
    if (listing == null) {
      finishAttempt(RETRY_DELAY);
      return;
    }
    runStep(
        () -> prepareDownload(listing),
        download -> {
          totalBytes = sumSizes(listing.files());
          copiedBytes = totalBytes - sumSizes(List.copyOf(download.files()));
          LOGGER.info(
              "Rebuilding fragment {} from node {}: totalBytes={}, copiedBytes={}",
              context.getFragmentId(),
              sourceNodeId,
              totalBytes,
              copiedBytes);
          requestChunk(download, 0);
        });
  }

  private Download prepareDownload(CheckpointListing listing) {
    String directory = context.store().getDirectories().prepareDownload(listing.sourceId());
    Set<String> listedNames =
        listing.files().stream().map(FileInfo::name).collect(Collectors.toSet());
    for (String name : disk.listDirectory(directory)) {
      if (!listedNames.contains(name)) {
        disk.deletePath(directory + "/" + name);
      }
    }
    List<FileInfo> missingFiles =
        listing.files().stream()
            .filter(file -> !disk.exists(directory + "/" + file.name()))
            .toList();
    boolean isHome = context.group().isHomeNode(context.self().nodeId());
    long requiredBytes = sumSizes(missingFiles) * (isHome ? 1 : TEMPORARY_SPACE_FACTOR);
    if (disk.getAvailableBytes() < requiredBytes) {
      throw new DatabaseException(
          SqlState.DISK_FULL,
          "the copy does not fit: requiredBytes=%d, availableBytes=%d"
              .formatted(requiredBytes, disk.getAvailableBytes()));
    }
    return new Download(directory, listing, new ArrayDeque<>(missingFiles));
  }

  private void requestChunk(Download download, long offset) {
    FileInfo file = download.files().peek();
    if (file == null) {
      runStep(() -> completeDownload(download), this::installCheckpoint);
      return;
    }
    int length = (int) Math.min(CHUNK_BYTES, file.size() - offset);
    ChunkRequest request =
        new ChunkRequest(
            context.getFragmentId(), download.listing().sourceId(), file.name(), offset, length);
    context.sendRequest(
        sourceNodeId,
        ReplicaProtocol.READ_CHUNK,
        request,
        CHUNK_TIMEOUT,
        chunk -> {
          if (chunk == null) {
            finishAttempt(RETRY_DELAY);
          } else {
            runStep(
                () -> writeChunk(download.directory(), file, offset, chunk.bytes()),
                isLast -> continueDownload(download, isLast, offset, length));
          }
        });
  }

  private void continueDownload(Download download, boolean isFileDone, long offset, int length) {
    copiedBytes += length;
    if (isFileDone) {
      download.files().remove();
    }
    context
        .environment()
        .eventLoop()
        .schedule(
            Duration.ofNanos(rateLimiter.reserveBytes(length, false)),
            () -> requestChunk(download, isFileDone ? 0 : offset + length));
  }

  /** Syncs each chunk, so that no log write waits behind a large flush. */
  private boolean writeChunk(String directory, FileInfo info, long offset, byte[] bytes) {
    String partialPath = directory + "/" + PARTIAL_FILE_NAME;
    try (DiskFile file = offset == 0 ? disk.createFile(partialPath) : disk.openFile(partialPath)) {
      file.write(offset, ByteBuffer.wrap(bytes), IoPriority.BACKGROUND);
      file.sync();
    }
    boolean isLast = offset + bytes.length == info.size();
    if (isLast) {
      disk.renameFile(partialPath, directory + "/" + info.name());
    }
    return isLast;
  }

  private CheckpointListing completeDownload(Download download) {
    String directory = download.directory();
    download
        .listing()
        .inlineFiles()
        .forEach(
            (name, content) ->
                disk.replaceFile(directory + "/" + name, content, IoPriority.BACKGROUND));
    disk.syncDirectory(directory);
    try {
      context.store().verifyCheckpoint(directory);
    } catch (DatabaseException damage) {
      context
          .rpc()
          .sendMessage(
              sourceNodeId,
              ReplicaProtocol.REPORT_DAMAGE,
              new DamageReport(context.getFragmentId()));
      disk.deletePath(directory);
      throw damage;
    }
    return download.listing();
  }

  private void installCheckpoint(CheckpointListing listing) {
    ReplicaStore store = context.store();
    if (listing.position().index() >= store.getLog().getBaseIndex() && !store.isChangingState()) {
      store.installCheckpoint(listing.position());
    }
    finishAttempt(RETRY_DELAY);
  }

  private <T> void runStep(Supplier<T> work, Consumer<T> nextStep) {
    if (isCancelled) {
      isFinished = true;
      return;
    }
    BlockingTasks.createForBackground(context.environment())
        .submitTask(
            work,
            result -> {
              if (isCancelled) {
                isFinished = true;
              } else {
                nextStep.accept(result);
              }
            },
            failure -> {
              LOGGER.warn(
                  "Could not rebuild fragment {}: {}",
                  context.getFragmentId(),
                  failure.getMessage());
              finishAttempt(LOCAL_FAILURE_DELAY);
            });
  }

  private void finishAttempt(Duration delay) {
    isWorking = false;
    context.environment().eventLoop().schedule(delay, () -> isFinished = true);
  }

  private static long sumSizes(List<FileInfo> files) {
    return files.stream().mapToLong(FileInfo::size).sum();
  }
}
