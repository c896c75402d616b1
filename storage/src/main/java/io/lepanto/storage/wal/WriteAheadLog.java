package io.lepanto.storage.wal;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
 */
public final class WriteAheadLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);
  private static final int MAX_GROUP_BYTES = 1 << 20;
  private static final long MAX_CACHED_BYTES = 32 << 20;
  private static final int VALUE_REPLAY_DISCOUNT = 4;
  private static final Duration FULL_DISK_RETRY_DELAY = Duration.ofMillis(200);

  private final NodeEnvironment environment;
  private final BlockingTasks logTasks;
  private final BlockingTasks backgroundTasks;
  private final SegmentPool pool;
  private final List<LogSegment> segments;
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

  /** The last index that is durable or part of the write in progress. */
  private long writtenIndex;

  /** Whether the last segment may be continued; a recovered one may end in a torn write. */
  private boolean canContinueSegment;

  /** Whether a truncation is waiting for the segment header that records it. */
  private boolean isTruncationPending;

  private long truncationCount;
  private long durableSequence;
  private boolean isWriting;
  private boolean isPaced;
  private long writeStartNanos;

  /** Cleared by the writing thread, so that a busy event loop does not pass for a slow disk. */
  private volatile boolean isWaitingForDisk;

  private WriteAheadLog(NodeEnvironment environment, SegmentPool pool, RecoveredLog recovered) {
    this.environment = environment;
    this.pool = pool;
    pacer = new GroupCommitPacer(environment.clock().getNanos());
    logTasks = BlockingTasks.createForLog(environment);
    backgroundTasks = BlockingTasks.createForBackground(environment);
    segments = new ArrayList<>(recovered.segments());
    outline = recovered.outline();
    lastPosition = outline.getLastPosition();
    durableIndex = lastPosition.index();
    writtenIndex = durableIndex;
    durableSequence = getLastSequence();
    segments.stream()
        .filter(LogSegment::isReset)
        .forEach(segment -> resetPosition = segment.getPreviousPosition());
  }

  /** Recovers the log in {@code directory}, which need not exist. Blocks. */
  public static WriteAheadLog openLog(
      NodeEnvironment environment, String directory, int maxSegmentBytes) {
    return new WriteAheadLog(
        environment,
        new SegmentPool(environment, directory, maxSegmentBytes),
        RecoveredLog.recoverLog(environment.disk(), directory));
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
    return !isWriting;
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
    int slot = segments.size() - 1;
    while (getPreviousIndex(slot) >= index) {
      slot--;
    }
    return segments.get(slot).locateEntry(index);
  }

  /** Like {@link #appendEntry}, but the write may wait up to 2 ms for a larger group. */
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
      discarded.forEach(segment -> pool.discardFile(segment.getSharedFile()));
      discarded.clear();
    }
    pool.reclaimFiles();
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
   * Unreadable entries are given up, together with all before them: the base advances.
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
    long lastIndex = durableIndex;
    int slot = segments.size() - 1;
    while (getPreviousIndex(slot) >= firstIndex) {
      lastIndex = Math.min(lastIndex, getPreviousIndex(slot--));
    }
    long lastSegmentIndex = lastIndex;
    backgroundTasks.submitTask(
        segments.get(slot).prepareRead(firstIndex, lastIndex, maxBytes),
        deliverIfCurrent,
        failure -> {
          if (truncationCount == expectedTruncationCount && firstIndex > getBaseIndex()) {
            LOGGER.error("Giving up damaged log entries: {}", failure.getMessage());
            advanceBase(lastSegmentIndex);
            // A new segment records where the log continues, and lets the damaged one go.
            canContinueSegment = false;
            isTruncationPending = true;
            scheduleWrite();
          }
          callback.accept(List.of());
        });
  }

  /** Closes the files, after the event loop and the executors have stopped. */
  public void close() {
    segments.forEach(segment -> segment.getFile().close());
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

  private long getLastSequence() {
    return segments.isEmpty() ? 0 : segments.getLast().getSequence();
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
        writeStartNanos = nowNanos;
        isWaitingForDisk = true;
        writeGroup();
      }
    }
    syncListener.run();
  }

  private void writeGroup() {
    List<LogEntry> entries = getCachedEntries(writtenIndex + 1, Long.MAX_VALUE, MAX_GROUP_BYTES);
    boolean startsSegment =
        !canContinueSegment || !segments.getLast().hasCapacityFor(entries.getFirst());
    if (startsSegment) {
      LogPosition previous = getOutline().getPosition(writtenIndex);
      LogFormat.Header header =
          new LogFormat.Header(
              getLastSequence() + 1,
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
    submitWrite(segment.prepareWrite(entries.subList(0, entryCount), startsSegment, writeBuffer));
  }

  private void submitWrite(Runnable write) {
    logTasks.submitAction(
        () -> {
          write.run();
          isWaitingForDisk = false;
        },
        this::finishWrite,
        failure -> {
          if (DatabaseException.fromThrowable(failure).getSqlState() == SqlState.DISK_FULL) {
            environment.eventLoop().schedule(FULL_DISK_RETRY_DELAY, () -> submitWrite(write));
          } else {
            environment.fatalErrorHandler().accept(failure);
          }
        });
  }

  private void finishWrite() {
    // A truncation during the write has lowered writtenIndex to what is still part of the log.
    durableIndex = writtenIndex;
    cache.evictThrough(durableIndex, MAX_CACHED_BYTES);
    if (durableSequence < getLastSequence()) {
      durableSequence = getLastSequence();
      discardThrough(getBaseIndex());
    }
    continueWriting();
  }
}
