package io.lepanto.storage.wal;

import io.lepanto.common.io.DiskFile;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The file of one log segment, as a store sees it that reads wide values from it instead of writing
 * them again. A pin keeps the file's name and content, even after the log has discarded the
 * segment. A file that the store keeps for good is never reused. Only {@link #getPath} and {@link
 * #unpin} may be called off the event loop.
 */
public final class SharedLogFile {
  private static final int UNFINISHED = -1;

  private final SegmentFile file;
  private final AtomicInteger pinCount = new AtomicInteger();
  private int finalBytes = UNFINISHED;
  private long valueBytes;
  private boolean isKept;
  private boolean isDiscarded;

  SharedLogFile(SegmentFile file) {
    this.file = file;
  }

  public String getPath() {
    return file.getPath();
  }

  /** Pins the file, unless it has been discarded or is already kept. */
  public boolean tryPin() {
    if (isDiscarded || isKept) {
      return false;
    }
    pinCount.incrementAndGet();
    return true;
  }

  public void unpin() {
    pinCount.decrementAndGet();
  }

  /** Records that a store refers to {@code byteCount} more bytes of the file. */
  public void addValueBytes(int byteCount) {
    valueBytes += byteCount;
  }

  /**
   * Reserves a pinned file for a second name, if it is finished and {@code referencedBytes} fill at
   * least half of it.
   *
   * @return the size of its records, or nothing if the caller must copy the values instead
   */
  public OptionalInt tryKeep(long referencedBytes) {
    if (finalBytes == UNFINISHED || !isMostOfFile(referencedBytes)) {
      return OptionalInt.empty();
    }
    isKept = true;
    return OptionalInt.of(finalBytes);
  }

  /** Returns whether {@code content[0, length)} is a header and valid records. */
  public static boolean isIntact(DiskFile content, long length) {
    return LogFormat.isSegmentIntact(content, length);
  }

  SegmentFile getFile() {
    return file;
  }

  /** Records that the file is synced and will not be written again. */
  void finish(int byteCount) {
    finalBytes = byteCount;
  }

  void markDiscarded() {
    isDiscarded = true;
  }

  boolean isPinned() {
    return pinCount.get() > 0;
  }

  boolean isKept() {
    return isKept;
  }

  /** Returns whether a store is likely to keep the file. */
  boolean holdsMostlyValues() {
    return isMostOfFile(valueBytes);
  }

  private boolean isMostOfFile(long byteCount) {
    return 2 * byteCount >= Math.max(file.getCapacityBytes(), finalBytes);
  }
}
