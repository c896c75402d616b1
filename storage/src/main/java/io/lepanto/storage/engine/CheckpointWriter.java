package io.lepanto.storage.engine;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.DataFileWriter;
import io.lepanto.storage.file.FileDescription;
import io.lepanto.storage.file.StoreDirectory;
import io.lepanto.storage.read.StoreState;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.table.DeleteResolver;
import io.lepanto.storage.table.DeleteVector;
import io.lepanto.storage.table.Memtable;
import io.lepanto.storage.table.ResolvedRun;
import io.lepanto.storage.table.Run;
import io.lepanto.storage.table.RunMerger;
import io.lepanto.storage.table.SegmentRun;
import io.lepanto.storage.table.TableState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes one checkpoint. The constructor captures a state on the event loop; calls of {@link
 * #writeStep} then resolve its tombstones, flush its memtables and replace the manifest.
 */
final class CheckpointWriter {
  private final StoreDirectory directory;
  private final Manifest.Header header;
  private final StoreState state;
  private final Map<Long, PartialSegment> partialSegments;
  private final Map<Long, SavedDeletes> previousDeletes;

  /** The vectors as they were at the capture, which therefore hold no later deletion. */
  private final Map<Long, List<ResolvedRun>> runsByTable = new TreeMap<>();

  private final NavigableMap<Long, DataFile> listedFiles = new TreeMap<>();
  private final List<DataFile> createdFiles = new ArrayList<>();
  private final List<Flush> flushes = new ArrayList<>();
  private final Map<Long, SavedDeletes> savedDeletes = new TreeMap<>();

  private final ArrayDeque<ResolvedRun> unflushedRuns = new ArrayDeque<>();
  private boolean isResolved;
  private @Nullable RunMerger merger;
  private @Nullable Result result;

  /** A memtable and the run that replaces it, which is null if no version remains. */
  record Flush(Memtable memtable, @Nullable SegmentRun output) {}

  /**
   * A durable checkpoint.
   *
   * @param savedDeletes by the id of the segment's file
   */
  record Result(
      Manifest manifest,
      byte[] manifestContent,
      List<DataFile> createdFiles,
      List<Flush> flushes,
      Map<Long, SavedDeletes> savedDeletes) {}

  /** Captures {@code contents}, whose memtables must all be frozen. */
  CheckpointWriter(
      StoreDirectory directory,
      Manifest.Header header,
      StoreContents contents,
      Map<Long, SavedDeletes> previousDeletes) {
    this.directory = directory;
    this.header = header;
    this.previousDeletes = previousDeletes;
    state = contents.getState();
    partialSegments = contents.copyPartialSegments();
    state
        .tables()
        .forEach(
            (tableId, table) -> runsByTable.put(tableId, ResolvedRun.captureRuns(table.runs())));
  }

  /**
   * Does the next part of the work, and returns the bytes that it flushed. Blocks. A failure leaves
   * the previous checkpoint in place.
   */
  long writeStep() {
    try {
      if (!isResolved) {
        state.stagedSegments().values().forEach(Segment::persistUncommitted);
        resolveTombstones();
      }
      if (!unflushedRuns.isEmpty()) {
        return flushRows(unflushedRuns.getFirst());
      }
      result = writeManifest();
      return 0;
    } catch (DatabaseException failure) {
      // After an I/O error the new manifest may be in place, so only recovery may delete files.
      if (failure.getSqlState() != SqlState.IO_ERROR) {
        if (merger != null) {
          merger.abandonOutput();
        }
        createdFiles.forEach(DataFile::delete);
      }
      throw failure;
    }
  }

  /** Returns the checkpoint once a step has made it durable. */
  @Nullable Result findResult() {
    return result;
  }

  /** Gives up between steps without modifying the directory. */
  void closeFiles() {
    if (merger != null) {
      merger.closeOutput();
    }
    createdFiles.forEach(DataFile::close);
  }

  private TableState getTable(Run run) {
    return requireNonNull(state.tables().get(run.getSchema().tableId()));
  }

  private void resolveTombstones() {
    isResolved = true;
    state
        .tables()
        .forEach(
            (tableId, table) -> {
              List<ResolvedRun> captured = requireNonNull(runsByTable.get(tableId));
              List<ResolvedRun> runs =
                  DeleteResolver.resolveRuns(captured, table.tombstones(), BlockAccess.BACKGROUND);
              runsByTable.put(tableId, runs);
              runs.stream()
                  .filter(resolved -> resolved.run() instanceof Memtable)
                  .forEach(unflushedRuns::add);
            });
  }

  private long flushRows(ResolvedRun resolved) {
    Memtable memtable = (Memtable) resolved.run();
    RunMerger current = merger;
    if (current == null) {
      current =
          new RunMerger(
              directory,
              memtable.getSchema(),
              List.of(resolved),
              state.horizon(),
              DataFile::isTransient);
      merger = current;
    }
    long startBytes = current.getWrittenBytes();
    if (!current.mergeRows(Long.MAX_VALUE)) {
      SegmentRun output = current.finishRun(getTable(memtable).generation());
      merger = null;
      unflushedRuns.removeFirst();
      flushes.add(new Flush(memtable, output));
      if (output != null) {
        createdFiles.add(output.getSegment().getFile());
        requireNonNull(runsByTable.get(memtable.getSchema().tableId()))
            .add(new ResolvedRun(output, output.getDeleteVector()));
      }
    }
    return current.getWrittenBytes() - startBytes;
  }

  private Result writeManifest() {
    List<Manifest.Table> tables = state.tables().values().stream().map(this::listTable).toList();
    List<Manifest.Staged> staged = new ArrayList<>();
    state
        .stagedSegments()
        .forEach(
            (stagedId, segment) ->
                staged.add(new Manifest.Staged(stagedId, listFile(segment.getFile()), true)));
    partialSegments.forEach(
        (stagedId, partial) ->
            staged.add(
                new Manifest.Staged(stagedId, listFile(createFile(partial.encodeFile())), false)));
    directory.getDisk().syncDirectory(directory.path());
    List<FileDescription> files =
        listedFiles.values().stream().map(DataFile::getDescription).toList();
    Manifest manifest = new Manifest(header, files, tables, staged);
    return new Result(manifest, manifest.writeFile(directory), createdFiles, flushes, savedDeletes);
  }

  private Manifest.Table listTable(TableState table) {
    List<Manifest.SegmentEntry> segments = new ArrayList<>();
    for (ResolvedRun resolved : requireNonNull(runsByTable.get(table.schema().tableId()))) {
      if (resolved.run() instanceof SegmentRun run) {
        segments.add(listSegment(run, resolved.deletes()));
      }
    }
    return new Manifest.Table(table.schema(), table.dropTimestamp(), segments);
  }

  private Manifest.SegmentEntry listSegment(SegmentRun run, DeleteVector deletes) {
    long fileId = listFile(run.getSegment().getFile());
    run.getSegment().getValueFiles().forEach(this::listFile);
    long deletedRowCount = deletes.countDeletedRows(FragmentStore.LATEST);
    if (deletedRowCount == 0) {
      return new Manifest.SegmentEntry(fileId, run.getCommitTimestamp(), Manifest.NO_FILE);
    }
    SavedDeletes saved = previousDeletes.get(fileId);
    if (saved == null || saved.deletedRowCount() != deletedRowCount) {
      saved = new SavedDeletes(createFile(deletes.encodeFile()), deletedRowCount);
    }
    savedDeletes.put(fileId, saved);
    return new Manifest.SegmentEntry(fileId, run.getCommitTimestamp(), listFile(saved.file()));
  }

  private DataFile createFile(byte[] content) {
    DataFile file = DataFileWriter.writeFile(directory, content);
    createdFiles.add(file);
    return file;
  }

  private long listFile(DataFile file) {
    file.persist();
    listedFiles.put(file.getFileId(), file);
    return file.getFileId();
  }
}
