package io.lepanto.storage.wal;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A durable sequence of entries with group commit. After {@link #openLog}, every method runs on the
 * event loop and takes effect in memory at once. One write and one sync are in progress at a time,
 * and whatever is appended meanwhile forms the next group.
 *
 * <p>A write to a full disk is repeated until it succeeds. Any other failure to write or sync stops
 * the node.
 *
 * <p>A log that was damaged while it was closed says so through {@link #getLostPosition}. It keeps
 * the entries that the damage has cut off as <em>detached ranges</em>, from which a log can be
 * repaired.
 */
public final class WriteAheadLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);
  private static final int MAX_GROUP_BYTES = 1 << 20;
  private static final long MAX_CACHED_BYTES = 32 << 20;
  private static final int VALUE_REPLAY_DISCOUNT = 4;

  private final NodeEnvironment environment;

  private final BlockingTasks backgroundTasks;
  private final SegmentPool pool;
  private final LogEndFile endFile;
  private final List<LogSegment> segments;
  private final List<LogRange> detachedRanges = new ArrayList<>();

  /** No longer part of the log, and freed once no detached range has them. */
  private final List<LogSegment> obsoleteSegments;

  private final EntryCache cache = new EntryCache();
  private final GroupCommitPacer pacer;

  /** Belongs to the write in progress. */
  private final BinaryWriter writeBuffer = new BinaryWriter();

  private Runnable syncListener = () -> {};

  /** Omits entries of the last epoch, so that an append does not rebuild it. */
  private LogOutline outline;

  /** The position at which the log was last told to start. */
  private LogPosition resetPosition = LogPosition.ORIGIN;

  private LogPosition lastPosition;
  private long durableIndex;
  private long commitIndex;

  /** The last index that is durable or part of the write in progress. */
  private long writtenIndex;

  /** Whether the last segment may be continued; a recovered one may end in a torn write. */
  private boolean canContinueSegment;

  /** Whether a truncation is waiting for the segment header that records it. */
  private boolean isTruncationPending;

  private long truncationCount;
  private long lastSequence;

  /** The sequence of the last element of {@code segments} whose header is durable. */
  private long durableSequence;

  private boolean isWriting;
  private boolean isPaced;
  private long writeStartNanos;

  /** Cleared by the writing thread, so that a busy event loop does not pass for a slow disk. */
  private volatile boolean isWaitingForDisk;

  /** Whether the end of the write in progress must wake the event loop. */
  private volatile boolean isWriteAwaited;

  private WriteAheadLog(
      NodeEnvironment environment,
      SegmentPool pool,
      LogEndFile endFile,
      RecoveredLog recovered,
      long checkpointIndex) {
    this.environment = environment;
    this.pool = pool;
    this.endFile = endFile;
    pacer = new GroupCommitPacer(environment.clock().getNanos());
    backgroundTasks = BlockingTasks.createForBackground(environment);
    segments = new ArrayList<>(recovered.mainRange().segments());
    obsoleteSegments = new ArrayList<>(recovered.segments());
    obsoleteSegments.removeAll(segments);
    outline = recovered.mainRange().outline();
    lastPosition = outline.getLastPosition();
    durableIndex = lastPosition.index();
    writtenIndex = durableIndex;
    durableSequence = segments.isEmpty() ? 0 : segments.getLast().getSequence();
    lastSequence =
        Math.max(
            recovered.end().sequence(),
            recovered.segments().isEmpty() ? 0 : recovered.segments().getLast().getSequence());
    segments.stream()
        .filter(LogSegment::isReset)
        .forEach(segment -> resetPosition = segment.getPreviousPosition());
    if (lastPosition.isBefore(getLostPosition())
        || (hasLostPrefix() && !outline.containsIndex(checkpointIndex))) {
      detachedRanges.addAll(recovered.otherRanges());
    }
  }

  /**
   * Recovers the log in {@code directory}, which need not exist. Blocks.
   *
   * @param checkpointIndex the last index that the log's reader has consumed, or -1 if it has no
   *     state
   */
  public static WriteAheadLog openLog(
      NodeEnvironment environment, String directory, int maxSegmentBytes, long checkpointIndex) {
    RecoveredLog recovered =
        RecoveredLog.recoverLog(environment.disk(), directory, checkpointIndex);
    LogPosition lost = recovered.end().lost();
    if (!lost.equals(LogPosition.ORIGIN)
        && !(lost.equals(LogPosition.UNKNOWN) && recovered.segments().isEmpty())) {
      LOGGER.error(
          "The log is damaged: directory={}, lastPosition={}, syncedPosition={}",
          directory,
          recovered.mainRange().outline().getLastPosition(),
          lost);
    }
    return new WriteAheadLog(
        environment,
        new SegmentPool(environment, directory, maxSegmentBytes),
        new LogEndFile(environment, directory, recovered.end()),
        recovered,
        checkpointIndex);
  }

  /** Prepares the first file. {@code listener} runs after each write starts or is synced. */
  public void start(Runnable listener) {
    syncListener = listener;
    pool.ensureSpareFile();
  }

  public LogOutline getOutline() {
    return outline.extendTo(lastPosition);
  }

  /** Returns the index just before the first entry that can be read. */
  public long getBaseIndex() {
    return outline.base().index();
  }

  /** Returns whether entries since the last reset are gone, through discarding or damage. */
  public boolean hasLostPrefix() {
    return getBaseIndex() > resetPosition.index();
  }

  /**
   * Returns the position up to which the log had synced entries when damage shortened it, or {@link
   * LogPosition#ORIGIN}. It is {@link LogPosition#UNKNOWN} if the record of that is gone too, as in
   * an empty directory. It survives restarts until {@link #clearLoss}.
   */
  public LogPosition getLostPosition() {
    return endFile.getEnd().lost();
  }

  public List<LogOutline> getDetachedRanges() {
    return detachedRanges.stream().map(LogRange::outline).toList();
  }

  /**
   * Declares that no lost or detached entry is needed any longer. {@link #isSynced} tells when that
   * is durable.
   */
  public void clearLoss() {
    detachedRanges.clear();
    endFile.clearLoss(lastPosition);
    freeObsoleteSegments();
  }

  /** Notes that the entries up to {@code index} are committed. The next write records it. */
  public void recordCommitIndex(long index) {
    commitIndex = index;
  }

  /** Returns the latest position that was noted as committed, even if the log has lost it since. */
  public LogPosition getCommittedPosition() {
    LogPosition recorded = endFile.getEnd().committed();
    return commitIndex < getBaseIndex() ? recorded : recorded.max(getPosition(commitIndex));
  }

  public LogPosition getLastPosition() {
    return lastPosition;
  }

  public long getDurableIndex() {
    return durableIndex;
  }

  /** Returns the last index that is durable or part of the write in progress. */
  public long getWrittenIndex() {
    return writtenIndex;
  }

  /** Returns whether every append and truncation is durable. */
  public boolean isSynced() {
    return !isWriting && !endFile.isClearingLoss();
  }

  /** Returns how long the write in progress has taken, or 0. */
  public long getStallNanos() {
    return isWaitingForDisk ? environment.clock().getNanos() - writeStartNanos : 0;
  }

  /** Returns the size of the finished segments that have an entry after {@code index}. */
  public long getBytesAfter(long index) {
    return sumSegmentsAfter(index, LogSegment::getDiskBytes);
  }

  /**
   * Like {@link #getBytesAfter}, but a segment of mostly wide values counts a quarter: it is quick
   * to replay, and a checkpoint would not free its space.
   */
  public long estimateReplayBytesAfter(long index) {
    return sumSegmentsAfter(
        index,
        segment ->
            segment.getDiskBytes()
                / (segment.getSharedFile().holdsMostlyValues() ? VALUE_REPLAY_DISCOUNT : 1));
  }

  /** Returns where the entry at {@code index} is, or null unless it is durable and held. */
  public @Nullable EntryLocation findLocation(long index) {
    if (index <= getBaseIndex() || index > durableIndex) {
      return null;
    }
    return new LogRange(outline, segments).findExtent(index, index).segment().locateEntry(index);
  }

  /** Makes the listener learn at once when the write in progress ends. */
  public void expediteCompletion() {
    isWriteAwaited = true;
  }

  /**
   * Like {@link #appendEntry}, but the write may wait up to 2 ms for a larger group. Its end does
   * not wake the event loop, unless another entry or {@link #expediteCompletion} has followed.
   */
  public void appendPacedEntry(LogEntry entry) {
    appendEntry(entry);
    isPaced = true;
  }

  /** Appends the entry that follows the last one. */
  public void appendEntry(LogEntry entry) {
    if (entry.index() != lastPosition.index() + 1 || entry.epoch() < lastPosition.epoch()) {
      throw new IllegalArgumentException(
          "entry is out of order: position=%s, lastPosition=%s"
              .formatted(entry.getPosition(), lastPosition));
    }
    if (entry.epoch() != lastPosition.epoch()) {
      outline = getOutline();
    }
    lastPosition = entry.getPosition();
    cache.addEntry(entry);
    isPaced = false;
    scheduleWrite();
  }

  /** Removes the entries after {@code index}, which the log must contain. */
  public void truncateAfter(long index) {
    if (index == lastPosition.index()) {
      return;
    }
    outline = getOutline().truncateAfter(index);
    lastPosition = outline.getLastPosition();
    cache.truncateAfter(index);
    if (index < writtenIndex) {
      restartWritingAfter(index);
      durableIndex = Math.min(durableIndex, index);
    }
  }

  /** Removes every entry, and continues after {@code base}. */
  public void resetLog(LogPosition base) {
    outline = LogOutline.createEmpty(base);
    lastPosition = base;
    resetPosition = base;
    commitIndex = 0;
    cache.truncateAfter(0);
    pool.shrinkFiles();
    restartWritingAfter(base.index());
    durableIndex = base.index();
  }

  /** Frees the segments that have no entry after {@code index}, which must be durable. */
  public void discardThrough(long index) {
    int slot = segments.size() - 1;
    while (slot > 0
        && (segments.get(slot).getSequence() > durableSequence || getPreviousIndex(slot) > index)) {
      slot--;
    }
    if (slot > 0) {
      advanceBase(getPreviousIndex(slot));
      List<LogSegment> discarded = segments.subList(0, slot);
      obsoleteSegments.addAll(discarded);
      discarded.clear();
    }
    freeObsoleteSegments();
  }

  /**
   * Frees the memory of the entries up to {@code index}. Later reads of them use the disk. Also
   * frees the discarded files that stores have released since.
   */
  public void evictThrough(long index) {
    cache.evictThrough(Math.min(index, durableIndex), 0);
    pool.reclaimFiles();
  }

  /** Returns the entries in memory from {@code firstIndex}, up to about {@code maxBytes}. */
  public List<LogEntry> getCachedEntries(long firstIndex, long lastIndex, int maxBytes) {
    List<LogEntry> entries = new ArrayList<>();
    long byteCount = 0;
    for (long index = firstIndex;
        index <= lastIndex && byteCount < maxBytes && cache.containsIndex(index);
        index++) {
      entries.add(cache.getEntry(index));
      byteCount += LogFormat.getRecordBytes(entries.getLast());
    }
    return entries;
  }

  /**
   * Passes entries from {@code firstIndex}, up to about {@code maxBytes}, to {@code callback} in a
   * later task. It receives none if the log does not hold that index, or was truncated meanwhile.
   * If an entry is unreadable, the base advances past its segment, and the readable entries up to
   * there become detached ranges.
   */
  public void readEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    long expectedTruncationCount = truncationCount;
    Consumer<List<LogEntry>> deliverIfCurrent =
        entries -> {
          boolean isCurrent =
              truncationCount == expectedTruncationCount
                  && firstIndex > getBaseIndex()
                  && (entries.isEmpty()
                      || getOutline().containsPosition(entries.getLast().getPosition()));
          callback.accept(isCurrent ? entries : List.of());
        };
    if (firstIndex <= getBaseIndex()
        || firstIndex > durableIndex
        || cache.containsIndex(firstIndex)) {
      List<LogEntry> entries = getCachedEntries(firstIndex, Long.MAX_VALUE, maxBytes);
      environment.eventLoop().execute(() -> deliverIfCurrent.accept(entries));
      return;
    }
    LogRange.Extent extent = new LogRange(outline, segments).findExtent(firstIndex, durableIndex);
    backgroundTasks.submitTask(
        extent.segment().prepareRead(firstIndex, extent.lastIndex(), maxBytes),
        deliverIfCurrent,
        failure -> {
          if (truncationCount == expectedTruncationCount && firstIndex > getBaseIndex()) {
            LOGGER.error("Detaching damaged log entries: {}", failure.getMessage());
            detachedRanges.addAll(
                new LogRange(getOutline(), segments).splitAround(firstIndex, extent.lastIndex()));
            advanceBase(extent.lastIndex());
            // A new segment records where the log continues, and lets the damaged one go.
            canContinueSegment = false;
            isTruncationPending = true;
            scheduleWrite();
          }
          callback.accept(List.of());
        });
  }

  /**
   * Like {@link #readEntries}, for the entries after {@code previous} and up to {@code last}, from
   * the log or a detached range that has both positions.
   */
  public void readRange(
      LogPosition previous, LogPosition last, int maxBytes, Consumer<List<LogEntry>> callback) {
    long firstIndex = previous.index() + 1;
    Predicate<LogOutline> hasRange =
        range -> range.containsPosition(previous) && range.containsPosition(last);
    LogRange detached =
        detachedRanges.stream()
            .filter(range -> hasRange.test(range.outline()))
            .findFirst()
            .orElse(null);
    if (detached == null) {
      readEntries(
          firstIndex,
          maxBytes,
          entries ->
              callback.accept(
                  hasRange.test(getOutline())
                      ? entries.stream().filter(entry -> entry.index() <= last.index()).toList()
                      : List.of()));
      return;
    }
    LogRange.Extent extent = detached.findExtent(firstIndex, last.index());
    backgroundTasks.submitTask(
        extent.segment().prepareRead(firstIndex, extent.lastIndex(), maxBytes),
        callback,
        failure -> {
          LOGGER.error("A detached log entry is damaged: {}", failure.getMessage());
          if (detachedRanges.remove(detached)) {
            detachedRanges.addAll(
                detached.splitAround(firstIndex, detached.outline().getLastPosition().index()));
          }
          callback.accept(List.of());
        });
  }

  /** Closes the files, after the event loop and the executors have stopped. */
  public void close() {
    segments.forEach(segment -> segment.getFile().close());
    obsoleteSegments.forEach(segment -> segment.getFile().close());
    endFile.close();
    pool.close();
  }

  private long sumSegmentsAfter(long index, ToLongFunction<LogSegment> weight) {
    long sum = 0;
    for (int slot = segments.size() - 1; slot > 0 && getPreviousIndex(slot) > index; slot--) {
      sum += weight.applyAsLong(segments.get(slot - 1));
    }
    return sum;
  }

  private long getPreviousIndex(int slot) {
    return segments.get(slot).getPreviousPosition().index();
  }

  /** Returns the position at an index that the log contains. */
  private LogPosition getPosition(long index) {
    return index > outline.getLastPosition().index()
        ? new LogPosition(lastPosition.epoch(), index)
        : outline.getPosition(index);
  }

  /**
   * Keeps the segments that are later than the log's last durable one, since a recovery would miss
   * them.
   */
  private void freeObsoleteSegments() {
    obsoleteSegments.removeIf(
        segment -> {
          boolean isFree =
              segment.getSequence() < durableSequence
                  && detachedRanges.stream().noneMatch(range -> range.segments().contains(segment));
          if (isFree) {
            pool.discardFile(segment.getSharedFile());
          }
          return isFree;
        });
    pool.reclaimFiles();
  }

  private void advanceBase(long index) {
    if (index > getBaseIndex()) {
      outline = getOutline().discardThrough(index);
    }
  }

  private void restartWritingAfter(long index) {
    writtenIndex = index;
    canContinueSegment = false;
    isTruncationPending = true;
    truncationCount++;
    scheduleWrite();
  }

  /** Defers the write, so that the appends of the current round of tasks share one sync. */
  private void scheduleWrite() {
    expediteCompletion();
    if (!isWriting) {
      isWriting = true;
      environment.eventLoop().execute(this::continueWriting);
    }
  }

  private void continueWriting() {
    isWriting = writtenIndex < lastPosition.index() || isTruncationPending;
    if (isWriting) {
      long nowNanos = environment.clock().getNanos();
      long delayNanos = isPaced ? pacer.computeDelayNanos(nowNanos) : 0;
      if (delayNanos > 0) {
        environment.eventLoop().schedule(Duration.ofNanos(delayNanos), this::continueWriting);
      } else {
        startWrite(nowNanos);
        return;
      }
    }
    syncListener.run();
  }

  private void startWrite(long nowNanos) {
    writeStartNanos = nowNanos;
    Runnable write = prepareGroup();
    isWriteAwaited = !isPaced || writtenIndex < lastPosition.index();
    Runnable submission =
        () -> {
          writeStartNanos = environment.clock().getNanos();
          isWaitingForDisk = true;
          LogWrites.submitWrite(environment, write, this::submitCompletion, this::finishWrite);
        };
    if (isPaced) {
      // On one core the write would delay the group's shipping, for which a commit waits longer.
      syncListener.run();
      environment.eventLoop().execute(submission);
    } else {
      submission.run();
      syncListener.run();
    }
  }

  /** Reads the flag last, so that an event loop which sets it later finds the task in its queue. */
  private void submitCompletion(Runnable completion) {
    environment.eventLoop().executeLazily(completion);
    boolean hasFailed = isWaitingForDisk;
    if (isWriteAwaited || hasFailed) {
      environment.eventLoop().execute(() -> {});
    }
  }

  /** Returns the blocking write of the next group. */
  private Runnable prepareGroup() {
    List<LogEntry> entries = getCachedEntries(writtenIndex + 1, Long.MAX_VALUE, MAX_GROUP_BYTES);
    boolean startsSegment =
        !canContinueSegment || !segments.getLast().hasCapacityFor(entries.getFirst());
    if (startsSegment) {
      LogPosition previous = getPosition(writtenIndex);
      LogFormat.Header header =
          new LogFormat.Header(
              DiskFormat.LOG_SEGMENT.getActiveVersion(),
              ++lastSequence,
              environment.random().nextLong(),
              previous,
              previous.equals(resetPosition));
      if (!segments.isEmpty()) {
        segments.getLast().finish();
      }
      SegmentFile file =
          pool.takeFile(canContinueSegment ? segments.getLast().getSharedFile() : null);
      segments.add(new LogSegment(file, header));
      canContinueSegment = true;
      isTruncationPending = false;
    }
    LogSegment segment = segments.getLast();
    int entryCount = 0;
    int byteCount = 0;
    while (entryCount < entries.size()
        && (entryCount == 0 || segment.hasCapacityFor(entries.get(entryCount)))) {
      byteCount += LogFormat.getRecordBytes(entries.get(entryCount));
      segment.addEntry(entries.get(entryCount++));
    }
    writtenIndex = segment.getLastIndex();
    pacer.recordGroup(writeStartNanos, Math.max(1, entryCount), byteCount);
    Runnable write =
        segment.prepareWrite(entries.subList(0, entryCount), startsSegment, writeBuffer);
    LogPosition written = getPosition(writtenIndex);
    LogPosition committed = getCommittedPosition();
    return () -> {
      write.run();
      endFile.recordSync(segment.getSequence(), written, committed);
      isWaitingForDisk = false;
    };
  }

  private void finishWrite() {
    endFile.scheduleSync();
    // A truncation during the write has lowered writtenIndex to what is still part of the log.
    durableIndex = writtenIndex;
    cache.evictThrough(durableIndex, MAX_CACHED_BYTES);
    if (durableSequence < lastSequence) {
      durableSequence = lastSequence;
      discardThrough(getBaseIndex());
    }
    continueWriting();
  }
}
