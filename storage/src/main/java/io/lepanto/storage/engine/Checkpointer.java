package io.lepanto.storage.engine;

import io.lepanto.storage.StoreCheckpoint;
import io.lepanto.storage.table.TableState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Starts a store's checkpoints, and installs their results. Event loop only. */
final class Checkpointer {
  private final StoreContents contents;
  private final StoreFiles files;
  private final Compactor compactor;
  private Map<Long, SavedDeletes> savedDeletes;
  private boolean isRunning;

  Checkpointer(
      StoreContents contents,
      StoreFiles files,
      Compactor compactor,
      Map<Long, SavedDeletes> savedDeletes) {
    this.contents = contents;
    this.files = files;
    this.compactor = compactor;
    this.savedDeletes = savedDeletes;
  }

  boolean isRunning() {
    return isRunning;
  }

  CompletableFuture<StoreCheckpoint> createCheckpoint(long logIndex, byte[] attachment) {
    if (isRunning || files.isClosed()) {
      throw new IllegalStateException(
          "cannot start a checkpoint: isRunning=%b, isClosed=%b"
              .formatted(isRunning, files.isClosed()));
    }
    isRunning = true;
    long horizon = contents.getState().horizon();
    contents.updateTables(
        table -> table.dropTimestamp() <= horizon ? null : table.freezeMemtable());
    long reclaimedBytes = contents.getReclaimableBytes();
    Manifest.Header header =
        new Manifest.Header(logIndex, horizon, contents.getLastCommitTimestamp(), attachment);
    CheckpointWriter writer =
        new CheckpointWriter(files.getDirectory(), header, contents, savedDeletes);
    CompletableFuture<StoreCheckpoint> checkpoint = new CompletableFuture<>();
    files.runTask(
        writer::writeFiles,
        result -> {
          isRunning = false;
          contents.addReclaimableBytes(-reclaimedBytes);
          checkpoint.complete(installResult(result));
        },
        failure -> {
          isRunning = false;
          files.reportFailure(failure);
          checkpoint.completeExceptionally(failure);
        });
    return checkpoint;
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
