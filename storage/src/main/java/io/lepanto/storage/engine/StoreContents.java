package io.lepanto.storage.engine;

import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.StagedChunk;
import io.lepanto.storage.TableWrites;
import io.lepanto.storage.WriteLayer;
import io.lepanto.storage.WriteSet;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.read.StoreState;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.table.GroupDeletes;
import io.lepanto.storage.table.KeyCeiling;
import io.lepanto.storage.table.Memtable;
import io.lepanto.storage.table.Run;
import io.lepanto.storage.table.SegmentRun;
import io.lepanto.storage.table.SegmentTombstones;
import io.lepanto.storage.table.TableState;
import io.lepanto.storage.table.Tombstones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The current {@link StoreState} of a store, and the writes that change it. Event loop only. */
final class StoreContents {

  private final StoreFiles files;
  private final PinnedLogFiles logFiles;
  private final NavigableMap<Long, PartialSegment> partialSegments = new TreeMap<>();
  private final List<DataFile> unwrittenFiles = new ArrayList<>();

  /** By table id, for the current state of that table. */
  private final Map<Long, KeyCeiling> keyCeilings = new HashMap<>();

  private StoreState state = StoreState.createEmpty();
  private long lastCommitTimestamp;
  private long memtableBytes;
  private long maxMemtableCount;
  private long reclaimableBytes;
  private long deletedBytes;
  private long discardedBytes;

  StoreContents(StoreFiles files) {
    this.files = files;
    logFiles = new PinnedLogFiles(files);
  }

  void restoreState(
      StoreState recovered, Map<Long, PartialSegment> partials, long commitTimestamp) {
    state = recovered;
    partialSegments.putAll(partials);
    lastCommitTimestamp = commitTimestamp;
  }

  StoreState getState() {
    return state;
  }

  NavigableMap<Long, PartialSegment> copyPartialSegments() {
    return new TreeMap<>(partialSegments);
  }

  /** Returns the highest commit timestamp that has been applied. */
  long getLastCommitTimestamp() {
    return lastCommitTimestamp;
  }

  long getMemtableBytes() {
    return memtableBytes;
  }

  /** Returns the most memtables of any table. Each commit of staged segments freezes one. */
  long getMaxMemtableCount() {
    return maxMemtableCount;
  }

  /** Returns the bytes of complete staged segments that have not reached the disk. */
  long getUnwrittenBytes() {
    unwrittenFiles.removeIf(file -> !file.isInMemory());
    long totalBytes = 0;
    for (DataFile file : unwrittenFiles) {
      totalBytes += file.getSize();
    }
    return totalBytes;
  }

  /** Returns the approximate bytes of files that the next checkpoint will release. */
  long getReclaimableBytes() {
    return reclaimableBytes;
  }

  void addReclaimableBytes(long byteCount) {
    reclaimableBytes += byteCount;
  }

  /**
   * Returns the approximate bytes that deletions since the start of the last checkpoint concern.
   * Their space returns only after another: it resolves tombstones, and retires replaced files.
   */
  long getDeletedBytes() {
    return deletedBytes;
  }

  void addDeletedBytes(long byteCount) {
    deletedBytes += byteCount;
  }

  /** Returns the bytes of the staged segments discarded since the start of the last checkpoint. */
  long getDiscardedBytes() {
    return discardedBytes;
  }

  void addDiscardedBytes(long byteCount) {
    discardedBytes += byteCount;
  }

  void setHorizon(long horizon) {
    for (TableState table : state.tables().values()) {
      if (table.dropTimestamp() > state.horizon() && table.dropTimestamp() <= horizon) {
        deletedBytes += table.estimateByteCount();
      }
    }
    state = state.withHorizon(horizon);
  }

  /** Returns true only if a table that has not been dropped has never had {@code key}. */
  boolean isAboveAllKeys(long tableId, ByteString key) {
    KeyCeiling ceiling = keyCeilings.get(tableId);
    if (ceiling == null) {
      TableState table = state.tables().get(tableId);
      if (table == null || table.dropTimestamp() != GroupDeletes.NEVER) {
        return false;
      }
      ceiling = new KeyCeiling(table);
      keyCeilings.put(tableId, ceiling);
    }
    return ceiling.isBelowKey(key);
  }

  void putTable(TableState table) {
    keyCeilings.remove(table.schema().tableId());
    NavigableMap<Long, TableState> tables = new TreeMap<>(state.tables());
    tables.put(table.schema().tableId(), table);
    countMemtables(table);
    state = state.withTables(tables);
  }

  /** Ends the writes to all memtables, and removes the tables that no reader can see. */
  void freezeMemtables() {
    long horizon = state.horizon();
    updateTables(table -> table.dropTimestamp() <= horizon ? null : table.freezeMemtable());
    logFiles.freezeFiles();
  }

  /** Replaces every table by its image under {@code update}, or removes it if that is null. */
  void updateTables(Function<TableState, @Nullable TableState> update) {
    NavigableMap<Long, TableState> tables = new TreeMap<>();
    keyCeilings.clear();
    memtableBytes = 0;
    maxMemtableCount = 0;
    for (TableState table : state.tables().values()) {
      TableState updated = update.apply(table);
      if (updated != null) {
        tables.put(table.schema().tableId(), updated);
        countMemtables(updated);
        for (Run run : updated.runs()) {
          memtableBytes += run instanceof Memtable memtable ? memtable.getSizeInBytes() : 0;
        }
      }
    }
    state = state.withTables(tables);
  }

  /** Commits {@code writes}, and returns whether that added segments. */
  boolean applyWrites(WriteSet writes, long timestamp) {
    if (timestamp <= 0 || timestamp >= FragmentStore.LATEST) {
      throw new IllegalArgumentException("commitTimestamp is out of range: " + timestamp);
    }
    lastCommitTimestamp = Math.max(lastCommitTimestamp, timestamp);
    for (TableWrites tableWrites : writes.getTables()) {
      applyTableWrites(tableWrites, timestamp);
    }
    List<Long> stagedIds = writes.getStagedIds();
    if (stagedIds.isEmpty()) {
      return false;
    }
    Map<Long, Long> deletedCountsByTable = new HashMap<>();
    for (long stagedId : stagedIds) {
      Segment segment = state.getStagedSegment(stagedId);
      if (segment.getFooter().isDeletion()) {
        deletedCountsByTable.merge(
            segment.getSchema().tableId(), (long) segment.getRowCount(), Long::sum);
      }
    }
    deletedCountsByTable.forEach(
        (tableId, deletedCount) -> {
          TableState table = Objects.requireNonNull(state.tables().get(tableId));
          long versionCount = table.runs().stream().mapToLong(Run::getVersionCount).sum();
          deletedBytes +=
              Math.ceilDiv(table.estimateByteCount(), Math.max(1, versionCount)) * deletedCount;
        });
    updateStagedSegments(segments -> stagedIds.forEach(segments::remove));
    return true;
  }

  void appendStagedChunk(long stagedId, StagedChunk chunk) {
    PartialSegment partial = partialSegments.remove(stagedId);
    if (chunk.offset() == 0) {
      partial = PartialSegment.create(chunk);
    } else if (partial == null) {
      return; // An abort has discarded the earlier chunks.
    } else {
      partial = partial.appendChunk(chunk);
    }
    if (!partial.isComplete()) {
      partialSegments.put(stagedId, partial);
      return;
    }
    DataFile file =
        DataFile.createInMemory(
            files.getDirectory(), partial.content(), (int) partial.checksum().getValue());
    Segment segment = new Segment(file, _ -> file);
    files.addFile(file);
    unwrittenFiles.add(file);
    updateStagedSegments(segments -> segments.put(stagedId, segment));
    files.runWriteTask(
        segment::persistUncommitted); // If this fails, the next checkpoint tries again.
  }

  void discardStagedSegment(long stagedId) {
    partialSegments.remove(stagedId);
    Segment segment = state.stagedSegments().get(stagedId);
    if (segment != null) {
      discardedBytes += segment.getFile().getSize();
      files.markDiscarded(segment.getFile());
      updateStagedSegments(segments -> segments.remove(stagedId));
    }
  }

  /** Returns the ids of the files that the current state refers to. */
  Set<Long> collectFileIds() {
    Set<Long> fileIds = new HashSet<>();
    List<Segment> segments = new ArrayList<>(state.stagedSegments().values());
    for (TableState table : state.tables().values()) {
      for (Run run : table.runs()) {
        switch (run) {
          case SegmentRun segmentRun -> segments.add(segmentRun.getSegment());
          case Memtable memtable ->
              memtable.getValueFiles().forEach(file -> fileIds.add(file.getFileId()));
        }
      }
      for (Tombstones tombstones : table.tombstones()) {
        if (tombstones instanceof SegmentTombstones deletion) {
          segments.addAll(deletion.getSegments());
        }
      }
    }

    for (Segment segment : segments) {
      fileIds.add(segment.getFile().getFileId());
      segment.getValueFiles().forEach(file -> fileIds.add(file.getFileId()));
    }
    return fileIds;
  }

  @SuppressWarnings("ReferenceEquality") // Most writes leave the same state object.
  private void applyTableWrites(TableWrites writes, long timestamp) {
    TableState original = state.tables().get(writes.getTableId());
    TableState table = original;
    TableSchema schema = writes.getSchema();
    if (schema != null) {
      table = table == null ? TableState.createEmpty(schema) : table.withSchema(schema);
    }
    if (table == null) {
      throw new IllegalArgumentException(
          "write to an unknown table: tableId=" + writes.getTableId());
    }
    for (WriteLayer layer : writes.getLayers()) {
      Memtable before = table.activeMemtable();
      long sizeBefore = before == null ? 0 : before.getSizeInBytes();
      table = table.applyLayer(layer, timestamp, state::getStatement, logFiles);
      Memtable after = table.activeMemtable();
      memtableBytes += after == null ? 0 : after.getSizeInBytes() - sizeBefore;
    }
    if (writes.isDropped()) {
      table = table.withDropTimestamp(Math.min(table.dropTimestamp(), timestamp));
    }
    if (table != original) {
      putTable(table);
    }
  }

  private void countMemtables(TableState table) {
    long count = table.runs().stream().filter(Memtable.class::isInstance).count();
    maxMemtableCount = Math.max(maxMemtableCount, count);
  }

  private void updateStagedSegments(Consumer<NavigableMap<Long, Segment>> update) {
    NavigableMap<Long, Segment> segments = new TreeMap<>(state.stagedSegments());
    update.accept(segments);
    state = state.withStagedSegments(segments);
  }
}
