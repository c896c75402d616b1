package io.lepanto.storage.engine;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.FileDescription;
import io.lepanto.storage.file.StoreDirectory;
import io.lepanto.storage.read.StoreState;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.table.DeleteVector;
import io.lepanto.storage.table.GroupDeletes;
import io.lepanto.storage.table.Run;
import io.lepanto.storage.table.SegmentRun;
import io.lepanto.storage.table.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Opens the files of the latest checkpoint in a directory. Its methods block. */
final class StoreRecovery {
  private final StoreFiles files;
  private final StoreDirectory directory;
  private final Map<Long, DataFile> filesById = new TreeMap<>();
  private final Map<Long, SavedDeletes> savedDeletes = new TreeMap<>();

  StoreRecovery(StoreFiles files) {
    this.files = files;
    directory = files.getDirectory();
  }

  Map<Long, SavedDeletes> getSavedDeletes() {
    return savedDeletes;
  }

  /** Loads the checkpoint into {@code contents}, and deletes the files that it does not list. */
  Manifest.Header recoverContents(StoreContents contents) {
    Manifest manifest = readOrCreateManifest();
    try {
      for (FileDescription description : manifest.files()) {
        filesById.put(description.fileId(), DataFile.open(directory, description));
      }
      NavigableMap<Long, TableState> tables = new TreeMap<>();
      manifest.tables().forEach(table -> tables.put(table.schema().tableId(), openTable(table)));
      NavigableMap<Long, Segment> staged = new TreeMap<>();
      Map<Long, PartialSegment> partials = new TreeMap<>();
      for (Manifest.Staged entry : manifest.stagedSegments()) {
        if (entry.isComplete()) {
          staged.put(entry.stagedId(), new Segment(getFile(entry.fileId()), this::getFile));
        } else {
          partials.put(entry.stagedId(), PartialSegment.readFile(getFile(entry.fileId())));
        }
      }
      Manifest.Header header = manifest.header();
      contents.restoreState(
          StoreState.createEmpty()
              .withTables(tables)
              .withStagedSegments(staged)
              .withHorizon(header.horizon()),
          partials,
          header.lastCommitTimestamp());
      // After a process crash, the manifest may be newer than the one that a power loss would
      // leave.
      directory.getDisk().syncDirectory(directory.path());
      directory.deleteFilesExcept(Set.copyOf(manifest.getFileNames()));
      filesById.values().forEach(files::addFile);
      return header;
    } catch (DatabaseException failure) {
      filesById.values().forEach(DataFile::close);
      throw failure;
    }
  }

  /** A manifest precedes every data file, so data files without one mean that it was lost. */
  private Manifest readOrCreateManifest() {
    if (!directory.getDisk().exists(directory.resolveName(Manifest.FILE_NAME))
        && directory.listDataFiles().isEmpty()) {
      Manifest.EMPTY.writeFile(directory);
    }
    return Manifest.readFile(directory);
  }

  private TableState openTable(Manifest.Table table) {
    List<Run> runs = new ArrayList<>();
    for (Manifest.SegmentEntry entry : table.segments()) {
      Segment segment = new Segment(getFile(entry.fileId()), this::getFile);
      DataFile deleteFile =
          entry.deleteFileId() == Manifest.NO_FILE ? null : getFile(entry.deleteFileId());
      List<GroupDeletes> deletes =
          deleteFile == null
              ? SegmentRun.createEmptyDeletes(segment)
              : DeleteVector.readFile(deleteFile);
      SegmentRun run = new SegmentRun(segment, entry.commitTimestamp(), 0, deletes);
      if (deleteFile != null) {
        long deletedRowCount = run.getDeleteVector().countDeletedRows(FragmentStore.LATEST);
        savedDeletes.put(entry.fileId(), new SavedDeletes(deleteFile, deletedRowCount));
      }
      runs.add(run);
    }
    return new TableState(table.schema(), table.dropTimestamp(), runs, List.of(), null, 0);
  }

  private DataFile getFile(long fileId) {
    return requireNonNull(filesById.get(fileId));
  }
}
