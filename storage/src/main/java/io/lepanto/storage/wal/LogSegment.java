package io.lepanto.storage.wal;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * A run of consecutive entries in one file. The event loop owns the table of offsets and prepares
 * reads and writes, which then run on a blocking executor.
 */
final class LogSegment {
  /**
   * A write is padded with zeros to whole pages. The kernel would otherwise read an uncached last
   * page first, and that read can wait behind a scan's. See journal/write-ahead-log.md.
   */
  private static final int PAGE_BYTES = 4096;

  private final SegmentFile file;
  private final SharedLogFile sharedFile;
  private final LogFormat.Header header;

  /** Element i is where the segment ends when it has i entries, unless that is amid damage. */
  private int[] endOffsets = {LogFormat.HEADER_BYTES};

  private int entryCount;

  /** Whether a valid record follows an invalid one. No store may keep such a file. */
  private boolean hasGap;

  /** The epoch of the last entry whose write has been prepared. */
  private long lastEpoch;

  LogSegment(SegmentFile file, LogFormat.Header header) {
    this.file = file;
    sharedFile = new SharedLogFile(file);
    this.header = header;
    lastEpoch = header.previous().epoch();
  }

  SegmentFile getFile() {
    return file;
  }

  SharedLogFile getSharedFile() {
    return sharedFile;
  }

  EntryLocation locateEntry(long index) {
    int slot = (int) (index - header.previous().index() - 1);
    return new EntryLocation(sharedFile, endOffsets[slot] + header.getPayloadOffset());
  }

  /** Records that every added entry is synced, and that no more will follow. */
  void finish() {
    if (!hasGap) {
      sharedFile.finish(endOffsets[entryCount]);
    }
  }

  long getSequence() {
    return header.sequence();
  }

  LogPosition getPreviousPosition() {
    return header.previous();
  }

  boolean isReset() {
    return header.isReset();
  }

  boolean isChained() {
    return header.isChained();
  }

  long getLastIndex() {
    return header.previous().index() + entryCount;
  }

  long getDiskBytes() {
    return Math.max(file.getCapacityBytes(), endOffsets[entryCount]);
  }

  boolean hasCapacityFor(LogEntry entry) {
    return endOffsets[entryCount] + LogFormat.getRecordBytes(entry) <= file.getCapacityBytes();
  }

  /** Assigns the next offset to {@code entry}. */
  void addEntry(LogEntry entry) {
    int startOffset = endOffsets[entryCount];
    addRecord(entryCount, startOffset, startOffset + LogFormat.getRecordBytes(entry));
  }

  /** Registers the record in {@code slot}. The slots that this skips are damaged. */
  void addRecord(int slot, int startOffset, int endOffset) {
    hasGap |= slot > entryCount;
    entryCount = slot + 1;
    if (entryCount >= endOffsets.length) {
      endOffsets = Arrays.copyOf(endOffsets, 2 * entryCount);
    }
    endOffsets[slot] = startOffset;
    endOffsets[entryCount] = endOffset;
  }

  /**
   * Makes the recovered records after {@code syncedIndex} durable, and the header with the first.
   * Blocks.
   */
  void rewriteRecordsAfter(long syncedIndex) {
    int slot = Math.clamp(syncedIndex - header.previous().index(), 0, entryCount);
    int start = slot == 0 ? 0 : endOffsets[slot];
    ByteBuffer content = ByteBuffer.allocate(endOffsets[entryCount] - start);
    file.getFile().read(start, content, IoPriority.LOG);
    file.getFile().rewriteAndSync(start, content.rewind());
  }

  /**
   * Returns the blocking action that writes the last added {@code entries}, after the header if
   * they are the first. It may be repeated after a failure.
   */
  Runnable prepareWrite(List<LogEntry> entries, boolean includesHeader, BinaryWriter scratch) {
    int syncedCount = entryCount - entries.size();
    int start = includesHeader ? 0 : endOffsets[syncedCount];
    int end = endOffsets[entryCount];
    int paddedEnd = Math.min(Math.ceilDiv(end, PAGE_BYTES) * PAGE_BYTES, file.getCapacityBytes());
    int length = Math.max(end, paddedEnd) - start;
    long syncedEpoch = lastEpoch;
    lastEpoch = entries.isEmpty() ? lastEpoch : entries.getLast().epoch();
    return () -> {
      scratch.clear();
      scratch.reserveBytes(length);
      ByteBuffer buffer = ByteBuffer.wrap(scratch.getBuffer(), 0, length);
      if (includesHeader) {
        LogFormat.writeHeader(buffer, header);
      }
      long previousEpoch = syncedEpoch;
      for (LogEntry entry : entries) {
        LogFormat.writeRecord(buffer, header, entry, previousEpoch, syncedCount);
        previousEpoch = entry.epoch();
      }
      Arrays.fill(buffer.array(), buffer.position(), length, (byte) 0);
      DiskFile diskFile = file.getFile();
      diskFile.write(start, buffer.rewind(), IoPriority.LOG);
      LogWrites.syncFile(diskFile);
    };
  }

  /**
   * Returns the blocking read of at least one entry, and about {@code maxBytes} at most. It fails
   * only if the first is damaged.
   */
  Supplier<List<LogEntry>> prepareRead(long firstIndex, long lastIndex, int maxBytes) {
    int firstSlot = (int) (firstIndex - header.previous().index() - 1);
    int slotLimit = (int) (lastIndex - header.previous().index());
    int start = endOffsets[firstSlot] - LogFormat.CHECKSUM_BYTES;
    int endSlot = firstSlot + 1;
    while (endSlot < slotLimit && endOffsets[endSlot] - start < maxBytes) {
      endSlot++;
    }
    int length = endOffsets[endSlot] - start;
    return () -> {
      if (firstSlot == 0) {
        verifyHeader();
      }
      return readEntries(start, length, firstIndex);
    };
  }

  private void verifyHeader() {
    ByteBuffer buffer = ByteBuffer.allocate(LogFormat.HEADER_BYTES);
    file.getFile().read(0, buffer, IoPriority.BACKGROUND);
    if (!header.equals(LogFormat.readHeader(buffer.rewind()))) {
      throw new DatabaseException(
          SqlState.DATA_CORRUPTED, "invalid log header: path=" + file.getPath());
    }
  }

  private List<LogEntry> readEntries(int start, int length, long firstIndex) {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    file.getFile().read(start, buffer, IoPriority.BACKGROUND);
    buffer.position(LogFormat.CHECKSUM_BYTES);
    List<LogEntry> entries = new ArrayList<>();
    while (buffer.hasRemaining()) {
      long index = firstIndex + entries.size();
      LogEntry entry = LogFormat.readRecord(buffer, header, index);
      if (entry == null && !entries.isEmpty()) {
        break;
      }
      if (entry == null) {
        throw new DatabaseException(
            SqlState.DATA_CORRUPTED,
            "invalid log record: path=%s, index=%d".formatted(file.getPath(), index));
      }
      entries.add(entry);
    }
    return entries;
  }
}
