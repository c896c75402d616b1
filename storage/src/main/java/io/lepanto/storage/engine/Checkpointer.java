package io.lepanto.storage.engine;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.storage.StoreCheckpoint;
import io.lepanto.storage.table.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Starts a store's checkpoints, paces them, and installs their results. Event loop only.
 *
 * <p>A flush at full speed would queue many megabytes ahead of the log's syncs. So it writes
 * somewhat faster than the memtables filled, and drops its pauses only when memory is short.
 */
final class Checkpointer {
  private static final double INGEST_RATE_FACTOR = 1.5;
  private static final double MIN_BYTES_PER_NANO = 0.016;

  /** Deletions cause at most one checkpoint in this time, since each also flushes the memtables. */
  private static final long RECLAIM_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MIN_RECLAIMED_BYTES = 128 << 10;

  /** A rolled-back statement of this size gets a checkpoint at once. */
  private static final long MIN_URGENT_DISCARDED_BYTES = 4 << 20;

  private final StoreContents contents;
  private final StoreFiles files;
  private final NodeEnvironment environment;
  private final Compactor compactor;
  private final BooleanSupplier hasSpareMemory;
  private Map<Long, SavedDeletes> savedDeletes;
  private boolean isRunning;
  private long lastStartNanos;

  Checkpointer(
      StoreContents contents,
      StoreFiles files,
      Compactor compactor,
      Map<Long, SavedDeletes> savedDeletes,
      BooleanSupplier hasSpareMemory) {
    this.contents = contents;
    this.files = files;
    this.compactor = compactor;
    this.savedDeletes = savedDeletes;
    this.hasSpareMemory = hasSpareMemory;
    environment = files.getDirectory().environment();
    lastStartNanos = environment.clock().getNanos();
  }

  boolean isRunning() {
    return isRunning;
  }

  /**
   * Returns whether a checkpoint is due to return the space of deleted rows, dropped tables or
   * discarded segments.
   */
  boolean isReclaimDue() {
    return contents.getDiscardedBytes() >= MIN_URGENT_DISCARDED_BYTES
        || (contents.getDeletedBytes() + contents.getDiscardedBytes() >= MIN_RECLAIMED_BYTES
            && environment.clock().getNanos() - lastStartNanos >= RECLAIM_INTERVAL_NANOS);
  }

  CompletableFuture<StoreCheckpoint> createCheckpoint(long logIndex, byte[] attachment) {
    if (isRunning || files.isClosed()) {
      throw new IllegalStateException(
          "cannot start a checkpoint: isRunning=%b, isClosed=%b"
              .formatted(isRunning, files.isClosed()));
    }
    isRunning = true;
    long horizon = contents.getState().horizon();
    contents.freezeMemtables();
    Manifest.Header header =
        new Manifest.Header(logIndex, horizon, contents.getLastCommitTimestamp(), attachment);
    long startNanos = environment.clock().getNanos();
    double ingestRate = contents.getMemtableBytes() / (startNanos - lastStartNanos + 1.0);
    lastStartNanos = startNanos;
    PacedCheckpoint checkpoint =
        new PacedCheckpoint(
            new CheckpointWriter(files.getDirectory(), header, contents, savedDeletes),
            Math.max(MIN_BYTES_PER_NANO, INGEST_RATE_FACTOR * ingestRate));
    checkpoint.runStep();
    return checkpoint.result;
  }

  private final class PacedCheckpoint {
    private final CheckpointWriter writer;
    private final double bytesPerNano;
    private final CompletableFuture<StoreCheckpoint> result = new CompletableFuture<>();
    private final long reclaimedBytes = contents.getReclaimableBytes();
    private final long deletedBytes = contents.getDeletedBytes();
    private final long discardedBytes = contents.getDiscardedBytes();
    private final long lease = files.acquireLease();

    PacedCheckpoint(CheckpointWriter writer, double bytesPerNano) {
      this.writer = writer;
      this.bytesPerNano = bytesPerNano;
    }

    void runStep() {
      if (files.isClosed()) {
        environment.backgroundExecutor().execute(writer::closeFiles);
        fail(files.createClosedError());
        return;
      }
      long startNanos = environment.clock().getNanos();
      files.runTask(
          writer::writeStep,
          byteCount -> finishStep(byteCount, startNanos),
          failure -> {
            files.reportFailure(failure);
            fail(failure);
          });
    }

    private void finishStep(long byteCount, long startNanos) {
      CheckpointWriter.Result written = writer.findResult();
      if (written == null) {
        long pauseNanos =
            startNanos + (long) (byteCount / bytesPerNano) - environment.clock().getNanos();
        Duration pause =
            Duration.ofNanos(hasSpareMemory.getAsBoolean() ? Math.max(0, pauseNanos) : 0);
        environment.eventLoop().schedule(pause, this::runStep);
        return;
      }
      isRunning = false;
      contents.addReclaimableBytes(-reclaimedBytes);
      contents.addDeletedBytes(-deletedBytes);
      contents.addDiscardedBytes(-discardedBytes);
      StoreCheckpoint checkpoint = installResult(written);
      files.releaseLease(lease);
      result.complete(checkpoint);
    }

    private void fail(DatabaseException failure) {
      isRunning = false;
      files.releaseLease(lease);
      result.completeExceptionally(failure);
    }
  }

  private StoreCheckpoint installResult(CheckpointWriter.Result result) {
    savedDeletes = result.savedDeletes();
    result.createdFiles().forEach(files::addFile);
    contents.updateTables(
        table -> {
          long tableId = table.schema().tableId();
          TableState updated = table;
          for (CheckpointWriter.Flush flush : result.flushes()) {
            if (flush.memtable().getSchema().tableId() == tableId) {
              updated = updated.replaceRuns(List.of(flush.memtable()), flush.output());
            }
          }
          return updated.dropResolvedTombstones(compactor.getResolvedGeneration(tableId));
        });
    Set<Long> referencedIds = contents.collectFileIds();
    result.manifest().files().forEach(file -> referencedIds.add(file.fileId()));
    files.retireFilesExcept(referencedIds);
    compactor.startIfDue();
    long lease = files.acquireLease();
    return new StoreCheckpoint(
        result.manifest().getFileNames(),
        Map.of(Manifest.FILE_NAME, result.manifestContent()),
        () -> files.releaseLease(lease));
  }
}
