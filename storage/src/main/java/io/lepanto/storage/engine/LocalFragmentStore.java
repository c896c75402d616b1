package io.lepanto.storage.engine;

import io.lepanto.common.io.EventLoop;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.ReadResult;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.StagedChunk;
import io.lepanto.storage.StorageConfiguration;
import io.lepanto.storage.StoreCheckpoint;
import io.lepanto.storage.StoreMetrics;
import io.lepanto.storage.TableSize;
import io.lepanto.storage.TableWrites;
import io.lepanto.storage.WriteSet;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.file.ColdBlockException;
import io.lepanto.storage.file.StoreDirectory;
import io.lepanto.storage.read.PointReader;
import io.lepanto.storage.read.StoreState;
import io.lepanto.storage.read.StoreView;
import io.lepanto.storage.table.GroupDeletes;
import io.lepanto.storage.table.Run;
import io.lepanto.storage.table.StagedStatement;
import io.lepanto.storage.table.TableState;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The {@link FragmentStore} of one directory. */
final class LocalFragmentStore implements FragmentStore {
  /** Unflushed data may reach this multiple of the checkpoint threshold. */
  private static final int BACK_PRESSURE_FACTOR = 3;

  /** Unreferenced files may reach this multiple of the checkpoint threshold. */
  private static final int RECLAIM_FACTOR = 2;

  /** Every point read of a table may visit each of its memtables. */
  private static final int MAX_MEMTABLE_COUNT = 32;

  private static final ReadResult NO_ROWS = new ReadResult.Rows(List.of(), 0);
  private static final int MAX_IDLE_READER_COUNT = 4;

  private final StoreFiles files;
  private final StoreContents contents;
  private final Compactor compactor;
  private final Checkpointer checkpointer;
  private final Manifest.Header recovered;
  private final long memtableLimitBytes;
  private final PointReader pointReader = new PointReader(BlockAccess.PAGE_CACHE);

  /** Idle readers of cold blocks, whose buffers are worth reusing. */
  private final Queue<PointReader> coldReaders = new ArrayBlockingQueue<>(MAX_IDLE_READER_COUNT);

  private final LongAdder scannedBytes = new LongAdder();
  private final NavigableMap<Long, Integer> pinCounts = new TreeMap<>();
  private long requestedHorizon;
  private long checkpointThresholdBytes;

  /** Recovers the store in {@code directory}. Blocks. */
  LocalFragmentStore(StoreDirectory directory, StorageConfiguration configuration) {
    files = new StoreFiles(directory);
    contents = new StoreContents(files);
    StoreRecovery recovery = new StoreRecovery(files);
    recovered = recovery.recoverContents(contents);
    compactor = new Compactor(contents, files, configuration.compactionPauseRatio());
    memtableLimitBytes = configuration.memtableBytes();
    checkpointer =
        new Checkpointer(
            contents, files, compactor, recovery.getSavedDeletes(), this::canAcceptBulkWrites);
    checkpointThresholdBytes = drawCheckpointThreshold();
  }

  @Override
  public long getRecoveredIndex() {
    return recovered.logIndex();
  }

  @Override
  public byte[] getRecoveredAttachment() {
    return recovered.attachment();
  }

  @Override
  public void applyWrites(WriteSet writes, long commitTimestamp) {
    if (contents.applyWrites(writes, commitTimestamp)) {
      compactor.startIfDue();
    }
  }

  @Override
  public @Nullable TableSchema findSchema(long tableId, @Nullable WriteSet ownWrites) {
    TableState table =
        contents.getState().findTable(tableId, LATEST, findWrites(ownWrites, tableId));
    return table == null ? null : table.schema();
  }

  @Override
  public ReadResult readRow(
      long tableId, ByteString key, long timestamp, @Nullable WriteSet ownWrites) {
    KeyRange range = KeyRange.createForPrefix(key);
    return readRows(tableId, new PointReader.Request(range, true, 1, timestamp, true), ownWrites);
  }

  @Override
  public ReadResult readKey(
      long tableId, ByteString key, long timestamp, @Nullable WriteSet ownWrites) {
    if (timestamp == LATEST
        && findWrites(ownWrites, tableId) == null
        && contents.isAboveAllKeys(tableId, key)) {
      return NO_ROWS;
    }
    KeyRange range = KeyRange.createForPrefix(key);
    return readRows(tableId, new PointReader.Request(range, true, 1, timestamp, false), ownWrites);
  }

  @Override
  public ReadResult readRange(
      long tableId, KeyRange range, int maxRowCount, long timestamp, @Nullable WriteSet ownWrites) {
    if (maxRowCount <= 0 || range.low().compareTo(range.high()) >= 0) {
      return NO_ROWS;
    }
    return readRows(
        tableId, new PointReader.Request(range, false, maxRowCount, timestamp, true), ownWrites);
  }

  @Override
  public ReadView createView(long timestamp, @Nullable WriteSet ownWrites) {
    checkOpen();
    StoreState state = contents.getState();
    state.checkReadable(timestamp);
    WriteSet writes = ownWrites == null ? new WriteSet() : ownWrites.copy();
    state.registerStatements(writes);
    long lease =
        timestamp == LATEST || !writes.getStagedIds().isEmpty()
            ? files.acquireLease()
            : files.acquireLeaseOnTables();
    EventLoop eventLoop = files.getDirectory().environment().eventLoop();
    return new StoreView(
        state,
        Math.min(timestamp, contents.getLastCommitTimestamp()),
        writes,
        scannedBytes,
        () -> eventLoop.execute(() -> files.releaseLease(lease)));
  }

  @Override
  public void pinSnapshot(long timestamp) {
    contents.getState().checkReadable(timestamp);
    pinCounts.merge(timestamp, 1, Integer::sum);
  }

  @Override
  public void unpinSnapshot(long timestamp) {
    Integer pinCount = pinCounts.remove(timestamp);
    if (pinCount == null) {
      throw new IllegalArgumentException("snapshot is not pinned: timestamp=" + timestamp);
    }
    if (pinCount > 1) {
      pinCounts.put(timestamp, pinCount - 1);
    }
    advanceHorizon(requestedHorizon);
  }

  @Override
  public void advanceHorizon(long timestamp) {
    requestedHorizon = Math.max(requestedHorizon, timestamp);
    long horizon =
        pinCounts.isEmpty() ? requestedHorizon : Math.min(requestedHorizon, pinCounts.firstKey());
    if (horizon > getHorizon()) {
      contents.setHorizon(horizon);
      compactor.startIfDue();
    }
  }

  @Override
  public long getHorizon() {
    return contents.getState().horizon();
  }

  @Override
  public void appendStagedChunk(long stagedId, StagedChunk chunk) {
    checkOpen();
    contents.appendStagedChunk(stagedId, chunk);
  }

  @Override
  public CompletableFuture<?> resolveDeletions(long tableId, List<Long> stagedIds) {
    checkOpen();
    StoreState state = contents.getState();
    List<Run> runs = List.copyOf(state.getTable(tableId, LATEST, null).getSegmentRuns());
    StagedStatement statement = state.getStatement(stagedIds);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    files.runTask(
        () -> {
          statement.rememberMatches(runs);
          return true;
        },
        result::complete,
        result::completeExceptionally);
    return result;
  }

  @Override
  public void discardStagedSegment(long stagedId) {
    contents.discardStagedSegment(stagedId);
  }

  @Override
  public boolean needsCheckpoint() {
    return !checkpointer.isRunning()
        && (contents.getMemtableBytes() >= checkpointThresholdBytes
            || contents.getReclaimableBytes() >= RECLAIM_FACTOR * memtableLimitBytes
            || checkpointer.isReclaimDue()
            || contents.getMaxMemtableCount() >= MAX_MEMTABLE_COUNT
            || !canAcceptBulkWrites());
  }

  @Override
  public boolean canAcceptWrites() {
    return getUnflushedBytes() < BACK_PRESSURE_FACTOR * memtableLimitBytes;
  }

  @Override
  public boolean canAcceptBulkWrites() {
    return getUnflushedBytes() < (BACK_PRESSURE_FACTOR - 1) * memtableLimitBytes;
  }

  @Override
  public CompletableFuture<StoreCheckpoint> createCheckpoint(long logIndex, byte[] attachment) {
    checkpointThresholdBytes = drawCheckpointThreshold();
    return checkpointer.createCheckpoint(logIndex, attachment);
  }

  @Override
  public CompletableFuture<Long> verifyChecksums(Duration duration) {
    checkOpen();
    return new StoreVerifier(files, duration).verifyFiles();
  }

  @Override
  public StoreMetrics getMetrics() {
    int segmentCount =
        contents.getState().tables().values().stream()
            .mapToInt(table -> table.getSegmentRuns().size())
            .sum();
    return new StoreMetrics(
        getUnflushedBytes(), files.getTotalBytes(), segmentCount, scannedBytes.sum());
  }

  @Override
  public List<TableSize> measureTables() {
    return contents.getState().tables().values().stream()
        .filter(table -> table.dropTimestamp() == GroupDeletes.NEVER)
        .map(
            table ->
                new TableSize(
                    table.schema().tableId(), table.estimateRowCount(), table.estimateByteCount()))
        .toList();
  }

  @Override
  public CompletableFuture<Void> close() {
    return files.close();
  }

  /** Copies that receive writes at one rate would otherwise all flush at the same moment. */
  private long drawCheckpointThreshold() {
    return (long)
        (memtableLimitBytes * files.getDirectory().environment().random().nextDouble(0.5, 1));
  }

  private long getUnflushedBytes() {
    return contents.getMemtableBytes() + contents.getUnwrittenBytes();
  }

  private void checkOpen() {
    if (files.isClosed()) {
      throw files.createClosedError();
    }
  }

  private static @Nullable TableWrites findWrites(@Nullable WriteSet ownWrites, long tableId) {
    return ownWrites == null ? null : ownWrites.findTable(tableId);
  }

  /** Reads from memory; on a cold block, repeats the read in the background to load its blocks. */
  private ReadResult readRows(
      long tableId, PointReader.Request request, @Nullable WriteSet ownWrites) {
    StoreState state = contents.getState();
    state.checkReadable(request.timestamp());
    TableState table =
        state.overlayTable(
            tableId, request.timestamp(), findWrites(ownWrites, tableId), request.range());
    try {
      return pointReader.readRows(table, request, getResultLimitBytes());
    } catch (ColdBlockException _) {
      checkOpen();
      CompletableFuture<ReadResult.Rows> loaded = new CompletableFuture<>();
      files.runTask(
          () -> loadBlocks(table, request), loaded::complete, loaded::completeExceptionally);
      return new ReadResult.Cold(loaded);
    }
  }

  /** Reads in the background, which caches the blocks as far as they fit. */
  private ReadResult.Rows loadBlocks(TableState table, PointReader.Request request) {
    PointReader reader =
        Objects.requireNonNullElseGet(
            coldReaders.poll(), () -> new PointReader(BlockAccess.FOREGROUND));
    ReadResult.Rows rows = reader.readRows(table, request, getResultLimitBytes());
    reader.forgetBlocks();
    coldReaders.offer(reader);
    return rows;
  }

  private long getResultLimitBytes() {
    return files.getDirectory().blockCache().getCapacityBytes();
  }
}
